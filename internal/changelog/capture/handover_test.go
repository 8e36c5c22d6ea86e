package capture

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// handOverAlways starts a successor after every transaction, and returns to the permanent slot after returnInterval.
func handOverAlways(returnInterval time.Duration) func(*Stream) {
	return func(stream *Stream) {
		stream.options.IsReplica, stream.minHandoverLag, stream.slotAdvanceInterval = true, 0, returnInterval
	}
}

// listTransactions describes each transaction by its commit location and its changes, whatever its fragments.
func listTransactions(fragments []*change.Transaction) map[change.LSN][]string {
	transactions := map[change.LSN][]string{}
	for _, fragment := range fragments {
		for _, row := range fragment.Changes {
			transactions[fragment.CommitLSN] = append(transactions[fragment.CommitLSN], describeChange(row))
		}
	}
	return transactions
}

// startWriters commits overlapping transactions that are streamed, partly rolled back or empty, until stop.
func startWriters(t *testing.T, dsn string) (stop func()) {
	var writers errgroup.Group
	var isStopped atomic.Bool
	for writerIndex := range 3 {
		connection := pgtest.Connect(t, dsn)
		writers.Go(func() (err error) {
			for round := 0; err == nil && !isStopped.Load(); round++ {
				_, err = connection.Exec(t.Context(), fmt.Sprintf(`BEGIN;
					INSERT INTO item SELECT n, %[1]d FROM generate_series(%[1]d, %[1]d + %[2]d) n;
					SAVEPOINT undone; INSERT INTO item SELECT -n FROM generate_series(%[1]d, %[1]d + 600) n; SELECT pg_sleep(0.15);
					ROLLBACK TO undone; %[3]s`,
					(1+3*round+writerIndex)*1000, round%3*400-1,
					[]string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}[round%4]))
			}
			return err
		})
	}
	return func() {
		isStopped.Store(true)
		require.NoError(t, writers.Wait())
	}
}

func waitForSlots(t *testing.T, dsn, condition string) {
	t.Helper()
	connection := pgtest.Connect(t, dsn)
	require.Eventually(t, func() (isMet bool) {
		return connection.QueryRow(context.Background(),
			"SELECT coalesce("+condition+", false) FROM pg_replication_slots").Scan(&isMet) == nil && isMet
	}, testTimeout, 5*time.Millisecond, condition)
}

const (
	isHandedOver = "bool_or(temporary) AND bool_or(slot_name = '" + testSlot + "' AND NOT active)"
	hasReturned  = "bool_or(slot_name = '" + testSlot + "' AND active_pid IN (SELECT pid FROM pg_stat_replication))"
)

func TestSuccessorsDeliverTheSameTransactionsAsOneSlot(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			source := startSource(t, pgtest.WithVersion(version),
				pgtest.WithSetting("logical_decoding_work_mem", "64kB"))
			pgtest.Exec(t, source.DSN(), "SELECT pg_copy_logical_replication_slot($1, 'reference')", testSlot)
			reader := source.startReader(t, source.start, handOverAlways(500*time.Millisecond))
			stopWriters := startWriters(t, source.DSN())
			var delivered []*change.Transaction
			for round := range 3 {
				waitForSlots(t, source.DSN(), isHandedOver)
				pgtest.Exec(t, source.DSN(), fmt.Sprintf("ALTER TABLE item ADD extra%d int DEFAULT 1", round))
				fragments, barrier := reader.readToBarrier(t)
				delivered = append(append(delivered, fragments...), barrier)
				reader.Confirm(barrier.GetCursor())
				waitForSlots(t, source.DSN(),
					fmt.Sprintf("bool_or(slot_name = '%s' AND confirmed_flush_lsn = '%s')",
						testSlot, barrier.CommitLSN))
				waitForSlots(t, source.DSN(), hasReturned)
			}
			stopWriters()
			fragments, barrier := reader.readToBarrier(t)
			delivered = append(append(delivered, fragments...), barrier)
			reader.cancel()
			waitForSlots(t, source.DSN(), "NOT bool_or(temporary)")

			expected, _ := source.startReader(t, source.start, func(stream *Stream) {
				stream.options.Slot = "reference"
			}).readToBarrier(t)
			require.Equal(t, listTransactions(expected), listTransactions(delivered))
			require.IsNonDecreasing(t, listCommitLSNs(delivered))
		})
	}
}

func listCommitLSNs(fragments []*change.Transaction) (lsns []uint64) {
	for _, fragment := range fragments {
		lsns = append(lsns, uint64(fragment.CommitLSN))
	}
	return lsns
}

func TestPermanentSlotContinuesAfterATemporaryOneFails(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	reader := source.startReader(t, source.start, handOverAlways(time.Hour))
	stopWriters := startWriters(t, source.DSN())
	waitForSlots(t, source.DSN(), isHandedOver)
	stopWriters()
	_, barrier := reader.readToBarrier(t)
	pgtest.Exec(t, source.DSN(), "SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	require.NotErrorIs(t, <-reader.result, ErrContinuity)

	pgtest.Exec(t, source.DSN(), "INSERT INTO item VALUES (0)")
	require.Equal(t, []string{"I item t0 n"}, source.startReader(t, barrier.GetCursor()).describeToBarrier(t))
}

func TestSuccessorHoldsNoSnapshotWhileItWaitsForATransaction(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	_, err := pgtest.Connect(t, source.DSN()).Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
	require.NoError(t, err)
	reader := source.startReader(t, source.start, handOverAlways(time.Hour))
	// A transaction starts a successor only if the reader ran out of input since the previous one.
	for !pgtest.QueryValue[bool](t, source.DSN(), "SELECT bool_or(temporary) FROM pg_replication_slots") {
		reader.readToBarrier(t)
		time.Sleep(testTimeout / 200) // Each barrier leaves a connection open.
	}

	const waitingSQL = " FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = 'transactionid'"
	waitForSlots(t, source.DSN(), "bool_or(temporary) AND EXISTS (SELECT"+waitingSQL+")")
	require.True(t, pgtest.QueryValue[bool](t, source.DSN(), "SELECT backend_xmin IS NULL"+waitingSQL))
}

func TestNoSuccessorTakesTheLastFreeSlots(t *testing.T) {
	t.Parallel()
	source := startSource(t, pgtest.WithSetting("max_replication_slots", "4"))
	stream := NewStream(Options{
		Database: postgres.Database{DSN: source.DSN()}, Slot: testSlot, SpoolDirectory: t.TempDir(),
	})
	_, err := (&handover{stream: stream}).openSuccessor(t.Context())
	require.ErrorContains(t, err, "allows no temporary slot")
}
