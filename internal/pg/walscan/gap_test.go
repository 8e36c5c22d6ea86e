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
	listFiles := func(name string) []uint32 {
		return []uint32{pgtest.QueryValue[uint32](t, dsn, "SELECT pg_relation_filenode($1::text::regclass)", name)}
	}
	// scanGap reads the WAL from scanStart, for a gap that begins at gapStart.
	scanGap := func(gap *walscan.Gap, scanStart, gapStart change.LSN) {
		server, err := walscan.Open(ctx, database)
		require.NoError(t, err)
		require.NoError(t, gap.Scan(ctx, server, scanStart, server.GetEnd(), func(commit walscan.Commit) {
			if commit.LSN >= gapStart {
				gap.AddCommit(commit)
			}
		}))
	}
	newGap := func() (*walscan.Gap, change.LSN) {
		start, xid := readLSN(), readXID()
		return &walscan.Gap{Horizon: walscan.Horizon{InsertLSN: start, NextXID: xid}, HasEveryCommit: true}, start
	}

	t.Run("only a writer of the table and its blocks explain a row", func(t *testing.T) {
		pgtest.Exec(t, dsn, "CREATE TABLE item (id int PRIMARY KEY, note char(500))")
		longConn := pgtest.Connect(t, dsn)
		gap, start := newGap()
		_, err := longConn.Exec(ctx, "BEGIN; INSERT INTO item SELECT generate_series(1, 100), ''")
		require.NoError(t, err)
		pgtest.Exec(t, dsn, "INSERT INTO item VALUES (101, '')")
		gapStart := readLSN()
		scanGap(gap, start, gapStart)
		_, err = longConn.Exec(ctx, "SAVEPOINT a; INSERT INTO item VALUES (102, ''); COMMIT")
		require.NoError(t, err)
		unrelatedXID := readXID()
		scanGap(gap, start, gapStart)
		require.True(t, gap.IsComplete())
		writers := gap.GetWriters(listFiles("item"), readXID())
		written, _ := writers.FormatConditions()
		require.Equal(t, []int{101}, pgtest.QueryValue[[]int](t, dsn,
			fmt.Sprintf("SELECT ARRAY(SELECT id FROM item AS stored WHERE NOT (%s))", written)))
		// A frozen row can have any xmin.
		require.Equal(t, walscan.NotWritten, writers.GetStatus(uint32(unrelatedXID)))
		require.False(t, pgtest.QueryValue[bool](t, dsn, fmt.Sprintf(
			"SELECT %s FROM (SELECT xmin, '(999,1)'::tid AS ctid FROM item WHERE id = 1) AS stored", written)))
	})

	t.Run("a transaction that precedes the scan makes it incomplete", func(t *testing.T) {
		longConn := pgtest.Connect(t, dsn)
		_, err := longConn.Exec(ctx, "BEGIN; DELETE FROM item WHERE id = 1; SELECT pg_switch_wal()")
		require.NoError(t, err)
		gap, start := newGap()
		_, err = longConn.Exec(ctx, "COMMIT")
		require.NoError(t, err)
		scanGap(gap, start, start)
		require.False(t, gap.IsComplete())
	})

	t.Run("the key of an updated row is found behind other columns", func(t *testing.T) {
		pgtest.Exec(t, dsn, `CREATE DOMAIN code AS text;
			CREATE TABLE price (flag bool, dropped int8, absent int, long text, external text, id numeric, tag code, rest int);
			ALTER TABLE price ALTER external SET STORAGE EXTERNAL;
			INSERT INTO price SELECT true, 1, NULL, repeat('x', 130), repeat('y', 3000), id, 'a'
			FROM unnest('{0,0.00,7,-10000,1.50,0.00001234,-123456789.0123456,1e40}'::numeric[]) AS id;
			ALTER TABLE price DROP dropped`)
		var expectedKeys []change.Tuple
		require.NoError(t, snapshot.QueryRows(ctx, conn, "SELECT tag, id FROM public.price", nil, func(values []change.Value) error {
			expectedKeys = append(expectedKeys, change.AppendTuple(nil, values...))
			return nil
		}))
		gap, start := newGap()
		gap.KeepsUpdatedKeys = true
		pgtest.Exec(t, dsn, "UPDATE price SET rest = 1")
		scanGap(gap, start, start)
		attributes := pgtest.QueryValue[[]walscan.Attribute](t, dsn, "SELECT jsonb_agg("+walscan.AttributeSQL+
			" ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'price'::regclass AND attnum > 0")
		writes := gap.Writes.Combine(listFiles("price"))
		require.Equal(t, expectedKeys, writes.DecodeUpdatedKeys(attributes, []string{"tag", "id"}))
		require.Empty(t, writes.DecodeUpdatedKeys(attributes, []string{"flag"}))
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
		gap, start := newGap()
		pgtest.Exec(t, dsn, "DELETE FROM period")
		scanGap(gap, start, start)
		require.Equal(t, expectedKeys, gap.Writes.Combine(listFiles("period")).DecodeKeys(table))
	})
}
