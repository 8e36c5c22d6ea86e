package digestindex

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest"
)

var (
	// ErrCheckpointUnavailable reports a position at which the index has no retained checkpoint.
	ErrCheckpointUnavailable = errors.New("checkpoint is not sealed or was released")
	// ErrTableUnavailable reports a table that was missing or had no complete index at a checkpoint.
	ErrTableUnavailable = errors.New("table is missing or not indexed at the checkpoint")
)

// View reads the index as of one checkpoint, without delaying its writers. It is not safe for concurrent use.
type View struct {
	index    *Index
	snapshot *storeSnapshot
	// The segments in [firstSegment, endSegment) follow the checkpoint.
	firstSegment, endSegment uint64
	tables                   map[change.TableName]Table
	summaries                []digest.TableSummary
}

// OpenView returns a view of the checkpoint at position, which the caller must close.
func (x *Index) OpenView(position change.Position) (*View, error) {
	list, _ := x.checkpoints.Get()
	if position <= list.releasedPosition {
		return nil, fmt.Errorf("position %d: %w", position, ErrCheckpointUnavailable)
	}
	if position > list.storedPosition && len(list.getUnstoredAfter(position-1)) > 0 {
		if err := x.Flush(); err != nil {
			return nil, err
		}
	}
	currentTables, _ := x.GetTables()
	known := make(map[TableID]Table, len(currentTables))
	for _, t := range currentTables {
		known[t.ID] = t
	}
	view := &View{index: x, tables: map[change.TableName]Table{}}
	err := view.read(func() error {
		view.snapshot = x.store.openSnapshot()
		return view.load(position, known)
	})
	if err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

// Close releases the view and its table views.
func (v *View) Close() { v.index.store.closeSnapshot(v.snapshot) }

// GetInstanceID returns a random number that changes whenever the index is opened.
func (x *Index) GetInstanceID() uint64 { return x.factory.instanceID }

// GetInstanceID returns that of the view's index.
func (v *View) GetInstanceID() uint64 { return v.index.GetInstanceID() }

// GetTables returns the tables in name order.
func (v *View) GetTables() []digest.TableSummary { return v.summaries }

// read calls access while the index is open, and stops the index if access finds it corrupt.
func (v *View) read(access func() error) error {
	return v.failIfCorrupt(v.index.store.use(access))
}

func (v *View) failIfCorrupt(err error) error {
	if errors.Is(err, ErrCorrupt) {
		return v.index.store.fail(err)
	}
	return err
}

func (v *View) load(position change.Position, known map[TableID]Table) error {
	var checkpoint storedCheckpoint
	if isFound, err := getRecord(v.snapshot, getCheckpointKey(position), &checkpoint); err != nil {
		return err
	} else if !isFound {
		return fmt.Errorf("position %d: %w", position, ErrCheckpointUnavailable)
	}
	var stored state
	if _, err := getRecord(v.snapshot, stateKey, &stored); err != nil {
		return err
	}
	v.firstSegment, v.endSegment = checkpoint.NextSegment, stored.Segment
	if err := v.loadTables(known); err != nil {
		return err
	}

	summaries := map[change.TableName]digest.TableSummary{}
	for name, t := range v.tables {
		summaries[name] = digest.TableSummary{
			Name: name, KeyColumns: t.Catalog.KeyColumns, Root: t.Root, SchemaDigest: t.SchemaDigest,
			IndexID: v.index.factory.instanceID + uint64(t.ID), ColumnNames: t.Layout.GetColumnNames(),
			PendingReason: t.getPendingReason(), ScrubbedAt: t.ScrubbedAt, LineageDigest: t.LineageDigest,
			BuildPosition: t.BuildPosition, HasDamage: t.DamagedCount > 0 || t.HasUnexplainedRows,
			ProvesOnlyLoad: t.ProvesOnlyLoad,
		}
	}
	for _, pending := range checkpoint.CatalogReasons {
		summaries[pending.Name] = digest.TableSummary{Name: pending.Name, PendingReason: pending.Reason}
	}
	v.summaries = slices.SortedFunc(maps.Values(summaries), func(a, b digest.TableSummary) int {
		return a.Name.Compare(b.Name)
	})
	return nil
}

// loadTables takes the state of each table from the first later segment that changed it, or else from the stored state.
func (v *View) loadTables(known map[TableID]Table) error {
	isLoaded := map[TableID]bool{}
	loadTable := func(key, encodedState []byte) error {
		id := getFinalTableID(key)
		if isLoaded[id] {
			return nil
		}
		isLoaded[id] = true
		if bytes.Equal(encodedState, presentValue) {
			return nil
		}
		loaded, err := v.index.factory.loadTable(v.snapshot, id, encodedState, known)
		if err == nil {
			v.tables[loaded.Catalog.Name] = loaded
		}
		return err
	}
	for segment := v.firstSegment; segment < v.endSegment; segment++ {
		err := scanPrefix(v.snapshot, getSegmentKey(prefixHistory, segment, prefixTableState), loadTable)
		if err != nil {
			return err
		}
	}
	return scanPrefix(v.snapshot, []byte{prefixTableState}, loadTable)
}
