package backfill

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// handleRead serves readEndpoint.
func (d *Donor) handleRead(ctx context.Context, request readRequest, send func([]byte) error) error {
	if request.ExportsSnapshot {
		return d.exportSnapshot(ctx, request, send)
	}
	sendBlock := func(block []byte) error {
		d.sentBytes.Add(float64(len(block)))
		return send(block)
	}
	read := func(waitForBytes func(byteCount int) error) error {
		return d.readFromAnyServer(ctx, request, waitForBytes, sendBlock)
	}
	// An exported snapshot holds back vacuum and the log until its last read ends, so one read at a time is not paced.
	if request.SnapshotName != "" && d.unpacedRead.TryLock() {
		defer d.unpacedRead.Unlock()
		return read(func(int) error { return nil })
	}
	return d.pacer.runRead(ctx, read)
}

// readFromAnyServer prefers a standby, and reads on the primary if none can supply the whole chunk.
func (d *Donor) readFromAnyServer(
	ctx context.Context, request readRequest, waitForBytes func(byteCount int) error, send func([]byte) error,
) error {
	for _, server := range d.standbys {
		if !request.allowsStandby() || !server.isUsable() {
			continue
		}
		blocks, err := server.readBlocks(ctx, request, waitForBytes)
		if err != nil {
			continue
		}
		d.standbyChunks.Inc()
		for index := 0; index < len(blocks) && err == nil; index++ {
			err, blocks[index] = send(blocks[index]), nil
		}
		return err
	}
	return d.readPool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		return sendRows(ctx, conn.Conn(), request, func(block []byte, uncompressedSize int) error {
			if err := waitForBytes(uncompressedSize); err != nil {
				return err
			}
			return send(block)
		})
	})
}

// allowsStandby is false where the target evaluates the snapshot, because pg_current_snapshot omits the running
// transactions on a standby. A table with user code is read through a function that a standby cannot create.
func (r readRequest) allowsStandby() bool {
	return len(r.Table.KeyColumns) > 0 && len(r.Keys) == 0 && !r.Table.HasUserCode
}

func sendRows(ctx context.Context, conn *pgx.Conn, request readRequest, send blockSender) error {
	writer := &blockWriter{send: send}
	err := snapshot.ReadExported(ctx, conn, request.Table, request.SnapshotName, func(reader *snapshot.Reader) error {
		reader.ChecksEncoding, reader.ReadsStoredXML = true, true
		if err := checkVersion(ctx, conn, request.Table, request.Version); err != nil {
			return err
		}
		if err := send([]byte(reader.Snapshot.String()), 0); err != nil {
			return err
		}
		if len(request.Keys) == 0 {
			return reader.CopyRange(ctx, request.Range, request.Format, writer)
		}
		return reader.ReadKeys(ctx, request.Keys, func(values []change.Value) error {
			_, err := writer.Write(change.AppendTuple(nil, values...))
			return err
		})
	})
	if err != nil {
		return err
	}
	return writer.flushBlock()
}
