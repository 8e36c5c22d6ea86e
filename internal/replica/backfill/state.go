package backfill

import (
	"context"
	_ "embed"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

//go:embed state.sql
var createStateSQL string

// copyState is the content of the lagproof.copy_* tables, keyed by the target's table OIDs.
type copyState map[uint32]*tableState

type tableState struct {
	definition *catalog.Table
	// signature changes whenever stored keys or snapshots lose their meaning: with the primary's epoch,
	// a rewrite or TRUNCATE, or another key.
	signature string
	// chunks are the loaded chunks, in key order.
	chunks         []loadedChunk
	queuedKeyCount int64
}

// tailChunkIndex is the index of the unbounded last range of a table that has several chunks. It is loaded first.
const tailChunkIndex = -1

// chunk is a key range of a table. Indexes other than tailChunkIndex start at 0 and ascend with the keys.
type chunk struct {
	index    int64
	keyRange snapshot.Range
}

type loadedChunk struct {
	chunk
	rowCount       int64
	snapshot       snapshot.Snapshot
	signature      string
	isConsolidated bool
}

func (c *Copier) loadState(ctx context.Context) (copyState, error) {
	state := copyState{}
	err := pgx.BeginFunc(ctx, c.conn, func(transaction pgx.Tx) error {
		// The lock waits for any commit that an earlier attempt sent before it lost its connection.
		if _, err := transaction.Exec(
			ctx, "LOCK TABLE lagproof.position, lagproof.copy_chunk, lagproof.copy_queue IN SHARE MODE",
		); err != nil {
			return err
		}
		definitions, err := catalog.LoadTables(ctx, transaction, c.env.Config.Schema.Exclude)
		if err != nil {
			return err
		}
		for _, definition := range definitions {
			state[definition.OID] = &tableState{definition: definition}
		}
		if err := state.readSignatures(ctx, transaction, c.epoch); err != nil {
			return err
		}
		return state.readChunks(ctx, transaction)
	})
	if err != nil {
		return nil, fmt.Errorf("read the state of the initial copy: %w", err)
	}
	return state, nil
}

func (s copyState) readSignatures(ctx context.Context, transaction pgx.Tx, epoch uint64) error {
	var queries pgx.Batch
	for tableOID, table := range s {
		queries.Queue(`
			SELECT ($3::bigint, pg_relation_filenode($1::oid), ARRAY(
					SELECT (attnum, atttypid, attcollation) FROM pg_attribute
					WHERE attrelid = $1 AND attname = ANY ($2::name[]) ORDER BY array_position($2, attname)))::text,
				(SELECT count(*) FROM lagproof.copy_queue WHERE table_oid = $1)`,
			tableOID, table.definition.KeyColumns, epoch,
		).QueryRow(func(row pgx.Row) error { return row.Scan(&table.signature, &table.queuedKeyCount) })
	}
	return transaction.SendBatch(ctx, &queries).Close()
}

func (s copyState) readChunks(ctx context.Context, transaction pgx.Tx) error {
	rows, _ := transaction.Query(ctx, `
		SELECT table_oid, chunk_index, after_key, through_key, row_count, source_snapshot, table_signature, is_settled
		FROM lagproof.copy_chunk ORDER BY table_oid, chunk_index < 0, chunk_index`)
	var tableOID uint32
	var next loadedChunk
	var snapshotText string
	destinations := []any{
		&tableOID, &next.index, &next.keyRange.After, &next.keyRange.Through, &next.rowCount, &snapshotText,
		&next.signature, &next.isConsolidated,
	}
	_, err := pgx.ForEachRow(rows, destinations, func() (err error) {
		if table := s[tableOID]; table != nil {
			next.snapshot, err = snapshot.Parse(snapshotText)
			table.chunks = append(table.chunks, next)
		}
		next = loadedChunk{}
		return err
	})
	return err
}

// ShouldApply skips a table without loaded rows, whose chunks will include the transaction. Changes to a
// table without a key are not idempotent, so it receives exactly those that its only snapshot lacks.
func (s copyState) ShouldApply(xid uint32, definition *catalog.Table) bool {
	table := s[definition.OID]
	if table == nil || len(table.chunks) == 0 {
		return false
	}
	return table.hasKey() || table.isConsolidated() || !table.chunks[0].snapshot.IsVisible(xid)
}

// partialCopy implements apply.PartialCopy.
type partialCopy struct {
	copyState
	// queueSnapshot is the snapshot in which the queued keys with is_read were read, or nil if that is unknown.
	queueSnapshot *snapshot.Snapshot
}

// RecordMoves queues the new key of each move whose previous row may have been missing or ahead of the log. A row
// that was read again is neither, for a move that its snapshot lacks: every change that it shows precedes that move.
func (p partialCopy) RecordMoves(ctx context.Context, conn *pgx.Conn, moves []apply.Move) error {
	var queries pgx.Batch
	for _, move := range moves {
		followsRead := p.queueSnapshot != nil && !p.queueSnapshot.IsVisible(move.XID)
		queries.Queue(`
			WITH previous AS (
				DELETE FROM lagproof.copy_queue WHERE table_oid = $1 AND sha256(row_key) = sha256($2) RETURNING is_read)
			INSERT INTO lagproof.copy_queue (table_oid, row_key) SELECT $1, $3
			WHERE NOT $4 OR EXISTS (SELECT FROM previous WHERE NOT (is_read AND $5))
			ON CONFLICT (table_oid, sha256(row_key)) DO UPDATE SET is_read = false`,
			move.Table.OID, []byte(move.PreviousKey), []byte(move.Key), p.copyState[move.Table.OID].isConsolidated(),
			followsRead)
	}
	if err := conn.SendBatch(ctx, &queries).Close(); err != nil {
		return fmt.Errorf("write lagproof.copy_queue: %w", err)
	}
	return nil
}

func (t *tableState) hasKey() bool {
	return len(t.definition.KeyColumns) > 0
}

// isConsolidated reports whether every row outside the queue equals the primary's at the applied position.
func (t *tableState) isConsolidated() bool {
	return len(t.chunks) == 1 && t.chunks[0].isConsolidated
}

func (t *tableState) isConsistent() bool {
	return t.isConsolidated() && t.queuedKeyCount == 0
}

// findMissingChunks returns the gaps between the loaded chunks. The last one extends to the end of the
// table unless that has been loaded.
func (t *tableState) findMissingChunks() []chunk {
	var missing []chunk
	var next chunk
	for _, loaded := range t.chunks {
		if !slices.Equal(next.keyRange.After, loaded.keyRange.After) {
			next.keyRange.Through = loaded.keyRange.After
			missing = append(missing, next)
		}
		if loaded.keyRange.IsLast() {
			return missing
		}
		next = chunk{index: loaded.index + 1, keyRange: snapshot.Range{After: loaded.keyRange.Through}}
	}
	return append(missing, next)
}

// consolidateTables updates the durable state after the log has passed the snapshot of every earlier read.
func (s copyState) consolidateTables(ctx context.Context, conn *pgx.Conn) error {
	var queries pgx.Batch
	for tableOID, table := range s {
		// The chunks of a table without a key are of no use once their snapshot has ended.
		switch isLoaded := len(table.findMissingChunks()) == 0; {
		case len(table.chunks) == 0:
		case table.chunks[0].signature == table.signature && (table.hasKey() || isLoaded):
			if !table.isConsolidated() && isLoaded {
				queries.Queue(`
					WITH collapsed AS (DELETE FROM lagproof.copy_chunk WHERE table_oid = $1 AND chunk_index <> 0 RETURNING row_count)
					UPDATE lagproof.copy_chunk
					SET is_settled = true, through_key = NULL, row_count = row_count + (SELECT coalesce(sum(row_count), 0) FROM collapsed)
					WHERE table_oid = $1 AND chunk_index = 0`, tableOID)
			}
		case table.isConsistent():
			queries.Queue("UPDATE lagproof.copy_chunk SET table_signature = $2 WHERE table_oid = $1",
				tableOID, table.signature)
		default:
			// The table is copied again. A foreign key could refuse TRUNCATE.
			queries.Queue(tablesql.FormatOwnerWrite(table.definition,
				"DELETE FROM ONLY "+table.definition.Name.SQL(), 0))
			queries.Queue("DELETE FROM lagproof.copy_chunk WHERE table_oid = $1", tableOID)
			queries.Queue("DELETE FROM lagproof.copy_queue WHERE table_oid = $1", tableOID)
		}
	}
	queries.Queue("DELETE FROM lagproof.copy_queue WHERE is_read")
	// A batch is one implicit transaction.
	if err := conn.SendBatch(ctx, &queries).Close(); err != nil {
		return fmt.Errorf("update the state of the initial copy: %w", err)
	}
	return nil
}
