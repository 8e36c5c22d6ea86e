package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// Reader reads one table in one snapshot.
type Reader struct {
	// Snapshot identifies the transactions whose rows the reader returns.
	Snapshot Snapshot
	// Columns are the columns to read: the table's writable columns, unless the caller replaces them.
	Columns []catalog.Column
	// ExtraExpression, if not empty, is a last value, of type text, of ReadPages and ReadKeys. It refers to the row as
	// stored.
	ExtraExpression string
	// Condition, if not empty, selects the rows of ReadPages and ReadKeys. It also refers to the row as stored.
	Condition string
	// ChecksEncoding makes a read fail at a row whose UTF-8 text stands for other bytes. It needs schema lagproof.
	ChecksEncoding bool
	// ReadsStoredXML returns xml columns in the form of tablesql.FormatStoredXML, which must not be hashed.
	ReadsStoredXML bool

	conn  *pgx.Conn
	table *catalog.Table
	// last is shared by the copies of a reader.
	last *selection
}

var errTableReplaced = errors.New("another table has taken the name")

// RowHandler receives the values of one row. They are valid only during the call.
type RowHandler func(values []change.Value) error

// Read calls read inside a REPEATABLE READ transaction on conn, in which read may also run
// its own queries. The table is locked before the snapshot is taken, because a snapshot that precedes
// a rewrite or TRUNCATE sees an empty table. Rows always come from the heap, never from an index alone.
func Read(ctx context.Context, conn *pgx.Conn, table *catalog.Table, read func(*Reader) error) error {
	return ReadExported(ctx, conn, table, "", read)
}

// ReadExported is Read in the snapshot that pg_export_snapshot named snapshotName, unless that is empty. The
// exporting transaction must hold a lock on the table.
func ReadExported(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, snapshotName string, read func(*Reader) error,
) error {
	reader := &Reader{conn: conn, last: &selection{}}
	// A SELECT takes the transaction's snapshot, so an earlier transaction obtains the advisory lock for the session.
	options := pgx.TxOptions{BeginQuery: `
		BEGIN; ` + catalog.FormatReaderEntry(table) + `; COMMIT;
		BEGIN ISOLATION LEVEL REPEATABLE READ;
		SET LOCAL enable_seqscan = off; SET LOCAL enable_indexonlyscan = off; SET LOCAL max_parallel_workers_per_gather = 0`}
	lockSQL := "LOCK TABLE ONLY " + table.Name.SQL() + " IN ACCESS SHARE MODE"
	if isStandby, err := dialect.IsStandby(ctx, conn.PgConn()); err != nil {
		return err
	} else if isStandby {
		// See lagproof.exclude_standby_readers. Replay locks the table first too.
		lockSQL += "; LOCK TABLE lagproof.standby_reader_lock IN ACCESS SHARE MODE"
	}
	if snapshotName != "" {
		// Behind DDL that waits for the exporting transaction, the lock would be a deadlock that the server cannot
		// detect.
		lockSQL = "SET TRANSACTION SNAPSHOT " + postgres.QuoteLiteral(snapshotName) +
			"; SET LOCAL lock_timeout = '2s'; " + lockSQL
	}
	isLockTransferred := false
	err := pgx.BeginTxFunc(ctx, conn, options, func(transaction pgx.Tx) error {
		if _, err := transaction.Exec(ctx, lockSQL); err != nil {
			return err
		}
		err := transaction.QueryRow(ctx, "SELECT "+catalog.FormatReaderLock("pg_advisory_unlock_shared", table)+
			" FROM "+catalog.FormatReaderLock("pg_advisory_xact_lock_shared", table),
			pgx.QueryExecModeExec).Scan(&isLockTransferred)
		if err != nil || !isLockTransferred {
			return cmp.Or(err, errTableReplaced)
		}
		current, err := ReadCurrent(ctx, transaction)
		if err != nil {
			return err
		}
		refreshed, err := catalog.RefreshUserCode(ctx, transaction, table)
		if err != nil {
			return err
		}
		reader.Snapshot, reader.Columns, reader.table = current, table.GetWritableColumns(), refreshed
		return read(reader)
	})
	if !isLockTransferred {
		// This fails only if the session has ended, and its lock with it.
		_, _ = conn.Exec(ctx, "SELECT pg_advisory_unlock_all()")
	}
	if errors.Is(err, errTableReplaced) {
		return ReadExported(ctx, conn, table, snapshotName, read)
	} else if err != nil {
		err = reader.ExplainSizeError(ctx, err)
		return fmt.Errorf("read table %s: %w", table.Name, postgres.RedactError(err))
	}
	return nil
}

// GetTable returns the table with the HasUserCode that holds until the read ends.
func (r *Reader) GetTable() *catalog.Table { return r.table }

// ReadRange streams the rows of tuples, in physical order.
func (r *Reader) ReadRange(ctx context.Context, tuples Range, handle RowHandler) error {
	return QueryRows(ctx, r.conn, r.selectRange(tuples), nil, handle)
}

// ReadPages streams the rows stored in the heap pages [startPage, endPage), without using an index.
func (r *Reader) ReadPages(ctx context.Context, startPage, endPage uint32, handle RowHandler) error {
	return r.ReadTuples(ctx, Range{Start: TupleID(startPage) * TupleIDsPerPage, End: TupleID(endPage) * TupleIDsPerPage}, handle)
}

// ReadTuples is ReadPages for a range that can begin and end within a page.
func (r *Reader) ReadTuples(ctx context.Context, tuples Range, handle RowHandler) error {
	return r.readSelection(ctx, selection{clauses: r.formatVerifiedClauses(tuples)}, handle)
}

// CountTuples returns the number of rows that tuples holds.
func (r *Reader) CountTuples(ctx context.Context, tuples Range) (rowCount int64, err error) {
	query := tablesql.FormatOwnerQuery(r.table, "SELECT pg_catalog.count(*) "+r.formatVerifiedClauses(tuples), 0, "bigint")
	err = r.conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&rowCount)
	return rowCount, err
}

// formatVerifiedClauses selects the rows for verification. It shares no code with selectRange, whose reads it checks.
func (r *Reader) formatVerifiedClauses(tuples Range) string {
	return fmt.Sprintf("FROM ONLY %s AS stored WHERE ctid >= '(%d,%d)' AND ctid < '(%d,%d)'", r.table.Name.SQL(),
		tuples.Start/TupleIDsPerPage, tuples.Start%TupleIDsPerPage, tuples.End/TupleIDsPerPage, tuples.End%TupleIDsPerPage) +
		r.FormatPageCondition(tuples)
}

// ReadLocations streams the rows whose ctid has one of the texts ctids.
func (r *Reader) ReadLocations(ctx context.Context, ctids []string, handle RowHandler) error {
	var input tablesql.InputRows
	for _, ctid := range ctids {
		input.AppendRow(change.NewText(ctid))
	}
	clauses := fmt.Sprintf("FROM ONLY %s AS stored WHERE ctid = ANY ($1::text[]::tid[])", r.table.Name.SQL())
	return r.readSelection(ctx, selection{clauses: clauses, parameters: input.GetParameters()}, handle)
}

// ReadKeys streams the rows that have one of keys, in no particular order. The table must have a key.
func (r *Reader) ReadKeys(ctx context.Context, keys []Key, handle RowHandler) error {
	if len(keys) == 0 {
		return nil
	}
	var input tablesql.InputRows
	for _, key := range keys {
		if len(key) == 0 || len(key) != len(r.table.KeyColumns) {
			return fmt.Errorf("key has %d values but the table has %d key columns", len(key), len(r.table.KeyColumns))
		}
		input.AppendRow(key.GetValues()...)
	}
	lookupColumns, err := LoadLookupColumns(ctx, r.conn, r.table)
	if err != nil {
		return err
	}
	clauses := fmt.Sprintf("FROM %s JOIN ONLY %s AS stored ON %s",
		tablesql.FormatInputRows(len(r.table.KeyColumns)), r.table.Name.SQL(),
		tablesql.FormatKeyMatch(lookupColumns, 0))
	return r.readSelection(ctx, selection{clauses: clauses, parameters: input.GetParameters()}, handle)
}

func (r *Reader) readSelection(ctx context.Context, rows selection, handle RowHandler) error {
	*r.last = rows
	query := r.formatOwnerQuery("SELECT "+r.formatSelectList()+" "+rows.clauses, len(rows.parameters))
	return QueryRows(ctx, r.conn, query, rows.parameters, handle)
}

// EvaluateRows streams the value of expression, of type text, for each row of input in order. The
// expression sees the input values as the given columns of a row of the table.
func (r *Reader) EvaluateRows(
	ctx context.Context, expression string, columns []catalog.Column, input *tablesql.InputRows, handle RowHandler,
) error {
	values := tablesql.Join(columns, ", ", func(index int, column catalog.Column) string {
		return tablesql.FormatOperand(tablesql.FormatInputValue(index, column), column)
	})
	// The empty branch gives each value the name and the collation of its column.
	query := fmt.Sprintf("SELECT %s FROM (SELECT tableoid, %s FROM ONLY %s WHERE false UNION ALL SELECT %d::oid, %s "+
		"FROM %s) AS evaluated_row",
		expression, tablesql.FormatColumnList("", columns), r.table.Name.SQL(), r.table.OID,
		values, tablesql.FormatInputRows(len(columns)))
	return QueryRows(ctx, r.conn, tablesql.FormatOwnerQuery(r.table, query, len(columns), "text"),
		input.GetParameters(), handle)
}

// formatColumns returns the select list and the result types of r.Columns.
func (r *Reader) formatColumns() (columnList string, resultTypes []string) {
	resultTypes = tablesql.ListTypes(r.Columns)
	columnList = tablesql.Join(r.Columns, ", ", func(index int, column catalog.Column) string {
		value := "stored." + postgres.QuoteIdentifier(column.Name)
		if r.ReadsStoredXML {
			value, resultTypes[index] = tablesql.FormatStoredXML(value, column)
		}
		return value
	})
	return columnList, resultTypes
}

func (r *Reader) formatSelectList() string {
	columnList, _ := r.formatColumns()
	if columnList != "" && r.ExtraExpression != "" {
		columnList += ", "
	}
	return columnList + r.ExtraExpression
}

// formatOwnerQuery takes a query that has the select list of formatSelectList and ends with a conjunction.
func (r *Reader) formatOwnerQuery(query string, parameterCount int) string {
	if r.Condition != "" {
		query += " AND " + r.Condition
	}
	query += r.formatEncodingCondition()
	_, resultTypes := r.formatColumns()
	if r.ExtraExpression != "" {
		resultTypes = append(resultTypes, "text")
	}
	return tablesql.FormatOwnerQuery(r.table, query, parameterCount, resultTypes...)
}

// formatEncodingCondition returns the end of a conjunction for ChecksEncoding.
func (r *Reader) formatEncodingCondition() string {
	if !r.ChecksEncoding || !catalog.IsAmbiguousEncoding(r.conn.PgConn().ParameterStatus("server_encoding")) {
		return ""
	}
	return " AND lagproof.check_encoding(pg_catalog.format('%s', ROW(" + tablesql.FormatColumnList("stored.", r.Columns) +
		")), stored.tableoid, stored.ctid)"
}

// CopyFormat is the FORMAT option of COPY.
type CopyFormat string

// COPY formats.
const (
	CopyText   CopyFormat = "text"
	CopyBinary CopyFormat = "binary"
)

// CopyRange writes the rows of tuples to writer as COPY data, with one Write for each row.
func (r *Reader) CopyRange(ctx context.Context, tuples Range, format CopyFormat, writer io.Writer) error {
	statement := fmt.Sprintf("COPY (%s) TO STDOUT (FORMAT %s)",
		r.selectRange(tuples), pgx.Identifier{string(format)}.Sanitize())
	_, err := r.conn.PgConn().CopyTo(ctx, writer, statement)
	return err
}

// selectRange returns the query for tuples, and records it as the last read.
func (r *Reader) selectRange(tuples Range) string {
	clauses := fmt.Sprintf("FROM ONLY %s AS stored WHERE %s", r.table.Name.SQL(), tuples.formatCondition()+r.FormatPageCondition(tuples))
	*r.last = selection{clauses: clauses}
	columnList, resultTypes := r.formatColumns()
	query := "SELECT " + columnList + " " + clauses + r.formatEncodingCondition()
	return tablesql.FormatOwnerQuery(r.table, query, 0, resultTypes...)
}

// QueryRows streams the rows of query in text form. Its parameters are in tablesql.BinaryFormat.
func QueryRows(ctx context.Context, conn *pgx.Conn, query string, parameters [][]byte, handle RowHandler) error {
	// Cancellation closes the connection, which is faster than draining a large result after a handler error.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := conn.PgConn().ExecParams(ctx, query, parameters, nil, tablesql.BinaryFormat, nil)
	values := make([]change.Value, len(result.FieldDescriptions()))
	for result.NextRow() {
		for index, data := range result.Values() {
			values[index] = change.Value{Kind: change.ValueText, Data: data}
			if data == nil {
				values[index].Kind = change.ValueNull
			}
		}
		if err := handle(values); err != nil {
			cancel()
			_, _ = result.Close()
			return err
		}
	}
	_, err := result.Close()
	return err
}
