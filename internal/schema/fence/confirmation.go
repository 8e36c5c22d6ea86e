package fence

import (
	"context"
	_ "embed"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed confirmation.sql
var confirmationSQL string

// queryConfirmation evaluates condition. It returns valueIfAbsent for a schema that its agent has not upgraded yet.
func queryConfirmation(
	ctx context.Context, querier postgres.Querier, valueIfAbsent bool, condition string, arguments ...any,
) (result bool, err error) {
	err = querier.QueryRow(ctx, "SELECT to_regclass('lagproof.confirmed_run') IS NOT NULL").Scan(&result)
	if err == nil && !result {
		return valueIfAbsent, nil
	} else if err == nil {
		err = querier.QueryRow(ctx, "SELECT ("+condition+") IS TRUE", arguments...).Scan(&result)
	}
	if err != nil {
		return false, fmt.Errorf("read lagproof.confirmed_run: %w", err)
	}
	return result, nil
}

// IsStartConfirmed is false while an open fence delays every write, after its server started.
func IsStartConfirmed(ctx context.Context, querier postgres.Querier) (bool, error) {
	return queryConfirmation(ctx, querier, true,
		"pg_sequence_last_value('lagproof.confirmed_run') = lagproof.get_run_id()")
}

// IsAcceptingWrites reports whether the fence is open and the start of its server is confirmed.
func IsAcceptingWrites(ctx context.Context, querier postgres.Querier) (bool, error) {
	return queryConfirmation(ctx, querier, true, `pg_sequence_last_value('lagproof.confirmed_run') = lagproof.get_run_id()
		AND (SELECT mode = 'open' FROM lagproof.fence)`)
}

// HasAdmittedNoWriteAfterRun reports whether the run of the server that began at startTime is the last one in which
// the fence can have admitted a client's write.
func HasAdmittedNoWriteAfterRun(ctx context.Context, querier postgres.Querier, startTime time.Time) (bool, error) {
	return queryConfirmation(ctx, querier, false, `
		SELECT pg_sequence_last_value('lagproof.confirmed_run') = run_id
			AND coalesce(pg_sequence_last_value('lagproof.bypass_run') = run_id, true)
		FROM (SELECT lagproof.get_run_id() - lagproof.get_start_time() + lagproof.convert_to_microseconds($1)) AS run (run_id)`,
		startTime)
}

// ConfirmStart makes an open fence accept writes until its server stops.
func ConfirmStart(ctx context.Context, querier postgres.Querier) error {
	if _, err := querier.Exec(ctx, "SELECT lagproof.confirm_start()"); err != nil {
		return fmt.Errorf("confirm the start of the server: %w", err)
	}
	return nil
}
