package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestPositionIsRefusedOnlyAfterTheSnapshotOfItsTransaction(t *testing.T) {
	const readSQL, assignSQL = "TABLE item", "SET LOCAL lagproof.min_position = 3"
	f := startFixture(t, withReadTimeout(0))
	executeSQL(t, f.installFence(targetSite, control.StateCopying), advanceSQL, 3, "1min")
	for name, test := range map[string]struct {
		expected string
		batches  [][]string
	}{
		"implicit transactions":   {"", [][]string{{readSQL}, {assignSQL, readSQL}}},
		"BEGIN after a batch":     {"", [][]string{{readSQL}, {"BEGIN"}, {assignSQL}, {readSQL}}},
		"LOCK":                    {"", [][]string{{"BEGIN", "LOCK item IN ACCESS SHARE MODE", assignSQL, readSQL}}},
		"repeated BEGIN":          {pgerrcode.ActiveSQLTransaction, [][]string{{"BEGIN", readSQL}, {"BEGIN"}, {assignSQL}, {readSQL}}},
		"same batch":              {pgerrcode.ActiveSQLTransaction, [][]string{{readSQL}, {readSQL, assignSQL, readSQL}}},
		"DISCARD ALL":             {"", [][]string{{"BEGIN", assignSQL, readSQL, "COMMIT"}, {"DISCARD ALL"}, {readSQL}}},
		"query after DISCARD ALL": {"", [][]string{{"DISCARD ALL", "BEGIN", assignSQL, readSQL}}},
		"COMMIT in the batch":     {"", [][]string{{"BEGIN", readSQL, "COMMIT", "BEGIN", assignSQL, readSQL}}},
		"chained ROLLBACK":        {"", [][]string{{"BEGIN", readSQL, "ROLLBACK AND CHAIN"}, {assignSQL, readSQL}}},
		"unexecuted assignment": {"", [][]string{
			{"BEGIN", "SELECT set_config('lagproof.min_position', '3', true) WHERE false", "COMMIT AND CHAIN", readSQL},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			reader := pgtest.Connect(t, f.getReadDSN("lagproof.max_staleness=1h&default_transaction_isolation=repeatable%20read"))
			pipeline := reader.PgConn().StartPipeline(t.Context())
			for _, batch := range test.batches {
				for _, sql := range batch {
					pipeline.SendQueryParams(sql, nil, nil, nil, nil)
				}
				pipeline.SendPipelineSync()
			}
			require.NoError(t, pipeline.Flush())
			err := pipeline.Close()
			require.Equal(t, test.expected, postgres.GetSQLState(err), "%v", err)
		})
	}
}

func TestQueryStringThatEndsItsTransactionEndsItsSnapshot(t *testing.T) {
	const beginSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ"
	f := startFixture(t, withReadTimeout(0))
	executeSQL(t, f.installFence(targetSite, control.StateCopying), advanceSQL, 3, "1min")
	for name, test := range map[string]struct {
		expected string
		queries  []string
	}{
		"BEGIN":       {"", []string{beginSQL, "TABLE item; COMMIT;" + beginSQL}},
		"chained":     {"", []string{beginSQL + "; TABLE item; COMMIT AND CHAIN; SAVEPOINT a; SHOW work_mem"}},
		"only COMMIT": {"", []string{beginSQL, "TABLE item", "COMMIT AND CHAIN"}},
		"later query": {pgerrcode.ActiveSQLTransaction, []string{beginSQL, "TABLE item; COMMIT AND CHAIN; TABLE item"}},
		"next string": {pgerrcode.ActiveSQLTransaction, []string{beginSQL, "TABLE item; COMMIT AND CHAIN", "TABLE item"}},
		"savepoint":   {pgerrcode.ActiveSQLTransaction, []string{beginSQL, "SAVEPOINT a; TABLE item; ROLLBACK TO a"}},
		"skipped COMMIT": {pgerrcode.ActiveSQLTransaction, []string{
			beginSQL + "; SAVEPOINT a", "SELECT 1 / 0; COMMIT AND CHAIN", "ROLLBACK TO a",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			reader := pgtest.Connect(t, f.getReadDSN("lagproof.max_staleness=1h"))
			for _, sql := range test.queries {
				if err := trySQL(reader, sql); err != nil {
					requireSQLState(t, pgerrcode.DivisionByZero, err)
				}
			}
			executeSQL(t, reader, "SET lagproof.min_position = 3")
			err := trySQL(reader, "TABLE item")
			require.Equal(t, test.expected, postgres.GetSQLState(err), "%v", err)
		})
	}
}

func TestSnapshotOutlastsAFailureUnderASavepoint(t *testing.T) {
	f := startFixture(t, withReadTimeout(0))
	executeSQL(t, f.installFence(targetSite, control.StateCopying), advanceSQL, 3, "1min")
	for name, test := range map[string]struct {
		firstSQL, simpleSQL string
		batch               []string
	}{
		"simple DISCARD ALL":   {simpleSQL: "DISCARD ALL"},
		"extended DISCARD ALL": {batch: []string{"DISCARD ALL"}},
		"simple COMMIT":        {firstSQL: "TABLE item", simpleSQL: "SET work_mem = 'x'; COMMIT"},
		"extended COMMIT":      {firstSQL: "TABLE item", batch: []string{"SELECT 1 / 0", "COMMIT"}},
	} {
		t.Run(name, func(t *testing.T) {
			reader := pgtest.Connect(t, f.getReadDSN("lagproof.max_staleness=1h"))
			executeSQL(t, reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT a;"+test.firstSQL)
			if test.batch == nil {
				require.Error(t, trySQL(reader, test.simpleSQL))
			} else {
				var batch pgconn.Batch
				for _, sql := range test.batch {
					batch.ExecParams(sql, nil, nil, nil, nil)
				}
				require.Error(t, reader.PgConn().ExecBatch(t.Context(), &batch).Close())
			}
			executeSQL(t, reader, "ROLLBACK TO a")
			executeSQL(t, reader, "SET lagproof.min_position = 3")
			requireSQLState(t, pgerrcode.ActiveSQLTransaction, trySQL(reader, "TABLE item"))
		})
	}
}
