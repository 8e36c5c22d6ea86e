package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/version"
)

// State is the value of lagproof.position.state.
type State string

// States. The public column position is NULL in every state except StateStreaming, and while PositionRow.HasDeviated.
const (
	StatePrimary        State = "primary"
	StateCopying        State = "copying"
	StateStreaming      State = "streaming"
	StateResyncRequired State = "resync_required"
)

// StateMaxAge is how long an observation of StateStreaming admits reads at a gateway.
// WithdrawalDelay is how long a copy that has left that state keeps its rows, so that those reads end first.
// Safety rests on lagproof.resync_count, except with a gateway of the first release.
const (
	StateMaxAge     = 100 * time.Millisecond
	WithdrawalDelay = 5 * StateMaxAge
)

// ErrNotInstalled reports a database without the control tables.
var ErrNotInstalled = errors.New("table lagproof.position does not exist")

// ErrPositionConflict reports that lagproof.position did not hold the expected values.
var ErrPositionConflict = errors.New("lagproof.position was changed by another session")

// PositionRow is the single row of lagproof.position.
type PositionRow struct {
	State State
	// AppliedPosition is where the applier resumes. The rows equal the primary's at it only in StateStreaming.
	AppliedPosition change.Position
	// PreviousPosition is AppliedPosition before the last update; hashers check the chain for gaps.
	PreviousPosition change.Position
	Generation       uint64
	Epoch            uint64
	// IsCheckpoint is true if the last update ended at a marker whose kind IsCheckpoint.
	IsCheckpoint bool
	// CommitTime is the primary's commit time of the transaction at AppliedPosition.
	CommitTime time.Time
	// HasDeviated is true for a streaming copy with a Deviation or a failed statement. SwapPosition ignores it.
	HasDeviated bool
}

// IsPositionChange reports whether row is a change of lagproof.position, which takes no position in the log.
func IsPositionChange(row change.Change) bool {
	return row.Relation != nil && row.Relation.Name == PositionTable
}

// ReadPosition returns the row, or ErrNotInstalled.
func ReadPosition(ctx context.Context, querier postgres.Querier) (PositionRow, error) {
	var row PositionRow
	var commitTime *time.Time
	var storedVersion int
	// Services poll for the installation, and a failing query would fill the server's log.
	var isInstalled bool
	if err := querier.QueryRow(
		ctx, "SELECT to_regclass('lagproof.format') IS NOT NULL",
	).Scan(&isInstalled); err != nil || !isInstalled {
		return row, cmp.Or(err, ErrNotInstalled)
	}
	err := querier.QueryRow(ctx, `
		SELECT state, applied_position, previous_position, generation, epoch, is_checkpoint, commit_time, version,
			state = 'streaming' AND position IS NULL
		FROM lagproof.position, lagproof.format`,
	).Scan(&row.State, &row.AppliedPosition, &row.PreviousPosition, &row.Generation, &row.Epoch, &row.IsCheckpoint,
		&commitTime, &storedVersion, &row.HasDeviated)
	switch {
	case postgres.GetSQLState(err) == pgerrcode.UndefinedTable:
		return row, ErrNotInstalled
	case errors.Is(err, pgx.ErrNoRows):
		return row, fmt.Errorf("read lagproof.position: %w; %s", err, postgres.SchemaOnlyRestoreRemedy)
	case err != nil:
		return row, fmt.Errorf("read lagproof.position: %w", err)
	case storedVersion != formatVersion:
		return row, version.NewFormatError("schema lagproof", storedVersion, formatVersion)
	case commitTime != nil:
		row.CommitTime = *commitTime
	}
	return row, nil
}

// SwapPosition replaces the row with next if its state is expectedState and its applied position is
// next.PreviousPosition. Otherwise it returns ErrPositionConflict.
func SwapPosition(ctx context.Context, querier postgres.Querier, expectedState State, next PositionRow) error {
	tag, err := querier.Exec(ctx, `
		UPDATE lagproof.position
		SET state = $2, position = CASE WHEN $2 = 'streaming' THEN $3::bigint END, applied_position = $3,
			previous_position = $4, generation = $5, epoch = $6, is_checkpoint = $7, commit_time = $8
		WHERE state = $1 AND applied_position = $4`,
		expectedState, next.State, next.AppliedPosition, next.PreviousPosition, next.Generation, next.Epoch,
		next.IsCheckpoint, next.CommitTime)
	if err == nil && tag.RowsAffected() != 1 {
		err = ErrPositionConflict
	}
	if err != nil {
		return fmt.Errorf("advance from position %d (%s) to %d (%s): %w",
			next.PreviousPosition, expectedState, next.AppliedPosition, next.State, err)
	}
	return nil
}
