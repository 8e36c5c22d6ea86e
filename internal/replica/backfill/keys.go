package backfill

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/stage"
)

const (
	// A read by key starts with firstKeysPerRead, and then aims at a response of keyResponseSize.
	firstKeysPerRead = 128
	maxKeysPerRead   = 8192
	keyResponseSize  = 2 << 20
	// deferredBytesPerStep is the stored, compressed size of the deferred deletes that share a scan.
	deferredBytesPerStep = 8 << 20
	// queueStepDuration is how long reloadQueuedKeys starts reads in one snapshot. It runs only if the applier has
	// reached a barrier within maxQueueLag, because it applies the rest of the log with that snapshot open.
	queueStepDuration = 2 * time.Second
	maxQueueLag       = 30 * time.Second
)

// findAbsentKeys returns those of keys for which table has no row. The transaction of conn must disable sequential scans.
func findAbsentKeys(ctx context.Context, conn *pgx.Conn, table *catalog.Table, keys []change.Tuple) ([]change.Tuple, error) {
	columns, err := snapshot.LoadLookupColumns(ctx, conn, table)
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	var input tablesql.InputRows
	var values []change.Value
	for index, key := range keys {
		values = append(key.AppendValues(values[:0]), change.NewText(strconv.Itoa(index)))
		input.AppendRow(values...)
	}
	query := fmt.Sprintf("SELECT input.c%d FROM %s WHERE NOT EXISTS (SELECT FROM ONLY %s AS stored WHERE %s OFFSET 0)",
		len(columns), tablesql.FormatInputRows(len(columns)+1), table.Name.SQL(), tablesql.FormatKeyMatch(columns, 0))
	var absentKeys []change.Tuple
	err = snapshot.QueryRows(ctx, conn, tablesql.FormatOwnerQuery(table, query, len(columns)+1, "text"), input.GetParameters(),
		func(values []change.Value) error {
			index, err := strconv.Atoi(string(values[0].Data))
			absentKeys = append(absentKeys, keys[index])
			return err
		})
	if err != nil {
		return nil, fmt.Errorf("look up keys in table %s: %w", table.Name, postgres.RedactError(err))
	}
	return absentKeys, nil
}

// keyReader reads the rows of one table by key, as many at a time as their size permits.
type keyReader struct {
	*Copier
	request  readRequest
	keyCount int
	// bytesPerKey is that of the last response.
	bytesPerKey int64
}

func (c *Copier) newKeyReader(table *tableState, exported *exportedSnapshot) *keyReader {
	request := c.newReadRequest(table)
	request.Exported = exported
	return &keyReader{Copier: c, request: request, keyCount: firstKeysPerRead}
}

// readLeadingKeys returns the rows of the first count of keys.
func (r *keyReader) readLeadingKeys(ctx context.Context, keys []change.Tuple) (rows []change.Tuple, count int, err error) {
	var result response
	for result.header == nil || result.header.IsTooLarge {
		count, result = min(r.keyCount, len(keys)), response{}
		r.request.Keys, r.request.ExpectedBytes = nil, int64(count)*r.bytesPerKey
		for _, key := range keys[:count] {
			r.request.Keys = append(r.request.Keys, snapshot.NewKey(key.AppendValues(nil)))
		}
		restore := stage.Enter(ctx, stage.WaitNetwork)
		err = readEndpoint.Receive(ctx, r.env.Client, r.donor, r.request, r.newReceiver(ctx, &result))
		restore()
		if err != nil {
			return nil, 0, err
		}
		r.keyCount = max(count/4, 1)
	}
	r.bytesPerKey = result.byteCount/int64(count) + 1
	r.keyCount = min(int(keyResponseSize/r.bytesPerKey)+1, maxKeysPerRead)
	rows, err = result.parseTuples()
	return rows, count, err
}

func insertMissingKeys(ctx context.Context, conn *pgx.Conn, table *catalog.Table, keys []change.Tuple) error {
	_, err := conn.Exec(ctx, "INSERT INTO lagproof.copy_missing (table_oid, row_keys) VALUES ($1, $2)", table.OID, keys)
	if err != nil {
		return fmt.Errorf("write lagproof.copy_missing: %w", err)
	}
	return nil
}

// applyDeferredDeletes needs a stopped applier, and must precede DDL. Each step scans the table.
func (c *Copier) applyDeferredDeletes(ctx context.Context, table *tableState) (err error) {
	for isDone := false; err == nil && !isDone; {
		err = pgx.BeginFunc(ctx, c.conn, func(transaction pgx.Tx) error {
			var rows []change.Tuple
			err := transaction.QueryRow(ctx, `
				WITH taken AS (
					DELETE FROM lagproof.copy_missing WHERE table_oid = $1 AND id IN (
						SELECT id FROM (
							SELECT id, sum(size) OVER (ORDER BY id) - size AS earlier_size
							FROM lagproof.copy_missing, pg_column_size(row_keys) AS size WHERE table_oid = $1) AS sized
						WHERE earlier_size < $2)
					RETURNING row_keys)
				SELECT ARRAY(SELECT unnest(row_keys) FROM taken)`, table.definition.OID, deferredBytesPerStep).Scan(&rows)
			if isDone = len(rows) == 0; err != nil || isDone {
				return err
			}
			return apply.DeleteRows(ctx, c.conn, table.definition, rows)
		})
	}
	if err != nil {
		return fmt.Errorf("apply the deletes of table %s: %w", table.definition.Name, err)
	}
	return nil
}

// listMissingKeyIDs returns the next rows of lagproof.copy_missing after lastID, with about maxKeysPerRead keys.
func listMissingKeyIDs(ctx context.Context, conn *pgx.Conn, table *tableState, lastID int64) (ids []int64, err error) {
	err = conn.QueryRow(ctx, `
		SELECT array_agg(id ORDER BY id) FROM (
			SELECT id, sum(cardinality(row_keys)) OVER (ORDER BY id) - cardinality(row_keys) AS earlier_count
			FROM (SELECT * FROM lagproof.copy_missing WHERE table_oid = $1 AND id > $2 ORDER BY id LIMIT 64) AS next) AS counted
		WHERE earlier_count < $3`, table.definition.OID, lastID, maxKeysPerRead).Scan(&ids)
	if err != nil {
		return nil, fmt.Errorf("read lagproof.copy_missing: %w", err)
	}
	return ids, nil
}

// fetchMissingRows inserts the rows that are still absent among those that ids name in lagproof.copy_missing.
func (c *Copier) fetchMissingRows(ctx context.Context, conn *pgx.Conn, limits *gate, table *tableLoad, ids []int64) error {
	const selectionSQL = " FROM lagproof.copy_missing WHERE table_oid = $1 AND id = ANY ($2)"
	var keys []change.Tuple
	err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL jit = off"},
		func(pgx.Tx) error {
			err := conn.QueryRow(ctx, "SELECT ARRAY(SELECT DISTINCT unnest(row_keys)"+selectionSQL+")",
				table.definition.OID, ids).Scan(&keys)
			if err == nil {
				keys, err = findAbsentKeys(ctx, conn, table.definition, keys)
			}
			return err
		})
	for reader := c.newKeyReader(table.tableState, nil); err == nil && len(keys) > 0; {
		table.hasUnawaitedFetch.Store(true)
		unpin := limits.pinLatest()
		rows, count, readErr := reader.readLeadingKeys(ctx, keys)
		if keys, err = keys[count:], readErr; err == nil && len(rows) > 0 {
			data := copyData{format: snapshot.CopyText, blocks: [][]byte{apply.EncodeCopyText(rows)}}
			err = insertAbsentRows(ctx, conn, table, data, func(int64) error { return nil })
			c.progress.fetchedRows.Add(float64(len(rows)))
		}
		// After any other error the commit may still happen, and the round ends with the applier held back.
		if err == nil || readErr != nil {
			unpin()
		}
	}
	if err == nil {
		_, err = conn.Exec(ctx, "DELETE"+selectionSQL, table.definition.OID, ids)
	}
	return err
}

// reloadQueuedKeys takes a snapshot first and then applies the log up to it, so that the queue holds the keys that the
// rows have in that snapshot, however often they move. latest is the barrier that the applier has reached.
func (c *Copier) reloadQueuedKeys(ctx context.Context, tables copyState, table *tableState, latest barrier) error {
	exported, err := c.exportSnapshot(ctx, table, latest.Position, latest.Position)
	if err != nil {
		return err
	}
	leaseCtx, release := context.WithCancel(ctx)
	defer release()
	go c.holdLease(leaseCtx, exported.Name)
	partial, err := c.newPartialCopy(ctx, tables, latest)
	if err != nil {
		return err
	}
	err = c.applyLog(ctx, partial, nil, func(_ context.Context, pipeline *apply.Pipeline, fragment *change.Transaction) error {
		if !exported.Snapshot.IsVisible(fragment.XID) {
			return errEndReached
		}
		return pipeline.Append(fragment)
	})
	if err != nil {
		return err
	}
	c.queueSnapshot = &exported.Snapshot
	reader := c.newKeyReader(table, &exported)
	for deadline := time.Now().Add(queueStepDuration); err == nil && time.Now().Before(deadline); {
		err = c.reloadNextQueuedKeys(ctx, reader)
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	return err
}

// reloadNextQueuedKeys returns pgx.ErrNoRows if every queued key of the reader's table has been read.
func (c *Copier) reloadNextQueuedKeys(ctx context.Context, reader *keyReader) error {
	definition := reader.request.Table
	var ids []int64
	var keys []change.Tuple
	err := c.conn.QueryRow(ctx, `
		SELECT array_agg(id), array_agg(row_key) FROM (
			SELECT id, row_key FROM lagproof.copy_queue WHERE table_oid = $1 AND NOT is_read LIMIT $2) AS queued
		HAVING count(*) > 0`, definition.OID, reader.keyCount).Scan(&ids, &keys)
	if err != nil {
		return fmt.Errorf("read lagproof.copy_queue: %w", err)
	}
	rows, count, err := reader.readLeadingKeys(ctx, keys)
	if err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, c.conn, func(transaction pgx.Tx) error {
		if _, err := apply.ReplaceRows(ctx, c.conn, definition, keys[:count], rows, ""); err != nil {
			return err
		}
		_, err := transaction.Exec(ctx, "UPDATE lagproof.copy_queue SET is_read = true WHERE id = ANY ($1)", ids[:count])
		return err
	})
}
