package localize

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

const (
	// maxConcurrentTables also bounds the batches of keys that a comparison holds in memory.
	maxConcurrentTables = 16
	// A range is listed once it has at most this many rows. Without a base, each row costs one fingerprint.
	maxListedRowsWithBase    = 65536
	maxListedRowsWithoutBase = 1024
	// denseFraction is the fraction of differing siblings from which a further split excludes too few rows.
	denseFraction = 0.9
	// childBits divides the 20 bits below a leaf into equal steps.
	childBits           = 5
	maxRangesPerRequest = 4096
	// maxSplitRowsPerRequest bounds the rows under a childrenRequest, and maxKeysPerRequest a keysRequest.
	maxSplitRowsPerRequest = 1 << 22
	maxKeysPerRequest      = 65536
	// maxSentKeys is the number of keys up to which a keysRequest has the keys besides their fingerprints.
	maxSentKeys = 256
	// maxUnreservedKeys is the number of keys that a descent may hold before it calls Reserve.
	maxUnreservedKeys = 4096
)

// Comparison localizes the differences between the local copy, which is the primary, and one replica.
type Comparison struct {
	Index    Index
	Client   *rpc.Client
	Replica  config.Node
	Interval Interval
	// Report receives differences of one table, from several goroutines and in no particular order.
	Report func(context.Context, change.TableName, []Difference) error
	// Reserve is called before the comparison of a table uses much memory, and may block.
	Reserve func(context.Context, change.TableName) error
	// Plan receives the outcomes other than OutcomeEqual before the first Report. FinishTable receives each table with
	// OutcomeIncremental or OutcomeFull after its last Report.
	Plan        func(map[change.TableName]Outcome) error
	FinishTable func(change.TableName)
}

// Run reports the outcomes and the differences.
func (c *Comparison) Run(ctx context.Context) error {
	states, err := loadTableStates(c.Index, c.Interval)
	if err != nil {
		return err
	}
	responses, err := tablesEndpoint.Call(ctx, c.Client, c.Replica, tablesRequest{Interval: c.Interval, Tables: states})
	if err != nil {
		return err
	}
	outcomes := map[change.TableName]Outcome{}
	for name, response := range responses {
		outcomes[name] = response.Outcome
	}
	if err := c.Plan(outcomes); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTables)
	exchanges := semaphore.NewWeighted(maxConcurrentTables)
	for name, response := range responses {
		if interval, needsDescent := getTableInterval(name, c.Interval, response.Outcome); needsDescent {
			tableDescent := &descent{
				Comparison: c, interval: interval, summary: states[name].Current, exchanges: exchanges,
			}
			tableDescent.density.Store(new(initialDensity))
			group.Go(func() error {
				err := tableDescent.compareLeaves(ctx, response.Leaves)
				if err == nil {
					c.FinishTable(name)
				}
				return err
			})
		}
	}
	return group.Wait()
}

// descent compares one table.
type descent struct {
	*Comparison
	interval  tableInterval
	summary   *digest.TableSummary
	exchanges *semaphore.Weighted
	// density is the number of unmatched fingerprints for each row of the last batch. Keys are hashed, so it predicts
	// that of the next.
	density atomic.Pointer[float64]
}

// rangeBatch holds the ranges that one worker compares.
type rangeBatch struct {
	ranges         []hashtree.Range
	rowCount       int64
	unmatchedCount int
}

// appendRange starts a new batch once the last has maxRowCount rows. With a base only the changed rows are read, so
// their total does not limit a batch.
func (d *descent) appendRange(batches []*rangeBatch, added hashtree.Range, rowCount, maxRowCount int64) []*rangeBatch {
	isFull := func(batch *rangeBatch) bool {
		return len(batch.ranges) == maxRangesPerRequest || d.interval.Base == 0 && batch.rowCount >= maxRowCount
	}
	if len(batches) == 0 || isFull(batches[len(batches)-1]) {
		batches = append(batches, &rangeBatch{})
	}
	last := batches[len(batches)-1]
	last.ranges, last.rowCount = append(last.ranges, added), last.rowCount+rowCount
	return batches
}

func (d *descent) compareLeaves(ctx context.Context, replicaLeaves []rangeChange) error {
	request := childrenRequest{Interval: d.interval, Parents: []hashtree.Range{{}}, ChildBits: hashtree.LeafBits}
	return d.compareChildren(ctx, request, [][]rangeChange{replicaLeaves})
}

// compareChildren descends into each child that changed differently on the two copies.
func (d *descent) compareChildren(ctx context.Context, request childrenRequest, replicaChildren [][]rangeChange) error {
	primaryChildren, err := readChildren(d.Index, request)
	if err != nil {
		return err
	}
	if len(replicaChildren) != len(primaryChildren) {
		return errMalformedResponse
	}
	var listedBatches, splitBatches []*rangeBatch
	for parentIndex, parent := range request.Parents {
		differing := selectDiffering(primaryChildren[parentIndex], replicaChildren[parentIndex])
		maxRowCount := int64(maxListedRowsWithoutBase)
		if d.interval.Base != 0 || float64(len(differing)) >= denseFraction*float64(int(1)<<request.ChildBits) {
			maxRowCount = maxListedRowsWithBase
		}
		for _, child := range differing {
			childRange := parent.GetChild(request.ChildBits, child.ChildIndex)
			if child.RowCount <= maxRowCount || childRange.Bits == hashtree.MaxBits {
				listedBatches = d.appendRange(listedBatches, childRange, child.RowCount, maxKeysPerRequest)
			} else {
				splitBatches = d.appendRange(splitBatches, childRange, child.RowCount, maxSplitRowsPerRequest)
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(2, runtime.GOMAXPROCS(0)/2))
	for _, batch := range listedBatches {
		group.Go(func() error { return d.compareKeys(ctx, batch) })
	}
	for _, batch := range splitBatches {
		group.Go(func() error { return d.splitRanges(ctx, batch.ranges) })
	}
	return group.Wait()
}

// selectDiffering returns, in order, the children whose changes differ, each with its greatest row count.
func selectDiffering(primary, replica []rangeChange) []rangeChange {
	all := slices.Concat(primary, replica)
	slices.SortFunc(all, func(a, b rangeChange) int { return a.ChildIndex - b.ChildIndex })
	var differing []rangeChange
	for _, child := range all {
		switch last := len(differing) - 1; {
		case last < 0 || differing[last].ChildIndex != child.ChildIndex:
			differing = append(differing, child)
		case differing[last].Fingerprint == child.Fingerprint:
			differing = differing[:last]
		default:
			differing[last].RowCount = max(differing[last].RowCount, child.RowCount)
		}
	}
	return differing
}

func (d *descent) splitRanges(ctx context.Context, parents []hashtree.Range) error {
	request := childrenRequest{Interval: d.interval, Parents: parents}
	request.ChildBits = min(childBits, hashtree.MaxBits-parents[0].Bits)
	replicaChildren, err := childrenEndpoint.Call(ctx, d.Client, d.Replica, request)
	if err != nil {
		return err
	}
	return d.compareChildren(ctx, request, replicaChildren)
}
