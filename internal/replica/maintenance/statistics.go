package maintenance

import (
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
)

// minAlteredPageCount is the size below which no plan depends much on the statistics of a table.
const minAlteredPageCount = 128

// alteredTablesQuery returns the xmin of its snapshot, and the tables of at least $2 pages to which a transaction from $1 on
// gave a column, an index expression or a statistics object that has no statistics. $1 is 0 for none.
const alteredTablesQuery = `
	WITH altered (table_oid) AS MATERIALIZED (
		SELECT coalesce(indrelid, attrelid) FROM (
			SELECT attrelid, attname, attnum FROM pg_attribute
			WHERE $1::oid <> 0 AND age(xmin) BETWEEN 0 AND age($1::oid::text::xid) AND attnum > 0 AND NOT attisdropped
				AND attstattarget IS DISTINCT FROM 0 OFFSET 0) AS attribute
		JOIN pg_class ON pg_class.oid = attrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
		LEFT JOIN pg_index ON indexrelid = attrelid
		WHERE coalesce(indkey[attnum - 1], 0) = 0 AND NOT EXISTS (
			SELECT FROM pg_stats WHERE (schemaname, tablename, pg_stats.attname) = (nspname, relname, attribute.attname) OFFSET 0)
		UNION
		SELECT stxrelid FROM pg_statistic_ext WHERE $1::oid <> 0 AND age(xmin) BETWEEN 0 AND age($1::oid::text::xid)
			AND NOT EXISTS (SELECT FROM pg_stats_ext WHERE statistics_name = stxname AND inherited IS NOT NULL OFFSET 0))
	SELECT pg_snapshot_xmin(pg_current_snapshot())::xid::text::oid, ARRAY(
		SELECT pg_class.oid FROM altered JOIN pg_class ON pg_class.oid = table_oid JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE relkind IN ('r', 'm') AND relpersistence = 'p' AND relpages >= $2 AND ` + catalog.UserSchemaCondition + `)`

// analyzeAlteredTables does not leave that to autovacuum. It counts only row changes, and a replica has fewer of those than
// the primary, because the applier merges them.
func (r *followerRun) analyzeAlteredTables(ctx context.Context) error {
	var oids []uint32
	err := r.pool.QueryRow(ctx, alteredTablesQuery, dialect.Adapter, r.definitionXID, minAlteredPageCount).Scan(&r.definitionXID, &oids)
	if err != nil {
		return fmt.Errorf("list the tables that DDL has left without statistics: %w", err)
	}
	for _, oid := range oids {
		r.queue.addStatement(oid, analyzeSQL)
	}
	return nil
}
