package walscan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

func (s RangeSet) containsXID(xid uint32) bool {
	return slices.ContainsFunc(s, func(part Range) bool { return part.Start <= uint64(xid) && uint64(xid) < part.End })
}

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

func TestHorizonExcludesOnlyTransactionsThatProvablyPrecedeTheGap(t *testing.T) {
	t.Parallel()
	var horizon Horizon
	horizon.SetSnapshot(snapshot.Snapshot{XMin: 90, XMax: 100, InProgress: []uint64{90, 95}}, OpenTransactions{})
	horizon.AddDelivered(95, 1)
	horizon.AddDelivered(110, 2)
	// Transaction 90 stays open, and any other ID above it can be one of its subtransactions.
	horizon.SetSnapshot(snapshot.Snapshot{XMin: 90, XMax: 120, InProgress: []uint64{90}}, OpenTransactions{})
	require.Equal(t, RangeSet{{90, 95}, {96, 110}, {111, 200}}, horizon.GetWriters(200).XIDs)
	require.Equal(t, RangeSet{{0, 1 << 32}}, horizon.GetWriters(91+maxGapTransactions).XIDs)
	require.Equal(t, RangeSet{{0, 1 << 32}}, (&Horizon{}).GetWriters(200).XIDs)
}

func TestEveryUndeliveredTransactionIsAPossibleWriterAfterManyRollbacks(t *testing.T) {
	t.Parallel()
	for _, commitCount := range []uint32{400, 12 * maxRangeCount} {
		var horizon Horizon
		horizon.SetSnapshot(snapshot.Snapshot{XMin: 90, XMax: 100, InProgress: []uint64{90}}, OpenTransactions{})
		nextXID := 100 + 2*commitCount
		for xid := uint32(100); xid < nextXID; xid += 2 {
			horizon.AddDelivered(xid, 1)
		}
		xids := horizon.GetWriters(uint64(nextXID)).XIDs
		for xid := uint32(100); xid < nextXID; xid += 2 {
			require.True(t, xids.containsXID(xid+1), xid+1)
			require.Equal(t, nextXID-xid > 2*maxDeliveredRangeCount, xids.containsXID(xid), xid)
		}
	}
}

func TestLongTransactionHasTheTablesThatItCanHaveWritten(t *testing.T) {
	t.Parallel()
	dsn, ctx := pgtest.Start(t).DSN(), t.Context()
	pgtest.Exec(t, dsn, "CREATE TABLE item (id int); CREATE TABLE job (id int)")
	conn, longConn := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	_, err := longConn.Exec(ctx, "BEGIN; SELECT FROM job; SAVEPOINT a; INSERT INTO item VALUES (1); RELEASE a")
	require.NoError(t, err)
	pgtest.Exec(t, dsn, "INSERT INTO job VALUES (1)")
	current, err := snapshot.ReadCurrent(ctx, conn)
	require.NoError(t, err)
	open, err := ReadOpenTransactions(ctx, conn, current, current)
	require.NoError(t, err)
	require.Equal(t, []uint32{pgtest.QueryValue[uint32](t, dsn, "SELECT 'item'::regclass::oid")}, open.LockedOIDs[current.XMin])
}
