package apply

import (
	"fmt"
	"slices"
	"sync"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// table is the definition of a target table between two schema changes. A row of it is a
// change.Tuple of columns; a key is a change.Tuple of keyColumns, held in a string.
type table struct {
	*catalog.Table
	columns    []catalog.Column
	keyColumns []catalog.Column
	// keyIndexes locates keyColumns in columns.
	keyIndexes []int
	// hasIdentityColumn is true if a column is GENERATED ALWAYS AS IDENTITY, and hasIdentityValue if one outside the
	// key is.
	hasIdentityColumn, hasIdentityValue bool
	// probe is nil if only the key can refuse a row.
	probe *uniqueProbe
	// allowsLZ4 is true if no index of the table can tell how a value is compressed.
	allowsLZ4 bool

	readPaths readPaths

	// sqlCache maps a sqlKey to the text of its statement.
	sqlCache sync.Map
}

func newTable(definition *catalog.Table) *table {
	t := &table{
		Table: definition, columns: definition.GetWritableColumns(), keyColumns: tablesql.GetKeyColumns(definition),
	}
	for _, column := range t.keyColumns {
		t.keyIndexes = append(t.keyIndexes, slices.Index(t.columns, column))
	}
	t.hasIdentityColumn = slices.ContainsFunc(t.columns, func(column catalog.Column) bool {
		return column.IsIdentityAlways
	})
	t.hasIdentityValue = slices.ContainsFunc(t.columns, func(column catalog.Column) bool {
		return column.IsIdentityAlways && !slices.Contains(t.keyColumns, column)
	})
	return t
}

func (t *table) hasKey() bool {
	return len(t.keyColumns) > 0
}

// checkLoggedKey returns an error unless the log has the previous values of every column by which t finds a row.
func (t *table) checkLoggedKey(relation *change.Relation) error {
	var loggedKey []string
	for _, column := range relation.Columns {
		if column.IsKey {
			loggedKey = append(loggedKey, column.Name)
		}
	}
	isMissing := func(name string) bool { return !slices.Contains(loggedKey, name) }
	if relation.HasFullIdentity || t.hasKey() && !slices.ContainsFunc(t.KeyColumns, isMissing) {
		return nil
	}
	return fmt.Errorf("table %s has the key %q in the log and the key %q on this copy; "+
		"give it the primary's key and REPLICA IDENTITY", relation.Name, loggedKey, t.KeyColumns)
}

// rowChange is an insert, update or delete in the terms of a target table. A table without a key
// has no updates, and its whole row serves as the key.
type rowChange struct {
	table     *table
	operation change.Operation
	// isPartial is true if row has an unchanged TOAST value.
	isPartial bool
	// xid is set only for a move.
	xid change.XID
	key string
	// previousKey is set only for a move: a partial update that changes the key. Any other key update
	// is converted to a delete and an insert.
	previousKey string
	row         change.Tuple
}

func (c *rowChange) isMove() bool {
	return c.previousKey != ""
}

// converter turns the changes of the log into rowChanges. It matches columns by name.
type converter struct {
	mappings map[*change.Relation]*columnMapping

	streamValues, oldValues, newValues, keyValues []change.Value
	keyBuffer                                     []byte
}

// columnMapping locates the columns of a table in the tuples of one change.Relation.
type columnMapping struct {
	table         *table
	streamIndexes []int
	isSameLayout  bool
	// keyError is set if the updates and deletes of the relation cannot identify a row of table.
	keyError error
}

// definitionRemedy ends the error about a definition that differs from the one at the applier's position.
const definitionRemedy = ", even if the primary has changed it since, and repeat that change once the applier has passed it"

// maxColumnMappings bounds a cache whose keys are pointers that the log reader keeps replacing.
const maxColumnMappings = 32768

// getMapping takes the result of findTable for the relation.
func (c *converter) getMapping(relation *change.Relation, target *table) (*columnMapping, error) {
	if mapping := c.mappings[relation]; mapping != nil {
		return mapping, nil
	}
	if target == nil {
		return nil, fmt.Errorf("table %s is in the log but does not exist on this copy; "+
			"CREATE or RENAME it here"+definitionRemedy, relation.Name)
	}
	mapping := &columnMapping{table: target, keyError: target.checkLoggedKey(relation)}
	for _, column := range target.columns {
		index := slices.IndexFunc(relation.Columns, func(candidate change.Column) bool {
			return candidate.Name == column.Name
		})
		if index < 0 {
			return nil, fmt.Errorf("column %q of table %s exists on this copy but is not in the log; "+
				"DROP COLUMN or RENAME it here"+definitionRemedy,
				column.Name, relation.Name)
		}
		mapping.streamIndexes = append(mapping.streamIndexes, index)
	}
	for _, column := range relation.Columns {
		if _, isFound := target.FindColumn(column.Name); !isFound {
			return nil, fmt.Errorf("%w; run lagproof apply-definitions if the primary has added it, or ADD COLUMN or RENAME it here"+
				definitionRemedy, &change.MissingColumnError{Table: relation.Name, Column: column.Name})
		}
	}
	mapping.isSameLayout = len(relation.Columns) == len(target.columns) && slices.IsSorted(mapping.streamIndexes)
	if len(c.mappings) >= maxColumnMappings {
		clear(c.mappings)
	}
	c.mappings[relation] = mapping
	return mapping, nil
}

// convertChange passes the one or two rowChanges of source, an insert, update or delete, to destination.
func (c *converter) convertChange(xid change.XID, mapping *columnMapping, source *change.Change, destination *changeSet) {
	target := mapping.table
	var previousKey string
	if source.Old != nil {
		c.oldValues = c.readValues(c.oldValues[:0], mapping, source.Old)
		previousKey = c.encodeKey(target, c.oldValues)
	}
	deletion := rowChange{table: target, operation: change.OperationDelete, key: previousKey}
	if source.Operation == change.OperationDelete {
		destination.addChange(deletion)
		return
	}

	converted := rowChange{table: target, operation: source.Operation, row: source.New}
	c.newValues = c.readValues(c.newValues[:0], mapping, source.New)
	needsEncoding := !mapping.isSameLayout
	for index := range c.newValues {
		switch {
		case c.newValues[index].Kind != change.ValueUnchanged:
		case source.Old != nil && (!target.hasKey() || slices.Contains(target.keyIndexes, index)):
			c.newValues[index], needsEncoding = c.oldValues[index], true
		default:
			converted.isPartial = true
		}
	}
	if needsEncoding {
		converted.row = change.AppendTuple(nil, c.newValues...)
	}
	converted.key = c.encodeKey(target, c.newValues)

	switch {
	case source.Old == nil, previousKey == converted.key && target.hasKey():
	case converted.isPartial:
		converted.previousKey, converted.xid = previousKey, xid
	default:
		destination.addChange(deletion)
		converted.operation = change.OperationInsert
	}
	destination.addChange(converted)
}

// readValues appends the values of tuple in the column order of the target table.
func (c *converter) readValues(values []change.Value, mapping *columnMapping, tuple change.Tuple) []change.Value {
	if mapping.isSameLayout {
		return tuple.AppendValues(values)
	}
	c.streamValues = tuple.AppendValues(c.streamValues[:0])
	return appendSelectedValues(values, c.streamValues, mapping.streamIndexes)
}

func (c *converter) encodeKey(target *table, values []change.Value) string {
	if target.hasKey() {
		c.keyValues = appendSelectedValues(c.keyValues[:0], values, target.keyIndexes)
		values = c.keyValues
	}
	c.keyBuffer = change.AppendTuple(c.keyBuffer[:0], values...)
	return string(c.keyBuffer)
}

func appendSelectedValues(destination, values []change.Value, indexes []int) []change.Value {
	for _, index := range indexes {
		destination = append(destination, values[index])
	}
	return destination
}

func appendKeyValues(values []change.Value, key string) []change.Value {
	return change.Tuple(key).AppendValues(values)
}
