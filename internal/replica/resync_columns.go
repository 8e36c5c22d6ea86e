package replica

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// AlteredColumnsEndpoint describes what the statements since the ResyncStart have done to a table.
const AlteredColumnsEndpoint rpc.Endpoint[change.TableName, AlteredColumns] = "/replica/resync-altered-columns"

// AlteredColumns uses the current names of the columns.
type AlteredColumns struct {
	// FormerAttributes has the earlier format of each column whose type has changed.
	FormerAttributes []walscan.Attribute `json:"former_attributes"`
	// ComputedNames are the columns that a nondeterministic expression has filled.
	ComputedNames []string `json:"computed_names"`
	// IsRekeyed is true if a statement has computed a key column or converted it with USING, which can give a key to
	// another row.
	IsRekeyed bool `json:"is_rekeyed"`
	// HasComputedValues is true if there are ComputedNames, or were until a statement dropped them.
	HasComputedValues bool `json:"has_computed_values"`
	// IsCleared is true if release 63c854af has moved the table's rows to the quarantine in this resync.
	IsCleared bool `json:"is_cleared"`
}

const (
	attributesSQL = `
		SELECT jsonb_object_agg(concat(attrelid, '.', attnum), ` + walscan.AttributeSQL + ` - 'name')
		FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
		WHERE relkind = 'r' AND relpersistence = 'p' AND attnum > 0 AND relnamespace <> 'pg_catalog'::regnamespace`
	alteredColumnsSQL = `
		SELECT jsonb_agg(former || jsonb_build_object('name', attname)) FILTER (WHERE former <> ` + walscan.AttributeSQL + ` - 'name'),
			array_agg(attname::text) FILTER (WHERE column_id = ANY (computed_columns)),
			coalesce(bool_or(column_id = ANY (converted_columns || computed_columns) AND EXISTS (
				SELECT FROM pg_index WHERE indrelid = attrelid AND (indisprimary OR indisreplident) AND attnum = ANY (indkey))), false),
			coalesce(bool_or(array_to_string(computed_columns, ' ') ~ concat('\m', attrelid, '\.')), false),
			coalesce(max((cleared_row_counts ->> attrelid::text)::bigint), 0) > 0
		FROM lagproof.resync_start, pg_attribute, concat(attrelid, '.', attnum) AS column_id,
			jsonb_extract_path(attributes, column_id) AS former
		WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped`
)

func (s *Service) readAlteredColumns(ctx context.Context, name change.TableName) (altered AlteredColumns, err error) {
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), "replica")
	if err != nil {
		return altered, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	defer postgres.Close(conn)
	err = conn.QueryRow(ctx, alteredColumnsSQL, name.SQL()).Scan(
		&altered.FormerAttributes, &altered.ComputedNames, &altered.IsRekeyed, &altered.HasComputedValues, &altered.IsCleared)
	return altered, err
}
