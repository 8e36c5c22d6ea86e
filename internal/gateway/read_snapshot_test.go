package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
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
		"implicit transactions": {"", [][]string{{readSQL}, {assignSQL, readSQL}}},
		"BEGIN after a batch":   {"", [][]string{{readSQL}, {"BEGIN"}, {assignSQL}, {readSQL}}},
		"LOCK":                  {"", [][]string{{"BEGIN", "LOCK item IN ACCESS SHARE MODE", assignSQL, readSQL}}},
		"repeated BEGIN":        {pgerrcode.ActiveSQLTransaction, [][]string{{"BEGIN", readSQL}, {"BEGIN"}, {assignSQL}, {readSQL}}},
		"same batch":            {pgerrcode.ActiveSQLTransaction, [][]string{{readSQL}, {readSQL, assignSQL, readSQL}}},
		"DISCARD ALL":           {"", [][]string{{"BEGIN", assignSQL, readSQL, "COMMIT"}, {"DISCARD ALL"}, {readSQL}}},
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
