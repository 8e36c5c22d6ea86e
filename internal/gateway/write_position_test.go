package gateway_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

const showPositionSQL = "SHOW lagproof.write_position"

func TestWritePositionIsRefusedBeforeTheCommit(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		const insertSQL = "INSERT INTO item VALUES (1)"
		client := f.connectClient()
		executeSQL(t, client, "CREATE TABLE item (id int)")
		requireSQLState(t, pgerrcode.ActiveSQLTransaction, trySQL(client, "BEGIN;"+insertSQL+"; COMMIT;"+showPositionSQL))
		executeSQL(t, client, "BEGIN;"+insertSQL)
		requireSQLState(t, pgerrcode.ActiveSQLTransaction, trySQL(client, showPositionSQL))
		executeSQL(t, client, "ROLLBACK")
		const hiddenInsertSQL = "WITH inserted AS (" + insertSQL + " RETURNING id) TABLE inserted"
		executeSQL(t, client, "BEGIN; TABLE item")
		executeSQL(t, client, showPositionSQL)
		executeSQL(t, client, hiddenInsertSQL)
		requireSQLState(t, pgerrcode.ActiveSQLTransaction, trySQL(client, showPositionSQL))
		executeSQL(t, client, "ROLLBACK")
		runBatch := func(statements ...string) error {
			pipeline := client.PgConn().StartPipeline(t.Context())
			for _, sql := range statements {
				pipeline.SendQueryParams(sql, nil, nil, nil, nil)
			}
			require.NoError(t, pipeline.Sync())
			return pipeline.Close()
		}
		requireSQLState(t, pgerrcode.ActiveSQLTransaction, runBatch(insertSQL, showPositionSQL))
		requireSQLState(t, pgerrcode.ActiveSQLTransaction, runBatch("BEGIN", hiddenInsertSQL, showPositionSQL))
		require.NoError(t, runBatch("ROLLBACK", "BEGIN", "TABLE item", showPositionSQL, "COMMIT"))
		require.Zero(t, queryValue[int](t, client, "SELECT count(*) FROM item"))
		require.NoError(t, runBatch("BEGIN", insertSQL, "COMMIT", "BEGIN", showPositionSQL, "COMMIT"))
	})
}

// No log store runs, so every attempt to find a position fails.
func TestWritePositionFollowsEarlierBatchesAndTheServersState(t *testing.T) {
	f := startFixture(t, withReadTimeout(0))
	agent := f.installFence(sourceSite, control.StatePrimary)
	t.Run("gateway that missed the start", func(t *testing.T) {
		client := f.connectClient()
		require.ErrorContains(t, trySQL(client, showPositionSQL), "cannot determine")
		executeSQL(t, client, "SELECT 1")
	})
	t.Run("pipeline", func(t *testing.T) {
		f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
		executeSQL(t, agent, "TRUNCATE public.item")
		pipeline := f.connectClient().PgConn().StartPipeline(t.Context())
		sendBatches(t, pipeline, "INSERT INTO item SELECT 1 FROM pg_sleep(2)", showPositionSQL)
		require.ErrorContains(t, readFirstError(pipeline), "cannot determine")
		require.Equal(t, 1, pgtest.QueryValue[int](t, f.server.DSN(), "SELECT count(*) FROM item"))
	})
}

func TestWritePositionDoesNotOutlastItsTransaction(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		client := f.connectClient()
		for _, statements := range [][]string{{showPositionSQL}, {"BEGIN", showPositionSQL, "COMMIT AND CHAIN"}} {
			for _, sql := range statements {
				executeSQL(t, client, sql)
			}
			require.Equal(t, "unknown", getSetting(t, client, "lagproof.write_position"), statements)
		}
	})
}

// No log store runs, so no marker is logged.
func TestWritePositionRepeatsAMarkerThatIsNotLogged(t *testing.T) {
	f := startFixture(t, withReadTimeout(2*time.Second))
	agent := f.installFence(sourceSite, control.StatePrimary)
	executeSQL(t, agent, `CREATE SEQUENCE public.marker_count; DROP FUNCTION lagproof.emit_marker;
		CREATE FUNCTION lagproof.emit_marker(text, text, text) RETURNS bigint RETURN nextval('public.marker_count')`)
	client := f.connectClient()
	waitUntil(t, func() bool {
		executeSQL(t, agent, "SELECT setval('public.marker_count', 1, false)")
		return trySQL(client, showPositionSQL) != nil && queryValue[bool](t, agent, "SELECT last_value > 1 FROM public.marker_count")
	})
}
