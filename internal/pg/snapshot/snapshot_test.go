package snapshot_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

func parseSnapshot(t *testing.T, text string) snapshot.Snapshot {
	parsed, err := snapshot.Parse(text)
	require.NoError(t, err)
	return parsed
}

func TestVisibilityAcrossWraparound(t *testing.T) {
	parsed := parseSnapshot(t, "4294967290:4294967306:4294967290,4294967301")
	for xid, expected := range map[change.XID]bool{
		4294967289: true, 4294967290: false, 4294967295: true, 4: true, 5: false, 9: true, 10: false, 99: false,
		change.NewXID(4): true, change.NewXID(1<<32 + 5): false, change.NewXID(1 << 30): true, change.NewXID(2<<32 + 4): false,
	} {
		require.Equal(t, expected, parsed.IsVisible(xid), "xid %d", xid)
	}
}

func TestIncludes(t *testing.T) {
	earlier := parseSnapshot(t, "10:20:10,14")
	for text, expected := range map[string]bool{
		"10:20:10,14": true, "14:25:14,22": true, "10:19:10,14": false, "10:20:10,12,14": false,
	} {
		require.Equal(t, expected, parseSnapshot(t, text).Includes(earlier), text)
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"10:20:10,14", "3:3:", "1:2", "a:b:c"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := snapshot.Parse(text); err == nil {
			require.Equal(t, parsed, parseSnapshot(t, parsed.String()))
		}
	})
}

func createTable(t *testing.T, server *pgtest.Server, sql string) (*pgx.Conn, *catalog.Table) {
	dsn := server.CreateDatabase(t)
	pgtest.Exec(t, dsn, sql)
	conn, err := postgres.Connect(t.Context(), postgres.Database{DSN: dsn}, "test")
	require.NoError(t, err)
	t.Cleanup(func() { postgres.Close(conn) })
	tables, err := catalog.LoadTables(t.Context(), conn, nil)
	require.NoError(t, err)
	return conn, tables[0]
}

func TestRangesReturnEveryRowOnceInPhysicalOrder(t *testing.T) {
	t.Parallel()
	// A row without columns is small enough for offsets above TupleIDsPerPage.
	conn, table := createTable(t, pgtest.Start(t), "CREATE TABLE item AS SELECT FROM generate_series(1, 1000)")
	for _, length := range []snapshot.TupleID{85, snapshot.TupleIDsPerPage, 700} {
		var rowIDs []string
		for start, end := snapshot.TupleID(0), length; start < snapshot.EndOfTable; start, end = end, end+length {
			if end > 3*snapshot.TupleIDsPerPage {
				end = snapshot.EndOfTable
			}
			require.NoError(t, snapshot.Read(t.Context(), conn, table, func(reader *snapshot.Reader) error {
				reader.Columns = []catalog.Column{{Name: "ctid"}}
				return reader.ReadRange(t.Context(), snapshot.Range{Start: start, End: end}, func(values []change.Value) error {
					rowIDs = append(rowIDs, string(values[0].Data))
					return nil
				})
			}))
		}
		require.Equal(t, pgtest.QueryValue[[]string](t, conn.Config().ConnString(),
			"SELECT array_agg(ctid::text ORDER BY ctid) FROM item"), rowIDs)
	}
}

func TestReadContainsExactlyTheVisibleTransactions(t *testing.T) {
	t.Parallel()
	conn, table := createTable(t, pgtest.Start(t),
		"CREATE TABLE item (id int PRIMARY KEY, empty text DEFAULT '', absent text)")
	writer := pgtest.Connect(t, conn.Config().ConnString())
	insertRow := func(id int) (xid uint32) {
		require.NoError(t, writer.QueryRow(t.Context(), "INSERT INTO item VALUES ($1) RETURNING xmin", id).Scan(&xid))
		return xid
	}
	earlierXID := insertRow(1)
	require.NoError(t, snapshot.Read(t.Context(), conn, table, func(reader *snapshot.Reader) error {
		require.True(t, reader.Snapshot.IsVisible(change.XID(earlierXID)))
		require.False(t, reader.Snapshot.IsVisible(change.XID(insertRow(2))))
		var rows []change.Tuple
		require.NoError(t, reader.ReadKeys(t.Context(), []snapshot.Key{{"1"}, {"2"}}, func(values []change.Value) error {
			rows = append(rows, change.AppendTuple(nil, values...))
			return nil
		}))
		expectedRow := change.AppendTuple(nil, change.NewText("1"), change.NewText(""), change.Value{
			Kind: change.ValueNull,
		})
		require.Equal(t, []change.Tuple{expectedRow}, rows)
		return nil
	}))
}
