package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

const (
	uninstallSchemaSQL = "CREATE TABLE note (id int PRIMARY KEY, body text)"
	noteInsertSQL      = "INSERT INTO note VALUES (100, 'forgotten client')"
)

func TestFinishAndUninstallKeepQuarantinedRows(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: uninstallSchemaSQL})
	for _, site := range []string{"cloud-a", "cloud-b"} {
		cluster.WriteBypassingFence(0, site, "INSERT INTO note VALUES (1, 'only copy')")
		harness.WaitUntil(t, "repair quarantines the row", func() bool {
			return pgtest.QueryValue[int](t, cluster.GetDSN(0, site), "SELECT count(*) FROM lagproof.quarantine") == 1
		})
	}
	cluster.WaitForMatch()
	cluster.CutOver("cloud-a")

	require.Contains(t, cluster.Run("finish", "cloud-b").RequireExit(t, harness.ExitRefused).Stderr,
		"cloud-b/shard0: the quarantine holds 1 rows")
	require.Contains(t, cluster.Run("uninstall").RequireExit(t, harness.ExitRefused).Stderr,
		"cloud-a/shard0: the quarantine holds 1 rows")
	cluster.RequireMatch()

	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "DELETE FROM lagproof.quarantine")
	cluster.MustRun("uninstall")
	require.Contains(t, cluster.Run("uninstall", "--unfence-replicas").RequireExit(t, harness.ExitRefused).Stderr,
		"cloud-b/shard0: the quarantine holds 1 rows")

	replicaDSN := cluster.GetDSN(0, "cloud-b")
	runPsqlScript(t, replicaDSN, cluster.MustRun("uninstall", "--sql").Stdout)
	pgtest.Exec(t, replicaDSN, noteInsertSQL)
	keptTable := pgtest.QueryValue[string](t, replicaDSN, "SELECT oid::regclass::text FROM pg_class WHERE relname = 'quarantine'")
	require.Equal(t, "only copy", pgtest.QueryValue[string](t, replicaDSN, "SELECT row_values ->> 'body' FROM "+keptTable))
}

func TestUninstallDoesNotCallALostPrimaryFenced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: uninstallSchemaSQL})
	for _, node := range sourceSiteNodes {
		cluster.InjectFault("kill", node)
	}
	cluster.MustRun(promoteArguments...)
	require.Contains(t, cluster.Run("uninstall").RequireExit(t, harness.ExitRefused).Stderr, "site onprem is lost")
	require.Regexp(t, `onprem/shard0 .*not changed`, cluster.MustRun("uninstall", "--allow-unverified").Stdout)

	for _, node := range sourceSiteNodes {
		cluster.InjectFault("start", node)
	}
	harness.WaitUntil(t, "uninstall reaches the old primary", func() bool {
		return regexp.MustCompile(`onprem/shard0 .*stays fenced until`).MatchString(cluster.Run("uninstall").Stdout)
	})
	oldPrimaryDSN := cluster.GetDSN(0, "onprem")
	require.Equal(t, "replica", pgtest.QueryValue[string](t, oldPrimaryDSN, "SELECT mode FROM lagproof.fence"))
	_, err := pgtest.Connect(t, oldPrimaryDSN).Exec(t.Context(), noteInsertSQL)
	require.ErrorContains(t, err, "SQLSTATE 25006")
}

func TestUninstallUnfencesNoCopyWithoutThePrimarysSequences(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: uninstallSchemaSQL + "; CREATE SEQUENCE receipt"})
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "SELECT setval('receipt', 20)")
	cluster.MustRun("uninstall")
	cluster.InjectFault("kill", "onprem-0", "--only", "process")
	cluster.Run("uninstall", "--unfence-replicas").RequireExit(t, harness.ExitFailure)
	require.Contains(t, listLagproofObjects(t, cluster.GetDSN(0, "cloud-b")), "schema")

	cluster.InjectFault("start", "onprem-0")
	harness.WaitUntil(t, "uninstall succeeds", func() bool {
		return cluster.Run("uninstall", "--unfence-replicas").ExitStatus == harness.ExitSuccess
	})
	require.Equal(t, 21, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-b"), "SELECT nextval('receipt')"))
}

func TestUnadoptedSeedDoesNotPreventUninstall(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: uninstallSchemaSQL})
	cluster.InjectFault("restore-backup", "cloud-b-0", "onprem")
	result := cluster.Run("uninstall")
	require.Regexp(t, `onprem/shard0 .*lagproof was removed`, result.Stdout, result.Stderr)
	require.Regexp(t, `cloud-b/shard0 .*failed`, result.Stdout)
	require.Empty(t, listLagproofObjects(t, cluster.GetDSN(0, "onprem")))
}
