package walscan

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

func TestSubtractKeepsExactlyTheOtherIntegers(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	generateSet := func() (set RangeSet) {
		for range random.IntN(6) {
			start := random.Uint64N(40)
			set = append(set, Range{start, start + random.Uint64N(12)})
		}
		return unionRanges(set)
	}
	for range 2000 {
		first, second := generateSet(), generateSet()
		difference := first.subtract(second)
		for value := range uint32(60) {
			require.Equal(t, first.containsXID(value) && !second.containsXID(value), difference.containsXID(value))
		}
	}
}

func TestDeliveredTransactionsAreNoWritersOfAGap(t *testing.T) {
	t.Parallel()
	var horizon Horizon
	horizon.SetSnapshot(snapshot.Snapshot{XMin: 90, XMax: 100, InProgress: []uint64{90, 95}}, OpenTransactions{})
	requireStatuses := func(expected map[uint32]WriteStatus) {
		writers := horizon.estimateWriters(200)
		for xid, status := range expected {
			require.Equal(t, status, writers.GetStatus(xid), xid)
		}
	}
	startTime := time.Unix(1e9, 0)
	horizon.AddDelivered(95, 1, startTime)
	horizon.AddDelivered(110, 2, startTime.Add(MaxHorizonAge))
	requireStatuses(map[uint32]WriteStatus{90: Written, 93: Unknown, 95: NotWritten, 105: Written, 110: NotWritten})
	horizon.AddDelivered(120, 3, startTime.Add(2*MaxHorizonAge))
	requireStatuses(map[uint32]WriteStatus{90: Written, 105: Unknown, 110: NotWritten, 115: Written, 120: NotWritten})
}

func TestNoDeliveredTransactionIsAWriterAfterManyRollbacks(t *testing.T) {
	t.Parallel()
	for _, commitCount := range []uint32{400, 2 * maxRangeCount, 3 * maxDeliveredRangeCount} {
		var horizon Horizon
		horizon.SetSnapshot(snapshot.Snapshot{XMin: 90, XMax: 100, InProgress: []uint64{90, 95}}, OpenTransactions{})
		horizon.AddDelivered(95, 1, time.Unix(1e9, 0))
		nextXID := 100 + 2*commitCount
		for xid := uint32(100); xid < nextXID; xid += 2 {
			horizon.AddDelivered(xid, 1, time.Unix(1e9, 0))
		}
		writers := (&Gap{Horizon: horizon}).GetWriters(nil, uint64(nextXID))
		for xid := uint32(100); xid < nextXID; xid += 2 {
			require.NotEqual(t, Written, writers.GetStatus(xid), xid)
			require.NotEqual(t, NotWritten, writers.GetStatus(xid+1), xid+1)
		}
		require.Equal(t, []WriteStatus{Written, NotWritten, Written},
			[]WriteStatus{writers.GetStatus(90), writers.GetStatus(95), writers.GetStatus(nextXID - 3)})
	}
}

func TestLongTransactionMakesOnlyUndeliveredIDsCandidates(t *testing.T) {
	t.Parallel()
	var horizon Horizon
	horizon.SetSnapshot(snapshot.Snapshot{XMin: 90, XMax: 1000, InProgress: []uint64{90, 500}},
		OpenTransactions{XIDs: newRangeSet(90, 91, 500, 600)})
	for xid := uint32(1000); xid < 50_000; xid++ {
		if xid != 2000 {
			horizon.AddDelivered(xid, 1, time.Unix(1e9, 0))
		}
	}
	unchanged, candidates := horizon.listOpenCandidates(snapshot.Snapshot{XMin: 90, XMax: 50_010, InProgress: []uint64{90}})
	require.Equal(t, RangeSet{{90, 92}}, unchanged)
	require.Equal(t, RangeSet{{500, 501}, {600, 601}, {2000, 2001}, {50_000, 50_010}}, candidates)
}

func TestOpenTransactionsHaveTheirSubtransactionsAndLocks(t *testing.T) {
	t.Parallel()
	dsn, ctx := pgtest.Start(t).DSN(), t.Context()
	pgtest.Exec(t, dsn, "CREATE TABLE item (id int); CREATE TABLE job (id int)")
	conn, longConn := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	var horizon Horizon
	var xids []uint32
	for range 3 {
		_, err := longConn.Exec(ctx, "BEGIN; SELECT FROM job; SAVEPOINT a")
		require.NoError(t, err)
		_, err = longConn.Exec(ctx, strings.Repeat(
			"SAVEPOINT b; INSERT INTO item VALUES (2); RELEASE b; SAVEPOINT c; INSERT INTO item VALUES (3); ROLLBACK TO c; RELEASE c;", 300))
		require.NoError(t, err)
		var xid uint32
		require.NoError(t, longConn.QueryRow(ctx, "INSERT INTO item VALUES (1) RETURNING xmin").Scan(&xid))
		_, err = longConn.Exec(ctx, "RELEASE a")
		require.NoError(t, err)
		xids = append(xids, xid)
		committedXID := pgtest.QueryValue[uint32](t, dsn, "INSERT INTO job VALUES (1) RETURNING xmin")
		current, err := snapshot.ReadCurrent(ctx, conn)
		require.NoError(t, err)
		open, err := ReadOpenTransactions(ctx, conn, current, &horizon)
		require.NoError(t, err)
		horizon.SetSnapshot(current, open)
		writers := horizon.estimateWriters(current.XMax)
		require.Equal(t, Unknown, writers.GetStatus(committedXID))
		for _, xid := range xids {
			require.Equal(t, Written, writers.GetStatus(xid))
		}
	}
	var topXID uint64
	require.NoError(t, longConn.QueryRow(ctx, "SELECT pg_current_xact_id()::text::bigint").Scan(&topXID))
	require.Equal(t, []uint32{pgtest.QueryValue[uint32](t, dsn, "SELECT 'item'::regclass::oid")}, horizon.Open.LockedOIDs[topXID])
}
