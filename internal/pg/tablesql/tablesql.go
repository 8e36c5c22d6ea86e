// Package tablesql builds the SQL fragments and parameters through which many rows of one table,
// in text form, are passed to a single statement.
package tablesql

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const textType = "text"

// GetKeyColumns returns the columns that table.KeyColumns names, in that order.
func GetKeyColumns(table *catalog.Table) []catalog.Column {
	columns := make([]catalog.Column, len(table.KeyColumns))
	for index, name := range table.KeyColumns {
		columns[index], _ = table.FindColumn(name)
	}
	return columns
}

// Join formats each item and joins the results with separator.
func Join[T any](items []T, separator string, format func(index int, item T) string) string {
	parts := make([]string, len(items))
	for index, item := range items {
		parts[index] = format(index, item)
	}
	return strings.Join(parts, separator)
}

// FormatColumnList returns the quoted names of columns, each after prefix, separated by commas.
func FormatColumnList(prefix string, columns []catalog.Column) string {
	return Join(columns, ", ", func(_ int, column catalog.Column) string {
		return prefix + postgres.QuoteIdentifier(column.Name)
	})
}

// FormatTarget returns the target of an INSERT or COPY. A table without columns takes no column list.
func FormatTarget(tableSQL string, columns []catalog.Column) string {
	if len(columns) == 0 {
		return tableSQL
	}
	return tableSQL + " (" + FormatColumnList("", columns) + ")"
}

// FormatOperator qualifies a comparison operator so that it is the one that the index of the key column supports.
func FormatOperator(keyColumn catalog.Column, operator string) string {
	return "OPERATOR(" + postgres.QuoteIdentifier(keyColumn.OperatorSchema) + "." + operator + ")"
}

// FormatInputRows returns a FROM item with the alias "input" and the text columns c0, c1 and so on,
// read from the parameters of an InputRows. unnest is in the select list, where it is not materialized.
func FormatInputRows(columnCount int) string {
	return FormatTypedInputRows(slices.Repeat([]string{textType}, columnCount))
}

// FormatTypedInputRows is FormatInputRows for the results of InputRows.GetTypedParameters.
func FormatTypedInputRows(elementTypes []string) string {
	return "(SELECT " + Join(elementTypes, ", ", func(index int, elementType string) string {
		return fmt.Sprintf("pg_catalog.unnest($%d::pg_catalog.%s[]) AS c%d", index+1, elementType, index)
	}) + ") AS input"
}

// FormatInputValue returns column inputIndex of FormatInputRows, converted to the type of column.
func FormatInputValue(inputIndex int, column catalog.Column) string {
	return FormatCast(fmt.Sprintf("input.c%d", inputIndex), column)
}

// FormatCast converts an expression of type text to the type of column, with that type's input function.
func FormatCast(expression string, column catalog.Column) string {
	expression = formatXMLInput(expression, column)
	if column.HasTextCast && column.HasCharacterCast {
		// The application can define a cast from every string type, but jsonb_to_record uses none.
		return "(SELECT converted_value FROM pg_catalog.jsonb_to_record(pg_catalog.jsonb_build_object('converted_value', " +
			expression + ")) AS converted (converted_value " + column.SQLType + "))"
	}
	if column.HasTextCast {
		// This cast keeps every character, and avoids the application's function.
		expression += "::bpchar"
	}
	return expression + "::" + column.SQLType
}

// FormatOperand prepares value, which has the type of column, for a comparison or union with column under the column's
// collation. The subquery makes the default collation implicit, so the column's takes precedence. A COLLATE clause
// with the column's collation would need USAGE on that collation's schema.
func FormatOperand(value string, column catalog.Column) string {
	if !column.OverridesCollation {
		return value
	}
	if !column.IsVariableLength {
		// COALESCE replaces a domain with its base type. The coercion of an array to name[] would add the collation "C".
		value = "COALESCE(" + value + ", NULL)"
	}
	return "(SELECT " + value + ` COLLATE pg_catalog."default")`
}

// AcceptsCopy reports whether COPY can write table. Otherwise an INSERT must convert each value with FormatCast.
func AcceptsCopy(table *catalog.Table) bool {
	return !table.HasUserCode && !slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		return IsXML(column) || column.XMLPaths != ""
	})
}

// FormatKeyMatch returns the condition that the row with the alias "stored" has the key
// that starts at column firstInputIndex of FormatInputRows.
func FormatKeyMatch(keyColumns []catalog.Column, firstInputIndex int) string {
	return FormatKeyLookup(keyColumns, func(index int, column catalog.Column) string {
		return FormatInputValue(firstInputIndex+index, column)
	})
}

// FormatKeyLookup returns the condition that the row with the alias "stored" has the key values of formatValue.
//
// It uses = ANY (ARRAY[value]), which only an index lookup can serve. Given a plain equality and
// statistics of a nearly empty table, the planner compares every stored row with every input row.
func FormatKeyLookup(keyColumns []catalog.Column, formatValue func(index int, column catalog.Column) string) string {
	return Join(keyColumns, " AND ", func(index int, column catalog.Column) string {
		value := FormatOperand(formatValue(index, column), column)
		if !strings.HasSuffix(column.SQLType, "[]") {
			value = "ANY (ARRAY[" + value + "])"
		}
		return "stored." + postgres.QuoteIdentifier(column.Name) + " " + FormatOperator(column, "=") + " " + value
	})
}

// BinaryFormat is the parameter format of a statement whose parameters come from InputRows.
var BinaryFormat = []int16{pgtype.BinaryFormatCode}

// A binary array starts with its dimension count, NULL flag, element type, length and lower bound.
const (
	arrayTypeOffset   = 8
	arrayLengthOffset = 12
	arrayHeaderSize   = 20
	nullLength        = 0xffffffff
)

// maxReservedValueSize keeps one large first value from reserving as much for every row.
const maxReservedValueSize = 256

// InputRows accumulates the parameters of FormatInputRows: one binary text[] for each column.
// The zero value has no rows.
type InputRows struct {
	arrays   [][]byte
	rowCount int
	// ExpectedRowCount, if set, reserves space for that many rows like the first.
	ExpectedRowCount int
}

// AppendRow adds one row. Every row must have the same number of values. A value that is not text is NULL.
func (r *InputRows) AppendRow(values ...change.Value) {
	if r.arrays == nil {
		r.arrays = make([][]byte, len(values))
		for index := range r.arrays {
			r.arrays[index] = make([]byte, 0,
				arrayHeaderSize+(4+min(len(values[index].Data), maxReservedValueSize))*max(1, r.ExpectedRowCount))
			for _, field := range [...]uint32{1, 1, pgtype.TextOID, 0, 1} {
				r.arrays[index] = binary.BigEndian.AppendUint32(r.arrays[index], field)
			}
		}
	}
	for index, value := range values {
		array, length := r.arrays[index], uint32(len(value.Data))
		if value.Kind != change.ValueText {
			length = nullLength
		}
		// append alone grows a large slice by a quarter, which copies each byte four times.
		if size := 4 + len(value.Data); size > cap(array)-len(array) {
			array = slices.Grow(array, len(array)+size)
		}
		r.arrays[index] = append(binary.BigEndian.AppendUint32(array, length), value.Data...)
	}
	r.rowCount++
}

// GetRowCount returns the number of rows appended.
func (r *InputRows) GetRowCount() int {
	return r.rowCount
}

// GetParameters returns the parameters in BinaryFormat. They are valid until the next AppendRow.
func (r *InputRows) GetParameters() [][]byte {
	for _, array := range r.arrays {
		binary.BigEndian.PutUint32(array[arrayLengthOffset:], uint32(r.rowCount))
	}
	return r.arrays
}
