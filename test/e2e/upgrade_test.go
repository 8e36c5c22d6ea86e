package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/version"
	"lagproof.dev/lagproof/test/harness"
)

// upgradeFixture is a migration under load that the released binary started.
type upgradeFixture struct {
	*harness.Cluster
	t       *testing.T
	load    *harness.Load
	release harness.Release
	// newBinary computes digests of newDigestVersion.
	newBinary        string
	newDigestVersion int
	upgradedNodes    []string
	reportPaths      []string
	// rowVersions is the result of readRowVersions before the upgrade.
	rowVersions map[string]string
}

func runForEachRelease(t *testing.T, test func(*testing.T, harness.Release)) {
	t.Parallel()
	for _, release := range harness.Releases {
		t.Run(release.Commit, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

func TestUpgradeFromEachReleaseInTheDocumentedOrder(t *testing.T) {
	runForEachRelease(t, testUpgradeInTheDocumentedOrder)
}

func testUpgradeInTheDocumentedOrder(t *testing.T, release harness.Release) {
	var expectedSchema string
	t.Run("fresh installation", func(t *testing.T) {
		expectedSchema = dumpInstalledObjects(t, harness.StartVerified(t, harness.Options{}), "onprem")
	})
	f := startUpgradeFixture(t, release, harness.GetBinaryPath(), version.Digest)
	f.upgradeAgent("onprem-0")
	f.requireNodesToWait()
	f.upgradeNodes("onprem-0-standby")
	for _, agent := range listAgents()[1:] {
		f.upgradeAgent(agent)
	}
	f.requireNodesToWait()
	f.upgradeNodes(f.listOldNodes()...)
	f.RequireMatch()
	for _, site := range harness.Sites {
		expectedSiteSchema := expectedSchema
		if site != "onprem" {
			// This is the body of lagproof.get_fence_mode.
			expectedSiteSchema = strings.Replace(expectedSchema, "RETURN 'open'::text;", "RETURN 'replica'::text;", 1)
		}
		require.Equal(t, expectedSiteSchema, dumpInstalledObjects(t, f.Cluster, site), site)
	}
	f.cutOverAndVerify()
}

func TestUpgradeFromTheLatestReleaseWithThePrimaryLast(t *testing.T) {
	t.Parallel()
	f := startUpgradeFixture(t, harness.Releases[len(harness.Releases)-1], harness.GetBinaryPath(), version.Digest)
	f.upgradeNodes(f.listOldNodesWithoutAgents()...)
	for _, agent := range slices.Backward(listAgents()) {
		f.requireNodesToWait()
		f.upgradeAgent(agent)
	}
	f.cutOverAndVerify()
}

func TestUpgradeFromTheReleaseToAnotherDigest(t *testing.T) {
	t.Parallel()
	newBinary, err := harness.BuildBinary(t.Context(), t.TempDir(), harness.SourceEdit{
		File: "internal/platform/version/version.go", Old: fmt.Sprint("Digest = ", version.Digest),
		New: fmt.Sprint("Digest = ", version.Digest+1),
	})
	require.NoError(t, err)
	f := startUpgradeFixture(t, harness.Releases[0], newBinary, version.Digest+1)
	f.upgradeNodes("onprem-0")
	f.upgradeNodes(f.listOldNodes()...)
	f.RequireMatch()
	f.InjectFault("restart", "cloud-b-0")
	f.cutOverAndVerify()
}

func TestCopyOfEachReleaseFinishesAfterTheUpgrade(t *testing.T) {
	runForEachRelease(t, testCopyFinishesAfterTheUpgrade)
}

func testCopyFinishesAfterTheUpgrade(t *testing.T, release harness.Release) {
	releasedBinary := harness.BuildReleasedBinary(t, release)
	arguments := []string{"--node-binary", releasedBinary, "--set", "copy.chunk_size=64KiB", "--set", "copy.workers=2"}
	cluster := harness.Start(t, harness.Options{Arguments: arguments, InitSQL: `
		CREATE TABLE bill (id int PRIMARY KEY, note text);
		INSERT INTO bill SELECT id, repeat(md5(id::text), 4) FROM generate_series(1, 100000) AS id;
		CREATE TABLE tag AS SELECT id % 10 AS id FROM generate_series(1, 100) AS id;`})
	cluster.OperatorBinary = releasedBinary
	cluster.MustRun("throttle", "--copy", "100KB")
	cluster.MustRun("start")
	targetDSN := cluster.GetDSN(0, "cloud-a")
	const versionSQL = "SELECT xmin::text FROM bill WHERE id = 3"
	harness.WaitUntil(t, "cloud-a has loaded a chunk", func() bool {
		return pgtest.QueryValue[bool](t, targetDSN, "SELECT to_regclass('lagproof.copy_chunk') IS NOT NULL") &&
			pgtest.QueryValue[bool](t, targetDSN, "SELECT EXISTS ("+versionSQL+")")
	})
	loadedVersion := pgtest.QueryValue[string](t, targetDSN, versionSQL)
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "UPDATE bill SET note = 'paid' WHERE id % 100 = 0; DELETE FROM bill WHERE id % 100 = 50")
	for _, name := range (&upgradeFixture{Cluster: cluster, t: t}).listOldNodes() {
		cluster.InjectFault("restart", name, "--binary", harness.GetBinaryPath())
	}
	cluster.OperatorBinary = ""
	cluster.MustRun("throttle", "--copy", "0")
	cluster.RequireMatch()
	require.Equal(t, loadedVersion, pgtest.QueryValue[string](t, targetDSN, versionSQL))
	// An application that has not moved to a gateway still writes without an epoch.
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "INSERT INTO bill VALUES (0, 'direct')")

	for index, site := range []string{"cloud-a", "cloud-b"} {
		cluster.WriteBypassingFence(0, site,
			fmt.Sprintf("UPDATE bill SET note = '' WHERE id = 1 + %[1]d; INSERT INTO tag VALUES (%[1]d)", index))
	}
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
	require.Len(t, cluster.ListMismatches(), 4)
}

// dumpInstalledObjects returns the definitions and privileges of schema lagproof, and its event triggers.
func dumpInstalledObjects(t *testing.T, cluster *harness.Cluster, site string) string {
	dsn := cluster.GetDSN(0, site)
	dump := harness.RunProgram(t.Context(), harness.FindPostgresProgram(t, "pg_dump"),
		"--schema-only", "--schema=lagproof", "--dbname", dsn)
	// The agent of an open primary replaces the fence's trigger function, and describes the result in its comment.
	variablePattern := regexp.MustCompile(
		`(?ms)^\\(un)?restrict .*?$|^--\n-- Name: (FUNCTION )?enforce_fence\(\); Type: (FUNCTION|COMMENT);.*?;\n\n\n`)
	return variablePattern.ReplaceAllString(dump.RequireExit(t, 0).Stdout, "") +
		pgtest.QueryValue[string](t, dsn,
			"SELECT string_agg(concat_ws(' ', evtname, evtevent, evttags, evtenabled, evtfoid::regproc), ', "+
				"' ORDER BY evtname) FROM pg_event_trigger")
}

func listAgents() (names []string) {
	for _, site := range harness.Sites {
		names = append(names, site+"-0")
	}
	return names
}

func startUpgradeFixture(t *testing.T, release harness.Release, newBinary string, newDigestVersion int) *upgradeFixture {
	releasedBinary := harness.BuildReleasedBinary(t, release)
	cluster := harness.Start(t, harness.Options{Arguments: []string{"--node-binary", releasedBinary}})
	f := &upgradeFixture{Cluster: cluster, t: t, release: release, newBinary: newBinary, newDigestVersion: newDigestVersion}
	pgtest.Exec(t, f.GetDSN(0, "onprem"), `
		CREATE TABLE unchanged (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (2 * id) STORED);
		INSERT INTO unchanged SELECT generate_series(1, 1000);
		CREATE TABLE keyless AS SELECT id % 10 AS id FROM generate_series(1, 100) AS id;
		CREATE SEQUENCE plain; CREATE SEQUENCE cycling MAXVALUE 9 CYCLE;
		CREATE ROLE clerk LOGIN PASSWORD 'secret' CONNECTION LIMIT 5 IN ROLE pg_read_all_data;
		ALTER ROLE clerk SET work_mem = '7MB'`)
	f.OperatorBinary = releasedBinary
	f.MustRun("start")
	f.RequireMatch()
	f.load, f.rowVersions = f.StartLoad(100), f.readRowVersions()
	for _, name := range []string{"report.json", "report.html"} {
		path := filepath.Join(t.TempDir(), name)
		f.MustRun("report", "--output", path)
		f.reportPaths = append(f.reportPaths, path)
	}
	f.OperatorBinary = newBinary
	return f
}

// requireUnchangedRoles fails if an agent took the refusal of another release for a removed property.
func (f *upgradeFixture) requireUnchangedRoles() {
	for _, site := range harness.Sites {
		require.Equal(f.t, "t t 5 {work_mem=7MB} t", pgtest.QueryValue[string](f.t, f.GetDSN(0, site), `
			SELECT concat_ws(' ', rolcanlogin, (SELECT passwd IS NOT NULL FROM pg_shadow WHERE usename = rolname), rolconnlimit, rolconfig,
				pg_has_role(oid, 'pg_read_all_data', 'USAGE')) FROM pg_roles WHERE rolname = 'clerk'`), site)
	}
}

// readRowVersions returns, by site, a text that changes if a row that the application does not write is copied or
// repaired.
func (f *upgradeFixture) readRowVersions() map[string]string {
	versions := map[string]string{}
	for _, site := range harness.Sites {
		versions[site] = pgtest.QueryValue[string](f.t, f.GetDSN(0, site), `SELECT md5(string_agg(version, ',' ORDER BY version)) FROM (
			SELECT concat(tableoid, ctid, xmin) FROM unchanged UNION ALL SELECT concat(tableoid, ctid, xmin) FROM keyless) AS versions (version)`)
	}
	return versions
}

func (f *upgradeFixture) listOldNodes() (names []string) {
	configuration, err := config.Load(f.ConfigPath)
	require.NoError(f.t, err)
	for _, node := range configuration.Nodes {
		if !slices.Contains(f.upgradedNodes, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (f *upgradeFixture) listOldNodesWithoutAgents() []string {
	return slices.DeleteFunc(f.listOldNodes(), func(name string) bool { return slices.Contains(listAgents(), name) })
}

func (f *upgradeFixture) upgradeNodes(names ...string) {
	for _, name := range names {
		f.InjectFault("restart", name, "--binary", f.newBinary)
		f.upgradedNodes = append(f.upgradedNodes, name)
		f.load.WaitForCommits(20)
	}
}

// upgradeAgent runs DDL while the agent upgrades its schema, and afterwards.
func (f *upgradeFixture) upgradeAgent(name string) {
	f.InjectFault("restart", name, "--binary", f.newBinary)
	f.upgradedNodes = append(f.upgradedNodes, name)
	f.changeSchema()
	harness.WaitUntil(f.t, name+" has upgraded its schema", func() bool {
		return strings.Contains(f.ReadLog(name), "upgraded schema lagproof")
	})
	f.changeSchema()
	f.requireUnchangedRoles()
}

// changeSchema runs statements that each need the event triggers.
func (f *upgradeFixture) changeSchema() {
	table := pgtest.QueryValue[string](f.t, f.GetGatewayDSN(0), "SELECT 'added_' || txid_current()")
	for _, statement := range []string{
		"CREATE TABLE %s AS SELECT generate_series(1, 5) AS id",
		"ALTER TABLE %s ADD PRIMARY KEY (id)",
		"ALTER TABLE %s ADD COLUMN noise float8 DEFAULT random()",
		"INSERT INTO %s VALUES (6)",
		"CREATE SEQUENCE %s_cycling MAXVALUE 9 CYCLE",
	} {
		pgtest.Exec(f.t, f.GetGatewayDSN(0), fmt.Sprintf(statement, table))
	}
}

// requireNodesToWait checks a cluster with nodes of both releases: status explains it, neither release's command
// changes the primary, and the application writes.
func (f *upgradeFixture) requireNodesToWait() {
	t := f.t
	harness.WaitUntil(t, "status names the upgrade", func() bool { return strings.Contains(f.Run("status").String(), "finish the upgrade") })
	f.OperatorBinary = harness.BuildReleasedBinary(t, f.release)
	require.NotZero(t, f.Run("cutover", "--to", "cloud-a", "--timeout", "2s").ExitStatus)
	f.OperatorBinary = f.newBinary
	require.Contains(t, f.Run("cutover", "--to", "cloud-a", "--timeout", "2s").RequireExit(t, harness.ExitRefused).String(),
		"finish the upgrade")
	require.Equal(t, "open", pgtest.QueryValue[string](t, f.GetDSN(0, "onprem"), "SELECT mode FROM lagproof.fence"))
	f.load.WaitForCommits(20)
}

func (f *upgradeFixture) cutOverAndVerify() {
	t := f.t
	f.MustRun("start")
	f.RequireMatch()
	require.Greater(t, f.GetStatus().GetNode("onprem-0").Versions.Schema, f.release.SchemaVersion)
	for _, node := range f.GetStatus().Nodes {
		require.Equal(t, []int{version.Protocol, f.newDigestVersion},
			[]int{node.Versions.Protocol, node.Versions.Digest}, node.Name)
	}
	harness.WaitUntil(t, "cloud-a refuses nextval", func() bool { return refusesNextval(t, f.Cluster, "cloud-a") })
	f.CutOver("cloud-a")
	f.load.WaitForCommits(20)
	f.CutOver("onprem")
	f.load.WaitForCommits(20)
	f.load.StopAndVerify()

	require.Empty(t, f.ListMismatches())
	require.NotContains(t, f.MustRun("audit", "--json").Stdout, "repair")
	require.Equal(t, f.rowVersions, f.readRowVersions())
	expectedRebuildCount := min(1, f.newDigestVersion-1)
	for _, agent := range listAgents() {
		require.Equal(t, expectedRebuildCount, strings.Count(f.ReadLog(agent), "deleting the digest index"), agent)
		require.Equal(t, 1, strings.Count(f.ReadLog(agent), "upgraded schema lagproof"), agent)
	}
	for _, path := range f.reportPaths {
		f.MustRun("report", "check", path)
	}
}
