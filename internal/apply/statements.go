package apply

import (
	"slices"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/postgres"
	"lagproof.dev/lagproof/internal/tablesql"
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
const minTypedRowCount = 64

const (
	// toastThreshold is about the size from which PostgreSQL compresses a row.
	toastThreshold = 2000
	// minLZ4ByteCount is the total size of such rows from which LZ4 saves more time than changing the setting takes.
	minLZ4ByteCount = 32 << 10
)

// appendNetStatements appends the statements that write netChanges. Large rows get LZ4, because the default, pglz,
// takes several times as long as the rest of the write.
func (t *table) appendNetStatements(statements []*statement, netChanges []*netChange, mode insertMode) []*statement {
	usesLZ4 := t.allowsLZ4 && countCompressibleBytes(netChanges) >= minLZ4ByteCount
	if usesLZ4 {
		statements = append(statements, &statement{table: t, sql: postgres.UseLZ4SQL})
	}
	if t.hasKey() {
		statements = t.appendKeyedStatements(statements, netChanges, mode)
	} else {
		statements = t.appendKeylessStatements(statements, netChanges)
	}
	if usesLZ4 {
		statements = append(statements, &statement{table: t, sql: postgres.ResetCompressionSQL})
	}
	return statements
}

func countCompressibleBytes(netChanges []*netChange) (byteCount int) {
	for _, next := range netChanges {
		if len(next.row) > toastThreshold {
			byteCount += len(next.row)
		}
	}
	return byteCount
}

// appendKeyedStatements appends deletes, then updates, then inserts, so that unique values are released before they are reused.
func (t *table) appendKeyedStatements(statements []*statement, netChanges []*netChange, mode insertMode) []*statement {
	var deletedKeys, quarantinedKeys tablesql.InputRows
	var updatedRows, insertedRows []change.Tuple
	var key []change.Value
	for _, next := range netChanges {
		switch {
		case !next.isReplaced:
			updatedRows = append(updatedRows, next.row)
			continue
		case next.wasStored || mode == insertReplace:
			key = appendKeyValues(key[:0], next.key)
			deletedKeys.AppendRow(key...)
		case mode == insertQuarantine:
			key = appendKeyValues(key[:0], next.key)
			quarantinedKeys.AppendRow(key...)
		}
		if next.row != nil {
			insertedRows = append(insertedRows, next.row)
		}
	}
	statements = t.appendStatement(statements, sqlKey{kind: sqlDelete}, &deletedKeys)
	statements = t.appendStatement(statements, sqlKey{kind: sqlDelete, reason: ReasonDuplicateKey}, &quarantinedKeys)
	return t.appendInsertStatement(t.appendUpdateStatements(statements, updatedRows), insertedRows)
}

func (t *table) appendKeylessStatements(statements []*statement, netChanges []*netChange) []*statement {
	var deletedRows tablesql.InputRows
	var insertedRows []change.Tuple
	for _, next := range netChanges {
		if next.rowCountDelta < 0 {
			appendKeylessDeletion(&deletedRows, change.Tuple(next.key), -next.rowCountDelta)
		}
		for range next.rowCountDelta {
			insertedRows = append(insertedRows, change.Tuple(next.key))
		}
	}
	return t.appendInsertStatement(t.appendKeylessDelete(statements, &deletedRows, ""), insertedRows)
}

// appendKeylessDeletion adds the input of sqlKeylessDelete that removes up to rowCount duplicates of row.
func appendKeylessDeletion(input *tablesql.InputRows, row change.Tuple, rowCount int) {
	input.AppendRow(append(row.AppendValues(nil), change.NewText(strconv.Itoa(rowCount)), change.NewText(strconv.Itoa(input.GetRowCount())))...)
}

func (t *table) appendKeylessDelete(statements []*statement, input *tablesql.InputRows, reason Reason) []*statement {
	if input.GetRowCount() == 0 {
		return statements
	}
	statements = append(statements, &statement{table: t, sql: useScanPlansSQL})
	statements = t.appendStatement(statements, sqlKey{kind: sqlKeylessDelete, reason: reason}, input)
	return append(statements, &statement{table: t, sql: useLookupPlansSQL})
}

// appendUpdateStatements appends one UPDATE for each combination of unchanged TOAST columns.
func (t *table) appendUpdateStatements(statements []*statement, rows []change.Tuple) []*statement {
	inputByMask := map[string]*tablesql.InputRows{}
	var values, inputRow []change.Value
	var mask []byte
	for _, row := range rows {
		values = row.AppendValues(values[:0])
		inputRow, mask = t.appendAssignedValues(appendSelectedValues(inputRow[:0], values, t.keyIndexes), mask[:0], values)
		input := inputByMask[string(mask)]
		if input == nil {
			input = &tablesql.InputRows{}
			if len(inputByMask) == 0 {
				input.ExpectedRowCount = len(rows)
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

// appendAssignedValues appends the values that are neither in the key nor unchanged to inputRow, and
// builds the sqlKey.assignedMask that identifies them.
func (t *table) appendAssignedValues(inputRow []change.Value, mask []byte, values []change.Value) ([]change.Value, []byte) {
	for index, value := range values {
		if value.Kind == change.ValueUnchanged || slices.Contains(t.keyIndexes, index) {
			mask = append(mask, 0)
		} else {
			inputRow, mask = append(inputRow, value), append(mask, 1)
		}
	}
	return inputRow, mask
}

func (t *table) appendMoveStatements(statements []*statement, move *rowChange, mode insertMode) []*statement {
	bothKeys := appendKeyValues(appendKeyValues(nil, move.previousKey), move.key)
	var keyInput, rowInput tablesql.InputRows
	keyInput.AppendRow(bothKeys...)
	switch mode {
	case insertQuarantine:
		statements = t.appendStatement(statements, sqlKey{kind: sqlDeleteDestination, reason: ReasonDuplicateKey}, &keyInput)
	case insertReplace:
		statements = t.appendStatement(statements, sqlKey{kind: sqlDeleteDestination}, &keyInput)
	}
	inputRow, mask := t.appendAssignedValues(bothKeys, nil, move.row.AppendValues(nil))
	rowInput.AppendRow(inputRow...)
	return t.appendStatement(statements, sqlKey{kind: sqlMove, assignedMask: string(mask)}, &rowInput)
}

func (t *table) appendInsertStatement(statements []*statement, rows []change.Tuple) []*statement {
	if len(rows) >= minCopyRowCount && tablesql.AcceptsCopy(t.Table) || len(rows) > 0 && len(t.columns) == 0 {
		return append(statements, &statement{table: t, sql: t.getSQL(sqlKey{kind: sqlCopy}, 0), copyData: encodeCopyText(rows), expectedRowCount: len(rows)})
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
		parameters, elementTypes = input.GetTypedParameters(slices.Concat(t.keyColumns, t.selectColumns(key.assignedMask)))
		key.inputTypes = strings.Join(elementTypes, " ")
	}
	sql := t.getSQL(key, len(parameters))
	if sql == "" {
		return statements
	}
	return append(statements, &statement{
		table: t, sql: sql, parameters: parameters, expectedRowCount: input.GetRowCount(), isQuarantine: key.reason != "",
	})
}

// copyEscapes maps a byte to the letter that follows a backslash in COPY's text format.
var copyEscapes = [256]byte{'\\': '\\', '\t': 't', '\n': 'n', '\r': 'r'}

func encodeCopyText(rows []change.Tuple) []byte {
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
