package reconcile

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const retryIndexSQL = `
	WITH failure AS (DELETE FROM lagproof.ddl_failure WHERE id = $1 RETURNING payload)
	SELECT lagproof.execute_captured_statement(payload) FROM failure`

// RetryOversizedIndex builds an index again whose entries were too large only with this replica's compression. If that
// fails too, the statement is left to the operator.
func RetryOversizedIndex(ctx context.Context, logger *slog.Logger, connection *pgx.Conn) error {
	var failureID *int64
	err := connection.QueryRow(ctx, "SELECT lagproof.recompress_for_failed_index()").Scan(&failureID)
	if err == nil && failureID != nil {
		_, err = connection.Exec(ctx, "SELECT lagproof.wait_for_older_snapshots()")
	}
	if err == nil && failureID != nil {
		_, err = connection.Exec(ctx, retryIndexSQL, *failureID)
	}
	if err == nil {
		return nil
	}
	if postgres.GetSQLState(err) == "" {
		return fmt.Errorf("retry an index with pglz: %w", err)
	}
	logger.Warn("cannot retry an index with pglz", "error", postgres.RedactError(err))
	return nil
}
