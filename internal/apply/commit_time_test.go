package apply_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestOldTimeOfAReplicationOriginIsNotTakenForLag(t *testing.T) {
	t.Parallel()
	replica, checkpointTime := newTarget(t), time.Date(2026, 1, 1, 12, 0, 0, 0, time.UTC)
	connection := pgtest.Connect(t, replica.options.Database.DSN)
	checkpoint := change.Change{Operation: change.OperationMarker, Marker: &change.Marker{Kind: change.MarkerCheckpoint}}
	var storedOffsets []time.Duration
	require.NoError(t, apply.Run(t.Context(), replica.options, func(ctx context.Context, pipeline *apply.Pipeline) error {
		for index, step := range []struct {
			change change.Change
			offset time.Duration
		}{
			{checkpoint, 0}, {insertItem("1", "a"), -time.Hour}, {insertItem("2", "b"), -time.Millisecond},
			// The primary's clock is set back.
			{checkpoint, -time.Hour}, {insertItem("3", "c"), -time.Hour + time.Second},
		} {
			err := pipeline.Append(&change.Transaction{
				StartPosition: change.Position(index), CommitTime: checkpointTime.Add(step.offset), Changes: []change.Change{step.change},
			})
			if err := cmp.Or(err, pipeline.Drain()); err != nil {
				return err
			}
			row, err := control.ReadPosition(ctx, connection)
			if err != nil {
				return err
			}
			storedOffsets = append(storedOffsets, row.CommitTime.Sub(checkpointTime))
		}
		return nil
	}))
	require.Equal(t, []time.Duration{0, -time.Microsecond, -time.Millisecond, -time.Hour, -time.Hour + time.Second}, storedOffsets)
}
