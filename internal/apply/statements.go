package apply

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// insertMode says what happens to a stored row whose key the log inserts.
type insertMode int

const (
	// insertStrict expects no such row, and fails with a unique violation.
	insertStrict insertMode = iota
	// insertQuarantine moves the row to lagproof.quarantine.
	insertQuarantine
	// insertReplace deletes the row, which the initial copy read from a later snapshot.
	insertReplace
)

// minCopyRowCount is the number of inserted rows from which COPY is worth its own round trip.
const minCopyRowCount = 64

// minTypedRowCount is the number of updated rows from which binary values are worth a second prepared statement.
// It is at least minUnpreparedSetRowCount, because a single row is passed as text.
const minTypedRowCount = 64

const (
	// toastThreshold is about the size from which PostgreSQL compresses a row.
	toastThreshold = 2000
	// minLZ4ByteCount is the total size of such rows from which LZ4 saves more time than changing the setting takes.
	minLZ4ByteCount = 32 << 10
)

// appendGroupStatements appends the statements that write group. Large rows get LZ4, because the default, pglz,
// takes several times as long as the rest of the write.
func (t *table) appendGroupStatements(statements []*statement, group *writeGroup, mode insertMode) []*statement {
	usesLZ4 := t.allowsLZ4 && countCompressibleBytes(group.reinsertions,
		group.updates, group.insertions) >= minLZ4ByteCount
	if usesLZ4 {
		statements = append(statements, &statement{table: t, sql: postgres.UseLZ4SQL})
	}
	if t.hasKey() {
		statements = t.appendKeyedStatements(statements, group, mode)
	} else {
		statements = t.appendKeylessStatements(statements, group.insertions)
	}
	if usesLZ4 {
		statements = append(statements, &statement{table: t, sql: postgres.ResetCompressionSQL})
	}
	return statements
}

func countCompressibleBytes(lists ...[]*netChange) (byteCount int) {
	for _, netChanges := range lists {
		for _, next := range netChanges {
			if len(next.row) > toastThreshold {
				byteCount += len(next.row)
			}
		}
	}
	return byteCount
}

func (t *table) appendKeyedStatements(statements []*statement, group *writeGroup, mode insertMode) []*statement {
	var deletedKeys, clearedKeys, clearedDestinations tablesql.InputRows
	var key []change.Value
	for _, next := range group.deletions {
		key = appendKeyValues(key[:0], next.key)
		deletedKeys.AppendRow(key...)
	}
	for _, next := range group.clearedKeys {
		key = appendKeyValues(appendKeyValues(key[:0], next.sourceKey), next.key)
		if next.sourceKey == "" {
			clearedKeys.AppendRow(key...)
		} else {
			clearedDestinations.AppendRow(key...)
		}
	}
	var reason Reason
	if mode == insertQuarantine {
		reason = ReasonDuplicateKey
	}
	statements = t.appendStatement(statements, sqlKey{kind: sqlDelete}, &deletedKeys)
	statements = t.appendStatement(statements, sqlKey{kind: sqlDelete, reason: reason}, &clearedKeys)
	statements = t.appendStatement(statements, sqlKey{kind: sqlDeleteDestination, reason: reason}, &clearedDestinations)
	statements = t.appendUpdateStatements(t.appendReinsertStatement(statements, group.reinsertions), group.updates)
	insertedRows := make([]change.Tuple, len(group.insertions))
	for index, next := range group.insertions {
		insertedRows[index] = next.row
	}
	return t.appendInsertStatement(statements, insertedRows)
}

func (t *table) appendKeylessStatements(statements []*statement, netChanges []*netChange) []*statement {
	var deletedRows tablesql.InputRows
	var insertedRows []change.Tuple
	for _, next := range netChanges {
		if next.rowCountDelta < 0 {
			appendKeylessDeletion(&deletedRows, change.Tuple(next.key), int(-next.rowCountDelta))
		}
		for range next.rowCountDelta {
			insertedRows = append(insertedRows, change.Tuple(next.key))
		}
	}
	return t.appendInsertStatement(t.appendKeylessDelete(statements, &deletedRows, ""), insertedRows)
}

// appendKeylessDeletion adds the input of sqlKeylessDelete that removes up to rowCount duplicates of row.
func appendKeylessDeletion(input *tablesql.InputRows, row change.Tuple, rowCount int) {
	input.AppendRow(append(row.AppendValues(nil), change.NewText(strconv.Itoa(rowCount)),
		change.NewText(strconv.Itoa(input.GetRowCount())))...)
}

func (t *table) appendKeylessDelete(statements []*statement, input *tablesql.InputRows, reason Reason) []*statement {
	if input.GetRowCount() == 0 {
		return statements
	}
	statements = append(statements, &statement{table: t, sql: useScanPlansSQL})
	statements = t.appendStatement(statements, sqlKey{kind: sqlKeylessDelete, reason: reason}, input)
	return append(statements, &statement{table: t, sql: useLookupPlansSQL})
}

// appendUpdateStatements appends one UPDATE for each combination of assigned columns.
func (t *table) appendUpdateStatements(statements []*statement, updates []*netChange) []*statement {
	if len(updates) == 0 {
		return statements
	}
	inputByMask := map[string]*tablesql.InputRows{}
	var values, inputRow []change.Value
	var mask []byte
	for _, next := range updates {
		values = next.row.AppendValues(values[:0])
		if next.sourceKey == "" {
			inputRow, mask = appendAssignedValues(appendSelectedValues(inputRow[:0], values, t.keyIndexes),
				mask[:0], values, t.keyIndexes)
		} else {
			inputRow, mask = appendAssignedValues(appendKeyValues(inputRow[:0], next.sourceKey), mask[:0], values, nil)
		}
		input := inputByMask[string(mask)]
		if input == nil {
			input = &tablesql.InputRows{}
			if len(inputByMask) == 0 {
				input.ExpectedRowCount = len(updates)
			}
			inputByMask[string(mask)] = input
		}
		input.AppendRow(inputRow...)
	}
	for mask, input := range inputByMask {
		// This comes first, because new values beside the previous identity can violate a constraint.
		if t.hasIdentityValue {
			sql := t.getSQL(sqlKey{kind: sqlUpdateIdentity, assignedMask: mask}, len(input.GetParameters()))
			statements = append(statements, &statement{table: t, sql: sql, parameters: input.GetParameters()})
		}
		statements = t.appendStatement(statements, sqlKey{kind: sqlUpdate, assignedMask: mask}, input)
	}
	return statements
}

// appendAssignedValues appends the values that are neither at omittedIndexes nor unchanged to inputRow, and
// builds the sqlKey.assignedMask that identifies them.
func appendAssignedValues(
	inputRow []change.Value, mask []byte, values []change.Value, omittedIndexes []int,
) ([]change.Value, []byte) {
	for index, value := range values {
		if value.Kind == change.ValueUnchanged || slices.Contains(omittedIndexes, index) {
			mask = append(mask, 0)
		} else {
			inputRow, mask = append(inputRow, value), append(mask, 1)
		}
	}
	return inputRow, mask
}

func (t *table) appendReinsertStatement(statements []*statement, reinsertions []*netChange) []*statement {
	var input tablesql.InputRows
	var values []change.Value
	var kinds []byte
	for _, next := range reinsertions {
		values, kinds = next.row.AppendValues(appendKeyValues(values[:0], cmp.Or(next.sourceKey, next.key))), kinds[:0]
		for _, value := range values[len(t.keyColumns):] {
			kinds = append(kinds, byte(value.Kind))
		}
		values = append(values, change.Value{Kind: change.ValueText, Data: kinds})
		input.AppendRow(values...)
	}
	return t.appendStatement(statements, sqlKey{kind: sqlReinsert}, &input)
}

func (t *table) appendInsertStatement(statements []*statement, rows []change.Tuple) []*statement {
	if len(rows) >= minCopyRowCount && tablesql.AcceptsCopy(t.Table) || len(rows) > 0 && len(t.columns) == 0 {
		return append(statements, &statement{
			table: t, sql: t.getSQL(sqlKey{kind: sqlCopy}, 0), copyData: EncodeCopyText(rows),
			expectedRowCount: len(rows),
		})
	}
	var input tablesql.InputRows
	var values []change.Value
	for _, row := range rows {
		values = row.AppendValues(values[:0])
		input.AppendRow(values...)
	}
	return t.appendStatement(statements, sqlKey{kind: sqlInsert}, &input)
}

// appendStatement appends nothing if input is empty or the statement would assign no column.
func (t *table) appendStatement(statements []*statement, key sqlKey, input *tablesql.InputRows) []*statement {
	if input.GetRowCount() == 0 {
		return statements
	}
	parameters := input.GetParameters()
	if key.kind == sqlUpdate && input.GetRowCount() >= minTypedRowCount && !t.HasUserCode {
		var elementTypes []string
		parameters, elementTypes = input.GetTypedParameters(slices.Concat(t.keyColumns,
			t.selectColumns(key.assignedMask)))
		key.inputTypes = strings.Join(elementTypes, " ")
	}
	keyRange, firstKey, lastKey := t.findKeyRange(key, input)
	key.keyRange = keyRange
	sql := t.getSQL(key, len(parameters))
	if sql == "" {
		return statements
	}
	built := &statement{
		table: t, sql: sql, parameters: parameters, expectedRowCount: input.GetRowCount(),
		isQuarantine: key.reason != "", clearsKeys: key.kind == sqlDelete || key.kind == sqlDeleteDestination,
	}
	if keyRange != rangeNone {
		return t.appendRangeStatements(statements, built, keyRange, firstKey, lastKey)
	}
	if input.GetRowCount() < minUnpreparedSetRowCount && key.reason == "" && !t.HasUserCode {
		key.isSingleRow = true
		built.singleRowSQL = t.getSQL(key, len(parameters))
	}
	return append(statements, built)
}

// copyEscapes maps a byte to the letter that follows a backslash in COPY's text format.
var copyEscapes = [256]byte{'\\': '\\', '\t': 't', '\n': 'n', '\r': 'r'}

// EncodeCopyText returns rows as the input of a COPY in text format.
func EncodeCopyText(rows []change.Tuple) []byte {
	byteCount := 0
	for _, row := range rows {
		byteCount += len(row)
	}
	data := make([]byte, 0, byteCount)
	var values []change.Value
	for _, row := range rows {
		values = row.AppendValues(values[:0])
		for index, value := range values {
			if index > 0 {
				data = append(data, '\t')
			}
			data = appendCopyValue(data, value)
		}
		data = append(data, '\n')
	}
	return data
}

func appendCopyValue(data []byte, value change.Value) []byte {
	if value.Kind != change.ValueText {
		return append(data, `\N`...)
	}
	start := 0
	for offset, character := range value.Data {
		if escape := copyEscapes[character]; escape != 0 {
			data = append(append(data, value.Data[start:offset]...), '\\', escape)
			start = offset + 1
		}
	}
	return append(data, value.Data[start:]...)
}
