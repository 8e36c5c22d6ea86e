package apply

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// A batch job usually writes consecutive keys. One scan of their range then replaces a descent of the index for each row,
// which saves a quarter of an update and two thirds of a delete; see journal/decisions/large-transactions.md.

const (
	// minRangeRowCount is the number of rows from which a range scan is worth changing the planner's settings.
	minRangeRowCount = 256
	// maxKeysPerRangeRow bounds the rows that the scan reads in vain.
	maxKeysPerRangeRow = 2
	// maxRangeInputSize keeps the hash table within the work_mem below, so that the join preserves the order of the keys.
	maxRangeInputSize = 32 << 20
	hashEntryOverhead = 48
	// maxRangeRowSize is the mean size from which the hash table's copy of a row costs more than its descent.
	maxRangeRowSize = 2000
)

const useHashJoinSQL = `
	SELECT set_config('enable_hashjoin', 'on', true), set_config('enable_nestloop', 'off', true), set_config('work_mem', '64MB', true)`

// keyRangeKind says how a statement finds its rows.
type keyRangeKind int

const (
	rangeNone keyRangeKind = iota
	// rangeJoined has the first and last key as two further parameters.
	rangeJoined
	// rangeComplete is a delete with only those parameters.
	rangeComplete
)

// findKeyRange returns the first and last key of input if they are integers that ascend with few gaps.
func (t *table) findKeyRange(key sqlKey, input *tablesql.InputRows) (kind keyRangeKind, first, last int64) {
	rowCount, integerOIDs := input.GetRowCount(), []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID}
	if rowCount < minRangeRowCount || key.kind != sqlUpdate && key.kind != sqlDelete || key.reason != "" || t.HasUserCode ||
		len(t.keyColumns) != 1 || !slices.Contains(integerOIDs, t.keyColumns[0].TypeOID) {
		return rangeNone, 0, 0
	}
	parameters, maxSpan, isFirst := input.GetParameters(), uint64(maxKeysPerRangeRow*rowCount), true
	for values := range tablesql.SplitRows(parameters[:1]) {
		value, err := strconv.ParseInt(string(values[0]), 10, 64)
		if isFirst {
			first = value
		}
		if err != nil || !isFirst && value <= last || uint64(value-first) >= maxSpan {
			return rangeNone, 0, 0
		}
		last, isFirst = value, false
	}
	switch {
	case key.kind == sqlDelete && last-first == int64(rowCount-1):
		return rangeComplete, first, last
	case (&statement{parameters: parameters}).getInputSize()+rowCount*hashEntryOverhead <= min(maxRangeInputSize, rowCount*maxRangeRowSize):
		return rangeJoined, first, last
	default:
		return rangeNone, 0, 0
	}
}

// appendRangeStatements appends built, whose parameters are the input rows, in the form of kind.
func (t *table) appendRangeStatements(statements []*statement, built *statement, kind keyRangeKind, first, last int64) []*statement {
	bounds := [][]byte{binary.BigEndian.AppendUint64(nil, uint64(first)), binary.BigEndian.AppendUint64(nil, uint64(last))}
	if kind == rangeComplete {
		built.parameters = bounds
		return append(statements, built)
	}
	built.parameters = slices.Concat(built.parameters, bounds)
	return append(statements, &statement{table: t, sql: useHashJoinSQL}, built, &statement{table: t, sql: useLookupPlansSQL})
}

// formatKeyRange returns the condition of kind. inputColumnCount parameters precede the bounds.
func (t *table) formatKeyRange(kind keyRangeKind, inputColumnCount int) string {
	column := "stored." + postgres.QuoteIdentifier(t.keyColumns[0].Name)
	condition := fmt.Sprintf("%[1]s OPERATOR(pg_catalog.>=) $%[2]d::pg_catalog.int8 AND %[1]s OPERATOR(pg_catalog.<=) $%[3]d::pg_catalog.int8",
		column, inputColumnCount+1, inputColumnCount+2)
	if kind == rangeJoined {
		condition += " AND " + column + " OPERATOR(pg_catalog.=) " + tablesql.FormatInputValue(0, t.keyColumns[0])
	}
	return condition
}
