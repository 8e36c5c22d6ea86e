package gapfill

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

const (
	// The reads are not paced: they cover no more than the application wrote, and the log waits for them.
	maxConnectionCount = 6
	rowsPerConnection  = 2000
	// A batch has an equal part of a table's rows for each connection, within these bounds.
	minBatchLength = 500
	maxBatchLength = 8000
	// maxFragmentSize bounds a fragment by change.Change.GetSize.
	maxFragmentSize = 1 << 20
)

// batch is a read of row versions that become changes of one kind.
type batch struct {
	*tablePlan
	operation change.Operation
	locations []walscan.RowLocation
}

// ReadFragments passes the transaction, which follows start, to handle, one call at a time. After an error it is incomplete.
func (f *Fill) ReadFragments(ctx context.Context, start segment.Point, handle func(*change.Transaction) error) error {
	payload, err := json.Marshal(f.request.Base)
	if err != nil {
		return err
	}
	marker := &change.Marker{Kind: change.MarkerGapFill, Token: fmt.Sprint("generation-", start.Generation), Payload: payload}
	// The marker is alone in its fragment, so that a follower reads little to find it.
	output := &fragmentWriter{handle: handle, last: &change.Transaction{
		Epoch: start.Epoch, Generation: start.Generation, StartPosition: start.Position, HasMore: true,
		XID: change.NewXID(0), CommitLSN: f.Cursor.CommitLSN, CommitTime: time.UnixMicro(f.Cursor.CommitMicroseconds),
		Changes: []change.Change{{Operation: change.OperationMarker, Marker: marker}},
	}}
	if err := f.addTruncations(ctx, output); err != nil {
		return err
	}
	var deletes, writes []batch
	removals := changeBuffer{output: output}
	for _, plan := range f.tables {
		for _, row := range plan.removedRows {
			if err := removals.addChange(change.Change{Operation: change.OperationDelete, Relation: plan.relation, Old: row}); err != nil {
				return err
			}
		}
		deletes = plan.appendBatches(deletes, change.OperationDelete, plan.replaced)
		writes = plan.appendBatches(writes, change.OperationUpdate, plan.updated)
		writes = plan.appendBatches(writes, change.OperationInsert, plan.replaced)
		writes = plan.appendBatches(writes, change.OperationInsert, plan.inserted)
	}
	if err := removals.flush(); err != nil {
		return err
	}
	for _, batches := range [][]batch{deletes, writes} {
		if err := f.readBatches(ctx, batches, output); err != nil {
			return err
		}
	}
	if err := f.checkDefinitions(ctx); err != nil {
		return err
	}
	output.last.HasMore, output.last.EndLSN = false, f.Cursor.CommitLSN
	return handle(output.last)
}

// addTruncations keeps them consecutive, because tables with foreign keys between them can only be truncated together.
func (f *Fill) addTruncations(ctx context.Context, output *fragmentWriter) error {
	buffer := changeBuffer{output: output}
	for _, plan := range f.tables {
		if plan.isTruncated {
			if err := plan.checkTruncation(ctx, f.connection, f.request.Slot.SnapshotName); err != nil {
				return err
			}
			buffer.changes = append(buffer.changes, change.Change{Operation: change.OperationTruncate, Relation: plan.relation})
		}
	}
	return buffer.flush()
}

func (p *tablePlan) appendBatches(batches []batch, operation change.Operation, locations []walscan.RowLocation) []batch {
	for part := range slices.Chunk(locations, min(max(len(locations)/maxConnectionCount+1, minBatchLength), maxBatchLength)) {
		batches = append(batches, batch{tablePlan: p, operation: operation, locations: part})
	}
	return batches
}

func (f *Fill) readBatches(ctx context.Context, batches []batch, output *fragmentWriter) error {
	queue, rowCount := make(chan batch, len(batches)), 0
	for _, next := range batches {
		rowCount += len(next.locations)
		queue <- next
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	connectCtx, stopConnecting := context.WithCancel(ctx)
	defer stopConnecting()
	readQueue := func(connection *pgx.Conn) error {
		defer stopConnecting()
		for next := range queue {
			if err := next.readRows(ctx, connection, f.request.Slot.SnapshotName, output); err != nil {
				return err
			}
		}
		return nil
	}
	group.Go(func() error { return readQueue(f.connection) })
	for range min(maxConnectionCount-1, rowCount/rowsPerConnection) {
		group.Go(func() error {
			connection, err := postgres.Connect(connectCtx, f.request.Database, component)
			if err != nil {
				return nil // The first connection is enough.
			}
			defer postgres.Close(connection)
			return readQueue(connection)
		})
	}
	return group.Wait()
}

func (b batch) readRows(ctx context.Context, connection *pgx.Conn, snapshotName string, output *fragmentWriter) error {
	buffer, rowCount := changeBuffer{output: output}, 0
	err := snapshot.ReadExported(ctx, connection, b.table, snapshotName, func(reader *snapshot.Reader) error {
		if b.operation == change.OperationDelete {
			reader.Columns = tablesql.GetKeyColumns(b.table)
		}
		return reader.ReadLocations(ctx, formatLocations(b.locations), func(values []change.Value) error {
			row := change.Change{Operation: b.operation, Relation: b.relation}
			if rowCount++; b.operation == change.OperationDelete {
				row.Old = b.expandKey(values)
			} else {
				row.New = change.AppendTuple(nil, values...)
			}
			return buffer.addChange(row)
		})
	})
	if err != nil {
		return err
	} else if rowCount != len(b.locations) {
		return fmt.Errorf("table %s has %d of %d rows that the WAL of the gap left", b.table.Name, rowCount, len(b.locations))
	}
	return buffer.flush()
}

// checkDefinitions fails if DDL since the snapshot may have changed the text of the rows.
func (f *Fill) checkDefinitions(ctx context.Context) error {
	fingerprints, err := catalog.LoadFingerprints(ctx, f.connection, f.request.Exclusions)
	if err != nil {
		return err
	}
	isCurrent := map[catalog.Fingerprint]bool{}
	for _, fingerprint := range fingerprints {
		isCurrent[fingerprint] = true
	}
	for _, plan := range f.tables {
		if !isCurrent[plan.fingerprint] {
			return fmt.Errorf("table %s was altered while the rows of the gap were read", plan.table.Name)
		}
	}
	return nil
}

// fragmentWriter assigns positions. It is safe for concurrent use.
type fragmentWriter struct {
	mutex  sync.Mutex
	handle func(*change.Transaction) error
	// last is passed to handle once it is known whether another follows.
	last *change.Transaction
}

func (w *fragmentWriter) addFragment(changes []change.Change) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous, next := w.last, *w.last
	next.StartPosition, next.Changes = previous.EndPosition(), changes
	w.last = &next
	return w.handle(previous)
}

// changeBuffer collects the changes of a fragment.
type changeBuffer struct {
	output  *fragmentWriter
	changes []change.Change
	size    int
}

func (b *changeBuffer) addChange(row change.Change) error {
	if b.changes, b.size = append(b.changes, row), b.size+row.GetSize(); b.size < maxFragmentSize {
		return nil
	}
	return b.flush()
}

func (b *changeBuffer) flush() error {
	changes := b.changes
	if b.changes, b.size = nil, 0; len(changes) == 0 {
		return nil
	}
	return b.output.addFragment(changes)
}
