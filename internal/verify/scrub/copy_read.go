package scrub

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/hasher"
)

const (
	// maxMergeStall is how long after the last merge a copy waits for memory. Afterwards it reads without hashing.
	maxMergeStall = 10 * time.Second
	// maxReservedRowCount bounds the allocation for a range that turns out to be too large to read.
	maxReservedRowCount = 500_000
	// maxCopyRowSize bounds the text that is built for one row.
	maxCopyRowSize = 64 << 20
)

var errMergeStalled = errors.New("the hasher has not reached the markers of earlier reads")

// copyBacklog is the rows that copies have read and that wait for their markers.
type copyBacklog struct {
	rowCount int
	// progressTime is that of the last merge, or of the first read since the backlog was empty.
	progressTime time.Time
}

// copyRead implements backfill.RangeClaim. A range that it fails to hash is left to the scrub, and never fails the copy.
type copyRead struct {
	*scheduler
	table digestindex.Table
	// tuples is the part of requested that belongs to the pass.
	requested, tuples snapshot.Range

	chunk   *digestindex.Chunk
	scan    *digestindex.Scan
	barrier *hasher.Barrier
	// failure is the first reason not to merge chunk.
	failure error
	wasRead bool
	// rowCount is set once chunk waits for its merge.
	rowCount int
}

// WaitForMemory implements backfill.RangeClaim.
func (r *copyRead) WaitForMemory(ctx context.Context) {
	defer stage.Enter(ctx, stage.WaitOutput)()
	limit := r.service.env.Config.Scrub.Workers * windowRowsPerWorker
	// A range of a few large rows does not queue behind the narrow ones.
	if rowCount := r.share.estimateRowCount(r.table.ID, r.tuples); rowCount > 0 && rowCount < minChunkRowCount {
		limit *= 2
	}
	for r.failure == nil {
		backlog, changed := r.copyBacklog.Get()
		if backlog.rowCount < limit {
			return
		}
		select {
		case <-changed:
		case <-time.After(maxMergeStall - time.Since(backlog.progressTime)):
			r.failure = errMergeStalled
		case <-ctx.Done():
			r.failure = ctx.Err()
		}
	}
}

// Read implements backfill.RangeClaim.
func (r *copyRead) Read(
	ctx context.Context, conn *pgx.Conn, definition *catalog.Table, format snapshot.CopyFormat,
	read func(reader *snapshot.Reader, hashRow func(data []byte)) error,
) (err error) {
	decoder := snapshot.NewCopyDecoder(definition.GetWritableColumns(), format)
	addRow := func(values []change.Value) error { return r.chunk.AddRow(values) }
	hashRow := func(data []byte) {
		if r.failure == nil && len(data) > maxCopyRowSize {
			r.failure = fmt.Errorf("a row has %d bytes", len(data))
		} else if r.failure == nil {
			r.failure = decoder.DecodeRow(data, addRow)
		}
	}
	readRows := func(reader *snapshot.Reader, rejection error) error {
		if r.failure = rejection; rejection == nil {
			r.failure = r.prepareChunk(ctx, conn)
		}
		return r.readCounted(ctx, reader, func() error { return read(reader, hashRow) })
	}
	if r.failure == nil {
		r.scan, r.failure = r.index.OpenScan(r.table.ID)
	}
	if r.failure == nil {
		err = readAccepted(ctx, conn, definition, r.scan, readRows)
	} else {
		err = snapshot.Read(ctx, conn, definition, func(reader *snapshot.Reader) error { return read(reader, hashRow) })
	}
	if r.wasRead = err == nil; r.wasRead && r.failure == nil {
		r.barrier = r.service.hasher.NewBarrier()
		r.service.governor.RecordOwnTransaction()
		r.failure = r.barrier.Emit(ctx, conn)
	}
	return err
}

func (r *copyRead) prepareChunk(ctx context.Context, conn *pgx.Conn) (err error) {
	if r.chunk, err = digestindex.NewChunk(r.table); err != nil {
		return err
	}
	r.chunk.Reserve(min(r.share.estimateRowCount(r.table.ID, r.tuples), maxReservedRowCount))
	return (&scanReader{table: r.table, conn: conn}).prepare(ctx)
}

// readCounted calls read, and proves that its statement and its decoding missed no row, which the target would lack too. The
// server counts the rows of the same snapshot with the scrub's own selection, and reads no TOAST value for that.
func (r *copyRead) readCounted(ctx context.Context, reader *snapshot.Reader, read func() error) error {
	if err := read(); err != nil || r.failure != nil {
		return err
	}
	storedCount, err := reader.CountTuples(ctx, r.requested)
	if err == nil && storedCount != int64(r.chunk.GetRowCount()) {
		r.failure = fmt.Errorf("the read returned %d of %d rows", r.chunk.GetRowCount(), storedCount)
		r.service.env.Logger.Error("a read of the initial copy is incomplete", "table", r.table.Catalog.Name.String(),
			"error", r.failure.Error())
	}
	return err
}

// Close implements backfill.RangeClaim.
func (r *copyRead) Close() {
	if !r.wasRead || r.failure != nil {
		r.releaseClaim()
		return
	}
	r.rowCount = r.chunk.GetRowCount()
	r.copyBacklog.Update(func(backlog *copyBacklog) {
		if backlog.rowCount == 0 {
			backlog.progressTime = time.Now()
		}
		backlog.rowCount += r.rowCount
	})
	go r.mergeChunk()
}

func (r *copyRead) mergeChunk() {
	defer r.releaseClaim()
	ctx, worker := stage.StartWorker(r.lifetime, stage.Scrub)
	defer worker.Stop()
	worker.Set(stage.WaitInput)
	if r.failure = r.barrier.Wait(ctx); r.failure == nil {
		worker.Set(stage.Computing)
		r.scan.Worker = worker
		r.failure = r.scan.MergeTuples(r.chunk, r.tuples, 0)
	}
	if r.failure == nil {
		r.service.copyRowCount.Add(float64(r.rowCount))
	}
	r.copyBacklog.Update(func(backlog *copyBacklog) {
		backlog.rowCount, backlog.progressTime = backlog.rowCount-r.rowCount, time.Now()
	})
}

func (r *copyRead) releaseClaim() {
	if r.barrier != nil {
		r.barrier.Close()
	}
	if r.scan != nil {
		r.scan.Close()
	}
	if r.failure != nil {
		r.service.env.Logger.Debug("the scrub reads a range of the initial copy again", "table", r.table.Catalog.Name.String(),
			"cause", r.failure.Error())
	}
	if r.share.releaseCopyClaim(r.table.ID, r.tuples, r.wasRead, r.rowCount) {
		r.notify()
	}
}
