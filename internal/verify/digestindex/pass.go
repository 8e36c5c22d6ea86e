package digestindex

import (
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// PageRange is the heap pages in [Start, End).
type PageRange struct {
	Start uint32 `json:"Start"`
	End   uint32 `json:"End"`
}

// NewPageRange returns the pages that have one of tuples.
func NewPageRange(tuples snapshot.Range) PageRange {
	return PageRange{
		Start: uint32(tuples.Start / snapshot.TupleIDsPerPage),
		End:   uint32((tuples.End + snapshot.TupleIDsPerPage - 1) / snapshot.TupleIDsPerPage),
	}
}

// GetTuples returns the tuple IDs of the pages.
func (r PageRange) GetTuples() snapshot.Range {
	return snapshot.Range{
		Start: snapshot.TupleID(r.Start) * snapshot.TupleIDsPerPage, End: snapshot.TupleID(r.End) * snapshot.TupleIDsPerPage,
	}
}

// PassStage is the progress of a Pass.
type PassStage uint8

// Stages of a pass, in order.
const (
	// StageStarted precedes SetPassPages.
	StageStarted PassStage = iota
	// StageReading covers the pending pages, and then the keys that no page had.
	StageReading
	StageEnded
)

// Pass is one read of all stored rows of a table. A row that the feed does not change during the pass
// keeps its ctid, so the pages may be read in different snapshots and in any order.
type Pass struct {
	Number    uint32    `json:"Number"`
	Stage     PassStage `json:"Stage"`
	StartedAt time.Time `json:"StartedAt"`
	// EndedAt is zero before StageEnded, and if an earlier release ended the pass.
	EndedAt time.Time `json:"ended_at,omitzero"`
	// PrecedesFailover is true if the pass began on another server, which the rows of this one may not have equalled.
	PrecedesFailover bool `json:"precedes_failover,omitempty"`
	// PageCount is the length of the heap, and SizeBytes includes TOAST.
	PageCount uint32 `json:"PageCount"`
	SizeBytes int64  `json:"SizeBytes"`
	// PendingPages have not been merged, apart from MergedTuples. The slices are replaced, never modified.
	PendingPages        []PageRange       `json:"PendingPages"`
	MergedTuples        snapshot.RangeSet `json:"merged_tuples,omitempty"`
	UnreadablePageCount int64             `json:"UnreadablePageCount"`
	// LacksInserts is true if the pass began while its table was loading. The pass that follows it has ReadsKeysOnly.
	LacksInserts  bool `json:"lacks_inserts,omitempty"`
	ReadsKeysOnly bool `json:"reads_keys_only,omitempty"`
}

// GetReadBytes returns the part of SizeBytes that the pass has read.
func (p Pass) GetReadBytes() int64 {
	if p.ReadsKeysOnly {
		return p.SizeBytes
	} else if p.Stage == StageStarted {
		return 0
	}
	pendingCount := 0.0
	for _, pages := range p.PendingPages {
		pendingCount += float64(pages.End - pages.Start)
	}
	return p.SizeBytes - int64(float64(p.SizeBytes)*pendingCount/float64(max(1, p.PageCount)))
}

// GetPendingTuples returns the tuple IDs that have not been merged.
func (p Pass) GetPendingTuples() snapshot.RangeSet {
	var pending snapshot.RangeSet
	for _, pages := range p.PendingPages {
		pending.AddRange(pages.GetTuples())
	}
	return pending.Subtract(p.MergedTuples...)
}

// removePendingTuples reports whether merged was pending.
func (p *Pass) removePendingTuples(merged snapshot.Range) bool {
	pending := p.GetPendingTuples()
	if !pending.Covers(merged) {
		return false
	}
	pending.RemoveRange(merged)
	var pendingPages snapshot.RangeSet
	for _, tuples := range pending {
		pendingPages.AddRange(NewPageRange(tuples).GetTuples())
	}
	p.PendingPages, p.MergedTuples = nil, pendingPages.Subtract(pending...)
	for _, tuples := range pendingPages {
		p.PendingPages = append(p.PendingPages, NewPageRange(tuples))
	}
	return true
}

func (t *table) beginPass() {
	t.Pass = Pass{
		Number: t.Pass.Number + 1, StartedAt: time.Now(), SizeBytes: max(t.Pass.SizeBytes, t.Catalog.SizeBytes),
		LacksInserts: t.Fingerprint.IsLoading,
	}
	t.UnvisitedCount, t.Gap.IsCounted = t.KeyCount, false
}

// GetScrubSignal returns a channel that receives a value when a table needs its first pass or has queued keys.
func (x *Index) GetScrubSignal() <-chan struct{} { return x.scrubSignal }

// BeginPass starts a new pass of a table and abandons an unfinished one. A new table starts with a pass.
func (x *Index) BeginPass(id TableID) error {
	return x.updateTable(id, func(t *table) error {
		t.beginPass()
		return nil
	})
}

// SuspendTable makes a table pending, and voids its last pass, until the current or a later pass ends.
func (x *Index) SuspendTable(id TableID, reason string) error {
	return x.updateTable(id, func(t *table) error {
		t.SuspensionReason, t.ScrubbedAt, t.VoidedScrubbedAt = reason, time.Time{}, time.Time{}
		return nil
	})
}

// SetPassPages records the size of the table, which must be measured after the start of the pass. A further
// call adds the pages by which the table has grown.
func (x *Index) SetPassPages(id TableID, pageCount uint32, sizeBytes int64) (pass Pass, err error) {
	err = x.updateTable(id, func(t *table) error {
		if t.Gap.IsOpen() && !t.IsKeyless() {
			sizeBytes = int64(pageCount) * pageSize
		}
		if pageCount > t.Pass.PageCount {
			t.Pass.PendingPages = slices.Concat(t.Pass.PendingPages, []PageRange{{Start: t.Pass.PageCount, End: pageCount}})
		}
		t.Pass.Stage, t.Pass.PageCount, t.Pass.SizeBytes = StageReading, max(pageCount, t.Pass.PageCount), sizeBytes
		pass = t.Pass
		return nil
	})
	return pass, err
}

// EndPass ends a pass whose pages are merged, unless the table has a key and ListUnvisitedKeys would
// still return some.
func (x *Index) EndPass(id TableID) (hasEnded bool, err error) {
	if err := x.settleTable(id); err != nil {
		return false, err
	}
	err = x.updateTable(id, func(t *table) error {
		hasEnded = t.Pass.Stage != StageStarted && len(t.Pass.PendingPages) == 0 && !t.HasBlindWrites && !t.Pass.LacksInserts &&
			(t.IsKeyless() || t.UnvisitedCount == 0)
		if !hasEnded {
			return nil
		}
		// An unreadable page can hide a row that the index does not have.
		t.Pass.Stage, t.Pass.EndedAt = StageEnded, time.Now()
		if t.Pass.UnreadablePageCount == 0 && !t.Gap.IsOpen() && !t.Pass.PrecedesFailover {
			t.ProvesOnlyLoad = t.ProvesOnlyLoad && !t.IsBuilt
			t.IsBuilt, t.ScrubbedAt, t.SuspensionReason = true, t.Pass.StartedAt, ""
			if t.DamagedCount == 0 && t.Pass.Number > t.DamageWritePass {
				t.DamageWritePass = 0
			}
		}
		return nil
	})
	return hasEnded, err
}

// ListUnvisitedKeys passes to visit, in batches, the keys that the current pass has not covered.
func (x *Index) ListUnvisitedKeys(id TableID, visit func(keys []change.Tuple) error) error {
	return x.listKeys(id, prefixRow, (*TableState).isUnvisited, visit)
}

// ListQueuedKeys passes to visit, in batches, the keys that must be read before the table can be compared.
func (x *Index) ListQueuedKeys(id TableID, visit func(keys []change.Tuple) error) error {
	return x.listKeys(id, prefixQueue, nil, visit)
}

const keyBatchLength = 1000

// listKeys lists the stored keys with one prefix. isSelected, if not nil, filters them by their rows.
func (x *Index) listKeys(
	id TableID, prefix byte, isSelected func(*TableState, *row) bool, visit func([]change.Tuple) error,
) error {
	t, err := x.GetTable(id)
	if err == nil {
		err = x.Flush()
	}
	lowerBound, upperBound := getTableKey(prefix, id), getPrefixEnd(getTableKey(prefix, id))
	var keys []change.Tuple
	addKey := func(storedKey, value []byte) error {
		if isSelected != nil {
			if decoded, err := decodeRow(value); err != nil || !isSelected(&t.TableState, &decoded) {
				return err
			}
		}
		key, err := t.Layout.DecodeKey(storedKey[keyOffset:])
		if keys = append(keys, key); err != nil || len(keys) < keyBatchLength {
			return err
		}
		lowerBound = append(slices.Clone(storedKey), 0)
		return errStopScan
	}
	for hasMore := true; hasMore && err == nil; hasMore = len(keys) == keyBatchLength {
		keys = nil
		err = x.store.use(func() error { return x.store.fail(x.store.scanLatest(lowerBound, upperBound, addKey)) })
		if err == nil && len(keys) > 0 {
			err = visit(keys)
		}
	}
	return err
}
