package gateway_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func TestCancellationOfAnInjectedStatementFailsOnlyItsBatch(t *testing.T) {
	const batchCount = 1500
	f := startFixture(t)
	client, operator := connectRawClient(t, f.getDSN("application_name=depot")), pgtest.Connect(t, f.server.DSN())
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() {
		for host.Sleep(ctx, time.Millisecond) == nil {
			_ = trySQL(operator, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'depot'")
		}
	})
	for expectedRow, messages := range map[string][]pgproto3.FrontendMessage{
		"DataRow [2020-01-02]": {
			&pgproto3.Close{ObjectType: 'S', Name: "day"}, &pgproto3.Parse{Name: "day", Query: "SELECT date '2020-01-02'"},
			&pgproto3.Bind{PreparedStatement: "day"}, &pgproto3.Execute{}, &pgproto3.Sync{},
		},
		"DataRow [0]": {&pgproto3.Query{String: "SHOW lagproof.write_position"}},
	} {
		for range batchCount {
			responses := client.exchangeMessages(matchOccurrence("ReadyForQuery", 1), messages...)
			require.Contains(t, responses, "ReadyForQuery I")
			if !strings.Contains(strings.Join(responses, ","), pgerrcode.QueryCanceled) {
				require.Contains(t, responses, expectedRow)
			}
		}
	}
}

func TestCallThatFollowsCommitInItsBatchKeepsItsLiteral(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites(`CREATE TABLE closed_day (day date); CREATE PROCEDURE close_day(day date) LANGUAGE plpgsql AS
		'BEGIN INSERT INTO closed_day VALUES (day); COMMIT; END'`)
	client, other := f.connectClient(), f.connectClient()
	prepareStatement(t, client, "call", "CALL close_day('01/02/2020')")
	executeSQL(t, client, "SET DateStyle = 'ISO, DMY'")
	executeSQL(t, other, "SELECT 1")
	executeSQL(t, client, "BEGIN")
	pipeline := client.PgConn().StartPipeline(t.Context())
	pipeline.SendQueryParams("COMMIT", nil, nil, nil, nil)
	pipeline.SendQueryPrepared("call", nil, nil, nil)
	require.NoError(t, pipeline.Sync())
	require.NoError(t, pipeline.Close())
	require.Equal(t, "2020-01-02", queryValue[string](t, other, "SELECT day::text FROM closed_day"))
}

func TestCutoverKeepsALiteralOfALocalSearchPathAndIgnoresAStalePreparation(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites("CREATE SCHEMA north; CREATE TABLE archive (id int)")
	client := f.connectClient()
	executeSQL(t, client, "BEGIN; SET LOCAL search_path = north")
	prepareStatement(t, client, "day", "SELECT date '01/02/2020'")
	executeSQL(t, client, "COMMIT; SET DateStyle = 'ISO, DMY'")
	blocked, stale := f.connectClient(), f.connectClient()
	for _, sql := range []string{"BEGIN; CREATE TEMP TABLE staging (id int) ON COMMIT DROP", "PREPARE staged AS TABLE staging", "COMMIT"} {
		executeSQL(t, blocked, sql)
	}
	executeSQL(t, stale, "BEGIN; CREATE TEMP TABLE staging (id int) ON COMMIT DROP; COMMIT")
	executeSQL(t, stale, "PREPARE archived AS TABLE archive")
	f.executeAtBothSites("DROP TABLE archive")
	// The move calls lagproof.warm_session.
	agent := f.installFence(targetSite, control.StatePrimary)
	require.NoError(t, f.beginAttempt(targetSite, testTimeout))
	f.decideAttempt(topology.CutoverCommitted)
	executeSQL(t, agent, "UPDATE lagproof.fence SET epoch = 2, attempt = 1; SELECT setval('lagproof.accepted_epoch', 2)")
	executeSQL(t, client, "BEGIN; SET LOCAL search_path = north")
	t.Run("literal", func(t *testing.T) { require.Equal(t, "2020-01-02", executePrepared(t, client, "day")) })
	t.Run("dropped table", func(t *testing.T) { executeSQL(t, stale, "SELECT 1") })
	t.Run("temporary table", func(t *testing.T) { requireSQLState(t, pgerrcode.AdminShutdown, trySQL(blocked, "SELECT 1")) })
}
