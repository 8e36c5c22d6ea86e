package catalog

import (
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/postgres"
)

// canEqualKeysDifferSQL lists the types whose equal values are known to have one text form.
const canEqualKeysDifferSQL = `
	WITH RECURSIVE key_type (type_oid, modifier, collation_oid) AS (
		SELECT atttypid, atttypmod, attcollation FROM pg_attribute WHERE attrelid = $1 AND attname = ANY ($2)
		UNION ALL
		SELECT typbasetype, typtypmod, collation_oid FROM key_type JOIN pg_type ON oid = type_oid WHERE typtype = 'd')
	SELECT EXISTS (
		SELECT FROM key_type JOIN pg_type ON oid = type_oid
		WHERE collation_oid IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic) OR NOT (typtype IN ('d', 'e')
			OR type_oid = ANY ('{int2,int4,int8,oid,bool,uuid,bytea,text,varchar,date,time,timestamp,timestamptz}'::regtype[])
			OR type_oid = ANY ('{numeric,bpchar}'::regtype[]) AND modifier >= 0))`

// CanEqualKeysDiffer reports whether two equal keys of table may have different text, as 1.0 and 1.00 do.
// It returns true for a type that it does not know, and false for a table without a key.
func CanEqualKeysDiffer(ctx context.Context, querier postgres.Querier, table *Table) (canDiffer bool, err error) {
	if err := querier.QueryRow(ctx, canEqualKeysDifferSQL, table.OID, table.KeyColumns).Scan(&canDiffer); err != nil {
		return false, fmt.Errorf("read the key types of %s: %w", table.Name, err)
	}
	return canDiffer, nil
}
