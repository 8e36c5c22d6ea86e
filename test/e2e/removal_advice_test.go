package e2e

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestAdvisedExportHasTheQuarantineOfARemovedSite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: uninstallSchemaSQL})
	cluster.WriteBypassingFence(0, "cloud-b", "INSERT INTO note VALUES (1, 'only copy')")
	harness.WaitUntil(t, "repair quarantines the row", func() bool {
		return pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-b"), "SELECT count(*) FROM lagproof.quarantine") == 1
	})
	cluster.WaitForMatch()
	cluster.MustRun("region", "remove", "cloud-b")
	refusal := cluster.Run("uninstall", "--unfence-replicas", "--allow-unverified").
		RequireExit(t, harness.ExitRefused).Stderr
	advice := regexp.MustCompile(`save them with lagproof ([^,]+),`).FindStringSubmatch(refusal)
	require.NotNil(t, advice, refusal)
	require.Contains(t, cluster.MustRun(strings.Fields(advice[1])...).Stdout, "only copy")
}

func TestFirstCutoverIsReportedAfterManyAndRunResumesForUninstall(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t).DSN(), pgtest.Start(t).DSN()
	pgtest.Exec(t, source, uninstallSchemaSQL)
	directory := newOperatorDirectory(t)
	stop := directory.startCommand("run", "--durability", "single_disk", "--source", source, "--target", target)
	directory.waitForMatch()
	for range 5 {
		directory.requireExit(harness.ExitSuccess, "cutover", "--to", "cloud-a", "--timeout", "2m")
		directory.requireExit(harness.ExitSuccess, "cutover", "--to", "onprem", "--timeout", "2m")
	}
	require.Regexp(t, `"epoch": 2,\s+"source_site": "onprem",\s+"target_site": "cloud-a"`,
		directory.requireExit(harness.ExitSuccess, "report", "--epoch", "2").Stdout)
	directory.requireExit(harness.ExitRefused, "report", "--epoch", "12")

	directory.requireExit(harness.ExitSuccess, "uninstall")
	stop()
	directory.startCommand("run")
	harness.WaitUntil(t, "uninstall removes the last fence", func() bool {
		return directory.runCommand(t.Context(), "uninstall", "--unfence-old-primary").ExitStatus == harness.ExitSuccess
	})
	pgtest.Exec(t, target, noteInsertSQL)
}
