package backfill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// binaryTypeOIDs are the types whose binary form is the same on every supported server and holds no OID.
var binaryTypeOIDs = []uint32{
	pgtype.BoolOID, pgtype.ByteaOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID,
	pgtype.NumericOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.UUIDOID, pgtype.JSONOID,
	pgtype.JSONBOID,
	pgtype.DateOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
}

const stagingTable = "pg_temp.lagproof_chunk"

func chooseCopyFormat(table *catalog.Table) snapshot.CopyFormat {
	needsText := func(column catalog.Column) bool { return !slices.Contains(binaryTypeOIDs, column.TypeOID) }
	if table.HasUserCode || slices.ContainsFunc(table.GetWritableColumns(), needsText) {
		return snapshot.CopyText
	}
	return snapshot.CopyBinary
}

// loadChunk copies one chunk straight into its table or, where the log has already inserted some of its
// rows or COPY cannot write the table, through a staging table.
func (c *Copier) loadChunk(ctx context.Context, conn *pgx.Conn, table *tableLoad, next chunk) error {
	usesStaging := table.hasLoggedRows.Load() || !tablesql.AcceptsCopy(table.definition)
	var rowCount int64
	err := apply.RunInTransactionDespiteChecks(ctx, conn, table.definition.Name, func(transaction pgx.Tx) (err error) {
		if !table.source.HasCompressibleIndex {
			if _, err := transaction.Exec(ctx, postgres.UseLZ4SQL); err != nil {
				return err
			}
		}
		var source snapshot.Snapshot
		if usesStaging {
			source, rowCount, err = c.copyThroughStaging(ctx, conn, table, next)
		} else {
			source, rowCount, err = c.copyRange(ctx, conn, table, next, table.definition.Name.SQL())
		}
		if err != nil {
			return err
		}
		_, err = transaction.Exec(ctx, `
			INSERT INTO lagproof.copy_chunk (table_oid, chunk_index, after_key, through_key, row_count, source_snapshot, table_signature)
			VALUES ($1, $2, $3, $4, $5, $6, $7)`,
			table.definition.OID, next.index, []string(next.keyRange.After), []string(next.keyRange.Through), rowCount,
			source.String(), table.signature)
		return err
	})
	if postgres.GetSQLState(err) == pgerrcode.UniqueViolation && table.hasKey() && !usesStaging {
		table.hasLoggedRows.Store(true)
		return c.loadChunk(ctx, conn, table, next)
	}
	if err != nil {
		return fmt.Errorf("load chunk %d of table %s: %w", next.index, table.definition.Name, postgres.RedactError(err))
	}
	c.progress.addRows(table, rowCount)
	return nil
}

// copyThroughStaging keeps the rows that the log inserted. They are exact at the applied position, or queued.
func (c *Copier) copyThroughStaging(
	ctx context.Context, conn *pgx.Conn, table *tableLoad, next chunk,
) (snapshot.Snapshot, int64, error) {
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
		return snapshot.Snapshot{}, 0, err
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
	source, rowCount, err := c.copyRange(ctx, conn, table, next, stagingTable)
	if err == nil {
		_, err = conn.Exec(ctx, tablesql.FormatOwnerWrite(definition, insertSQL, 0))
	}
	return source, rowCount, err
}

// copyRange pipes the donor's COPY data into the table destinationSQL without parsing it.
func (c *Copier) copyRange(
	ctx context.Context, conn *pgx.Conn, table *tableLoad, next chunk, destinationSQL string,
) (snapshot.Snapshot, int64, error) {
	columns := table.definition.GetWritableColumns()
	request := table.newReadRequest()
	request.ChunkIndex, request.Range, request.Format = next.index, next.keyRange, chooseCopyFormat(table.definition)
	pipeReader, pipeWriter := io.Pipe()
	var source snapshot.Snapshot
	receiveResult := make(chan error)
	go func() {
		var err error
		source, err = c.receiveRows(ctx, request, func(data []byte) error {
			_, err := pipeWriter.Write(data)
			return err
		})
		pipeWriter.CloseWithError(err)
		receiveResult <- err
	}()
	tag, err := conn.PgConn().CopyFrom(ctx, pipeReader,
		fmt.Sprintf("COPY %s FROM STDIN (FORMAT %s)", tablesql.FormatTarget(destinationSQL, columns), request.Format))
	_ = pipeReader.Close()
	if receiveErr := <-receiveResult; err == nil || receiveErr != nil && !errors.Is(receiveErr, io.ErrClosedPipe) {
		err = receiveErr
	}
	if err == nil && request.SnapshotName != "" && source.String() != table.exported.Snapshot.String() {
		err = fmt.Errorf("the chunk has snapshot %s instead of the exported %s", source, table.exported.Snapshot)
	}
	return source, tag.RowsAffected(), err
}

// reloadKeys replaces the rows of keys, whose entries in lagproof.copy_queue have queueIDs.
func (c *Copier) reloadKeys(
	ctx context.Context, conn *pgx.Conn, table *tableLoad, queueIDs []int64, keys []change.Tuple,
) error {
	request := table.newReadRequest()
	for _, key := range keys {
		request.Keys = append(request.Keys, snapshot.NewKey(key.AppendValues(nil)))
	}
	var rows []change.Tuple
	_, err := c.receiveRows(ctx, request, func(data []byte) (err error) {
		for data = slices.Clone(data); len(data) > 0 && err == nil; {
			var row change.Tuple
			row, data, err = change.ParseTuple(data)
			rows = append(rows, row)
		}
		return err
	})
	if err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error {
		if _, err := apply.ReplaceRows(ctx, conn, table.definition, keys, rows, ""); err != nil {
			return err
		}
		_, err := transaction.Exec(ctx, "UPDATE lagproof.copy_queue SET is_read = true WHERE id = ANY ($1)", queueIDs)
		return err
	})
}

// receiveRows passes the uncompressed blocks of a read to handleBlock, at the permitted rate, and returns the read's
// snapshot.
func (c *Copier) receiveRows(
	ctx context.Context, request readRequest, handleBlock func(data []byte) error,
) (snapshot.Snapshot, error) {
	decoder := responseDecoder{handleBlock: func(data []byte) error {
		if err := c.controls.limiter.WaitForBytes(ctx, len(data)); err != nil {
			return err
		}
		return handleBlock(data)
	}}
	err := c.source.readRows(ctx, request, decoder.decodeMessage)
	return decoder.snapshot, err
}
