package backfill

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/host"
)

const stagingTable = "pg_temp.lagproof_chunk"

const (
	// loaderSettingsSQL makes a chunk yield to the applier before the server looks for a deadlock. A chunk and its record
	// are lost together, and any later durable commit flushes both.
	loaderSettingsSQL = "SET synchronous_commit = off; SET lock_timeout = '500ms';" + postgres.BulkWriteSettingsSQL
	// stagedChunksAfterConflict is the number of chunks without a stored key after which a table returns to direct COPY.
	stagedChunksAfterConflict = 4
	// maxDuplicateCount is the number of unique violations after which a chunk conflicts for another reason than a race.
	maxDuplicateCount = 10
	maxLoadRetryDelay = 200 * time.Millisecond
)

// copyData is the input of a COPY of all writable columns.
type copyData struct {
	format snapshot.CopyFormat
	blocks [][]byte
}

// copyInto passes the data to the table destinationSQL without parsing it.
func (d copyData) copyInto(ctx context.Context, conn *pgx.Conn, table *catalog.Table, destinationSQL string) (int64, error) {
	reader := net.Buffers(slices.Clone(d.blocks))
	tag, err := conn.PgConn().CopyFrom(ctx, &reader, fmt.Sprintf("COPY %s FROM STDIN (FORMAT %s)",
		tablesql.FormatTarget(destinationSQL, table.GetWritableColumns()), d.format))
	return tag.RowsAffected(), err
}

// loadChunk inserts the rows of a range together with its record.
func loadChunk(ctx context.Context, conn *pgx.Conn, next *chunk) (err error) {
	table, header := next.table, next.response.header
	// Only a table without a key needs the snapshot, whose text can have thousands of transactions.
	recorded := snapshot.Snapshot{XMin: header.Snapshot.XMin, XMax: header.Snapshot.XMax}
	if !table.hasKey() {
		recorded = header.Snapshot
	}
	rows := copyData{format: snapshot.ChooseCopyFormat(table.definition), blocks: next.response.blocks}
	if header.IsText {
		rows.format = snapshot.CopyText
	}
	return insertAbsentRows(ctx, conn, table, rows, func(rowCount int64) error {
		next.rowCount = rowCount
		_, err := conn.Exec(ctx, `
			INSERT INTO lagproof.copy_chunk (
				table_oid, chunk_index, end_tuple, table_end, row_count, source_snapshot, table_signature, source_file)
			VALUES ($1, $2, $3, $4, $5, $6, $7, $8)`,
			table.definition.OID, next.Range.Start, next.Range.End, header.TableEnd, rowCount, recorded.String(),
			table.signature, table.source.File)
		return err
	})
}

// insertAbsentRows copies rows straight into table or, where some of their keys are stored or COPY cannot write the
// table, through a staging table. It calls beforeCommit in the transaction, with the number of rows.
func insertAbsentRows(
	ctx context.Context, conn *pgx.Conn, table *tableLoad, rows copyData, beforeCommit func(rowCount int64) error,
) error {
	beginSQL := "LOCK TABLE lagproof.copy_chunk IN ROW EXCLUSIVE MODE;"
	if !table.source.HasCompressibleIndex {
		beginSQL += postgres.UseLZ4SQL
	}
	write := func(transaction pgx.Tx) (err error) {
		var rowCount int64
		if _, err = transaction.Exec(ctx, beginSQL); err != nil {
			return err
		} else if table.stagedChunkCount.Load() > 0 || !tablesql.AcceptsCopy(table.definition) {
			rowCount, err = copyThroughStaging(ctx, conn, table, rows)
		} else {
			rowCount, err = rows.copyInto(ctx, conn, table.definition, table.definition.Name.SQL())
		}
		if err != nil {
			return err
		}
		return beforeCommit(rowCount)
	}
	// The chunk's pin lets the applier write only a finite number of conflicting rows.
	backoff := host.Backoff{Min: time.Millisecond, Max: maxLoadRetryDelay}
	for duplicateCount := 0; ; {
		err := apply.RunInTransactionDespiteChecks(ctx, conn, table.definition.Name, write)
		switch code := postgres.GetSQLState(err); {
		case err == nil:
			return nil
		case code == pgerrcode.UniqueViolation && table.hasKey() && duplicateCount < maxDuplicateCount:
			duplicateCount++
			table.stagedChunkCount.Store(stagedChunksAfterConflict)
		case code != pgerrcode.LockNotAvailable && code != pgerrcode.DeadlockDetected:
			return fmt.Errorf("load rows of table %s: %w", table.definition.Name, postgres.RedactError(err))
		}
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

// copyThroughStaging keeps the stored rows, which are never behind the log, or are queued.
func copyThroughStaging(ctx context.Context, conn *pgx.Conn, table *tableLoad, rows copyData) (int64, error) {
	definition := table.definition
	columns, needsCast := definition.GetWritableColumns(), !tablesql.AcceptsCopy(definition)
	// As text, the values pass through no domain constraint before the owner inserts them.
	stagingColumns := tablesql.Join(columns, ", ", func(_ int, column catalog.Column) string {
		if needsCast {
			column.SQLType = "text"
		}
		return postgres.QuoteIdentifier(column.Name) + " " + column.SQLType
	})
	// The statistics of a table that is being loaded can make a scan for each row look cheaper than the key's index.
	_, err := conn.Exec(ctx, fmt.Sprintf(`SET LOCAL enable_seqscan = off; SET LOCAL jit = off;
		CREATE TEMPORARY TABLE %s (%s) ON COMMIT DROP; GRANT SELECT ON %[1]s TO PUBLIC`, stagingTable, stagingColumns))
	if err != nil {
		return 0, err
	}
	formatValue := func(_ int, column catalog.Column) string {
		value := "staged." + postgres.QuoteIdentifier(column.Name)
		if needsCast {
			return tablesql.FormatCast(value, column)
		}
		return value
	}
	insertSQL := fmt.Sprintf("INSERT INTO %s OVERRIDING SYSTEM VALUE SELECT %s FROM %s AS staged",
		tablesql.FormatTarget(definition.Name.SQL(), columns), tablesql.Join(columns, ", ", formatValue), stagingTable)
	if table.hasKey() {
		// PostgreSQL rejects ON CONFLICT for a table with a rule, even one that does not fire.
		insertSQL += fmt.Sprintf(" WHERE NOT EXISTS (SELECT FROM ONLY %s AS stored WHERE %s OFFSET 0)",
			definition.Name.SQL(), tablesql.FormatKeyLookup(tablesql.GetKeyColumns(definition), formatValue))
	}
	rowCount, err := rows.copyInto(ctx, conn, definition, stagingTable)
	if err != nil {
		return 0, err
	}
	tag, err := conn.Exec(ctx, tablesql.FormatOwnerWrite(definition, insertSQL, 0))
	if err == nil && tag.RowsAffected() == rowCount {
		table.stagedChunkCount.Add(-1)
	}
	return rowCount, err
}
