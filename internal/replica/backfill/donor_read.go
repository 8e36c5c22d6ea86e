package backfill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// binaryTrailerSize is the size of the last write of a binary COPY, which is no row.
const binaryTrailerSize = 2

var errTooLarge = errors.New("the rows exceed the limit of the response")

// handleRead serves readEndpoint. The snapshot is open neither while it waits for the pacing nor while it sends.
func (d *Donor) handleRead(ctx context.Context, request readRequest, send func([]byte) error) error {
	ctx, worker := stage.StartSiteWorker(ctx, stage.Transfer, request.Site)
	defer worker.Stop()
	result, err := d.readAtPermittedRate(ctx, request)
	if err != nil {
		return err
	}
	worker.Set(stage.Sending)
	return result.sendMessages(func(message []byte) error {
		d.sentBytes.Add(float64(len(message)))
		return send(message)
	})
}

func (d *Donor) readAtPermittedRate(ctx context.Context, request readRequest) (*response, error) {
	// An exported snapshot holds back vacuum and the log until its last read ends, so one read at a time is not paced.
	if request.Exported != nil && d.unpacedRead.TryLock() {
		defer d.unpacedRead.Unlock()
		return d.readFromAnyServer(ctx, request, nil)
	}
	claim, startTime := d.claimRange(request), time.Now()
	if claim != nil {
		defer claim.Close()
		claim.WaitForMemory(ctx)
	}
	memoryDuration := time.Since(startTime)
	defer stage.Enter(ctx, stage.WaitPacing)()
	if err := d.governor.WaitForBytes(ctx, int(request.ExpectedBytes)); err != nil {
		return nil, err
	}
	result, err := d.readFromAnyServer(ctx, request, claim)
	if err != nil {
		return nil, err
	} else if result.header.RowsDuration += memoryDuration; result.byteCount <= request.ExpectedBytes {
		return result, nil
	}
	return result, d.governor.WaitForBytes(ctx, int(result.byteCount-request.ExpectedBytes))
}

// readFromAnyServer prefers a standby, and reads on the primary if none can supply the whole chunk. A claimed
// range is read on the primary, because its digests must describe the primary's own rows.
func (d *Donor) readFromAnyServer(ctx context.Context, request readRequest, claim RangeClaim) (result *response, err error) {
	defer stage.Enter(ctx, stage.WaitDatabase)()
	for _, server := range d.standbys {
		if claim == nil && request.allowsStandby() && server.isUsable() {
			if result, err = server.readRows(ctx, request); err == nil {
				d.standbyChunks.Inc()
				return result, nil
			}
		}
	}
	err = d.readPool.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
		result, err = readRows(ctx, conn.Conn(), request, claim, func() {})
		return err
	})
	return result, err
}

// allowsStandby is false where the target evaluates the snapshot, because pg_current_snapshot omits the running
// transactions on a standby. A table with user code is read through a function that a standby cannot create.
func (r readRequest) allowsStandby() bool {
	return len(r.Table.KeyColumns) > 0 && r.Exported == nil && !r.Table.HasUserCode
}

// readRows returns the compressed response to request, and calls onBlock after each block. claim may be nil.
func readRows(ctx context.Context, conn *pgx.Conn, request readRequest, claim RangeClaim, onBlock func()) (*response, error) {
	writer, release := newBlockWriter(ctx, &readHeader{}, onBlock)
	defer release()
	if len(request.Keys) > 1 || request.Range.End-request.Range.Start > 1 {
		writer.limit = request.getResponseLimit()
	}
	startTime := time.Now()
	var rowsDuration time.Duration
	err := readSnapshot(ctx, conn, request, claim, func(reader *snapshot.Reader, hashRow func([]byte)) error {
		writer.hashRow = hashRow
		reader.ChecksEncoding, reader.ReadsStoredXML = true, true
		if err := checkVersion(ctx, conn, request.Table, request.Version); err != nil {
			return err
		}
		writer.header.Snapshot = reader.Snapshot
		err := conn.QueryRow(ctx, "SELECT pg_relation_size($1::text::regclass) / current_setting('block_size')::bigint * $2",
			request.Table.Name.SQL(), int64(snapshot.TupleIDsPerPage)).Scan(&writer.header.TableEnd)
		if err != nil {
			return fmt.Errorf("read the size of the table: %w", err)
		}
		writeTuple := func(values []change.Value) error {
			_, err := writer.Write(change.AppendTuple(nil, values...))
			return err
		}
		defer func(rowsTime time.Time) { rowsDuration = time.Since(rowsTime) }(time.Now())
		switch {
		case request.IsKeysOnly:
			reader.Columns = tablesql.GetKeyColumns(request.Table)
			return reader.ReadRange(ctx, request.Range, writeTuple)
		case len(request.Keys) > 0:
			return reader.ReadKeys(ctx, request.Keys, writeTuple)
		}
		return reader.CopyRange(ctx, request.Range, request.Format, writer)
	})
	writer.header.WaitDuration, writer.header.RowsDuration = time.Since(startTime)-rowsDuration, rowsDuration
	if writer.header.IsTooLarge {
		writer.blocks = nil
		return &writer.response, nil
	}
	writer.flushBlock()
	return &writer.response, err
}

// blockWriter collects the rows that are written to it as compressed blocks.
type blockWriter struct {
	response
	ctx context.Context
	// limit is the uncompressed size after which a further row is refused, or 0.
	limit   int64
	onBlock func()
	hashRow func([]byte)
	buffers *blockBuffers
}

// blockBuffers hold one block before and after its compression. Growing new ones cost as much as the hashing.
type blockBuffers struct{ rows, compressed []byte }

var blockBufferPool = sync.Pool{New: func() any { return &blockBuffers{} }}

// newBlockWriter returns a writer without a limit. Its response stays valid after release.
func newBlockWriter(ctx context.Context, header *readHeader, onBlock func()) (_ *blockWriter, release func()) {
	buffers := blockBufferPool.Get().(*blockBuffers)
	buffers.rows = buffers.rows[:0]
	writer := &blockWriter{ctx: ctx, response: response{header: header}, onBlock: onBlock, hashRow: func([]byte) {}, buffers: buffers}
	return writer, func() { blockBufferPool.Put(buffers) }
}

func (w *blockWriter) Write(row []byte) (int, error) {
	if w.limit > 0 && w.byteCount > w.limit && len(row) > binaryTrailerSize {
		w.header.IsTooLarge = true
		return 0, errTooLarge
	}
	w.hashRow(row)
	w.buffers.rows, w.byteCount = append(w.buffers.rows, row...), w.byteCount+int64(len(row))
	if len(w.buffers.rows) >= blockSize {
		w.flushBlock()
	}
	return len(row), nil
}

func (w *blockWriter) flushBlock() {
	if len(w.buffers.rows) > 0 {
		defer stage.Enter(w.ctx, stage.Computing)()
		w.buffers.compressed = blockEncoder.EncodeAll(w.buffers.rows, w.buffers.compressed[:0])
		w.blocks, w.buffers.rows = append(w.blocks, bytes.Clone(w.buffers.compressed)), w.buffers.rows[:0]
		w.onBlock()
	}
}
