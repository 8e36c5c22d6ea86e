// Package catalog reads the definitions of a database's tables and sequences from the system
// catalogs. Its queries need the session settings of package postgres.
package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// Column is one column of a Table.
type Column struct {
	Name string `json:"name"`
	// SQLType includes the type modifier, and the schema of a type outside pg_catalog.
	SQLType string `json:"sql_type"`
	TypeOID uint32 `json:"type_oid"`
	// IsVariableLength is true for a type whose values can be stored out of line.
	IsVariableLength bool `json:"is_variable_length"`
	IsNotNull        bool `json:"is_not_null"`
	// IsGenerated columns cannot be written. A stream may or may not include them.
	IsGenerated bool `json:"is_generated"`
	// IsIdentityAlways columns need OVERRIDING SYSTEM VALUE in an INSERT and cannot be updated.
	IsIdentityAlways bool `json:"is_identity_always"`
	// HasTextCast is true if the application has defined its own cast from text to the type or to its base type.
	HasTextCast bool `json:"has_text_cast"`
	// HasCharacterCast is the same for a cast from type character to a type that is not built in.
	HasCharacterCast bool `json:"has_character_cast,omitempty"`
	// OverridesCollation is true if the type or its base type has a collation that is neither the default nor the column's.
	OverridesCollation bool `json:"overrides_collation,omitempty"`
	// XMLPaths locates the xml values in the column, with one path for each, separated by spaces. A path is "$",
	// followed by ".0" for the elements of an array, or ".N" for the Nth attribute of a composite, at each level.
	XMLPaths string `json:"xml_paths,omitempty"`
	// OperatorSchema is the schema of the comparison operators of a key column, and otherwise empty.
	OperatorSchema string `json:"operator_schema"`
}

// UniqueIndex is a unique or exclusion index other than that of Table.KeyColumns.
type UniqueIndex struct {
	Name string `json:"name"`
	// Columns are the plain key columns, in index order.
	Columns []string `json:"columns"`
	// IsSimple is true for a unique index without expressions or a predicate.
	IsSimple bool `json:"is_simple"`
}

// Table is a logged table that stores rows: an ordinary table or a leaf partition. It can have
// inheritance children, so statements must use ONLY.
type Table struct {
	Name change.TableName `json:"Name"`
	OID  uint32           `json:"OID"`
	// Columns are in attribute order, which can differ between copies for an inheritance child.
	Columns []Column `json:"Columns"`
	// KeyColumns names the columns of the replica identity index, in index order. Under REPLICA
	// IDENTITY FULL it names those of the primary key, unless that is deferrable or has a generated
	// column. It is empty for a table without a key.
	KeyColumns      []string `json:"KeyColumns"`
	HasFullIdentity bool     `json:"HasFullIdentity"`
	// HasCanonicalKey is true if equal keys are known to have the same text, unlike 1.0 and 1.00, or if there is no
	// key.
	HasCanonicalKey bool          `json:"HasCanonicalKey"`
	UniqueIndexes   []UniqueIndex `json:"UniqueIndexes"`
	// HasCompressibleIndex is true if an index can hold a compressed value. One that fits an index entry
	// under the primary's compression method can exceed it under another.
	HasCompressibleIndex bool `json:"HasCompressibleIndex"`
	// HasUserCode is true if a constraint, index, domain, generated column or partition key calls a function that
	// is not in C. Every statement on such a table, even a SELECT, must go through tablesql.FormatOwnerQuery.
	HasUserCode bool `json:"HasUserCode"`
	// EstimatedRowCount is the planner's estimate, which is 0 before the first ANALYZE.
	EstimatedRowCount int64 `json:"EstimatedRowCount"`
	// SizeBytes (with TOAST, without indexes) and PageCount (of the heap) are exact after
	// MeasureSizes, and otherwise the planner's estimates.
	SizeBytes int64 `json:"SizeBytes"`
	PageCount int64 `json:"PageCount"`
}

// FindColumn returns the column with the given name.
func (t *Table) FindColumn(name string) (Column, bool) {
	index := slices.IndexFunc(t.Columns, func(column Column) bool { return column.Name == name })
	if index < 0 {
		return Column{}, false
	}
	return t.Columns[index], true
}

// GetWritableColumns returns the columns that are not generated.
func (t *Table) GetWritableColumns() []Column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(column Column) bool { return column.IsGenerated })
}

// IsExcluded reports whether exclusions, a result of LoadExclusions, lists name.
func IsExcluded(exclusions []string, name change.TableName) bool {
	return len(exclusions) > 0 && slices.Contains(exclusions, name.String())
}

// LoadTables returns the migrated tables in name order. It locks no table.
func LoadTables(ctx context.Context, querier postgres.Querier, exclusions []string) ([]*Table, error) {
	tables, err := queryTables(ctx, querier, tablesQuery)
	if err != nil {
		return nil, err
	}
	return RemoveExcluded(ctx, querier, exclusions, tables, func(table *Table) change.TableName { return table.Name })
}

// LoadTablesByOID returns those of the tables with oids that exist, in name order. It locks no table.
func LoadTablesByOID(ctx context.Context, querier postgres.Querier, oids []uint32) ([]*Table, error) {
	return queryTables(ctx, querier, tablesByOIDQuery, oids)
}

// LoadTable returns one table, or nil if there is none of that name. It locks no table.
func LoadTable(ctx context.Context, querier postgres.Querier, name change.TableName) (*Table, error) {
	tables, err := queryTables(ctx, querier, tableQuery, name.Schema, name.Table)
	if len(tables) == 0 {
		return nil, err
	}
	return tables[0], nil
}

func queryTables(ctx context.Context, querier postgres.Querier, query string, arguments ...any) ([]*Table, error) {
	rows, _ := querier.Query(ctx, query, arguments...)
	tables, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*Table, error) {
		var table Table
		return &table, row.Scan(&table.Name.Schema, &table.Name.Table, &table.OID, &table.Columns, &table.KeyColumns,
			&table.HasFullIdentity, &table.HasCanonicalKey, &table.UniqueIndexes, &table.HasCompressibleIndex,
			&table.EstimatedRowCount, &table.SizeBytes, &table.PageCount, &table.HasUserCode)
	})
	if err != nil {
		return nil, fmt.Errorf("read table definitions: %w", err)
	}
	return tables, nil
}

func getOIDs(tables []*Table) []uint32 {
	oids := make([]uint32, len(tables))
	for index, table := range tables {
		oids[index] = table.OID
	}
	return oids
}

// MeasureSizes sets SizeBytes and PageCount from the tables' files. It waits for a session that
// holds an ACCESS EXCLUSIVE lock on one of them.
func MeasureSizes(ctx context.Context, querier postgres.Querier, tables []*Table) error {
	rows, _ := querier.Query(ctx, `
		SELECT ordinality - 1, coalesce(pg_table_size(oid), 0), coalesce(pg_relation_size(oid), 0) / current_setting('block_size')::bigint
		FROM unnest($1::oid[]) WITH ORDINALITY AS oid`, getOIDs(tables))
	var index, sizeBytes, pageCount int64
	_, err := pgx.ForEachRow(rows, []any{&index, &sizeBytes, &pageCount}, func() error {
		tables[index].SizeBytes, tables[index].PageCount = sizeBytes, pageCount
		return nil
	})
	if err != nil {
		return fmt.Errorf("measure table sizes: %w", err)
	}
	return nil
}
