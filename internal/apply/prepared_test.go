package apply

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func startSession(t *testing.T, setUpSQL string) (*session, *tableCache) {
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, "CREATE SCHEMA lagproof;"+setUpSQL)
	conn, err := Connect(t.Context(), postgres.Database{DSN: dsn}, "test")
	require.NoError(t, err)
	t.Cleanup(func() { postgres.Close(conn) })
	cache := &tableCache{tables: map[change.TableName]*table{}}
	require.NoError(t, cache.loadAll(t.Context(), conn))
	return newSession(conn), cache
}

func queryText(t *testing.T, reader *session, query string) (text string) {
	require.NoError(t, reader.conn.QueryRow(t.Context(), "SELECT coalesce(("+query+")::text, '')").Scan(&text))
	return text
}

func TestSessionKeepsABoundedNumberOfPlans(t *testing.T) {
	t.Parallel()
	writer, cache := startSession(t, "CREATE TABLE item (id int PRIMARY KEY)")
	target := cache.tables[change.TableName{Schema: "public", Table: "item"}]
	const statementCount = maxPreparedStatements + 2*maxWindowRowCount
	var statements []*statement
	for id := range statementCount {
		statements = append(statements, &statement{
			table: target, sql: fmt.Sprintf("INSERT INTO public.item VALUES (%d)", id), expectedRowCount: 1,
		})
	}
	// A failure in any window must name its statement, and leave the session and its list of plans usable.
	for _, failedIndex := range []int{0, maxWindowRowCount + 1, statementCount - 1} {
		require.NoError(t, writer.executeSQL(t.Context(), fmt.Sprintf("BEGIN; INSERT INTO public.item VALUES (%d)",
			failedIndex)))
		_, violation, err := writer.tryStatements(t.Context(), statements)
		require.NoError(t, err)
		require.Same(t, statements[failedIndex], violation.statement)
		require.NoError(t, writer.executeSQL(t.Context(), "ROLLBACK"))
	}
	counts, err := writer.executeStatements(t.Context(), statements)
	require.NoError(t, err)
	require.Equal(t, RowCounts{Written: statementCount}, counts)
	const planCountQuery = "SELECT count(*) FROM pg_prepared_statements WHERE starts_with(name, 'apply')"
	require.Equal(t, fmt.Sprint(maxPreparedStatements), queryText(t, writer, planCountQuery))

	writer.missCount = maxMissCount + 1
	_, err = writer.executeStatements(t.Context(), []*statement{{table: target, sql: "DELETE FROM public.item"}})
	require.NoError(t, err)
	require.Equal(t, "1", queryText(t, writer, planCountQuery))
}

func TestSingleRowAndSetStatementsStoreTheSameValues(t *testing.T) {
	t.Parallel()
	writer, cache := startSession(t, `CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN code AS varchar(5) NOT NULL;
		CREATE TABLE item (id int, mood mood, code code UNIQUE, amount numeric(6, 2), fixed char(3), flags bit(3), names text[],
			document xml, ratio float8, note text, PRIMARY KEY (id, mood))`)
	target := cache.tables[change.TableName{Schema: "public", Table: "item"}]
	writeRows := func(operation change.Operation, rowCount int, texts ...string) RowCounts {
		var changes changeSet
		for id := range rowCount {
			values := []change.Value{
				change.NewText(fmt.Sprint(id)), change.NewText("glad"), change.NewText(fmt.Sprint("c", id)),
			}
			for _, text := range texts {
				values = append(values, change.NewText(text))
				if text == "NULL" {
					values[len(values)-1] = change.Value{Kind: change.ValueNull}
				}
			}
			next := rowChange{table: target, operation: operation, key: (&converter{}).encodeKey(target, values)}
			if operation != change.OperationDelete {
				next.row = change.AppendTuple(nil, values...)
			}
			changes.addChange(next)
		}
		counts, err := writer.writeChangeSet(t.Context(), &changes, insertStrict)
		require.NoError(t, err)
		return counts
	}
	const valuesQuery = "SELECT DISTINCT ROW(amount, fixed, flags, names, document, ratio, note)::text FROM public.item"
	require.NoError(t, writer.executeSQL(t.Context(), beginAloneSQL))
	for _, rowCount := range []int{minPreparedSetRowCount - 1, minUnpreparedSetRowCount} {
		written := RowCounts{Written: int64(rowCount)}
		require.Equal(
			t, written,
			writeRows(change.OperationInsert, rowCount, "1.50", "a  ", "101", `{a,NULL}`, "\n<a/>", "-0", ""),
		)
		require.Equal(t, "(1.50,\"a  \",101,\"{a,NULL}\",\"\n<a/>\",-0,\"\")", queryText(t, writer, valuesQuery))
		require.Equal(
			t, written,
			writeRows(change.OperationUpdate, rowCount, "NaN", "abc", "000", "{}", "NULL", "1e-320", "NULL"),
		)
		require.Equal(t, "(NaN,abc,000,{},,1e-320,)", queryText(t, writer, valuesQuery))
		written.Missing = 1
		require.Equal(t, written, writeRows(change.OperationDelete, rowCount+1))
		require.Empty(t, queryText(t, writer, valuesQuery))
		require.Equal(t, fmt.Sprint(rowCount >= minPreparedSetRowCount),
			queryText(t, writer, "SELECT bool_or(statement ~ '^UPDATE.*unnest') FROM pg_prepared_statements"))
	}
}

func TestSchemaChangeEvictsOnlyTheDefinitionsThatItCanAlter(t *testing.T) {
	t.Parallel()
	writer, cache := startSession(t, `CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE parent (id int) PARTITION BY LIST (id);
		CREATE TABLE part PARTITION OF parent DEFAULT; CREATE TABLE shape (size int); CREATE TABLE holder (shapes shape[])`)
	for _, testCase := range []struct {
		tag, statement string
		expectedNames  []string
	}{
		{
			"CREATE TABLE", "CREATE TABLE added (id int); INSERT INTO item VALUES (1)",
			[]string{"holder", "item", "part", "shape"},
		},
		{"ALTER TABLE", "ALTER TABLE parent ADD note text", []string{"holder", "item", "shape"}},
		{"ALTER INDEX", "ALTER INDEX item_pkey RENAME TO renamed", []string{"holder", "part", "shape"}},
		{"DROP TABLE", "DROP TABLE item", []string{"holder", "part", "shape"}},
		{"DROP TABLE", "DROP TABLE shape CASCADE", []string{"item", "part"}},
		{"ALTER TABLE", "ALTER TABLE shape RENAME TO form", nil},
		{"ALTER SCHEMA", "ALTER SCHEMA public RENAME TO other", nil},
	} {
		require.NoError(t, cache.loadAll(t.Context(), writer.conn))
		require.NoError(t, writer.executeSQL(t.Context(), "BEGIN; SET LOCAL search_path = public;"+testCase.statement))
		require.NoError(t, cache.evictAltered(t.Context(), writer.conn, testCase.tag))
		var cachedNames []string
		for _, name := range slices.SortedFunc(maps.Keys(cache.tables), change.TableName.Compare) {
			cachedNames = append(cachedNames, name.Table)
		}
		require.Equal(t, testCase.expectedNames, cachedNames, testCase.statement)
		require.NoError(t, writer.executeSQL(t.Context(), "ROLLBACK"))
	}
}
