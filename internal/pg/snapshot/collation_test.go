package snapshot_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

func TestKeysAreComparedUnderTheCollationOfTheirColumn(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 16, 17, 18} {
		server := pgtest.Start(t, pgtest.WithVersion(version))
		for _, columnType := range []string{
			`code COLLATE "POSIX"`, `code COLLATE hidden.bytewise`, `word COLLATE "default"`, `code[] COLLATE "POSIX"`,
			`name COLLATE "POSIX"`, "checked_name", `checked_name COLLATE "C"`,
		} {
			t.Run(fmt.Sprint(version, " ", columnType), func(t *testing.T) { checkKeyComparisons(t, server, columnType) })
		}
	}
}

func checkKeyComparisons(t *testing.T, server *pgtest.Server, columnType string) {
	conn, table := createTable(t, server, `
		CREATE SCHEMA hidden; CREATE COLLATION hidden.bytewise FROM "POSIX";
		CREATE DOMAIN code AS text COLLATE "C"; CREATE DOMAIN word AS text COLLATE "POSIX";
		CREATE DOMAIN checked_name AS name COLLATE "POSIX";
		CREATE TABLE item (id `+columnType+`, n int, PRIMARY KEY (id, n));
		INSERT INTO item SELECT format('{%s}', letter)::`+strings.Fields(columnType)[0]+`, generate_series(1, 5)
		FROM unnest('{a,B,c,D}'::text[]) AS letter`)
	rowCount := 0
	countRow := func([]change.Value) error { rowCount++; return nil }
	var input tablesql.InputRows
	input.AppendRow(change.NewText("{B}"), change.NewText("2"))
	require.NoError(t, snapshot.Read(t.Context(), conn, table, func(reader *snapshot.Reader) error {
		require.NoError(t, reader.EvaluateRows(t.Context(), "lower(id::text)", table.Columns, &input, countRow))
		return reader.ReadKeys(t.Context(), []snapshot.Key{{"{B}", "2"}}, countRow)
	}))
	require.Equal(t, 2, rowCount)

	baseColumns, err := snapshot.LoadLookupColumns(t.Context(), conn, table)
	require.NoError(t, err)
	_, err = conn.Exec(t.Context(), "SET enable_seqscan = off")
	require.NoError(t, err)
	joinSQL := tablesql.FormatInputRows(2) + " JOIN public.item AS stored ON "
	arrays := []any{[]string{"{B}"}, []string{"2"}}
	for source, arguments := range map[string][]any{
		joinSQL + tablesql.FormatKeyMatch(table.Columns, 0):                              arrays,
		joinSQL + tablesql.FormatKeyMatch(baseColumns, 0):                                arrays,
		"public.item AS stored WHERE " + tablesql.FormatParameterKeyMatch(table.Columns): {"{B}", 2},
	} {
		rows, _ := conn.Query(t.Context(), "EXPLAIN ANALYZE SELECT FROM "+source, arguments...)
		plan, err := pgx.CollectRows(rows, pgx.RowTo[string])
		require.NoError(t, err)
		require.Regexp(t, `actual .* rows=1\b`, plan[0])
		require.Regexp(t, `Index Cond: [(]+id\b`, strings.Join(plan, "\n"))
	}
}
