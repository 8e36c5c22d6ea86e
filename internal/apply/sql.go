package apply

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// sqlKind is a form of statement. Each comment lists the columns of its input rows.
type sqlKind int

const (
	sqlCopy              sqlKind = iota // every column, as COPY data
	sqlInsert                           // every column
	sqlDelete                           // key
	sqlUpdate                           // key, assigned columns
	sqlUpdateIdentity                   // key, assigned columns
	sqlReinsert                         // previous key, every column, the change.ValueKind of each column
	sqlDeleteDestination                // previous key, new key
	sqlKeylessDelete                    // every column, maximum row count, ordinal
)

// sqlKey identifies the text of a statement on one table.
type sqlKey struct {
	kind sqlKind
	// assignedMask has one byte for each column, which is 1 if the input assigns it.
	assignedMask string
	// reason makes a delete save its rows to lagproof.quarantine.
	reason Reason
	// inputTypes lists the element types of an sqlUpdate's parameters, separated by spaces. It is empty if all are
	// text.
	inputTypes string
	// isSingleRow selects the form whose parameters are one input row. Its text is "" if there is no such form.
	isSingleRow bool
	keyRange    keyRangeKind
}

// maxFilterColumns is the number of columns of filterTypeOIDs by which a delete from a table without
// a key discards rows, or searches an index, before it compares whole rows as text.
const maxFilterColumns = 3

var filterTypeOIDs = []uint32{
	pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID, pgtype.TextOID, pgtype.VarcharOID,
}

func (t *table) getSQL(key sqlKey, parameterCount int) string {
	if sql, isFound := t.sqlCache.Load(key); isFound {
		return sql.(string)
	}
	sql := t.formatSQL(key)
	if key.reason != "" {
		sql = t.formatQuarantiningDelete(sql, parameterCount, key.reason)
	} else if sql != "" {
		sql = tablesql.FormatOwnerWrite(t.Table, sql, parameterCount)
	}
	t.sqlCache.Store(key, sql)
	return sql
}

func (t *table) selectColumns(mask string) (selected []catalog.Column) {
	for index, flag := range []byte(mask) {
		if flag == 1 {
			selected = append(selected, t.columns[index])
		}
	}
	return selected
}

func (t *table) formatSingleRowSQL(key sqlKey) string {
	keyMatch := tablesql.FormatParameterKeyMatch(t.keyColumns)
	switch key.kind {
	case sqlInsert:
		return t.formatInsert("VALUES (" + tablesql.Join(t.columns, ", ", tablesql.FormatParameter) + ")")
	case sqlDelete:
		return fmt.Sprintf("DELETE FROM ONLY %s AS stored WHERE %s", t.Name.SQL(), keyMatch)
	case sqlUpdate:
		assigned := t.selectColumns(key.assignedMask)
		if slices.ContainsFunc(assigned, func(column catalog.Column) bool { return column.IsIdentityAlways }) {
			// The server cannot infer the type of that unused parameter.
			return ""
		}
		return t.formatUpdate(assigned, tablesql.FormatParameter, "WHERE "+keyMatch)
	default:
		return ""
	}
}

func (t *table) formatSQL(key sqlKey) string {
	if key.isSingleRow {
		return t.formatSingleRowSQL(key)
	}
	keyCount := len(t.keyColumns)
	keyMatch := tablesql.FormatKeyMatch(t.keyColumns, 0)
	assigned := t.selectColumns(key.assignedMask)
	switch key.keyRange {
	case rangeComplete:
		return fmt.Sprintf("DELETE FROM ONLY %s AS stored WHERE %s", t.Name.SQL(), t.formatKeyRange(rangeComplete, 0))
	case rangeJoined:
		keyMatch = t.formatKeyRange(rangeJoined, keyCount+len(assigned))
	}
	switch key.kind {
	case sqlCopy:
		return "COPY " + tablesql.FormatTarget(t.Name.SQL(), t.columns) + " FROM STDIN"
	case sqlInsert:
		return t.formatInsert("SELECT " + tablesql.Join(t.columns, ", ", tablesql.FormatInputValue) +
			" FROM " + tablesql.FormatInputRows(len(t.columns)))
	case sqlDelete:
		return t.formatDelete(keyCount, keyMatch)
	case sqlUpdate:
		inputRows := tablesql.FormatInputRows(keyCount + len(assigned))
		if key.inputTypes != "" {
			inputRows = tablesql.FormatTypedInputRows(strings.Fields(key.inputTypes))
		}
		return t.formatUpdate(assigned, tablesql.FormatInputValue, "FROM "+inputRows+" WHERE "+keyMatch)
	case sqlUpdateIdentity:
		return t.formatIdentityUpdate(assigned, keyMatch)
	case sqlReinsert:
		return t.formatReinsert(keyCount+len(t.columns)+1, keyMatch, t.formatReinsertedValue)
	case sqlDeleteDestination:
		// Two keys can differ as text and still be equal, as the numeric values 1.0 and 1.00 are.
		return t.formatDelete(2*keyCount, tablesql.FormatKeyMatch(t.keyColumns, keyCount)+" AND NOT ("+keyMatch+")")
	default:
		return t.formatKeylessDelete()
	}
}

func (t *table) formatInsert(source string) string {
	return fmt.Sprintf("INSERT INTO %s OVERRIDING SYSTEM VALUE %s",
		tablesql.FormatTarget(t.Name.SQL(), t.columns), source)
}

func (t *table) formatDelete(inputColumnCount int, condition string) string {
	return fmt.Sprintf("DELETE FROM ONLY %s AS stored USING %s WHERE %s",
		t.Name.SQL(), tablesql.FormatInputRows(inputColumnCount), condition)
}

// formatUpdate returns "" if there is no column to assign. UPDATE cannot assign a column that is
// GENERATED ALWAYS AS IDENTITY; sqlUpdateIdentity handles the rows in which one changed.
func (t *table) formatUpdate(
	assigned []catalog.Column, formatValue func(int, catalog.Column) string, clauses string,
) string {
	var assignments []string
	for index, column := range assigned {
		if !column.IsIdentityAlways {
			assignments = append(assignments,
				postgres.QuoteIdentifier(column.Name)+" = "+formatValue(len(t.keyColumns)+index, column))
		}
	}
	if len(assignments) == 0 {
		return ""
	}
	return fmt.Sprintf("UPDATE ONLY %s AS stored SET %s %s", t.Name.SQL(), strings.Join(assignments, ", "), clauses)
}

// formatIdentityUpdate writes the rows in which a column that is GENERATED ALWAYS AS IDENTITY has changed.
func (t *table) formatIdentityUpdate(assigned []catalog.Column, keyMatch string) string {
	var differences []string
	for index, column := range assigned {
		if column.IsIdentityAlways {
			differences = append(differences,
				formatStoredValue(column)+" <> "+tablesql.FormatInputValue(len(t.keyColumns)+index, column))
		}
	}
	condition := keyMatch + " AND (" + strings.Join(differences, " OR ") + ")"
	return t.formatReinsert(len(t.keyColumns)+len(assigned), condition, func(_ int, column catalog.Column) string {
		if index := slices.Index(assigned, column); index >= 0 {
			return tablesql.FormatInputValue(len(t.keyColumns)+index, column)
		}
		return formatStoredValue(column)
	})
}

func formatStoredValue(column catalog.Column) string {
	return "stored." + postgres.QuoteIdentifier(column.Name)
}

// formatReinsertedValue returns the new value of the column at index in a sqlReinsert.
func (t *table) formatReinsertedValue(index int, column catalog.Column) string {
	value := tablesql.FormatInputValue(len(t.keyColumns)+index, column)
	if !column.IsVariableLength {
		return value
	}
	return fmt.Sprintf("CASE WHEN pg_catalog.substr(input.c%d, %d, 1) OPERATOR(pg_catalog.=) '%c' THEN %s ELSE %s END",
		len(t.keyColumns)+len(t.columns), index+1, change.ValueUnchanged, formatStoredValue(column), value)
}

// formatReinsert deletes the rows that satisfy condition, and then inserts them with the values of formatValue.
func (t *table) formatReinsert(
	inputColumnCount int, condition string, formatValue func(int, catalog.Column) string,
) string {
	newValues := tablesql.Join(t.columns, ", ", func(index int, column catalog.Column) string {
		return formatValue(index, column) + " AS " + postgres.QuoteIdentifier(column.Name)
	})
	return fmt.Sprintf("WITH moved AS (%s RETURNING %s) %s", t.formatDelete(inputColumnCount, condition), newValues,
		t.formatInsert("SELECT * FROM moved"))
}

// formatKeylessDelete compares rows as text, which needs no equality operator and matches NULL with NULL.
func (t *table) formatKeylessDelete() string {
	conditions := []string{fmt.Sprintf("ROW(%s)::text = ROW(%s)::text",
		tablesql.FormatColumnList("stored.", t.columns), tablesql.Join(t.columns, ", ", tablesql.FormatInputValue))}
	for index, column := range t.columns {
		if len(conditions) <= maxFilterColumns && slices.Contains(filterTypeOIDs, column.TypeOID) {
			conditions = append(conditions, fmt.Sprintf("(stored.%[1]s OPERATOR(pg_catalog.=) ANY "+
				"($%[2]d::text[]::%[3]s[]) OR stored.%[1]s IS NULL)",
				postgres.QuoteIdentifier(column.Name), index+1, column.SQLType))
		}
	}
	return fmt.Sprintf(`
		DELETE FROM ONLY %[1]s AS stored WHERE ctid = ANY (ARRAY(
			SELECT ctid FROM (
				SELECT stored.ctid, row_number() OVER (PARTITION BY input.c%[5]d) <= input.c%[4]d::bigint AS is_deleted
				FROM %[2]s JOIN ONLY %[1]s AS stored ON %[3]s) AS matched
			WHERE is_deleted))`,
		t.Name.SQL(), tablesql.FormatInputRows(len(t.columns)+2), strings.Join(conditions, " AND "), len(t.columns),
		len(t.columns)+1)
}
