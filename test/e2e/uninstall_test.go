package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
)

func listLagproofObjects(t *testing.T, dsn string) []string {
	t.Helper()
	return pgtest.QueryValue[[]string](t, dsn, `SELECT ARRAY(
		SELECT 'slot' FROM pg_replication_slots WHERE slot_type = 'logical'
		UNION SELECT 'publication' FROM pg_publication
		UNION SELECT 'trigger' FROM pg_trigger WHERE tgname ~ 'lagproof'
		UNION SELECT 'event trigger' FROM pg_event_trigger
		UNION SELECT 'role' FROM pg_roles WHERE rolname ~ 'lagproof_restore'
		UNION SELECT 'schema' FROM pg_namespace WHERE nspname = 'lagproof')`)
}

func TestUninstallWaitsForEveryCopyAndUnfencesOnlyOnRequest(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE note (id serial UNIQUE, body text); INSERT INTO note (body) VALUES ('a'); " +
			"CREATE SEQUENCE invoice_number",
	})
	cluster.CutOver("cloud-a")
	const write = "INSERT INTO note (body) VALUES ('b')"
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), write+"; SELECT setval('invoice_number', 40)")

	cluster.InjectFault("pause", "cloud-b-0", "--only", "process")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), write)
	require.Contains(
		t, cluster.Run("uninstall", "--timeout", "1s").RequireExit(t, harness.ExitRefused).Stderr, "is pending",
	)
	cluster.InjectFault("resume", "cloud-b-0")

	require.Contains(t, cluster.MustRun("uninstall").Stdout, "stays fenced")
	cluster.RequireIdenticalCopies()
	require.Empty(t, listLagproofObjects(t, cluster.GetDSN(0, "cloud-a")))
	pgtest.Exec(t, cluster.GetGatewayDSN(0), write)

	for _, step := range []struct{ site, flag string }{
		{"onprem", "--unfence-old-primary"}, {"cloud-b", "--unfence-replicas"},
	} {
		dsn := cluster.GetDSN(0, step.site)
		require.ElementsMatch(t, []string{"trigger", "event trigger", "schema"}, listLagproofObjects(t, dsn))
		_, err := pgtest.Connect(t, dsn).Exec(t.Context(), write)
		require.ErrorContains(t, err, "SQLSTATE 25006")

		require.Contains(t, cluster.MustRun("uninstall", step.flag).Stdout, "ACCEPTS WRITES")
		require.Empty(t, listLagproofObjects(t, dsn))
		require.NoError(t, oracle.CompareSequences(t.Context(), cluster.GetDSN(0, "cloud-a"), dsn))
		pgtest.Exec(t, dsn, write)
	}
	require.NotContains(t, cluster.MustRun("uninstall").Stdout, "stays fenced")
}

func TestEmergencySQLWorksWhileTheNodesAreUnresponsive(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE note (body text); INSERT INTO note VALUES ('a'); " +
			"CREATE TABLE item (id serial UNIQUE); INSERT INTO item DEFAULT VALUES",
	})
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO item DEFAULT VALUES")
	cluster.RequireMatch()
	// A paused node keeps its slot active, unlike a dead one.
	for _, node := range []string{"onprem-0", "onprem-0-standby", "cloud-b-0"} {
		cluster.InjectFault("pause", node, "--only", "process")
	}
	for _, site := range []string{"onprem", "cloud-b"} {
		dsn := cluster.GetDSN(0, site)
		runPsqlScript(t, dsn, cluster.MustRun("uninstall", "--sql").Stdout)
		require.Empty(t, listLagproofObjects(t, dsn))
		pgtest.Exec(t, dsn, "DELETE FROM note")
		require.Equal(t, 3, pgtest.QueryValue[int](t, dsn, "INSERT INTO item DEFAULT VALUES RETURNING id"), site)
	}
	for _, node := range []string{"onprem-0", "onprem-0-standby", "cloud-b-0"} {
		cluster.InjectFault("resume", node)
	}
	harness.WaitUntil(t, "start reports the removal", func() bool {
		result := cluster.Run("start")
		return result.ExitStatus == harness.ExitRefused && strings.Contains(result.Stderr, "not installed in the primary")
	})
}
