package snapshot

import (
	"context"
	"fmt"
	"strconv"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// minOversizedBytes is the uncompressed size from which a row explains a size error. Damage to the length of a
// value raises the same errors, but that value is then small or unreadable.
const minOversizedBytes = 128 << 20

// selection is the rows of one read.
type selection struct {
	// clauses are FROM, which calls the table stored, and WHERE.
	clauses    string
	parameters [][]byte
}

// ExplainSizeError returns a *catalog.OversizedRowError if cause, the error of the reader's last read, is due to an
// intact row that the server cannot send. Otherwise it returns cause. An open transaction must be rolled back to a
// savepoint before and after the call.
func (r *Reader) ExplainSizeError(ctx context.Context, cause error) error {
	if !catalog.IsSizeError(cause) || r.last.clauses == "" {
		return cause
	}
	// ROW fetches and decompresses a value of any type.
	size := tablesql.Join(r.table.Columns, " + ", func(_ int, column catalog.Column) string {
		return fmt.Sprintf("pg_column_size(ROW(stored.%s))::bigint", postgres.QuoteIdentifier(column.Name))
	})
	query := fmt.Sprintf("SELECT stored.ctid::text, %s, %s %s ORDER BY 3 DESC LIMIT 1",
		catalog.FormatKeyText(r.table), size, r.last.clauses)
	query = tablesql.FormatOwnerQuery(r.table, query, len(r.last.parameters), "text", "text", "bigint")
	largest := catalog.OversizedRow{Table: r.table.Name, HasSurrogateKey: r.table.HasSurrogateKey()}
	var byteCount int64
	// The search fails on a damaged value.
	_ = QueryRows(ctx, r.conn, query, r.last.parameters, func(values []change.Value) (err error) {
		largest.RowID, largest.Key = string(values[0].Data), string(values[1].Data)
		byteCount, err = strconv.ParseInt(string(values[2].Data), 10, 64)
		return err
	})
	if byteCount < minOversizedBytes {
		return cause
	}
	return &catalog.OversizedRowError{Row: largest}
}
