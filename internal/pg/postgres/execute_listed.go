package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// ExecuteListed runs each statement that listSQL returns, up to the first that fails.
func ExecuteListed(ctx context.Context, conn *pgx.Conn, listSQL string, arguments ...any) error {
	rows, _ := conn.Query(ctx, listSQL, arguments...)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return err
}
