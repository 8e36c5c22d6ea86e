package apply_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

// applySlowUpdates applies changeCount updates of the rows that drawID chooses, and returns the size of each batch. An
// update sleeps for 40 µs on average, so that few processors suffice.
func applySlowUpdates(t testing.TB, rowCount, changeCount int, drawID func() int, start func()) (sizes []change.Position) {
	target := newTarget(t)
	pgtest.Exec(t, target.options.Database.DSN, fmt.Sprintf(`
		DROP INDEX item_lower_idx;
		INSERT INTO item SELECT n, n FROM generate_series(0, %d) AS n;
		ALTER TABLE item ADD CHECK (random() > 0.02 OR pg_sleep(0.002)::text = '') NOT VALID`, rowCount))
	transactions := make([][]change.Change, changeCount)
	for index := range transactions {
		transactions[index] = []change.Change{updateItem(fmt.Sprint(drawID()), fmt.Sprint("n", index))}
	}
	target.options.OnCommit = func(commit apply.Commit) {
		sizes = append(sizes, commit.Row.AppliedPosition-commit.Row.PreviousPosition)
	}
	start()
	require.NoError(t, target.applyTransactions(0, transactions...))
	require.Zero(t, target.counts.Missing)
	return sizes
}

// BenchmarkDependentWrites applies a backlog of b.N updates whose batches share keys.
func BenchmarkDependentWrites(b *testing.B) {
	for _, rowCount := range []int{2000, 20_000, 200_000} {
		for _, isSkewed := range []bool{false, true} {
			b.Run(fmt.Sprintf("rows=%d/skewed=%t", rowCount, isSkewed), func(b *testing.B) {
				random := rand.New(rand.NewPCG(1, 0))
				zipf := rand.NewZipf(random, 1.05, 1, uint64(rowCount))
				sizes := applySlowUpdates(b, rowCount, b.N, func() int {
					if isSkewed {
						return int(zipf.Uint64())
					}
					return random.IntN(rowCount)
				}, b.ResetTimer)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "changes/s")
				b.ReportMetric(float64(len(sizes)), "commits")
			})
		}
	}
}
