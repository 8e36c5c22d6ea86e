package postdata

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
)

// RefreshStaleViews refreshes the materialized views of lagproof.stale_view, each after those that it reads.
func RefreshStaleViews(ctx context.Context, logger *slog.Logger, connection *pgx.Conn) error {
	if names, err := ListStaleViews(ctx, connection); err != nil || len(names) == 0 {
		return err
	}
	views, err := catalog.LoadMaterializedViews(ctx, connection)
	if err != nil {
		return err
	}
	var dueTime time.Time
	if err := connection.QueryRow(ctx, "SELECT now()").Scan(&dueTime); err != nil {
		return err
	}
	for _, view := range views {
		var sqlState *string
		err := connection.QueryRow(
			ctx, "SELECT lagproof.refresh_stale_view($1::text::regclass, $2)", view.SQL(), dueTime,
		).Scan(&sqlState)
		if err != nil {
			return fmt.Errorf("refresh materialized view %s: %w", view, err)
		} else if sqlState != nil {
			logger.Warn("materialized view was not refreshed", "view", view.String(), "sqlstate", *sqlState)
		}
	}
	return nil
}

// ListStaleViews returns the materialized views of lagproof.stale_view.
func ListStaleViews(ctx context.Context, connection *pgx.Conn) ([]string, error) {
	rows, _ := connection.Query(
		ctx,
		"SELECT oid::regclass::text FROM pg_class WHERE oid IN (SELECT view_oid FROM lagproof.stale_view) ORDER BY 1",
	)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("read lagproof.stale_view: %w", err)
	}
	return names, nil
}
