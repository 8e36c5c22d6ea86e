package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// MaxRowTextSize is PostgreSQL's limit of 1 GiB on a message, less 1 MiB for the row's small values.
	MaxRowTextSize = 1<<30 - 1<<20
	// maxTextExpansion is the highest ratio of text size to stored size: a bytea in hexadecimal, compressed with lz4.
	maxTextExpansion = 2 * 256

	// OversizedRowRemedy says how to bring a row under MaxRowTextSize.
	OversizedRowRemedy = "Delete the row, or split its value into rows of less than 500 MiB each."
)

// OversizedRow is a row whose text form exceeds a limit.
type OversizedRow struct {
	Table change.TableName
	// RowID is the ctid. Key is the text of the key columns, or empty if the table has none.
	RowID, Key string
	// HasSurrogateKey is that of the table.
	HasSurrogateKey bool
	// TextSize is 0 if it was not measured.
	TextSize int64
}

// OversizedRowError reports an intact row that cannot be read as text.
type OversizedRowError struct{ Row OversizedRow }

func (e *OversizedRowError) Error() string {
	return fmt.Sprintf("table %s %s. %s", e.Row.Table, e.Row.DescribeProblem(), OversizedRowRemedy)
}

// IsSizeError reports whether the server failed to allocate more than 1 GiB for a value or a message.
func IsSizeError(err error) bool {
	serverError, isFound := errors.AsType[*pgconn.PgError](err)
	return isFound && (serverError.Code == pgerrcode.ProgramLimitExceeded ||
		strings.HasPrefix(serverError.Message, "invalid memory alloc request size"))
}

// HasSurrogateKey reports whether the table has a key of only integers and UUIDs, which a log message may contain.
func (t *Table) HasSurrogateKey() bool {
	surrogateTypeOIDs := []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID}
	return len(t.KeyColumns) > 0 && !slices.ContainsFunc(t.KeyColumns, func(name string) bool {
		column, _ := t.FindColumn(name)
		return !slices.Contains(surrogateTypeOIDs, column.TypeOID)
	})
}

// FormatKeyText returns the expression for OversizedRow.Key of the row called stored.
func FormatKeyText(table *Table) string {
	keys := []string{"NULL"}
	for _, name := range table.KeyColumns {
		keys = append(keys, "stored."+postgres.QuoteIdentifier(name))
	}
	return "concat_ws(', ', " + strings.Join(keys, ", ") + ")"
}

// DescribeProblem returns a predicate for the table's name. Of the row's values it contains only a surrogate key.
func (r OversizedRow) DescribeProblem() string {
	description := "has a row"
	if r.TextSize > 0 {
		description += fmt.Sprintf(" of %d MiB as text", r.TextSize>>20)
	}
	if r.HasSurrogateKey {
		description += fmt.Sprintf(" with key (%s)", r.Key)
	}
	return fmt.Sprintf("%s at ctid %s, which exceeds the size of 1 GiB that PostgreSQL can send", description, r.RowID)
}

// FindOversizedRows returns the first row of each table whose text exceeds sizeLimit, and the tables that it could not
// search within timeout. It reads only heap pages. querier must be in a transaction.
func FindOversizedRows(
	ctx context.Context, querier postgres.Querier, exclusions []string, sizeLimit int64, timeout time.Duration,
) (found []OversizedRow, skipped []change.TableName, err error) {
	tables, err := LoadTables(ctx, querier, exclusions)
	if err == nil {
		err = MeasureSizes(ctx, querier, tables)
	}
	if err != nil {
		return nil, nil, err
	}
	slices.SortStableFunc(tables, func(a, b *Table) int { return cmp.Compare(a.PageCount, b.PageCount) })
	rows, _ := querier.Query(ctx,
		"SELECT oid FROM pg_class WHERE oid = ANY ($1) AND pg_relation_size(reltoastrelid) > $2",
		getOIDs(tables), sizeLimit/maxTextExpansion)
	candidateOIDs, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	if err != nil {
		return nil, nil, err
	}
	deadline := time.Now().Add(timeout)
	for _, table := range tables {
		if !slices.Contains(candidateOIDs, table.OID) {
			continue
		}
		// Planning a query on a table with user code could run that code as lagproof's role.
		if table.HasUserCode || time.Now().After(deadline) {
			skipped = append(skipped, table.Name)
			continue
		}
		setup := fmt.Sprint("SAVEPOINT search; SET LOCAL statement_timeout = ",
			max(1, time.Until(deadline).Milliseconds()))
		row := OversizedRow{Table: table.Name, HasSurrogateKey: table.HasSurrogateKey()}
		_, searchError := querier.Exec(ctx, setup)
		if searchError == nil {
			searchError = querier.QueryRow(ctx, buildOversizedQuery(table), sizeLimit).Scan(&row.RowID,
				&row.Key, &row.TextSize)
		}
		if _, err := querier.Exec(ctx, "ROLLBACK TO search; RELEASE search"); err != nil {
			return nil, nil, fmt.Errorf("search %s for oversized rows: %w", table.Name, err)
		}
		if searchError == nil {
			found = append(found, row)
		} else if !errors.Is(searchError, pgx.ErrNoRows) {
			skipped = append(skipped, table.Name)
		}
	}
	return found, skipped, nil
}

// buildOversizedQuery measures bytea and character strings exactly, and other types by their stored size.
func buildOversizedQuery(table *Table) string {
	sizes := []string{"0"}
	for _, column := range table.Columns {
		format := "coalesce(pg_column_size(%s)::bigint, 0)"
		switch column.TypeOID {
		case pgtype.ByteaOID:
			format = "coalesce(2 * octet_length(%s)::bigint, 0)"
		case pgtype.TextOID, pgtype.VarcharOID:
			format = "coalesce(octet_length(%s)::bigint, 0)"
		}
		if column.IsVariableLength {
			sizes = append(sizes, fmt.Sprintf(format, postgres.QuoteIdentifier(column.Name)))
		}
	}
	return fmt.Sprintf("SELECT ctid::text, %s, %[2]s FROM ONLY %[3]s AS stored WHERE %[2]s > $1::bigint LIMIT 1",
		FormatKeyText(table), strings.Join(sizes, " + "), table.Name.SQL())
}
