package snapshot

import (
	"context"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// firstUserOID is PostgreSQL's FirstNormalObjectId.
const firstUserOID = 16384

// baseTypesQuery returns, by column name, the base type of each column of table $1 that has a domain.
const baseTypesQuery = `
	WITH RECURSIVE column_type (name, type_oid, modifier, is_base) AS (
		SELECT attname::text, atttypid, atttypmod, false FROM pg_attribute WHERE attrelid = $1::text::regclass AND attnum > 0
		UNION ALL
		SELECT name, typbasetype, typtypmod, true FROM column_type JOIN pg_type ON oid = type_oid WHERE typtype = 'd')
	SELECT json_object_agg(name, format_type(type_oid, modifier))
	FROM column_type JOIN pg_type ON oid = type_oid WHERE is_base AND typtype = 'b'`

// LoadLookupColumns returns the key columns for tablesql.FormatKeyMatch in a read. A base type replaces each domain
// over it, because a stored key can fail the domain's checks in this session, or the table's owner can lack a privilege
// that they need.
func LoadLookupColumns(ctx context.Context, querier postgres.Querier, table *catalog.Table) ([]catalog.Column, error) {
	columns := tablesql.GetKeyColumns(table)
	if !slices.ContainsFunc(columns, func(column catalog.Column) bool { return column.TypeOID >= firstUserOID }) {
		return columns, nil
	}
	var baseTypes map[string]string
	if err := querier.QueryRow(ctx, baseTypesQuery, table.Name.SQL()).Scan(&baseTypes); err != nil {
		return nil, fmt.Errorf("list the base types of table %s: %w", table.Name, err)
	}
	for index, column := range columns {
		if baseType, isDomain := baseTypes[column.Name]; isDomain {
			columns[index].SQLType = baseType
		}
	}
	return columns, nil
}
