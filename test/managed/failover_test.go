package managed

import (
	"os"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

func TestMain(m *testing.M) { os.Exit(harness.RunTests(m)) }

func TestFailoverWithoutSlotAndTimelineHistoryKeepsThePrimaryOpen(t *testing.T) {
	profile := Azure
	profile.setupSQL = "SET ROLE " + profile.superuser + `; GRANT ALTER SYSTEM ON PARAMETER sync_replication_slots TO lagproof;
		GRANT EXECUTE ON FUNCTION pg_reload_conf TO lagproof; RESET ROLE;` + profile.setupSQL
	cluster := profile.Start(t, 15, harness.Options{
		Settings: []string{"gateway.allowed_networks=[127.0.0.0/8]"},
		InitSQL:  "CREATE ROLE freight; CREATE TABLE item (id integer PRIMARY KEY); ALTER TABLE item OWNER TO freight",
	})
	cluster.MustRun("start")
	cluster.RequireMatch()
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	standby := pgtest.Connect(t, configuration.Shards[0].Copies["cloud-a"]+"&target_session_attrs=standby")
	for _, statement := range []string{"ALTER SYSTEM SET sync_replication_slots = off", "SELECT pg_reload_conf()"} {
		_, err = standby.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	for _, name := range []string{"database:owner", "schema:owner_of_schema_public"} {
		harness.WaitUntil(t, "a condition is called "+name, func() bool { return cluster.Run("accept", name).ExitStatus == 0 })
	}
	cluster.CutOver("cloud-a")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO item VALUES (1)")
	cluster.RequireMatch()

	cluster.InjectFault("failover", "cloud-a-0")
	harness.WaitUntil(t, "the promoted standby accepts a write", func() bool {
		connection, err := pgx.Connect(t.Context(), cluster.GetGatewayDSN(0))
		if err == nil {
			defer postgres.Close(connection)
			_, err = connection.Exec(t.Context(), "INSERT INTO item VALUES (2) ON CONFLICT DO NOTHING")
		}
		return err == nil
	})
	cluster.RequireMatch()
	require.Equal(t, []int{1, 2}, pgtest.QueryValue[[]int](t, cluster.GetDSN(0, "cloud-b"), "SELECT ARRAY(SELECT id FROM item ORDER BY id)"))
}
