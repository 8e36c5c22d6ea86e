package apply

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/catalog"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/control"
	"lagproof.dev/lagproof/internal/postgres"
	"lagproof.dev/lagproof/internal/tablesql"
)

// table is the definition of a target table between two schema changes. A row of it is a
// change.Tuple of columns; a key is a change.Tuple of keyColumns, held in a string.
type table struct {
	*catalog.Table
	columns    []catalog.Column
	keyColumns []catalog.Column
	// keyIndexes locates keyColumns in columns.
	keyIndexes []int
	// hasIdentityValue is true if a column outside the key is GENERATED ALWAYS AS IDENTITY.
	hasIdentityValue bool
	// allowsLZ4 is true if no index of the table can tell how a value is compressed.
	allowsLZ4 bool

	// sqlCache maps a sqlKey to the text of its statement.
	sqlCache sync.Map
	// lastConflictTime is when concurrent batches last conflicted on this table.
	lastConflictTime atomic.Pointer[time.Time]
}

func newTable(definition *catalog.Table) *table {
	t := &table{Table: definition, columns: definition.GetWritableColumns(), keyColumns: tablesql.GetKeyColumns(definition)}
	for _, column := range t.keyColumns {
		t.keyIndexes = append(t.keyIndexes, slices.Index(t.columns, column))
	}
	t.hasIdentityValue = slices.ContainsFunc(t.columns, func(column catalog.Column) bool {
		return column.IsIdentityAlways && !slices.Contains(t.keyColumns, column)
	})
	return t
}

func (t *table) hasKey() bool {
	return len(t.keyColumns) > 0
}

// rowChange is an insert, update or delete in the terms of a target table. A table without a key
// has no updates, and its whole row serves as the key.
type rowChange struct {
	table     *table
	operation change.Operation
	// isPartial is true if row has an unchanged TOAST value.
	isPartial bool
	key       string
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
	// tables caches definitions until the next schema change. It holds nil for a table that does not exist.
	tables   map[change.TableName]*table
	mappings map[*change.Relation]*columnMapping
	// hasAllIndexes is false while the copy may lack an index that the initial copy deferred.
	hasAllIndexes bool

	streamValues, oldValues, newValues, keyValues []change.Value
	keyBuffer                                     []byte
}

// columnMapping locates the columns of a table in the tuples of one change.Relation.
type columnMapping struct {
	table         *table
	streamIndexes []int
	isSameLayout  bool
}

// maxColumnMappings bounds a cache whose keys are pointers that the log reader keeps replacing.
const maxColumnMappings = 4096

func loadConverter(ctx context.Context, querier postgres.Querier, state control.State) (*converter, error) {
	definitions, err := catalog.LoadTables(ctx, querier, nil)
	if err != nil {
		return nil, err
	}
	c := &converter{tables: map[change.TableName]*table{}, mappings: map[*change.Relation]*columnMapping{}, hasAllIndexes: state == control.StateStreaming}
	for _, definition := range definitions {
		c.addTable(definition)
	}
	return c, nil
}

func (c *converter) addTable(definition *catalog.Table) {
	added := newTable(definition)
	added.allowsLZ4 = c.hasAllIndexes && !definition.HasCompressibleIndex
	c.tables[definition.Name] = added
}

// findTable returns nil if the copy has no such table. Reading only the tables that the log writes keeps
// the cost of a schema change independent of the number of tables.
func (p *Pipeline) findTable(name change.TableName) (_ *table, err error) {
	if target, isCached := p.converter.tables[name]; isCached {
		return target, nil
	}
	reader := p.catalogSession
	if p.exclusive != nil {
		reader = p.exclusive.session
	} else if reader == nil {
		if reader, err = p.openSession(); err != nil {
			return nil, err
		}
		p.catalogSession = reader
	}
	definition, err := catalog.LoadTable(p.ctx, reader.conn, name)
	if err != nil {
		return nil, err
	}
	if p.converter.tables[name] = nil; definition != nil {
		p.converter.addTable(definition)
	}
	return p.converter.tables[name], nil
}

// getMapping takes the result of findTable for the relation.
func (c *converter) getMapping(relation *change.Relation, target *table) (*columnMapping, error) {
	if mapping := c.mappings[relation]; mapping != nil {
		return mapping, nil
	}
	if target == nil {
		return nil, fmt.Errorf("table %s is in the log but does not exist on this copy", relation.Name)
	}
	mapping := &columnMapping{table: target}
	for _, column := range target.columns {
		index := slices.IndexFunc(relation.Columns, func(candidate change.Column) bool { return candidate.Name == column.Name })
		if index < 0 {
			return nil, fmt.Errorf("column %q of table %s exists on this copy but is not in the log", column.Name, relation.Name)
		}
		mapping.streamIndexes = append(mapping.streamIndexes, index)
	}
	for _, column := range relation.Columns {
		if _, isFound := target.FindColumn(column.Name); !isFound {
			return nil, fmt.Errorf("column %q of table %s is in the log but does not exist on this copy", column.Name, relation.Name)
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
func (c *converter) convertChange(mapping *columnMapping, source *change.Change, destination *changeSet) {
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
		converted.previousKey = previousKey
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
