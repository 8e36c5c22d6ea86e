package repair

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/reconcile"
)

const (
	// maxWriters is the number of connections that write one batch.
	maxWriters = 4
	// A batch takes one more connection for each writerRowCount keys and each writerByteCount bytes.
	writerRowCount  = 2000
	writerByteCount = 1 << 20
)

// replicaWrite replaces rows of one table of the local replica, whose applier waits at position.
type replicaWrite struct {
	*Service
	table    *catalog.Table
	position change.Position
}

// rowChunk is the work of one transaction: the deletion of keys, and then the insertion of rows.
type rowChunk struct {
	keys, rows []change.Tuple
	// absentKeys belong to some of rows, and are deleted only after a duplicate, because their lookup costs more than the insertion.
	absentKeys []change.Tuple
}

// writePart writes the proven rows of part. localRows serves a table without a key.
func (w replicaWrite) writePart(ctx context.Context, part *tableBatch, localRows map[string]change.Tuple) error {
	writerCount := w.chooseWriterCount(part)
	var chunks []rowChunk
	for index := range writerCount {
		share := *part
		share.Items = part.Items[index*len(part.Items)/writerCount : (index+1)*len(part.Items)/writerCount]
		keys, rows, err := share.getReplacement(w.table, localRows)
		if err != nil {
			return err
		} else if len(keys) > 0 {
			chunks = append(chunks, w.newChunk(&share, keys, rows))
		}
	}
	rejectedCount, err := w.writeChunks(ctx, chunks)
	if err != nil {
		return err
	}
	if rejectedCount > 0 {
		return fmt.Errorf("the copy rejects %d of the primary's rows, "+
			"which 'lagproof quarantine export' shows with the "+
			"reason %q; correct them on the primary, or drop the constraint that they violate",
			rejectedCount, apply.ReasonRejected)
	}
	return nil
}

// newChunk takes the result of getReplacement.
func (w replicaWrite) newChunk(part *tableBatch, keys, rows []change.Tuple) rowChunk {
	if !w.hasIndependentRows(part) {
		return rowChunk{keys: keys, rows: rows}
	}
	chunk := rowChunk{rows: rows}
	for _, written := range part.Items {
		if written.IsProven && written.WasAbsent && len(written.Rows) > 0 {
			chunk.absentKeys = append(chunk.absentKeys, written.Key)
		} else if written.IsProven {
			chunk.keys = append(chunk.keys, written.Key)
		}
	}
	return chunk
}

// hasIndependentRows is false if each transaction would scan the table, or if two items can have the same row.
func (w replicaWrite) hasIndependentRows(part *tableBatch) bool {
	return len(w.table.KeyColumns) > 0 && w.storage.getState(w.table.Name) == (storageState{}) &&
		!slices.ContainsFunc(part.Items, func(written item) bool { return len(written.EqualKey) > 0 })
}

func (w replicaWrite) chooseWriterCount(part *tableBatch) int {
	if !w.hasIndependentRows(part) {
		return 1
	}
	return max(1, min(maxWriters, runtime.GOMAXPROCS(0),
		len(part.Items)/writerRowCount+countItemBytes(part.Items)/writerByteCount))
}

// writeChunks writes chunks concurrently. One can wait for a unique value that another releases, or remove the same row,
// so it then repeats each that failed alone.
func (w replicaWrite) writeChunks(ctx context.Context, chunks []rowChunk) (rejectedCount int64, err error) {
	rejectedCounts, failures := make([]int64, len(chunks)), make([]error, len(chunks))
	var group sync.WaitGroup
	for index, chunk := range chunks {
		group.Go(func() { rejectedCounts[index], failures[index] = w.writeChunk(ctx, chunk) })
	}
	group.Wait()
	for index, chunk := range chunks {
		if failures[index] != nil && len(chunks) > 1 {
			rejectedCounts[index], failures[index] = w.writeChunk(ctx, chunk)
		}
		if failures[index] != nil {
			return 0, failures[index]
		}
		rejectedCount += rejectedCounts[index]
	}
	return rejectedCount, nil
}

func (w replicaWrite) writeChunk(ctx context.Context, chunk rowChunk) (rejectedCount int64, err error) {
	options := pgx.TxOptions{BeginQuery: beginWithLockTimeout}
	err = pgx.BeginTxFunc(ctx, w.writerPool, options, func(transaction pgx.Tx) error {
		current, err := control.ReadPosition(ctx, transaction)
		if err != nil {
			return err
		}
		if current.AppliedPosition != w.position || current.State == control.StatePrimary {
			return fmt.Errorf("the copy is at position %d (%s), not at the marker's position %d",
				current.AppliedPosition, current.State, w.position)
		}
		counts, err := w.replaceRows(ctx, transaction, chunk)
		rejectedCount = int64(len(chunk.rows)) - counts.Written
		return err
	})
	return rejectedCount, err
}

// replaceRows evicts a stored row only for a duplicate in an index that the primary still enforces.
func (w replicaWrite) replaceRows(
	ctx context.Context, transaction pgx.Tx, chunk rowChunk,
) (counts apply.RowCounts, err error) {
	err = pgx.BeginFunc(ctx, transaction, func(savepoint pgx.Tx) (err error) {
		counts, err = w.storage.replaceRows(ctx, savepoint, w.table, chunk, true)
		if err != nil || counts.Quarantined == 0 {
			return err
		}
		if hasDropped, err := w.dropReleasedIndexes(ctx, savepoint); !hasDropped {
			return err
		}
		return errViolation
	})
	if !errors.Is(err, errViolation) {
		return counts, err
	}
	if _, err := w.dropReleasedIndexes(ctx, transaction); err != nil {
		return counts, err
	}
	return w.storage.replaceRows(ctx, transaction, w.table, chunk, true)
}

func (w replicaWrite) dropReleasedIndexes(ctx context.Context, transaction pgx.Tx) (hasDropped bool, err error) {
	for _, index := range w.table.UniqueIndexes {
		name := change.TableName{Schema: w.table.Name.Schema, Table: index.Name}
		isDropped, err := reconcile.DropReleasedIndex(ctx, w.env, transaction.Conn(), name)
		if err != nil {
			return false, err
		}
		hasDropped = hasDropped || isDropped
	}
	return hasDropped, nil
}
