package apply_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

func TestConflictingRowsAreEvictedByOneIndexedStatementForEachIndex(t *testing.T) {
	t.Parallel()
	const storedCount, insertedCount = 3000, 1000
	database := newTarget(t).options.Database
	for _, indexSQL := range []string{
		"CREATE UNIQUE INDEX ON item (name)",
		"CREATE UNIQUE INDEX ON item (lower(name)) WHERE id > 0",
		"CREATE UNIQUE INDEX ON item (name) NULLS NOT DISTINCT",
		"ALTER TABLE item ADD EXCLUDE USING gist (int4range(name::int, name::int + 1) WITH &&)",
		"ALTER TABLE item ADD doubled int GENERATED ALWAYS AS (2 * name::int) STORED UNIQUE",
	} {
		pgtest.Exec(t, database.DSN, fmt.Sprintf(`DROP TABLE item; CREATE TABLE item (id int PRIMARY KEY, name text);
			INSERT INTO item SELECT n, n FROM generate_series(1, %d) AS n; TRUNCATE lagproof.quarantine; %s`,
			storedCount, indexSQL))
		conn, err := apply.Connect(t.Context(), database, "test")
		require.NoError(t, err)
		table, err := catalog.LoadTable(t.Context(), conn, itemRelation.Name)
		require.NoError(t, err)
		var rows []change.Tuple
		for index := 1; index <= insertedCount; index++ {
			rows = append(rows, encodeRow(strconv.Itoa(storedCount+index), strconv.Itoa(2*index)))
		}
		transaction, err := conn.Begin(t.Context())
		require.NoError(t, err)
		counts, err := apply.ReplaceRows(t.Context(), conn, table, nil, rows, "repair")
		require.NoError(t, err, indexSQL)
		require.Equal(t, apply.RowCounts{Written: insertedCount, Quarantined: insertedCount}, counts, indexSQL)

		var statementCount, scanCount, remainingCount int
		const countSQL = "SELECT count(DISTINCT cmin::text), pg_stat_get_xact_numscans($1) FROM lagproof.quarantine"
		require.NoError(t, conn.QueryRow(t.Context(), countSQL, table.OID).Scan(&statementCount, &scanCount))
		require.Equal(t, 1, statementCount, indexSQL)
		require.Zero(t, scanCount, indexSQL)
		const remainingSQL = "SELECT count(*) FROM public.item WHERE id = name::int AND (id % 2 = 1 OR id > $1)"
		require.NoError(t, conn.QueryRow(t.Context(), remainingSQL, 2*insertedCount).Scan(&remainingCount))
		require.Equal(t, storedCount-insertedCount, remainingCount, indexSQL)
		require.NoError(t, transaction.Commit(t.Context()))
		require.NoError(t, conn.Close(t.Context()))
	}
}
