package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lagproof.dev/lagproof/internal/verify/report"
	"lagproof.dev/lagproof/test/harness"
)

func TestReportsAreSignedAndAnswerForTablesAndPositions(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{
		"repair.mode=manual", "schema.exclude=[public.cache]",
	}, InitSQL: `
		CREATE TABLE bill (id int PRIMARY KEY); INSERT INTO bill SELECT generate_series(1, 30);
		CREATE TABLE rate (id int PRIMARY KEY); INSERT INTO rate SELECT generate_series(1, 12);
		CREATE UNLOGGED TABLE cache (id int);`})
	runReport := func(expectedStatus int, arguments ...string) report.Report {
		t.Helper()
		var document struct{ Report report.Report }
		cluster.Run(append([]string{"report"}, arguments...)...).RequireExit(t, expectedStatus).DecodeJSON(t, &document)
		return document.Report
	}
	matching := runReport(harness.ExitSuccess)
	shard := matching.Shards[0]
	if len(shard.Copies) != 4 || shard.Copies[3].RowCount != 42 || len(shard.Tables) != 2 ||
		matching.Excluded[0] != "public.cache" {
		t.Fatalf("report = %+v, expected 4 copies of 42 rows in 2 tables, and the exclusion", matching)
	}

	cluster.WriteBypassingFence(0, "cloud-c", "DELETE FROM bill WHERE id = 5")
	requireOpenMismatches(t, cluster, "cloud-c public.bill 5 missing")
	mismatchPosition := strconv.Itoa(int(runReport(harness.ExitMismatch, "--table", "public.bill").Shards[0].Position))
	lowerStatus := cluster.Run("report", "--table", "public.bill", "--range", "00000000/1").ExitStatus
	runReport(harness.ExitMismatch-lowerStatus, "--table", "public.bill", "--range", "80000000/1")
	runReport(harness.ExitSuccess, "--table", "public.rate")
	cluster.MustRun("repair")

	matchPosition := strconv.Itoa(int(matching.Shards[0].Position))
	runReport(harness.ExitMismatch, "--table", "public.bill", "--position", mismatchPosition)
	runReport(harness.ExitSuccess, "--table", "public.bill", "--position", matchPosition)
	cluster.Run("report", "--table", "public.cache", "--position", matchPosition).RequireExit(t, harness.ExitUsage)
	cluster.Run("report", "--cutover").RequireExit(t, harness.ExitRefused)

	cluster.CutOver("cloud-a")
	evidence := runReport(harness.ExitSuccess, "--cutover")
	if evidence.Cutover.TargetSite != "cloud-a" || len(evidence.Shards[0].Tables) != 2 {
		t.Errorf("cutover report = %+v, expected the target cloud-a and 2 tables", evidence)
	}
	pagePath, publicKey := filepath.Join(t.TempDir(), "cutover.html"), strings.TrimSpace(cluster.MustRun(
		"report", "key",
	).Stdout)
	cluster.MustRun("report", "--cutover", "--output", pagePath)
	checkOffline := func() harness.Result {
		return harness.RunProgram(t.Context(), harness.GetBinaryPath(), "report", "check", pagePath,
			"--public-key", publicKey)
	}
	checkOffline().RequireExit(t, harness.ExitSuccess)
	page, err := os.ReadFile(pagePath)
	if err == nil {
		err = os.WriteFile(pagePath, []byte(strings.Replace(string(page), ">42<", ">43<", 1)), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	checkOffline().RequireExit(t, harness.ExitFailure)
}
