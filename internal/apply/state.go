package apply

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

// ChangeState moves a copy from expectedState to nextState at its applied position.
func ChangeState(ctx context.Context, querier postgres.Querier, expectedState, nextState control.State) error {
	return updatePosition(ctx, querier, expectedState, func(row *control.PositionRow) { row.State = nextState })
}

// SkipToPosition makes a copy in expectedState resume at position, without applying what precedes it.
func SkipToPosition(
	ctx context.Context, querier postgres.Querier, expectedState control.State, generation uint64,
	position change.Position,
) error {
	return updatePosition(ctx, querier, expectedState, func(row *control.PositionRow) {
		row.Generation, row.AppliedPosition = generation, position
	})
}

func updatePosition(
	ctx context.Context, querier postgres.Querier, expectedState control.State, modify func(*control.PositionRow),
) error {
	// The lock waits for a commit that a stopped pipeline had already sent.
	if _, err := querier.Exec(ctx, "SELECT FROM lagproof.position FOR SHARE"); err != nil {
		return err
	}
	row, err := control.ReadPosition(ctx, querier)
	if err != nil {
		return err
	}
	row.PreviousPosition, row.IsCheckpoint = row.AppliedPosition, false
	modify(&row)
	return control.SwapPosition(ctx, querier, expectedState, row)
}

// ExpectPosition makes the next transaction follow position, which begins a generation at the state that the copy has.
// lagproof.position enters that generation with the transaction.
func (p *Pipeline) ExpectPosition(position change.Position) { p.nextPosition = position }
