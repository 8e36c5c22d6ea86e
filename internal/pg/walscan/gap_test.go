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

func TestGapSaysWhatItKnows(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t, pgtest.WithSetting("wal_keep_size", "128MB")).DSN()
	database, ctx := postgres.Database{DSN: dsn}, t.Context()
	conn, err := postgres.Connect(ctx, database, "test")
	require.NoError(t, err)
	defer postgres.Close(conn)
	readLSN := func() change.LSN {
		return change.LSN(pgtest.QueryValue[uint64](t, dsn, "SELECT pg_current_wal_insert_lsn() - '0/0'"))
	}
	readXID := func() uint64 { return pgtest.QueryValue[uint64](t, dsn, "SELECT pg_current_xact_id()::text::bigint") }
	getFileNode := func(name string) uint32 {
		return pgtest.QueryValue[uint32](t, dsn, "SELECT pg_relation_filenode($1::text::regclass)", name)
	}
	scanGap := func(horizon walscan.Horizon, start change.LSN) *walscan.Gap {
		server, err := walscan.Open(ctx, database)
		require.NoError(t, err)
		gap, err := server.ScanGap(ctx, horizon, start, server.GetEnd(), func(walscan.Commit) {})
		require.NoError(t, err)
		return gap
	}
	newHorizon := func() walscan.Horizon { return walscan.Horizon{WALStart: readLSN(), OldestXID: readXID()} }

	t.Run("only a writer of the table and its blocks explain a row", func(t *testing.T) {
		pgtest.Exec(t, dsn, "CREATE TABLE item (id int PRIMARY KEY, note char(500))")
		longConn := pgtest.Connect(t, dsn)
		horizon := newHorizon()
		_, err := longConn.Exec(ctx, "BEGIN; INSERT INTO item SELECT generate_series(1, 100), ''")
		require.NoError(t, err)
		pgtest.Exec(t, dsn, "INSERT INTO item VALUES (101, '')")
		gapStart := readLSN()
		_, err = longConn.Exec(ctx, "SAVEPOINT a; INSERT INTO item VALUES (102, ''); COMMIT")
		require.NoError(t, err)
		unrelatedXID := readXID()
		gap := scanGap(horizon, gapStart)
		require.True(t, gap.IsComplete())
		written := gap.GetWriters(0, getFileNode("item")).FormatCondition()
		require.Equal(t, []int{101}, pgtest.QueryValue[[]int](t, dsn,
			fmt.Sprintf("SELECT ARRAY(SELECT id FROM item AS stored WHERE NOT (%s))", written)))
		// A frozen row can have any xmin.
		require.False(t, pgtest.QueryValue[bool](t, dsn, fmt.Sprintf(
			"SELECT %s FROM (SELECT '%d'::xid AS xmin, ctid FROM item WHERE id = 1) AS stored", written, unrelatedXID)))
		require.False(t, pgtest.QueryValue[bool](t, dsn, fmt.Sprintf(
			"SELECT %s FROM (SELECT xmin, '(999,1)'::tid AS ctid FROM item WHERE id = 1) AS stored", written)))
	})

	t.Run("a transaction that precedes the scan makes it incomplete", func(t *testing.T) {
		longConn := pgtest.Connect(t, dsn)
		_, err := longConn.Exec(ctx, "BEGIN; DELETE FROM item WHERE id = 1; SELECT pg_switch_wal()")
		require.NoError(t, err)
		horizon := newHorizon()
		_, err = longConn.Exec(ctx, "COMMIT")
		require.NoError(t, err)
		gap := scanGap(horizon, horizon.WALStart)
		require.False(t, gap.IsComplete())
	})

	t.Run("special times are printed as by the server", func(t *testing.T) {
		pgtest.Exec(t, dsn, `CREATE TABLE period (a date, b timestamp, c timestamptz, PRIMARY KEY (a, b, c));
			INSERT INTO period SELECT value, value, value FROM unnest(
				'{infinity,-infinity,0044-03-15 12:00:00.5+00 BC,1999-12-31 23:59:59.25+00,294276-01-01 00:00+00}'::timestamptz[]) AS value`)
		table, err := catalog.LoadTable(ctx, conn, change.TableName{Schema: "public", Table: "period"})
		require.NoError(t, err)
		var expectedKeys []change.Tuple
		require.NoError(t, snapshot.QueryRows(ctx, conn, "TABLE public.period", nil, func(values []change.Value) error {
			expectedKeys = append(expectedKeys, change.AppendTuple(nil, values...))
			return nil
		}))
		horizon := newHorizon()
		pgtest.Exec(t, dsn, "DELETE FROM period")
		gap := scanGap(horizon, horizon.WALStart)
		require.Equal(t, expectedKeys, gap.Writes.Get(getFileNode("period")).DecodeKeys(table))
	})
}
