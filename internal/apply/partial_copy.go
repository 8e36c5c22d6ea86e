package apply

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

// PartialCopy adapts a Pipeline to tables in which rows are missing or ahead of the log, and into which other sessions
// insert rows. The methods that take conn are called inside a transaction of the pipeline.
type PartialCopy interface {
	// ShouldApply reports whether the row changes of transaction xid to table must be written.
	ShouldApply(xid change.XID, table *catalog.Table) bool
	// IsScanning reports whether table may lack a row that the log changes.
	IsScanning(table *catalog.Table) bool
	// RecordUpdates follows the updates of keys, some of which may have found no row.
	RecordUpdates(ctx context.Context, conn *pgx.Conn, table *catalog.Table, keys []change.Tuple) error
	// DeferDeletes takes the rows to delete from a table without a key that IsScanning, for a later DeleteRows.
	DeferDeletes(ctx context.Context, conn *pgx.Conn, table *catalog.Table, rows []change.Tuple) error
	// RecordMoves is called in log order.
	RecordMoves(ctx context.Context, conn *pgx.Conn, moves []Move) error
	// RecordCreatedTables follows the replay of CREATE TABLE, while no batch runs.
	RecordCreatedTables(ctx context.Context, conn *pgx.Conn) error
	// ExcludeLoads waits for the other sessions' inserts, and prevents further ones until the transaction ends.
	ExcludeLoads(ctx context.Context, conn *pgx.Conn) error
}

// Move is an update that changes a row's key and leaves a TOAST value unchanged. It is the only
// change whose result depends on the stored row of another key.
type Move struct {
	XID              change.XID
	Table            *catalog.Table
	PreviousKey, Key change.Tuple
}

// HasSchemaChange reports whether fragment holds DDL or TRUNCATE.
func HasSchemaChange(fragment *change.Transaction) bool {
	for index := range fragment.Changes {
		if isSchemaChange(&fragment.Changes[index]) {
			return true
		}
	}
	return false
}

// reportToCopy passes the updates, deferred deletes and moves of changes, which writer has written, to the PartialCopy.
func (p *Pipeline) reportToCopy(writer *session, changes *changeSet) error {
	partial := p.options.PartialCopy
	if partial == nil {
		return nil
	}
	for target, written := range changes.tables {
		if !target.hasKey() || !partial.IsScanning(target.Table) {
			continue
		}
		if keys := written.listUpdatedKeys(); len(keys) > 0 {
			if err := partial.RecordUpdates(p.ctx, writer.conn, target.Table, keys); err != nil {
				return err
			}
		}
	}
	deletedRows := map[*table][]change.Tuple{}
	for _, next := range changes.deferredDeletes {
		deletedRows[next.table] = append(deletedRows[next.table], change.Tuple(next.key))
	}
	for target, rows := range deletedRows {
		if err := partial.DeferDeletes(p.ctx, writer.conn, target.Table, rows); err != nil {
			return err
		}
	}
	if !changes.hasMove {
		return nil
	}
	var moves []Move
	for _, next := range changes.changes {
		if next.isMove() {
			moves = append(moves, Move{
				XID: next.xid, Table: next.table.Table, PreviousKey: change.Tuple(next.previousKey),
				Key: change.Tuple(next.key),
			})
		}
	}
	return partial.RecordMoves(p.ctx, writer.conn, moves)
}

// DeleteRows deletes one duplicate of each of rows from a table without a key, in the open transaction of a connection
// from Connect. No other session may delete from the table meanwhile.
func DeleteRows(ctx context.Context, conn *pgx.Conn, definition *catalog.Table, rows []change.Tuple) error {
	target, writer, deletes := newTable(definition), newSession(conn), &changeSet{}
	defer writer.deallocateStatements(ctx)
	for _, row := range rows {
		deletes.addChange(rowChange{table: target, operation: change.OperationDelete, key: string(row)})
	}
	_, err := writer.writeChangeSet(ctx, deletes, insertReplace)
	return err
}

// listUpdatedKeys returns the keys whose new row continues the stored one.
func (c *tableChanges) listUpdatedKeys() (keys []change.Tuple) {
	for index := range c.netChanges {
		if next := &c.netChanges[index]; next.row != nil && !next.isReplaced {
			keys = append(keys, change.Tuple(next.key))
		}
	}
	return keys
}

// skipScriptChange makes the copy load a table again if an extension's script may have moved a row that is absent here.
func (t *exclusiveTransaction) skipScriptChange(skipped *change.Change) error {
	p := t.pipeline
	if p.options.PartialCopy == nil || skipped.Operation != change.OperationUpdate {
		return nil
	}
	target, err := p.findTable(skipped.Relation.Name)
	if err == nil && target != nil && p.options.PartialCopy.IsScanning(target.Table) {
		_, err = t.session.conn.Exec(p.ctx, "SELECT lagproof.invalidate_chunks($1)", target.OID)
	}
	return err
}
