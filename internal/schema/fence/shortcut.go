package fence

import (
	"context"
	_ "embed"
	"fmt"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// shortcutEnabledState is the SQLSTATE of lagproof.require_no_shortcut.
const shortcutEnabledState = "LP002"

//go:embed shortcut.sql
var shortcutSQL string

// RefreshShortcut compiles the state of an open, confirmed fence into its trigger, which then reads no sequence.
// It must be repeated about once a second. Without it, the fence admits the same writes at a higher cost.
// guardsDirectCommits is schema.guard_direct_commits.
func RefreshShortcut(ctx context.Context, querier postgres.Querier, guardsDirectCommits bool) error {
	if _, err := querier.Exec(ctx, "SELECT lagproof.refresh_shortcut($1)", guardsDirectCommits); err != nil {
		return fmt.Errorf("refresh the shortcut of the fence's trigger: %w", err)
	}
	return nil
}

// DisableShortcut undoes RefreshShortcut, and waits for no writer. Apply and RevokeEpoch call it when they need to, so
// an earlier call only saves their first try.
func DisableShortcut(ctx context.Context, querier postgres.Querier) error {
	if _, err := querier.Exec(ctx, "SELECT lagproof.disable_shortcut()"); err != nil {
		return fmt.Errorf("disable the shortcut of the fence's trigger: %w", err)
	}
	return nil
}

// runWithoutShortcut runs transaction, and repeats it after DisableShortcut if it fails because of the shortcut.
func runWithoutShortcut(ctx context.Context, querier postgres.Querier, transaction func() error) error {
	for {
		if err := transaction(); postgres.GetSQLState(err) != shortcutEnabledState {
			return err
		}
		if err := DisableShortcut(ctx, querier); err != nil {
			return err
		}
	}
}
