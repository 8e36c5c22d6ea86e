package walscan_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

const (
	schemaSQL = `
		CREATE TABLE item (note text, a int2, dropped int, b text, c int8, d uuid, e date, f timestamptz, g varchar, h int4,
			i timestamp, j char(3), PRIMARY KEY (h, g, f, e, d, c, b, a, i, j));
		ALTER TABLE item DROP dropped;
		CREATE PROCEDURE add_items(first int, last int) LANGUAGE sql AS $$
			INSERT INTO item SELECT 'note', -n, repeat('é', n % 100), n * 10000000000, md5(n::text)::uuid, date '1999-12-01' + n,
				timestamptz '2024-01-01 00:00Z' + n * interval '1.25 s', n, n, timestamp '1980-01-01' + n * interval '1 h', 'x'
			FROM generate_series(first, last) AS n $$;
		CALL add_items(1, 2000);
		CREATE ROLE reader LOGIN REPLICATION PASSWORD 'secret';`
	keysSQL = "SELECT h, g, f, e, d, c, b, a, i, j FROM public.item WHERE h <= 300 OR h = 1000"
)

var writeStatements = []string{
	"DELETE FROM item WHERE h <= 200",
	"SELECT pg_switch_wal()",
	"CHECKPOINT",
	"BEGIN; DELETE FROM item WHERE h > 1500; ROLLBACK",
	"BEGIN; SAVEPOINT a; DELETE FROM item WHERE h <= 250; RELEASE a; SAVEPOINT b; DELETE FROM item; " +
		"ROLLBACK TO b; COMMIT",
	"BEGIN; CREATE TABLE other (); DROP TABLE other; SAVEPOINT a; DELETE FROM item WHERE h <= 300; " +
		"PREPARE TRANSACTION 'a'",
	"COMMIT PREPARED 'a'",
	"BEGIN; DELETE FROM item WHERE h = 400; PREPARE TRANSACTION 'b'",
	"ROLLBACK PREPARED 'b'",
	"UPDATE item SET note = 'other' WHERE h BETWEEN 500 AND 509; UPDATE item SET h = 0 WHERE h = 1000",
	"CALL add_items(3001, 3007)",
	`COPY item FROM PROGRAM 'seq 200 | sed "s/.*/,1,b,1,00000000000000000000000000000000,epoch,epoch,g,&,epoch,x/"' (FORMAT csv)`,
}

func TestScanReturnsTheCommittedWritesAndTheirKeys(t *testing.T) {
	for _, version := range []int{13, 14, 15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			database := pgtest.Start(t, pgtest.WithVersion(version),
				pgtest.WithSetting("max_prepared_transactions", "2"),
				pgtest.WithSetting("wal_compression", "on"), pgtest.WithSetting("full_page_writes", "on"),
				pgtest.WithSetting("wal_keep_size", "64MB"))
			dsn := database.DSN()
			pgtest.Exec(t, dsn, schemaSQL)
			conn, err := postgres.Connect(t.Context(), postgres.Database{DSN: dsn}, "test")
			require.NoError(t, err)
			defer postgres.Close(conn)
			table, err := catalog.LoadTable(t.Context(), conn, change.TableName{Schema: "public", Table: "item"})
			require.NoError(t, err)
			var expectedKeys []change.Tuple
			require.NoError(t, snapshot.QueryRows(t.Context(), conn, keysSQL, nil, func(values []change.Value) error {
				expectedKeys = append(expectedKeys, change.AppendTuple(nil, values...))
				return nil
			}))
			start := change.LSN(pgtest.QueryValue[uint64](t, dsn, "SELECT pg_current_wal_insert_lsn() - '0/0'"))
			for _, statement := range writeStatements {
				pgtest.Exec(t, dsn, statement)
			}

			server, err := walscan.Open(t.Context(), postgres.Database{DSN: database.GetRoleDSN("reader", "secret")})
			require.NoError(t, err)
			gap, err := server.ScanGap(t.Context(), walscan.Horizon{WALStart: start}, start, server.GetEnd(), func(walscan.Commit) {})
			require.NoError(t, err)
			writes := gap.Writes.Get(pgtest.QueryValue[uint32](t, dsn, "SELECT pg_relation_filenode('item')"))
			var ctids []string
			for _, location := range writes.Locations {
				ctids = append(ctids, location.String())
			}
			require.ElementsMatch(t, pgtest.QueryValue[[]string](t, dsn,
				"SELECT array_agg(ctid::text) FROM item WHERE age(xmin) < (SELECT age(xmin) FROM item WHERE h = 2000)"), ctids)
			require.EqualValues(t, -300+7+200, writes.NetRowCount)
			require.EqualValues(t, 301, writes.RemovedCount)
			require.ElementsMatch(t, expectedKeys, writes.DecodeKeys(table))

			oldestLSN, err := server.FindOldestSegment(t.Context(), 0)
			require.NoError(t, err)
			require.Equal(t, start-start%server.GetSegmentSize(), oldestLSN)
			gap, err = server.ScanGap(t.Context(), walscan.Horizon{}, 0, server.GetEnd(), func(walscan.Commit) {})
			require.NoError(t, err)
			require.False(t, gap.HasEveryCommit)
		})
	}
}
