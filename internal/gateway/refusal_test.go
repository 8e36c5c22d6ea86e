package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/topology"
)

func TestStatementBehindACancelledBatchDoesNotRunWithoutIt(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		const insertSQL = "INSERT INTO item VALUES (1)"
		f.executeAtBothSites("CREATE TABLE item (id int)")
		for _, statements := range [][]string{{"BEGIN"}, {"SET search_path = other"}, {"BEGIN", "SELECT 1"}} {
			client := f.connectClient()
			require.NoError(t, f.beginAttempt(targetSite, testTimeout))
			pipeline := client.PgConn().StartPipeline(t.Context())
			for _, sql := range statements {
				pipeline.SendQueryParams(sql, nil, nil, nil, nil)
			}
			pipeline.SendPipelineSync()
			sendBatches(t, pipeline, insertSQL)
			f.waitForQueueLength(1)
			require.NoError(t, client.PgConn().CancelRequest(t.Context()))
			f.decideAttempt(topology.CutoverAborted)
			requireSQLState(t, pgerrcode.QueryCanceled, readFirstError(pipeline))
			_ = pipeline.Close()
			require.Zero(t, pgtest.QueryValue[int](t, f.server.DSN(), "SELECT count(*) FROM item"), statements)
			if len(statements) > 1 {
				// This batch could also have failed on a direct connection.
				requireSQLState(t, pgerrcode.InFailedSQLTransaction, trySQL(client, insertSQL))
				executeSQL(t, client, "ROLLBACK")
				require.Zero(t, queryValue[int](t, client, "SELECT count(*) FROM item"))
			}
		}

		client := f.connectClient()
		prepareStatement(t, client, "", insertSQL)
		require.NoError(t, f.beginAttempt(targetSite, testTimeout))
		result := make(chan error)
		go func() { result <- client.PgConn().ExecParams(t.Context(), "SELECT 1", nil, nil, nil, nil).Read().Err }()
		f.waitForQueueLength(1)
		require.NoError(t, client.PgConn().CancelRequest(t.Context()))
		requireSQLState(t, pgerrcode.QueryCanceled, <-result)
		f.decideAttempt(topology.CutoverAborted)
		requireSQLState(t, pgerrcode.InvalidSQLStatementName,
			client.PgConn().ExecPrepared(t.Context(), "", nil, nil, nil).Read().Err)
	})
}

func TestRefusedQueryStringLeavesItsTransactionFailed(t *testing.T) {
	client := startFixture(t, withPoolSize(1)).connectClient()
	requireSQLState(t, pgerrcode.FeatureNotSupported, trySQL(client, "BEGIN; LISTEN events"))
	requireSQLState(t, pgerrcode.InFailedSQLTransaction, trySQL(client, "SELECT 1"))
}

func TestQueryDuringAFailingCopyHarmsNoSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	other := f.connectClient()
	executeSQL(t, other, "CREATE TABLE item (id int)")
	for _, sql := range []string{"SHOW lagproof.write_position", "SELECT 1"} {
		for range 20 {
			client := connectRawClient(t, f.getDSN(""))
			client.exchangeMessages(matchOccurrence("CopyInResponse", 1), &pgproto3.Query{String: "COPY item FROM STDIN"})
			responses := client.exchangeMessages(matchOccurrence("ReadyForQuery", 2),
				&pgproto3.CopyData{Data: []byte("not a number\n")}, &pgproto3.Query{String: sql})
			require.Equal(t, []string{"ErrorResponse 22P02", "ReadyForQuery I"}, responses[:2])
			require.NoError(t, client.connection.Close())
			executeSQL(t, other, "SELECT 1")
		}
	}
}

// readFirstError reads the results of a pipeline that must fail. Pipeline.Close omits a fatal error.
func readFirstError(pipeline *pgconn.Pipeline) error {
	for {
		result, err := pipeline.GetResults()
		if reader, isReader := result.(*pgconn.ResultReader); isReader && err == nil {
			_, err = reader.Close()
		}
		if err != nil || result == nil {
			return err
		}
	}
}
