package e2e

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// dashboardPage is the dashboard in headless Chromium.
type dashboardPage struct {
	t      *testing.T
	ctx    context.Context
	server *exec.Cmd
}

func openDashboard(t *testing.T, cluster *harness.Cluster) dashboardPage {
	server := exec.CommandContext(t.Context(), harness.GetBinaryPath(), "dashboard", "--config", cluster.ConfigPath)
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	address, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)

	ctx, closeBrowser := chromedp.NewContext(t.Context())
	t.Cleanup(closeBrowser)
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1400, 800),
		chromedp.Navigate(strings.TrimSpace(address))))
	return dashboardPage{t, ctx, server}
}

func (p dashboardPage) waitForText(selector, expected string) {
	p.t.Helper()
	harness.WaitUntil(p.t, fmt.Sprintf("%s shows %q", selector, expected), func() bool {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](
			fmt.Sprintf(
				"[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.textContent).join()",
				selector,
			)))
		require.NoError(p.t, err)
		return strings.Contains(text, expected)
	})
}

func (p dashboardPage) evaluateCondition(expression string) bool {
	isTrue, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](expression))
	require.NoError(p.t, err)
	return isTrue
}

// saveScreenshot writes a file that `go test -artifacts` keeps.
func (p dashboardPage) saveScreenshot(name string) {
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o600))
}

func TestDashboardDistinguishesFaultsAndNamesTheKey(t *testing.T) {
	t.Parallel()
	const key = "<b>42</b>"
	cluster := harness.Start(t, harness.Options{
		InitSQL: "CREATE TABLE invoice (number text PRIMARY KEY, amount int); INSERT INTO invoice VALUES ('" + key +
			"', 1)",
		Settings: []string{"repair.mode=manual", "cutover.max_lag=1s"},
	})
	page := openDashboard(t, cluster)
	page.waitForText(".blockers", "run lagproof start")
	page.saveScreenshot("idle")
	cluster.MustRun("start")
	page.waitForText("#readiness.passed", "Safe to cut over")
	page.waitForText("#position-plot .legend", "verified")
	page.saveScreenshot("ready")

	cluster.InjectFault("delay", "cloud-b", "30s")
	page.waitForText(".blockers", "behind the primary")
	page.waitForText("[data-node=cloud-b-0].behind", "Behind")
	cluster.InjectFault("heal")
	page.waitForText("#readiness.passed", "Safe to cut over")

	cluster.WriteBypassingFence(0, "cloud-a", "UPDATE invoice SET amount = 2")
	page.waitForText("#incidents", "public.invoice")
	_, err := pgtest.Connect(t, cluster.GetDSN(0, "cloud-b")).Exec(t.Context(),
		"BEGIN; SELECT FROM lagproof.position FOR UPDATE")
	require.NoError(t, err)
	cluster.InjectFault("partition", "cloud-c")
	cluster.InjectFault("kill", "onprem-coordinator")
	page.waitForText("[data-node=onprem-0].match", "Match")
	page.waitForText("[data-node=cloud-a-0].diverged", "Diverged")
	page.waitForText("[data-node=cloud-b-0].behind", "Behind")
	page.waitForText("[data-node=cloud-c-0].unreachable", "Unreachable")
	page.waitForText("#lag-plot .legend", "cloud-a")
	page.waitForText(".checks .failed", "Every copy matches")
	page.waitForText("[data-site=cloud-b] .bottleneck", "Apply: lock")
	page.saveScreenshot("faults")

	require.NoError(t, chromedp.Do(page.ctx, chromedp.EmulateViewport(390, 800)))
	page.saveScreenshot("narrow")
	require.True(
		t,
		page.evaluateCondition(
			`[document.documentElement, ...document.querySelectorAll(".scrolling")].every(e => e.scrollWidth <= e.clientWidth)`,
		),
	)
	page.waitForText("[data-node=cloud-a-0] .site", "cloud-a")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.EmulateViewport(1400, 800)))

	require.NoError(t, chromedp.Do(page.ctx, chromedp.Click(chromedp.CSS("#incidents button"))))
	page.waitForText("#incident-keys tbody", "number = "+key+"differentamount")
	page.saveScreenshot("incident")

	require.NoError(t, page.server.Process.Signal(os.Interrupt))
	page.waitForText("#failure", "out of date")
	page.waitForText("#readiness", "Status unknown")
}

func TestDashboardShowsNoFalseState(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL:  `CREATE TABLE invoice (number text PRIMARY KEY, amount int); INSERT INTO invoice VALUES ('a b', 1), ('a  b', 1), (E'a\u00a0b', 1)`,
		Settings: []string{"repair.mode=manual"},
	})
	page := openDashboard(t, cluster)
	page.waitForText("#readiness.passed", "Safe to cut over")
	// The list of incidents can be newer than the overview.
	page.evaluateCondition(`{
		window.originalFetch = window.fetch;
		window.fetch = async (url, options) => {
			const response = await window.originalFetch.call(window, url, options);
			const incidents = [{ name: "shard0/1.1", site: "cloud-c", table: "t", mismatch_count: 1, open_count: 1, detected_at: 0 }];
			return String(url).includes("incidents") ? Response.json({ ...await response.json(), open_count: 1, incidents }) : response;
		};
		true
	}`)
	page.waitForText("#readiness.failed", "Not safe to cut over")
	page.waitForText("[data-node=cloud-c-0].outdated", "Match")
	page.evaluateCondition("window.fetch = window.originalFetch; true")
	page.waitForText("#readiness.passed", "Safe to cut over")
	// One silent node delays every overview unless the command stops waiting for it, and a late one is never positive.
	cluster.InjectFault("pause", harness.Sites[0]+"-coordinator")
	page.waitForText(".warnings", harness.Sites[0]+"-coordinator")
	page.waitForText("#readiness.passed", "Safe to cut over")
	// The state between the stall and the late answer is too short to poll for.
	page.evaluateCondition(`{
		const element = document.getElementById("readiness");
		new MutationObserver(() => { window.wasUnknown ||= element.textContent.startsWith("Status unknown"); }).observe(element, { childList: true });
		true
	}`)
	for _, site := range harness.Sites[1:3] {
		cluster.InjectFault("pause", site+"-coordinator")
	}
	page.waitForText(".blockers", "no quorum")
	require.True(t, page.evaluateCondition("window.wasUnknown === true"),
		"the page kept its positive answer while the next was late")
	for _, site := range harness.Sites[:3] {
		cluster.InjectFault("resume", site+"-coordinator")
	}

	cluster.WriteBypassingFence(0, "cloud-c", "UPDATE invoice SET amount = 2")
	page.waitForText("#incidents", "3 open")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.Click(chromedp.CSS("#incidents button"))))
	for _, key := range []string{`"a␣b"`, `"a␣␣b"`, `"a\u{a0}b"`} {
		page.waitForText("#incident-keys tbody", "number = "+key+"different")
	}
	cluster.MustRun("repair")
	page.waitForText("#incident-keys .match", "repaired,repaired,repaired")
	page.saveScreenshot("dialog")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.Click(chromedp.CSS("#incident-dialog button"))))

	// No coordinator node has a quorum or reaches every site, but the operator reaches three sites.
	cluster.InjectFault("delay", "cloud-a", "20s")
	cluster.InjectFault("partition", "cloud-b")
	page.waitForText("[data-node=cloud-a-0].behind", "Behind")
	page.waitForText("[data-node=cloud-b-0].unreachable", "Unreachable")
	page.waitForText("[data-node=onprem-0]:not(.unreachable)", "position")
	page.waitForText("[data-node=cloud-c-0].match", "Match")
	page.saveScreenshot("no_quorum")
	cluster.InjectFault("heal")
	page.waitForText("#readiness.passed", "Safe to cut over")

	cluster.WriteBypassingFence(0, "cloud-c", "UPDATE invoice SET amount = 3 WHERE number = 'a b'")
	page.waitForText("#incidents", "1 open")
	cluster.MustRun("region", "remove", "cloud-c")
	page.waitForText("#incidents .pending", "1 closed without repair")

	cluster.InjectFault("kill", "onprem-0")
	cluster.InjectFault("kill", "onprem-0-standby")
	page.waitForText("[data-node=cloud-b-0]", "lag unknown; may lack the last")
	page.waitForText("#incident-counts", "unknown")
	page.waitForText(".checks .failed", "No writer bypasses the gateways")
	page.saveScreenshot("no_primary")
	statusText := cluster.MustRun("status").Stdout
	require.Contains(t, statusText, "unknown; may lack the last")
	require.NotContains(t, statusText, "0 changes")
}

func TestDashboardShowsTheProgressOfAllShards(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		ShardCount: 2,
		InitSQL: "CREATE TABLE item (id int PRIMARY KEY, note text); INSERT INTO item SELECT n, repeat('-', " +
			"500) FROM generate_series(1, 10000) AS n",
		Settings: []string{"copy.rate=100KB"},
	})
	page := openDashboard(t, cluster)
	cluster.MustRun("start")
	page.waitForText("#loads label:first-child", "MiB; copying rows, about")
	page.waitForText("[data-site=cloud-a] .bottleneck", "Transfer: pacing")
	page.saveScreenshot("copying")
}

func TestEveryMetricIsDocumentedAndEveryAlertUsesAnExportedOne(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE item (id int PRIMARY KEY, note text); CREATE INDEX ON item (note); INSERT INTO item VALUES (1)",
	})
	cluster.WriteBypassingFence(0, "cloud-b", "DELETE FROM item")
	cluster.Verify()
	cluster.WaitForMatch()
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	_, err = pgx.Connect(t.Context(), cluster.GetGatewayDSN(0)+"&dbname=missing")
	require.Error(t, err, "the refusal creates the gateway's error counter")

	var exportedNames []string
	harness.WaitUntil(t, "the cluster metrics include a verified, growing log", func() bool {
		exportedNames = scrapeMetricNames(t, configuration)
		return slices.Contains(exportedNames, "lagproof_cluster_verified_age_seconds") &&
			slices.Contains(exportedNames, "lagproof_cluster_retention_remaining_seconds")
	})
	assert.Empty(t, findMissingNames(readMetricNames(t, "deploy/alerts.yml"), exportedNames),
		"deploy/alerts.yml uses metrics that no node exports")
	assert.Empty(t, findMissingNames(exportedNames, readMetricNames(t, "docs/metrics.md")),
		"docs/metrics.md omits metrics")
	for _, name := range []string{"capture", "transfer", "load", "index_build", "apply", "hashing", "scrub", "repair"} {
		assert.Contains(t, exportedNames, "stage "+name)
	}
}

func findMissingNames(expected, actual []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(expected))), func(name string) bool {
		return !strings.HasPrefix(name, "lagproof_") || slices.Contains(actual, strings.TrimSuffix(name, "_bucket"))
	})
}

func readMetricNames(t *testing.T, path string) []string {
	content, err := os.ReadFile(filepath.Join("../..", path))
	require.NoError(t, err)
	return regexp.MustCompile(`lagproof_\w+`).FindAllString(string(content), -1)
}

// scrapeMetricNames also returns "stage NAME" for each stage that has accounted time.
func scrapeMetricNames(t *testing.T, configuration *config.Config) (names []string) {
	for _, node := range configuration.Nodes {
		families := harness.ScrapeMetrics(t, configuration, node)
		names = slices.AppendSeq(names, maps.Keys(families))
		for _, series := range families["lagproof_stage_seconds_total"].GetMetric() {
			for _, label := range series.GetLabel() {
				if label.GetName() == "stage" {
					names = append(names, "stage "+label.GetValue())
				}
			}
		}
	}
	return names
}
