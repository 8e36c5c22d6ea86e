package tablesql

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// parameterTypeOIDs are common types whose cast from text equals their input function. No other type may be that of
// a parameter, because a prepared statement keeps its OID after the type is dropped and created again.
var parameterTypeOIDs = []uint32{
	pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID,
	pgtype.NumericOID,
	pgtype.TextOID, pgtype.VarcharOID, pgtype.UUIDOID, pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
}

// FormatParameter is FormatInputValue for a statement whose parameters are one row of SplitRows.
func FormatParameter(inputIndex int, column catalog.Column) string {
	if slices.Contains(parameterTypeOIDs, column.TypeOID) {
		return fmt.Sprintf("$%d::%s", inputIndex+1, column.SQLType)
	}
	return FormatCast(fmt.Sprintf("$%d::pg_catalog.text", inputIndex+1), column)
}

// FormatParameterKeyMatch is FormatKeyMatch for the key in the first parameters of such a statement.
func FormatParameterKeyMatch(keyColumns []catalog.Column) string {
	return Join(keyColumns, " AND ", func(index int, column catalog.Column) string {
		return "stored." + postgres.QuoteIdentifier(column.Name) + " " + FormatOperator(column, "=") + " " +
			FormatOperand(FormatParameter(index, column), column)
	})
}

// CountRows returns the number of rows in a result of InputRows.GetParameters that has at least one column.
func CountRows(arrays [][]byte) int {
	return int(binary.BigEndian.Uint32(arrays[0][arrayLengthOffset:]))
}

// SplitRows yields each row of such a result as parameters in text format. They are valid until the next row.
func SplitRows(arrays [][]byte) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		values, remainders := make([][]byte, len(arrays)), make([][]byte, len(arrays))
		for index, array := range arrays {
			remainders[index] = array[arrayHeaderSize:]
		}
		for range CountRows(arrays) {
			for index, remainder := range remainders {
				if length := binary.BigEndian.Uint32(remainder); length == nullLength {
					values[index], remainders[index] = nil, remainder[4:]
				} else {
					values[index], remainders[index] = remainder[4:4+length], remainder[4+length:]
				}
			}
			if !yield(values) {
				return
			}
		}
	}
}
