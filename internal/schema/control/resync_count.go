package control

import (
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// AdvanceResyncCount must be called after a copy has left StateStreaming, and before its rows stop being a prefix of
// the log. A gateway discards the response to any read that it admitted at an earlier count.
func AdvanceResyncCount(ctx context.Context, querier postgres.Querier) error {
	if _, err := querier.Exec(ctx, "SELECT nextval('lagproof.resync_count')"); err != nil {
		return fmt.Errorf("advance lagproof.resync_count: %w", err)
	}
	return nil
}

// ReadResyncCount returns 0 before the first AdvanceResyncCount, also if schema lagproof is absent or outdated.
func ReadResyncCount(ctx context.Context, querier postgres.Querier) (count int64, err error) {
	const sql = "SELECT coalesce(pg_sequence_last_value(to_regclass('lagproof.resync_count')), 0)"
	if err := querier.QueryRow(ctx, sql).Scan(&count); err != nil {
		return 0, fmt.Errorf("read lagproof.resync_count: %w", err)
	}
	return count, nil
}
