package apply_test

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

// BenchmarkLargeTransaction reports the memory of the process after one transaction of b.N thousand inserts.
func BenchmarkLargeTransaction(b *testing.B) {
	const fragmentSize = 1000
	target := newTarget(b)
	b.ResetTimer()
	require.NoError(b, apply.Run(b.Context(), target.options, func(_ context.Context, pipeline *apply.Pipeline) (err error) {
		for index := 0; index < b.N && err == nil; index++ {
			fragment := &change.Transaction{
				StartPosition: change.Position(index * fragmentSize), HasMore: index < b.N-1,
			}
			for offset := range fragmentSize {
				id := fmt.Sprint(index*fragmentSize + offset)
				fragment.Changes = append(fragment.Changes, insertItem(id, id))
			}
			err = pipeline.Append(fragment)
		}
		return cmp.Or(err, pipeline.Drain())
	}))
	b.StopTimer()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.Sys>>20), "process-MiB")
	require.Equal(
		b, b.N*fragmentSize, pgtest.QueryValue[int](b, target.options.Database.DSN, "SELECT count(*) FROM item"),
	)
}

// BenchmarkUniqueSwaps applies b.N updates, among which every batch has a swap of two unique values.
func BenchmarkUniqueSwaps(b *testing.B) {
	const rowCount, swapInterval = 200_000, 10_000
	target := newTarget(b)
	pgtest.Exec(b, target.options.Database.DSN,
		"INSERT INTO item SELECT n, n FROM generate_series(0, $1::int + 1) AS n", rowCount)
	firstID, secondID := fmt.Sprint(rowCount), fmt.Sprint(rowCount+1)
	firstName, secondName := firstID, secondID
	var transactions [][]change.Change
	for index := range b.N {
		changes := []change.Change{updateItem(fmt.Sprint(index*7919%rowCount), fmt.Sprint("n", index))}
		if index%swapInterval == 0 {
			changes = append(changes, updateItem(firstID, "spare"), updateItem(secondID, firstName),
				updateItem(firstID, secondName))
			firstName, secondName = secondName, firstName
		}
		transactions = append(transactions, changes)
	}
	b.ResetTimer()
	require.NoError(b, target.applyTransactions(0, transactions...))
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "changes/s")
	require.Zero(b, target.counts.Missing+target.counts.Quarantined)
	require.Equal(
		b, firstName,
		pgtest.QueryValue[string](b, target.options.Database.DSN, "SELECT name FROM item WHERE id = $1", rowCount),
	)
}
