package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

// The ledger has no keys of a ledger.DivergedTable. A pass lists those of one slice of its ranges at a time, in memory, and
// treats them like the ledger's rows.

const (
	// maxSliceKeys is the estimated number of differing keys that one listing returns.
	maxSliceKeys = 1 << 17
	// maxRangeCopyDuration is how long a pass copies ranges before the next one can repair other tables.
	maxRangeCopyDuration = time.Minute
)

// rangeCopy is what the passes over one ledger.DivergedTable hand on. They use it under the target's passLock.
type rangeCopy struct {
	firstPosition change.Position
	// nextHash is where the last pass stopped.
	nextHash uint32
	// isReindexed keeps each pass over a damaged table from rebuilding its indexes again.
	isReindexed bool
}

func (t *target) getRangeCopy(diverged ledger.DivergedTable) *rangeCopy {
	if stored, isFound := t.rangeCopies.Load(diverged.Table); isFound && stored.(*rangeCopy).firstPosition == diverged.FirstPosition {
		return stored.(*rangeCopy)
	}
	created := &rangeCopy{firstPosition: diverged.FirstPosition}
	t.rangeCopies.Store(diverged.Table, created)
	return created
}

// sliceListing is the result of verify.Verifier.ListDifferences.
type sliceListing struct {
	ranges      []hashtree.Range
	comparison  ledger.Comparison
	differences []localize.Difference
	err         error
}

// splitIntoSlices returns slices of ranges with about maxSliceKeys each, starting with the one that has startHash.
func splitIntoSlices(diverged ledger.DivergedTable, startHash uint32) [][]hashtree.Range {
	var rangeSlices [][]hashtree.Range
	var lastKeyCount int64
	for _, whole := range slices.SortedFunc(slices.Values(diverged.Ranges), func(a, b ledger.DivergedRange) int {
		return cmp.Compare(a.Range.Prefix, b.Range.Prefix)
	}) {
		// The keys that remain of a partly copied range are as dense as they were.
		splitBits := uint8(bits.Len64(uint64(whole.MaxKeyCount / maxSliceKeys)))
		if splitBits == 0 && len(rangeSlices) > 0 && lastKeyCount+whole.MaxKeyCount <= maxSliceKeys {
			last := len(rangeSlices) - 1
			rangeSlices[last], lastKeyCount = append(rangeSlices[last], whole.Range), lastKeyCount+whole.MaxKeyCount
			continue
		}
		for index := range 1 << splitBits {
			rangeSlices = append(rangeSlices, []hashtree.Range{whole.Range.GetChild(splitBits, index)})
		}
		lastKeyCount = whole.MaxKeyCount
	}
	start := max(0, slices.IndexFunc(rangeSlices, func(ranges []hashtree.Range) bool {
		return ranges[len(ranges)-1].GetLastHash() >= startHash
	}))
	return slices.Concat(rangeSlices[start:], rangeSlices[:start])
}

// listDivergedTables returns the selected ones of the replica at site.
func (p *pass) listDivergedTables(site string) []ledger.DivergedTable {
	tables := slices.SortedFunc(maps.Values(p.verifier.GetLedger().GetCounts().GetDivergedTables(site)),
		func(a, b ledger.DivergedTable) int { return a.Table.Compare(b.Table) })
	return slices.DeleteFunc(tables, func(diverged ledger.DivergedTable) bool {
		return p.request.Table != "" && p.request.Table != diverged.Table.String()
	})
}

// copyRanges repairs each ledger.DivergedTable of a replica. The primary is repaired only by key.
func (p *pass) copyRanges(ctx context.Context) error {
	if p.site == p.policy.primarySite {
		for _, diverged := range p.listDivergedTables(p.request.DonorSite) {
			p.requireKeys(diverged)
		}
		return nil
	}
	if p.site == p.request.DonorSite || len(p.listDivergedTables(p.site)) == 0 {
		return nil
	}
	// A listing at an earlier checkpoint could return rows that an interrupted pass has written.
	if err := p.waitForLedger(ctx); err != nil {
		return err
	}
	p.pacer.beginRangeCopy()
	endTime := time.Now().Add(maxRangeCopyDuration)
	for _, diverged := range p.listDivergedTables(p.site) {
		if err := p.shareTableRanges(ctx, diverged, endTime); err != nil {
			return err
		}
	}
	return p.drainTransfers(ctx)
}

func (p *pass) requireKeys(diverged ledger.DivergedTable) {
	reason := blocker("")
	if !p.request.IsDryRun {
		p.verifier.RequireKeys(diverged.Site, diverged.Table)
		reason = blockerPendingTable
	}
	p.addRemainingRanges(diverged, reason)
}

func (p *pass) addRemainingRanges(diverged ledger.DivergedTable, reason blocker) {
	p.result.Remaining = append(p.result.Remaining, RowGroup{
		Site: p.site, Table: diverged.Table.String(), RowCount: diverged.CountKeys(), Blocker: string(reason),
	})
}

// listSlices lists one slice ahead of the receiver, until ctx ends.
func (p *pass) listSlices(ctx context.Context, diverged ledger.DivergedTable, startHash uint32, listings chan<- sliceListing) {
	defer close(listings)
	for _, ranges := range splitIntoSlices(diverged, startHash) {
		listing := sliceListing{ranges: ranges}
		listing.comparison, listing.differences, listing.err = p.verifier.ListDifferences(ctx, diverged, ranges)
		if host.SendValue(ctx, listings, listing) != nil || listing.err != nil {
			return
		}
	}
}

func (p *pass) copyTableRanges(ctx context.Context, diverged ledger.DivergedTable, endTime time.Time) error {
	progress := &rangeCopy{}
	if !p.request.IsDryRun {
		progress = p.targets[p.site].getRangeCopy(diverged)
	}
	p.reindexedTables[diverged.Table] = p.reindexedTables[diverged.Table] || progress.isReindexed
	defer func() { progress.isReindexed = p.reindexedTables[diverged.Table] }()
	listCtx, cancel := context.WithCancel(ctx)
	listings := make(chan sliceListing)
	go p.listSlices(listCtx, diverged, progress.nextHash, listings)
	defer func() {
		cancel()
		for range listings {
		}
	}()
	defer stage.Enter(ctx, stage.WaitNetwork)()
	p.gatherMembers(ctx)
	firstGroupIndex, selectedCount, blockedCount := len(p.result.Remaining), 0, 0
	for listing := range listings {
		if errors.Is(listing.err, digestindex.ErrTableUnavailable) {
			p.addRemainingRanges(diverged, blockerPendingTable)
			return nil
		} else if listing.err != nil {
			return markNetworkFailure(listing.err)
		}
		rows, err := p.selectListedRows(ctx, diverged.Table, listing)
		if err == nil {
			sortByKey(rows)
			err = p.repairRows(ctx, rows)
		}
		if err != nil {
			return err
		}
		progress.nextHash = listing.ranges[len(listing.ranges)-1].GetLastHash() + 1
		selectedCount, blockedCount = selectedCount+len(rows), blockedCount+len(listing.differences)-len(rows)
		if selectedCount == 0 && blockedCount >= localize.MaxListedKeys {
			break
		} else if time.Now().After(endTime) {
			return nil
		}
	}
	if selectedCount == 0 && blockedCount > 0 {
		p.recordBlockedTable(diverged, firstGroupIndex)
	}
	return ctx.Err()
}

// sortByKey gives the lookups and insertions of a batch the same pages. The length of each value precedes it, so the order of
// the bytes is that of nonnegative integers.
func sortByKey(rows []ledger.DivergedRow) {
	type sortKey struct {
		key   change.Tuple
		index int
	}
	keys := make([]sortKey, len(rows))
	for index := range rows {
		keys[index] = sortKey{rows[index].Key, index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return bytes.Compare(a.key, b.key) })
	unsorted := slices.Clone(rows)
	for index := range rows {
		rows[index] = unsorted[keys[index].index]
	}
}

func (p *pass) selectListedRows(ctx context.Context, table change.TableName, listing sliceListing) ([]ledger.DivergedRow, error) {
	p.readStates()
	delete(p.policy.replicas[p.site].DivergedTables, table)
	rows, err := p.verifier.GetLedger().DescribeRows(listing.comparison, listing.differences)
	if err != nil {
		return nil, err
	}
	return p.selectRepairableRows(ctx, rows, new(change.TableName))
}

// recordBlockedTable replaces the remaining rows from firstGroupIndex on by the whole of diverged.
func (p *pass) recordBlockedTable(diverged ledger.DivergedTable, firstGroupIndex int) {
	reason := blockerUndecided
	if len(p.result.Remaining) > firstGroupIndex {
		reason, p.result.Remaining = blocker(p.result.Remaining[firstGroupIndex].Blocker), p.result.Remaining[:firstGroupIndex]
	}
	if reason == "" || reason == blockerPendingTable || reason == blockerManualMode ||
		reason == blockerUnconfirmed && !diverged.IsResync {
		p.addRemainingRanges(diverged, reason)
	} else {
		// The primary may be the outlier.
		p.requireKeys(diverged)
	}
}
