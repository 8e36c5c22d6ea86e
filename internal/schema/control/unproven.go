package control

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// UnprovenTable counts the rows of one table that this copy has replaced without a proof that the application wrote them.
type UnprovenTable struct {
	Name     change.TableName
	RowCount int64
	LatestAt time.Time
}

// ListUnprovenTables summarizes lagproof.unproven_rows, in the order of the names.
func ListUnprovenTables(ctx context.Context, querier postgres.Querier) ([]UnprovenTable, error) {
	rows, _ := querier.Query(ctx, `
		SELECT table_schema, table_name, sum(row_count)::bigint, max(created_at) FROM lagproof.unproven_rows GROUP BY 1, 2 ORDER BY 1, 2`)
	tables, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (table UnprovenTable, err error) {
		err = row.Scan(&table.Name.Schema, &table.Name.Table, &table.RowCount, &table.LatestAt)
		return table, err
	})
	if err != nil {
		return nil, fmt.Errorf("read lagproof.unproven_rows: %w", err)
	}
	return tables, nil
}
