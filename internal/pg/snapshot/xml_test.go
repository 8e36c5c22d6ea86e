package snapshot_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

func TestXMLSurvivesReadAndCast(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, `
		CREATE DOMAIN document AS xml; CREATE DOMAIN documents AS document[];
		CREATE TYPE part AS (dropped int, note text, body xml, trailer text, bodies xml[]);
		ALTER TYPE part DROP ATTRIBUTE dropped;
		CREATE TYPE assembly AS (parts part[], notes text[], main part);
		CREATE TABLE original (id int, plain xml, checked document, grid xml[], list documents, nested assembly[]);
		CREATE TABLE copied (LIKE original)`)
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(prefixes ...string) string {
		text := prefixes[random.IntN(len(prefixes))] + strings.Repeat("\n", random.IntN(4))
		for range random.IntN(6) {
			text += []string{`"`, `\`, ",", "\n", "(", ")", "{", "}", "a", "\"\n", ",\"\n"}[random.IntN(11)]
		}
		return postgres.QuoteLiteral(text)
	}
	var script strings.Builder
	for id := range 200 {
		row := "(X, X, array_fill(X, '{2,2}', '{0,3}'), ARRAY[X, NULL, X], " +
			"ARRAY[ROW(ARRAY[P, NULL, P], ARRAY[T], P), NULL, ROW(NULL, NULL, P)]::assembly[]"
		fmt.Fprintf(&script, "INSERT INTO original VALUES (%d, ", id)
		row = strings.ReplaceAll(row[1:], "P", "ROW(T, X, T, ARRAY[X, X])::part")
		for _, character := range row {
			switch character {
			case 'X':
				script.WriteString(generateText("", "", `<?xml version="1.0" encoding="UTF-8"?>`,
					`<?xml version="1.0" standalone="yes"?>`, "<?xml\tversion='1.0'\t?>") + "::xml")
			case 'T':
				script.WriteString(generateText("", `"`))
			default:
				script.WriteRune(character)
			}
		}
		script.WriteString(");")
	}
	pgtest.Exec(t, dsn, script.String())
	conn, err := postgres.Connect(t.Context(), postgres.Database{DSN: dsn}, "test")
	require.NoError(t, err)
	defer postgres.Close(conn)
	table, err := catalog.LoadTable(t.Context(), conn, change.TableName{Schema: "public", Table: "original"})
	require.NoError(t, err)

	for _, readsStoredXML := range []bool{false, true} {
		var input tablesql.InputRows
		require.NoError(t, snapshot.Read(t.Context(), conn, table, func(reader *snapshot.Reader) error {
			reader.ReadsStoredXML = readsStoredXML
			return reader.ReadRange(t.Context(), snapshot.WholeTable, func(values []change.Value) error {
				input.AppendRow(values...)
				return nil
			})
		}))
		pgtest.Exec(t, dsn, "TRUNCATE copied")
		insertSQL := "INSERT INTO public.copied SELECT " + tablesql.Join(table.Columns, ", ", tablesql.FormatInputValue) +
			" FROM " + tablesql.FormatInputRows(len(table.Columns))
		require.NoError(t, snapshot.QueryRows(t.Context(), conn, insertSQL, input.GetParameters(), nil))
		condition := "original::text = copied::text"
		if readsStoredXML {
			condition += " AND original.plain::text = copied.plain::text AND original.checked::text = copied.checked::text"
		}
		require.Equal(t, 200, pgtest.QueryValue[int](t, dsn,
			"SELECT count(*) FROM original JOIN copied USING (id) WHERE "+condition), condition)
	}
}
