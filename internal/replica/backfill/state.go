package backfill

import (
	"context"
	_ "embed"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

//go:embed state.sql
var createStateSQL string

const (
	// tableFactsQuery returns the signature, the number of queued keys and whether keys are missing, for each table of
	// $1. $2 has the names of its key columns, and $3 is the epoch.
	tableFactsQuery = `
		SELECT requested.table_oid, ($3::bigint, pg_relation_filenode(requested.table_oid), ARRAY(
				SELECT (attnum, atttypid, attcollation)
				FROM jsonb_array_elements_text(nullif(key_names -> 'names', 'null')) WITH ORDINALITY AS key_column (name, ordinal)
				JOIN pg_attribute ON attrelid = requested.table_oid AND attname = name::name ORDER BY ordinal))::text,
			coalesce(key_count, 0), EXISTS (SELECT FROM lagproof.copy_missing WHERE table_oid = requested.table_oid)
		FROM unnest($1::oid[], $2::jsonb[]) AS requested (table_oid, key_names)
		LEFT JOIN (SELECT table_oid, count(*) AS key_count FROM lagproof.copy_queue GROUP BY 1) AS queued USING (table_oid)`

	// collapseChunksSQL replaces the rows of each table of $1 with one that has no range. It takes is_settled as $2 and
	// source_file as $3.
	collapseChunksSQL = `
		WITH collapsed AS (DELETE FROM lagproof.copy_chunk WHERE table_oid = ANY ($1) RETURNING *)
		INSERT INTO lagproof.copy_chunk (
			table_oid, chunk_index, end_tuple, row_count, source_snapshot, table_signature, is_settled, source_file)
		SELECT table_oid, -1, -1, CASE WHEN $2 THEN sum(row_count) ELSE 0 END, min(source_snapshot), min(table_signature), $2, $3
		FROM collapsed GROUP BY table_oid`

	// mergeChunksSQL joins the adjacent ranges of table $1.
	mergeChunksSQL = `
		WITH removed AS (DELETE FROM lagproof.copy_chunk WHERE table_oid = $1 AND chunk_index >= 0 RETURNING *),
		ordered AS (
			SELECT chunk_index, end_tuple,
				chunk_index > max(end_tuple) OVER (ORDER BY chunk_index ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS follows_gap
			FROM removed WHERE chunk_index < end_tuple),
		joined AS (
			SELECT range_index, min(chunk_index) AS start_tuple, max(end_tuple) AS end_tuple
			FROM (SELECT *, count(*) FILTER (WHERE follows_gap) OVER (ORDER BY chunk_index) AS range_index FROM ordered) AS numbered
			GROUP BY range_index),
		merged AS (
			SELECT sum(row_count) AS row_count, min(table_end) AS table_end,
				min(source_snapshot) AS source_snapshot, min(table_signature) AS table_signature, min(source_file) AS source_file
			FROM removed)
		INSERT INTO lagproof.copy_chunk (
			table_oid, chunk_index, end_tuple, row_count, table_end, source_snapshot, table_signature, source_file)
		SELECT $1, start_tuple, end_tuple, CASE range_index WHEN 0 THEN row_count ELSE 0 END,
			table_end, source_snapshot, table_signature, source_file
		FROM merged, joined`
)

// minResumedBytes of a table without a key take less time to load again than a resync does.
const minResumedBytes = 16 << 20

// tablePhase is how far the load of a table has come.
type tablePhase int32

const (
	// tableEmpty has no committed chunk, so its chunks will include every transaction that the applier has admitted.
	tableEmpty tablePhase = iota
	// tableScanning lacks a range.
	tableScanning
	// tableScanned has every range, but the log may not have passed their snapshots.
	tableScanned
	// tableFetching lacks only rows whose keys are in lagproof.copy_missing or lagproof.copy_queue.
	tableFetching
	// tableSettled equals the primary's table at the applied position, apart from the keys in lagproof.copy_queue.
	tableSettled
)

// copyState is the content of the lagproof.copy_* tables, keyed by the target's table OIDs.
type copyState map[uint32]*tableState

type tableState struct {
	definition *catalog.Table
	// source is the zero value if the primary had no such table at the round's first barrier.
	source sourceTable
	// signature changes whenever stored keys or snapshots lose their meaning: with the primary's epoch,
	// a rewrite or TRUNCATE, or another key. storedSignature and storedFile are those of the chunks.
	signature, storedSignature, storedFile string
	queuedKeyCount                         int64
	hasMissingKeys                         bool

	loaded snapshot.RangeSet
	// end follows every tuple that the log does not supply.
	end      snapshot.TupleID
	rowCount int64
	// snapshot is that of the chunks of a table without a key. It is constant from tableScanning on.
	snapshot snapshot.Snapshot
	phase    atomic.Int32
}

func (t *tableState) getPhase() tablePhase      { return tablePhase(t.phase.Load()) }
func (t *tableState) setPhase(phase tablePhase) { t.phase.Store(int32(phase)) }

func (t *tableState) hasKey() bool {
	return len(t.definition.KeyColumns) > 0
}

func (t *tableState) isConsistent() bool {
	return t.getPhase() == tableSettled && t.queuedKeyCount == 0
}

// isWorthResuming reports whether a table without a key continues in a new snapshot. A row that was written between the two can
// then be stored twice or not at all, so the copy ends with a resync, whose cost follows the number of those rows.
func (t *tableState) isWorthResuming() bool {
	return t.storedFile == t.source.File && t.estimateLoadedBytes() >= minResumedBytes
}

// addLoadedRange records a committed chunk, in whose snapshot the table had no tuple from tableEnd on.
func (t *tableState) addLoadedRange(tuples snapshot.Range, tableEnd snapshot.TupleID, rowCount int64) {
	t.loaded.AddRange(tuples)
	t.end, t.rowCount = min(t.end, tableEnd), t.rowCount+rowCount
	if _, hasGap := t.loaded.FindFirstGap(t.end); hasGap {
		t.setPhase(tableScanning)
	} else {
		t.setPhase(tableScanned)
	}
}

// loadState reads the durable state, and pairs each table with its element of sources.
func (c *Copier) loadState(ctx context.Context, sources []sourceTable) (copyState, error) {
	sourceByName := map[change.TableName]sourceTable{}
	for _, source := range sources {
		sourceByName[source.Name] = source
	}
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
			state[definition.OID] = &tableState{
				definition: definition, source: sourceByName[definition.Name], end: snapshot.EndOfTable,
			}
		}
		if err := state.readTableFacts(ctx, transaction, c.epoch); err != nil {
			return err
		}
		return state.readChunks(ctx, transaction)
	})
	if err != nil {
		return nil, fmt.Errorf("read the state of the initial copy: %w", err)
	}
	return state, nil
}

func (s copyState) readTableFacts(ctx context.Context, transaction pgx.Tx, epoch uint64) error {
	var oids []uint32
	var keyNames []map[string][]string
	for oid, table := range s {
		oids, keyNames = append(oids, oid), append(keyNames, map[string][]string{"names": table.definition.KeyColumns})
	}
	var oid uint32
	var next tableState
	rows, _ := transaction.Query(ctx, tableFactsQuery, oids, keyNames, epoch)
	_, err := pgx.ForEachRow(rows, []any{&oid, &next.signature, &next.queuedKeyCount, &next.hasMissingKeys}, func() error {
		s[oid].signature, s[oid].queuedKeyCount, s[oid].hasMissingKeys = next.signature, next.queuedKeyCount, next.hasMissingKeys
		return nil
	})
	return err
}

// readChunks takes a row with chunk_index -1, which earlier releases wrote for the last range of keys, as an empty range.
func (s copyState) readChunks(ctx context.Context, transaction pgx.Tx) error {
	rows, _ := transaction.Query(ctx, `
		SELECT table_oid, greatest(chunk_index, 0), end_tuple, coalesce(table_end, $1), row_count, source_snapshot, table_signature,
			source_file, is_settled
		FROM lagproof.copy_chunk`, int64(snapshot.EndOfTable))
	var oid uint32
	var tuples snapshot.Range
	var next tableState
	var snapshotText string
	var isSettled bool
	destinations := []any{
		&oid, &tuples.Start, &tuples.End, &next.end, &next.rowCount, &snapshotText, &next.storedSignature, &next.storedFile,
		&isSettled,
	}
	_, err := pgx.ForEachRow(rows, destinations, func() (err error) {
		table := s[oid]
		if table == nil {
			return nil
		}
		table.storedSignature, table.storedFile = next.storedSignature, next.storedFile
		table.addLoadedRange(tuples, next.end, next.rowCount)
		if isSettled {
			table.setPhase(tableSettled)
		} else if !table.hasKey() {
			table.snapshot, err = snapshot.Parse(snapshotText)
		}
		return err
	})
	return err
}

// consolidateTables updates the durable state once the log has passed the snapshot of every earlier read. The caller
// must load the state again.
func (s copyState) consolidateTables(ctx context.Context, conn *pgx.Conn) error {
	var queries pgx.Batch
	var settledOIDs []uint32
	for oid, table := range s {
		phase, isCurrent := table.getPhase(), table.storedSignature == table.signature
		isUsable := isCurrent && (table.hasKey() || phase >= tableScanned || table.isWorthResuming())
		switch {
		case phase == tableEmpty:
		case !isCurrent && table.isConsistent():
			queries.Queue("UPDATE lagproof.copy_chunk SET table_signature = $2 WHERE table_oid = $1", oid, table.signature)
		case !isUsable:
			// The table is copied again. A foreign key could refuse TRUNCATE.
			queries.Queue(tablesql.FormatOwnerWrite(table.definition, "DELETE FROM ONLY "+table.definition.Name.SQL(), 0))
			for _, name := range []string{"copy_chunk", "copy_missing", "copy_queue"} {
				queries.Queue("DELETE FROM lagproof."+name+" WHERE table_oid = $1", oid)
			}
		case phase == tableScanning && !table.hasKey():
			queries.Queue("UPDATE lagproof.copy_state SET has_gap = true")
		case phase == tableScanning && table.storedFile != table.source.File && table.source.File != "":
			// The stored rows stay, because the log keeps them current.
			queries.Queue(collapseChunksSQL, []uint32{oid}, false, table.source.File)
		case phase == tableScanned && !table.hasMissingKeys:
			settledOIDs = append(settledOIDs, oid)
		}
	}
	queries.Queue(collapseChunksSQL, settledOIDs, true, "")
	queries.Queue("DELETE FROM lagproof.copy_queue WHERE is_read")
	// A batch is one implicit transaction.
	if err := conn.SendBatch(ctx, &queries).Close(); err != nil {
		return fmt.Errorf("update the state of the initial copy: %w", err)
	}
	return nil
}
