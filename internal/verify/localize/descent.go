package localize

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

const (
	// firstLevelBits is the prefix length of the ranges in the first response.
	firstLevelBits = 12
	// A range of the first level is split by secondLevelBits, to the stored subleaves, and a smaller one by childBits.
	secondLevelBits = 8
	childBits       = 4
	// Without a base, a range is listed once it has at most maxListedRows, or maxListedDenseRows if so many rows differ that
	// a split would exclude too few.
	maxListedRows       = 4096
	maxListedDenseRows  = 65536
	maxRangesPerRequest = 4096
	// maxSplitRowsPerRequest bounds the rows under a childrenRequest, and maxKeysPerRequest a keysRequest.
	maxSplitRowsPerRequest = 1 << 24
	maxKeysPerRequest      = 65536
	// maxSentKeys is the number of keys up to which a keysRequest has the keys besides their fingerprints.
	maxSentKeys = 256
	// maxUnreservedKeys is the number of keys that a descent may hold before it calls Reserve.
	maxUnreservedKeys = 4096
)

// descent compares one table.
type descent struct {
	*Comparison
	interval  tableInterval
	summary   *digest.TableSummary
	exchanges *semaphore.Weighted
	// omitsColumns is true if a Difference need not have Columns.
	omitsColumns bool
	// density is the number of unmatched fingerprints for each row of the last batch. Keys are hashed, so it predicts
	// that of the next.
	density atomic.Pointer[float64]
}

func (c *Comparison) newDescent(
	interval tableInterval, summary *digest.TableSummary, exchanges *semaphore.Weighted,
) *descent {
	created := &descent{Comparison: c, interval: interval, summary: summary, exchanges: exchanges}
	created.density.Store(new(initialDensity))
	return created
}

// newCollector returns a descent that reports nothing, and a function that returns its differences in key hash order.
func (c Comparison) newCollector(
	interval tableInterval, summary *digest.TableSummary,
) (collector *descent, getDifferences func() []Difference) {
	var reports [][]Difference
	var mutex sync.Mutex
	c.Reserve = func(context.Context, change.TableName) error { return nil }
	c.Report = func(_ context.Context, _ change.TableName, differences []Difference) error {
		mutex.Lock()
		defer mutex.Unlock()
		differences = slices.DeleteFunc(differences, func(found Difference) bool { return found.Primary.Sum == found.Replica.Sum })
		if len(differences) > 0 {
			reports = append(reports, differences)
		}
		return nil
	}
	return c.newDescent(interval, summary, semaphore.NewWeighted(maxConcurrentTables)), func() []Difference {
		slices.SortFunc(reports, func(a, b []Difference) int { return cmp.Compare(a[0].KeyHash, b[0].KeyHash) })
		collected := slices.Concat(reports...)
		slices.SortFunc(collected, func(a, b Difference) int {
			return cmp.Or(cmp.Compare(a.KeyHash, b.KeyHash), bytes.Compare(a.Key, b.Key))
		})
		return slices.CompactFunc(collected, func(a, b Difference) bool { return bytes.Equal(a.Key, b.Key) })
	}
}

// differingRange is a range that changed differently on the two copies, with the greatest of its row counts.
type differingRange struct {
	hashtree.Range
	rowCount int64
}

// rangeBatch holds the ranges that one worker compares.
type rangeBatch struct {
	ranges         []hashtree.Range
	rowCount       int64
	unmatchedCount int
}

// appendRange starts a new batch once the last has maxRowCount rows. With a base only the changed rows are read, so
// their total does not limit a batch.
func (d *descent) appendRange(batches []*rangeBatch, added differingRange, maxRowCount int64) []*rangeBatch {
	isFull := func(batch *rangeBatch) bool {
		return len(batch.ranges) == maxRangesPerRequest || d.interval.Base == 0 && batch.rowCount >= maxRowCount
	}
	if len(batches) == 0 || isFull(batches[len(batches)-1]) {
		batches = append(batches, &rangeBatch{})
	}
	last := batches[len(batches)-1]
	last.ranges, last.rowCount = append(last.ranges, added.Range), last.rowCount+added.rowCount
	return batches
}

// descend reports the keys of differing. With a base it splits no range, because the changed keys are read without the
// others.
func (d *descent) descend(ctx context.Context, differing []differingRange) error {
	maxRowCount := int64(maxListedRows)
	if *d.density.Load() > maxSketchedDensity {
		maxRowCount = maxListedDenseRows
	}
	var listedBatches, splitBatches []*rangeBatch
	for _, next := range differing {
		if d.interval.Base != 0 || next.rowCount <= maxRowCount || next.Bits == hashtree.MaxBits {
			listedBatches = d.appendRange(listedBatches, next, maxKeysPerRequest)
		} else {
			splitBatches = d.appendRange(splitBatches, next, maxSplitRowsPerRequest)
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

// newChildrenRequest returns the request for the next level below parents, which have the same length.
func (d *descent) newChildrenRequest(parents []hashtree.Range) childrenRequest {
	request := childrenRequest{Interval: d.interval, Parents: parents}
	switch parentBits := parents[0].Bits; {
	case parentBits < firstLevelBits:
		request.ChildBits = firstLevelBits - parentBits
	case parentBits == firstLevelBits:
		request.ChildBits = secondLevelBits
	default:
		request.ChildBits = min(childBits, hashtree.MaxBits-parentBits)
	}
	return request
}

func (d *descent) splitRanges(ctx context.Context, parents []hashtree.Range) error {
	differing, err := d.findDifferingChildren(ctx, parents)
	if err != nil {
		return err
	}
	return d.descend(ctx, differing)
}

func (d *descent) findDifferingChildren(ctx context.Context, parents []hashtree.Range) ([]differingRange, error) {
	replicaChildren, err := callReplica(ctx, d.Comparison, childrenEndpoint, d.newChildrenRequest(parents))
	if err != nil {
		return nil, err
	}
	return d.compareChildren(parents, replicaChildren)
}

// compareChildren returns the children of parents that differ from replicaChildren, in order.
func (d *descent) compareChildren(parents []hashtree.Range, replicaChildren [][]rangeChange) ([]differingRange, error) {
	request := d.newChildrenRequest(parents)
	primaryChildren, err := readChildren(d.Index, request)
	if err != nil {
		return nil, err
	}
	if len(replicaChildren) != len(primaryChildren) {
		return nil, errMalformedResponse
	}
	var differing []differingRange
	for parentIndex, parent := range parents {
		for _, child := range selectDiffering(primaryChildren[parentIndex], replicaChildren[parentIndex]) {
			differing = append(differing, differingRange{parent.GetChild(request.ChildBits, child.ChildIndex), child.RowCount})
		}
	}
	return differing, nil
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
