package apply

import (
	"context"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// Reason is the value of lagproof.quarantine.reason. Other packages may define further reasons.
type Reason string

// The reasons for which the applier quarantines a row.
const (
	// ReasonDuplicateKey marks a stored row whose key the log inserted.
	ReasonDuplicateKey Reason = "duplicate_key"
	// ReasonUniqueConflict marks a stored row that conflicted with a row of the log in a unique or exclusion index.
	ReasonUniqueConflict Reason = "unique_conflict"
	// ReasonRejected marks a row of the log that another constraint of this copy refused.
	ReasonRejected Reason = "rejected"
)

// ReplaceRows deletes the rows that have one of keys and inserts rows, in the open transaction of a
// connection from Connect. The deleted rows are quarantined with reason, unless that is empty.
//
// A key holds the table's KeyColumns and a row its writable columns. In a table without a key, a key is a
// whole row and selects every duplicate. Constraint violations are resolved as they are for the log.
func ReplaceRows(
	ctx context.Context, conn *pgx.Conn, definition *catalog.Table, keys, rows []change.Tuple, reason Reason,
) (RowCounts, error) {
	target, writer := newTable(definition), newSession(conn)
	defer writer.deallocateStatements(ctx)
	var input tablesql.InputRows
	var deletions []*statement
	if target.hasKey() {
		for _, key := range keys {
			input.AppendRow(key.AppendValues(nil)...)
		}
		deletions = target.appendStatement([]*statement{{table: target, sql: useLookupPlansSQL}},
			sqlKey{kind: sqlDelete, reason: reason}, &input)
	} else {
		for _, key := range keys {
			appendKeylessDeletion(&input, key, math.MaxInt)
		}
		deletions = target.appendKeylessDelete(nil, &input, reason)
	}
	counts, err := writer.executeStatements(ctx, append(deletions, &statement{table: target, sql: useDefaultPlansSQL}))
	if err != nil {
		return counts, err
	}
	insertedCounts, err := writer.insertEvictingConflicts(ctx, target, rows)
	counts.Add(insertedCounts)
	return counts, err
}

// FormatQuarantiningDelete extends a DELETE without parameters on the alias "stored" so that it saves the rows that it
// deletes.
func FormatQuarantiningDelete(definition *catalog.Table, deleteSQL string, reason Reason) string {
	return newTable(definition).formatQuarantiningDelete(deleteSQL, 0, reason)
}

func (t *table) formatQuarantiningDelete(deleteSQL string, parameterCount int, reason Reason) string {
	// format calls the type's output function, as the log does; a cast to text differs for some types.
	texts := tablesql.Join(t.columns, ", ", func(_ int, column catalog.Column) string {
		return fmt.Sprintf(
			"CASE pg_catalog.num_nulls(stored.%[1]s) WHEN 0 THEN pg_catalog.format('%%s', "+
				"stored.%[1]s) COLLATE \"C\" END",
			postgres.QuoteIdentifier(column.Name),
		)
	})
	return t.formatQuarantineInsert(
		tablesql.FormatOwnerQuery(t.Table, deleteSQL+" RETURNING ARRAY["+texts+"]::text[]", parameterCount, "text[]"),
		reason,
	)
}

// formatQuarantineInsert saves the rows of sourceSQL, which returns each row as a text array.
func (t *table) formatQuarantineInsert(sourceSQL string, reason Reason) string {
	names := tablesql.Join(t.columns, ", ", func(_ int, column catalog.Column) string {
		return postgres.QuoteLiteral(column.Name)
	})
	return fmt.Sprintf(`
		WITH saved (texts) AS (%s)
		INSERT INTO lagproof.quarantine (position, table_schema, table_name, reason, row_values)
		SELECT (SELECT applied_position FROM lagproof.position), %s, %s, %s, json_object(ARRAY[%s]::text[], texts) FROM saved`,
		sourceSQL, postgres.QuoteLiteral(t.Name.Schema), postgres.QuoteLiteral(t.Name.Table),
		postgres.QuoteLiteral(string(reason)), names)
}
