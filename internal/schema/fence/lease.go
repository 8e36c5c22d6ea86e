package fence

import (
	"context"
	_ "embed"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// LeaseDuration is how long a gateway may read a primary without another Observation. The fence itself refuses only
// writes, which need no lease.
const LeaseDuration = 2 * time.Second

//go:embed lease.sql
var leaseSQL string

// Observation is what a fence says about its copy as the primary of one epoch.
type Observation struct {
	// State has no LogEnd, and is the zero value if the database has no fence.
	State State
	// IsOpen is true if the fence accepts the epoch, or the database has no fence.
	IsOpen bool
	// MayHaveSuccessor is true if a later primary may have acknowledged writes.
	MayHaveSuccessor bool
	// IsSuperseded is true if the epoch ended without this copy's vote, so that its last commits may be lost.
	IsSuperseded bool
	// PendingAttempt is the argument of AnnounceAttempt until the fence records that attempt, and otherwise 0.
	PendingAttempt uint64
}

// WaitUntilOpen returns as soon as the fence accepts epoch and no delayed close of decidedAttempt can take effect, or
// after timeout. It waits on the server and prepares no statement, so it costs one round trip.
func WaitUntilOpen(
	ctx context.Context, querier postgres.Querier, epoch, decidedAttempt uint64, timeout time.Duration,
) (Observation, error) {
	var state State
	var isAccepted bool
	var announcedAttempt, revokedEpoch uint64
	// The first release has neither sequence.
	err := querier.QueryRow(ctx, `
		SELECT mode, epoch, attempt, phase, lagproof.wait_for_epoch($1, $2, $3),
			coalesce(pg_sequence_last_value(to_regclass('lagproof.announced_attempt')), 0),
			coalesce(pg_sequence_last_value(to_regclass('lagproof.revoked_epoch')), 0)
		FROM lagproof.fence`, pgx.QueryExecModeExec, epoch, timeout.Milliseconds(), decidedAttempt,
	).Scan(&state.Mode, &state.Epoch, &state.Attempt, &state.Phase, &isAccepted, &announcedAttempt, &revokedEpoch)
	switch postgres.GetSQLState(err) {
	case pgerrcode.InvalidSchemaName, pgerrcode.UndefinedTable, pgerrcode.UndefinedFunction:
		return Observation{IsOpen: true}, nil
	}
	if err != nil {
		return Observation{}, fmt.Errorf("wait for the fence to accept epoch %d: %w", epoch, err)
	}
	isSuperseded := revokedEpoch >= max(epoch, 1) || state.Phase == PhaseSuperseded && state.Epoch > epoch
	observation := Observation{
		State: state, IsOpen: isAccepted && !isSuperseded, IsSuperseded: isSuperseded,
		MayHaveSuccessor: isSuperseded || !isAccepted && (state.Phase == PhaseVoted || state.Epoch > epoch),
	}
	if announcedAttempt > state.Attempt {
		observation.PendingAttempt = announcedAttempt
	}
	return observation, nil
}

// AnnounceAttempt stops the renewal of leases for the gateways that take no part in attempt. LeaseDuration later, each
// of them observes the fence for every response.
func AnnounceAttempt(ctx context.Context, querier postgres.Querier, attempt uint64) error {
	_, err := querier.Exec(ctx, `
		SELECT set_config('synchronous_commit', 'on', true),
			setval('lagproof.announced_attempt', greatest($1, pg_sequence_last_value('lagproof.announced_attempt')))
		FROM (SELECT FROM lagproof.fence FOR UPDATE) AS locked`, attempt)
	if err != nil {
		return fmt.Errorf("announce attempt %d at the fence: %w", attempt, err)
	}
	return nil
}

// RevokeEpoch makes the primary of an epoch below latestEpoch refuse every further write statement and lease. Unlike
// Apply, it does not wait for the transactions that have written. With terminatesClients, the first call also ends
// those transactions and the current leases, by terminating each client session that lagproof's role may signal.
func RevokeEpoch(ctx context.Context, querier postgres.Querier, latestEpoch uint64, terminatesClients bool) error {
	err := runWithoutShortcut(ctx, querier, func() error {
		_, err := querier.Exec(ctx, "SELECT lagproof.revoke_epoch($1, $2)", latestEpoch, terminatesClients)
		return err
	})
	if err != nil {
		return fmt.Errorf("revoke the epoch of the fence: %w", err)
	}
	return nil
}
