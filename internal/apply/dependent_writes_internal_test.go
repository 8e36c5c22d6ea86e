package apply

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
)

// simulateBatchSize returns the size at which batches settle if a commit costs as much as 200 rows.
func simulateBatchSize(drawKey func() int) int {
	p, target := &Pipeline{options: Options{Config: config.NewDefault().Apply}}, &table{}
	var previous *batch
	for range 20 {
		current := &batch{}
		for !p.isFullLocked(current) {
			current.changes.addChange(rowChange{table: target, operation: change.OperationUpdate, key: strconv.Itoa(drawKey())})
		}
		if previous != nil {
			planned := newPlan(&current.changes, insertStrict, []*changeSet{&previous.changes})
			current.dependents = planned.countDependentWrites(len(current.changes.changes), len(previous.changes.changes))
			current.dependents.writeDuration = time.Duration(current.dependents.keyCount) * time.Microsecond
			p.adjustSizeLimit(current, 200*time.Microsecond)
		}
		previous = current
	}
	return len(previous.changes.changes)
}

func TestBatchesShrinkOnlyIfThatShortensTheSerialPath(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	drawUniform := func(rowCount int) func() int { return func() int { return random.IntN(rowCount) } }
	zipf, defaultSize := rand.NewZipf(random, 1.05, 1, 1_000_000), config.NewDefault().Apply.BatchSize
	require.InDelta(t, 3500, simulateBatchSize(drawUniform(20_000)), 1500)
	require.Equal(t, defaultSize, simulateBatchSize(drawUniform(1000)), "few rows")
	require.Equal(t, defaultSize, simulateBatchSize(drawUniform(10_000_000)), "many rows")
	require.Equal(t, defaultSize, simulateBatchSize(func() int { return int(zipf.Uint64()) }), "skewed keys")
}
