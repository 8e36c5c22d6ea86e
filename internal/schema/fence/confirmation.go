package fence

import (
	"context"
	_ "embed"
	"fmt"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed confirmation.sql
var confirmationSQL string

// IsStartConfirmed is false while an open fence delays or refuses writes without an epoch, after its server started.
func IsStartConfirmed(ctx context.Context, querier postgres.Querier) (isConfirmed bool, err error) {
	const sql = `
		SELECT pg_sequence_last_value('lagproof.confirmed_start') IS NOT DISTINCT FROM lagproof.get_start_time()`
	if err := querier.QueryRow(ctx, sql).Scan(&isConfirmed); err != nil {
		return false, fmt.Errorf("read lagproof.confirmed_start: %w", err)
	}
	return isConfirmed, nil
}

// ConfirmStart makes an open fence accept writes without an epoch, or refuse them if latestEpoch exceeds its own.
func ConfirmStart(ctx context.Context, querier postgres.Querier, latestEpoch uint64) error {
	if _, err := querier.Exec(ctx, "SELECT lagproof.confirm_start($1)", latestEpoch); err != nil {
		return fmt.Errorf("compare the fence with latest epoch %d: %w", latestEpoch, err)
	}
	return nil
}
