package snapshot

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// Key holds the text of a row's key columns, in the order of catalog.Table.KeyColumns.
type Key []string

// NewKey returns the key that consists of values.
func NewKey(values []change.Value) Key {
	key := make(Key, len(values))
	for index, value := range values {
		key[index] = string(value.Data)
	}
	return key
}

// MarshalJSON encodes the columns as bytes, because the text of a SQL_ASCII database need not be UTF-8.
func (k Key) MarshalJSON() ([]byte, error) {
	return json.Marshal(change.AppendTuple(nil, k.GetValues()...))
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (k *Key) UnmarshalJSON(data []byte) error {
	var encoded []byte
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	tuple, _, err := change.ParseTuple(encoded)
	if err == nil {
		*k = NewKey(tuple.AppendValues(nil))
	}
	return err
}

// GetValues returns the key's columns as text values.
func (k Key) GetValues() []change.Value {
	values := make([]change.Value, len(k))
	for index, text := range k {
		values[index] = change.NewText(text)
	}
	return values
}

// Range selects the keys in (After, Through]. An empty bound is unlimited. Only the server that
// planned a Range may evaluate it, because another server can sort text differently. For a table without
// a key, each bound is a ctid.
type Range struct {
	After   Key `json:"after,omitempty"`
	Through Key `json:"through,omitempty"`
}

// IsLast reports whether the range extends to the end of its table.
func (r Range) IsLast() bool {
	return len(r.Through) == 0
}

// PlanChunk returns the range of the first rowCount rows of keyRange. That is keyRange itself if it has
// fewer rows or the table has no key.
func PlanChunk(ctx context.Context, conn *pgx.Conn, table *catalog.Table, keyRange Range, rowCount int) (Range, error) {
	lastKey, err := findKey(ctx, conn, table, keyRange, "ASC", max(rowCount, 1)-1)
	if lastKey != nil {
		keyRange.Through = lastKey
	}
	return keyRange, err
}

// FindLastKey returns the greatest key in keyRange, or nil.
func FindLastKey(ctx context.Context, conn *pgx.Conn, table *catalog.Table, keyRange Range) (Key, error) {
	return findKey(ctx, conn, table, keyRange, "DESC", 0)
}

func findKey(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, keyRange Range, direction string, offset int,
) (key Key, err error) {
	columns := tablesql.GetKeyColumns(table)
	if len(columns) == 0 {
		return nil, nil
	}
	order := tablesql.Join(columns, ", ", func(index int, _ catalog.Column) string {
		return fmt.Sprint(index+1, " ", direction)
	})
	query := fmt.Sprintf("SELECT %s FROM ONLY %s WHERE %s ORDER BY %s OFFSET %d LIMIT 1",
		tablesql.FormatColumnList("", columns), table.Name.SQL(), keyRange.formatCondition(table), order, offset)
	var results []*pgconn.Result
	err = Read(ctx, conn, table, func(reader *Reader) (err error) {
		results, err = conn.PgConn().Exec(ctx, "SET LOCAL enable_sort = off; SET LOCAL enable_indexonlyscan TO DEFAULT;"+
			tablesql.FormatOwnerQuery(reader.table, query, 0, tablesql.ListTypes(columns)...)).ReadAll()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("plan a chunk: %w", err)
	}
	for _, row := range results[len(results)-1].Rows {
		for _, value := range row {
			key = append(key, string(value))
		}
	}
	return key, nil
}

func (r Range) formatCondition(table *catalog.Table) string {
	columns, after, through := tablesql.GetKeyColumns(table), r.After, r.Through
	if len(columns) == 0 {
		columns = []catalog.Column{{Name: "ctid", SQLType: "tid", OperatorSchema: "pg_catalog"}}
	}
	conditions := []string{"true"}
	// A B-tree scan ends only on the first column of a row comparison, so the prefix that both bounds
	// share becomes equalities. Otherwise each chunk would scan every later key with that prefix.
	for len(after) > 1 && len(through) > 1 && after[0] == through[0] {
		conditions = append(conditions, formatComparison(columns[:1], "=", after))
		columns, after, through = columns[1:], after[1:], through[1:]
	}
	if len(after) > 0 {
		conditions = append(conditions, formatComparison(columns, ">", after))
	}
	if len(through) > 0 {
		conditions = append(conditions, formatComparison(columns, "<=", through))
	}
	return strings.Join(conditions, " AND ")
}

// formatComparison compares columns with the leading values of bound, lexicographically.
func formatComparison(columns []catalog.Column, operator string, bound Key) string {
	// A row comparison has one operator name, so operators of several schemas need the expanded form.
	if slices.ContainsFunc(columns, func(column catalog.Column) bool {
		return column.OperatorSchema != columns[0].OperatorSchema
	}) {
		strictOperator := operator[:1]
		return fmt.Sprintf("(%s AND (%s OR %s))", formatComparison(columns[:1], strictOperator+"=", bound),
			formatComparison(columns[:1], strictOperator, bound), formatComparison(columns[1:], operator, bound[1:]))
	}
	literals := tablesql.Join(columns, ", ", func(index int, column catalog.Column) string {
		return tablesql.FormatOperand(postgres.QuoteLiteral(bound[index])+"::"+column.SQLType, column)
	})
	return fmt.Sprintf("(%s) %s (%s)",
		tablesql.FormatColumnList("", columns), tablesql.FormatOperator(columns[0], operator), literals)
}
