package backfill

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/schema/control"
)

// exportChunkIndex orders an export before the chunks of its table, for the relay.
const exportChunkIndex = -1

// exportedSnapshot is an open snapshot of one table of the primary, in which several connections can read.
type exportedSnapshot struct {
	Name      string            `json:"name"`
	Snapshot  snapshot.Snapshot `json:"snapshot"`
	PageCount int64             `json:"page_count"`
	SizeBytes int64             `json:"size_bytes"`
}

// exportSnapshot keeps the snapshot, and a lock on the table, until the caller disconnects.
func (d *Donor) exportSnapshot(ctx context.Context, request readRequest, send func([]byte) error) error {
	return d.readPool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		return snapshot.Read(ctx, conn.Conn(), request.Table, func(reader *snapshot.Reader) error {
			if err := checkVersion(ctx, conn, request.Table, request.Version); err != nil {
				return err
			}
			exported := exportedSnapshot{Snapshot: reader.Snapshot}
			err := conn.QueryRow(ctx, `
				SELECT pg_export_snapshot(), pg_relation_size(oid) / current_setting('block_size')::bigint, pg_table_size(oid)
				FROM to_regclass($1) AS oid`,
				request.Table.Name.SQL()).Scan(&exported.Name, &exported.PageCount, &exported.SizeBytes)
			if err != nil {
				return fmt.Errorf("export a snapshot: %w", err)
			}
			// The marker gives even an idle log a transaction that the snapshot lacks.
			if err := control.EmitMarker(ctx, d.controlPool, control.NewMarker(change.MarkerBarrier, nil)); err != nil {
				return err
			}
			message, err := codec.Marshal(exported)
			if err != nil {
				return err
			}
			if err := send(message); err != nil {
				return err
			}
			<-ctx.Done()
			return ctx.Err()
		})
	})
}

// runInExportedSnapshot calls action while the donor keeps a new snapshot of table open.
func (c *Copier) runInExportedSnapshot(
	ctx context.Context, table *tableLoad, action func(exportedSnapshot) error,
) error {
	request := table.newReadRequest()
	request.ExportsSnapshot, request.ChunkIndex = true, exportChunkIndex
	var actionErr error
	err := c.source.readRows(ctx, request, func(message []byte) error {
		if actionErr = codec.Unmarshal(message, &table.exported); actionErr != nil {
			actionErr = fmt.Errorf("the copy of table %s needs the upgrade of every agent of its shard: %w",
				request.Table.Name, actionErr)
		} else {
			actionErr = action(table.exported)
		}
		return errSnapshotReleased
	})
	if errors.Is(err, errSnapshotReleased) {
		return actionErr
	}
	return err
}

var errSnapshotReleased = fmt.Errorf("the target released the snapshot: %w", io.ErrClosedPipe)
