package apply

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

func TestDenseKeysAreWrittenWithOneIndexScan(t *testing.T) {
	t.Parallel()
	const rowCount, firstID = 400, 10_000
	// The statistics describe an empty table.
	writer, cache := startSession(t, `CREATE TABLE item (id int PRIMARY KEY, name text) WITH (autovacuum_enabled = off); ANALYZE item;
		INSERT INTO item SELECT n, 'old' FROM generate_series(1, 20000) n`)
	target := cache.tables[change.TableName{Schema: "public", Table: "item"}]
	for _, testCase := range []struct {
		operation                  change.Operation
		keyStep, expectedScanCount int
	}{
		{change.OperationUpdate, 1, 1}, {change.OperationUpdate, 2, 1}, {change.OperationUpdate, 3, rowCount},
		{change.OperationDelete, 1, 1}, {change.OperationDelete, 2, 1}, {change.OperationDelete, 3, rowCount},
	} {
		var changes changeSet
		for index := range rowCount {
			id := change.NewText(strconv.Itoa(firstID + index*testCase.keyStep))
			next := rowChange{table: target, operation: testCase.operation, key: string(change.AppendTuple(nil, id))}
			if next.operation == change.OperationUpdate {
				next.row = change.AppendTuple(nil, id, id)
			}
			changes.addChange(next)
		}
		const readScanCountSQL = "SELECT pg_stat_get_xact_numscans('public.item_pkey'::regclass) + 1000 * pg_stat_get_xact_numscans('public.item'::regclass)"
		var initialScanCount, scanCount, wrongRowCount int
		require.NoError(t, writer.executeSQL(t.Context(), beginAloneSQL))
		require.NoError(t, writer.conn.QueryRow(t.Context(), readScanCountSQL).Scan(&initialScanCount))
		counts, err := writer.writeChangeSet(t.Context(), &changes, insertStrict)
		require.NoError(t, err)
		require.Equal(t, RowCounts{Written: rowCount}, counts)
		require.NoError(t, writer.conn.QueryRow(t.Context(), readScanCountSQL).Scan(&scanCount))
		require.Equal(t, testCase.expectedScanCount, scanCount-initialScanCount, "%+v", testCase)
		require.NoError(t, writer.conn.QueryRow(t.Context(), `
			SELECT count(*) FROM generate_series(1, 20000) AS id LEFT JOIN public.item USING (id)
			WHERE name IS DISTINCT FROM CASE WHEN id NOT IN (SELECT generate_series($1::int, $1 + ($2 - 1) * $3, $3)) THEN 'old' WHEN $4 THEN id::text END`,
			firstID, rowCount, testCase.keyStep, testCase.operation == change.OperationUpdate).Scan(&wrongRowCount))
		require.Zero(t, wrongRowCount, "%+v", testCase)
		require.NoError(t, writer.executeSQL(t.Context(), "ROLLBACK"))
	}
}
