package catalog

import (
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// LoadMaterializedViews returns every materialized view, each after those that it reads directly or through views.
func LoadMaterializedViews(ctx context.Context, querier postgres.Querier) ([]change.TableName, error) {
	return loadMaterializedViews(ctx, querier, "true")
}

// LoadPopulatedMaterializedViews is LoadMaterializedViews without the views that are WITH NO DATA.
func LoadPopulatedMaterializedViews(ctx context.Context, querier postgres.Querier) ([]change.TableName, error) {
	return loadMaterializedViews(ctx, querier, "relispopulated")
}

func loadMaterializedViews(
	ctx context.Context, querier postgres.Querier, condition string,
) ([]change.TableName, error) {
	// A view reads strictly more relations, transitively, than any view that it reads.
	names, err := loadNames(ctx, querier, `
		WITH RECURSIVE dependency (view_oid, relation_oid) AS (
			SELECT oid, oid FROM pg_class WHERE relkind = 'm' AND `+condition+`
			UNION
			SELECT view_oid, refobjid FROM dependency
			JOIN pg_rewrite ON ev_class = relation_oid
			JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid AND refclassid = 'pg_class'::regclass)
		SELECT nspname, relname
		FROM dependency JOIN pg_class ON pg_class.oid = view_oid JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE `+UserSchemaCondition+`
		GROUP BY nspname, relname ORDER BY count(*), nspname, relname`)
	if err != nil {
		return nil, fmt.Errorf("list materialized views: %w", err)
	}
	return names, nil
}
