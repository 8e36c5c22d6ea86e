package snapshot_test

import (
	"strings"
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
	for xid, expected := range map[uint32]bool{
		4294967289: true, 4294967290: false, 4294967295: true, 4: true, 5: false, 9: true, 10: false, 99: false,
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

func TestChunksReturnEveryRowOnce(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for name, sql := range map[string]string{
		"enum and collation": `CREATE TYPE level AS ENUM ('z', 'a');
			CREATE TABLE item (n int, name text COLLATE "und-x-icu", level level, PRIMARY KEY (level, name, n));
			INSERT INTO item SELECT * FROM generate_series(1, 10), unnest(ARRAY['', 'a', 'B', 'ä', 'q''\']) AS name, unnest('{z,a}'::level[]) AS level`,
		"operators in two schemas": `CREATE EXTENSION citext; CREATE TABLE item (name citext, n int, PRIMARY KEY (name, n));
			INSERT INTO item SELECT * FROM unnest('{a,B,c,D}'::text[]), generate_series(1, 25)`,
		"no key": `CREATE TABLE item AS SELECT generate_series(1, 100) AS n`,
	} {
		t.Run(name, func(t *testing.T) {
			conn, table := createTable(t, server, sql)
			seenRows := map[string]bool{}
			for after, isLast := snapshot.Key(nil), false; !isLast; {
				keyRange, err := snapshot.PlanChunk(t.Context(), conn, table, snapshot.Range{After: after}, 7)
				require.NoError(t, err)
				previousRowCount := len(seenRows)
				require.NoError(t, snapshot.Read(t.Context(), conn, table, func(reader *snapshot.Reader) error {
					return reader.ReadRange(t.Context(), keyRange, func(values []change.Value) error {
						row := strings.Join(snapshot.NewKey(values), "|")
						require.False(t, seenRows[row], row)
						seenRows[row] = true
						return nil
					})
				}))
				after, isLast = keyRange.Through, keyRange.IsLast()
				require.True(t, isLast || len(seenRows) == previousRowCount+7)
			}
			require.Len(t, seenRows, 100)
		})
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
		require.True(t, reader.Snapshot.IsVisible(earlierXID))
		require.False(t, reader.Snapshot.IsVisible(insertRow(2)))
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
