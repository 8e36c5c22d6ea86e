package catalog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// LoadMissingValues returns, by table OID, the text that each column has in the rows that are older than it, or nil
// for NULL. The values are in attribute order, dropped columns included. It locks no table.
func LoadMissingValues(ctx context.Context, querier postgres.Querier, oids []uint32) (map[uint32][][]byte, error) {
	rows, _ := querier.Query(ctx, `
		SELECT attrelid, CASE WHEN atthasmissing AND NOT attisdropped THEN array_to_string(attmissingval, '') END
		FROM pg_attribute WHERE attrelid = ANY ($1) AND attnum > 0 ORDER BY attrelid, attnum`, oids)
	var oid uint32
	var text *string
	values := map[uint32][][]byte{}
	_, err := pgx.ForEachRow(rows, []any{&oid, &text}, func() error {
		var value []byte
		if text != nil {
			value = append([]byte{}, *text...)
		}
		values[oid] = append(values[oid], value)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the missing values of columns: %w", err)
	}
	return values, nil
}

// LoadUnstableColumns returns, by table OID, the columns whose type may have changed its text form since they were
// added. It examines only the labels of an enum, and lists every other type that can contain one.
func LoadUnstableColumns(ctx context.Context, querier postgres.Querier, oids []uint32) (map[uint32][]string, error) {
	rows, _ := querier.Query(ctx, `
		SELECT attrelid, attname::text FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
		WHERE attrelid = ANY ($1) AND attnum > 0 AND atttypid >= 16384 AND CASE typtype
			WHEN 'e' THEN EXISTS (SELECT FROM pg_enum WHERE enumtypid = atttypid AND age(pg_enum.xmin) <= age(pg_attribute.xmin))
			WHEN 'b' THEN typelem <> 0 WHEN 'd' THEN typbasetype >= 16384 ELSE true END`, oids)
	var oid uint32
	var name string
	names := map[uint32][]string{}
	_, err := pgx.ForEachRow(rows, []any{&oid, &name}, func() error {
		names[oid] = append(names[oid], name)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the types of added columns: %w", err)
	}
	return names, nil
}
