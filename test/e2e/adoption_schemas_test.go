package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestSchemaScenariosAreAdopted(t *testing.T) {
	t.Parallel()
	setupScript, changesScript := readSchemaScenarios(t, "testdata/schemas/*.sql")
	cluster := harness.Start(t, harness.Options{InitSQL: setupScript, Settings: scenarioSettings})
	cluster.InjectFault("restore-backup", "cloud-a-0", "onprem")
	cluster.MustRun("start", "--adopt")
	cluster.RequireMatch()
	// These two seeds miss every schema change.
	cluster.InjectFault("restore-standby", "cloud-b-0", "onprem")
	cluster.InjectFault("restore-backup", "cloud-c-0", "cloud-a")
	runPsqlScript(t, cluster.GetGatewayDSN(0), changesScript)
	cluster.MustRun("start", "--adopt")
	requireMatchWithoutRepair(t, cluster)
}

func TestTargetWithoutSuperuserIsAdopted(t *testing.T) {
	t.Parallel()
	const tableSQL = `CREATE TABLE item (id serial PRIMARY KEY, code int UNIQUE); CREATE TABLE note (body text);
		CREATE MATERIALIZED VIEW total AS SELECT sum(code) FROM item;`
	const ownerSQL = "CREATE ROLE app; GRANT ALL ON SCHEMA public TO app; GRANT app TO lagproof; SET ROLE app;"
	cluster := harness.Start(t, harness.Options{InitSQL: ownerSQL + tableSQL +
		"INSERT INTO item (code) VALUES (1), (2), (3); INSERT INTO note VALUES ('a'), ('a'), ('b');" +
		"REFRESH MATERIALIZED VIEW total"})
	// Another tool has filled the target, with two unique values exchanged and without the sequence.
	targetDSN := cluster.GetDSN(0, "cloud-a")
	pgtest.Exec(t, targetDSN, restrictNodeRoleSQL+";"+ownerSQL+tableSQL+
		"INSERT INTO item VALUES (1, 2), (2, 1); INSERT INTO note VALUES ('a'), ('b'), ('b'), ('c')")
	pgtest.Exec(t, targetDSN, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'lagproof'")
	cluster.MustRun("start", "--adopt")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
	acceptWhenNamed(t, cluster, "database:owner")
	harness.WaitUntil(t, "the unreadable pg_hba.conf is a condition", func() bool {
		return strings.Contains(cluster.MustRun("accept").Stdout, "gateway:remote_logins")
	})
	pgtest.Exec(t, targetDSN, `SET lagproof.bypass_fence = on;
		GRANT SELECT ON pg_hba_file_rules TO lagproof; GRANT EXECUTE ON FUNCTION pg_hba_file_rules() TO lagproof`)
	cluster.CutOver("cloud-a")
	gatewayDSN := cluster.GetGatewayDSN(0)
	require.Equal(t, 4, pgtest.QueryValue[int](t, gatewayDSN, "INSERT INTO item DEFAULT VALUES RETURNING id"))
	require.Equal(t, 6, pgtest.QueryValue[int](t, gatewayDSN, "TABLE total"))
}
