package hasher

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// slotFeed is one connection of a replica's feed.
type slotFeed struct {
	*feed
	// positionRow is the last update of lagproof.position in the current transaction, or nil.
	positionRow *control.PositionRow
}

// initializeFromSlot sets no cursor if the copy has become the primary meanwhile, because the slot may
// then start after the epoch_start marker.
func (f *feed) initializeFromSlot(ctx context.Context) error {
	start, err := f.service.recreateSlot(ctx)
	if err != nil {
		return err
	}
	row, err := control.ReadPosition(ctx, f.service.pool)
	if err == nil && row.State != control.StatePrimary {
		f.index.SetCursor(digestindex.Cursor{Feed: digestindex.FeedSlot, Transaction: start})
	}
	return err
}

func (f *feed) followSlot(ctx context.Context) error {
	service, connection := f.service, &slotFeed{feed: f}
	stream := capture.NewStream(capture.Options{
		Database: service.env.GetStageDatabase(stage.Hashing), Slot: service.slotName,
		SpoolDirectory: service.spoolDirectory, After: f.cursor.Transaction,
		IsReplica: true, Stage: stage.Hashing,
	})
	follow := func(ctx context.Context) error {
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		workers.Go(func() { f.limitSlotRetention(ctx) })
		return stream.Run(ctx, func(batch []*change.Transaction) error {
			return f.handleBatch(ctx, batch, connection.handleFragment)
		})
	}
	err := f.runConfirmed(ctx, follow, func(durable digestindex.Cursor) { stream.Confirm(durable.Transaction) })
	if errors.Is(err, capture.ErrContinuity) || errors.Is(err, capture.ErrUndecodable) {
		return f.skipSlotGap(ctx, err)
	}
	return err
}

func (f *slotFeed) handleFragment(ctx context.Context, fragment *change.Transaction) error {
	// Appliers do not copy markers, so only the new primary has this one in its WAL.
	if marker := fragment.GetLastMarker(); marker != nil && marker.Kind == change.MarkerEpochStart {
		var payload change.EpochStartPayload
		if err := json.Unmarshal(marker.Payload, &payload); err != nil {
			return fmt.Errorf("%w: invalid %s marker: %w", errRebuild, marker.Kind, err)
		}
		return f.switchFeed(digestindex.Cursor{
			Feed: digestindex.FeedLog, Epoch: payload.Epoch, Generation: payload.Generation,
			Position: payload.FinalPosition,
		})
	}
	for index := range fragment.Changes {
		update := &fragment.Changes[index]
		if update.Operation == change.OperationUpdate && update.Relation.Name == control.PositionTable {
			if err := f.recordPosition(update); err != nil {
				return err
			}
		}
	}
	next := digestindex.Cursor{Feed: digestindex.FeedSlot, Position: f.cursor.Position}
	if row := f.positionRow; row != nil && !fragment.HasMore {
		next.Position, next.IsConsistent = row.AppliedPosition, row.State == control.StateStreaming
		next.IsCheckpoint = row.IsCheckpoint && (next.IsConsistent || row.State == control.StateResyncRequired)
		f.positionRow = nil
	}
	return f.applyFragment(ctx, fragment, next)
}

// recordPosition decodes an update of lagproof.position and checks that it continues the previous one.
func (f *slotFeed) recordPosition(update *change.Change) error {
	row, err := decodePositionRow(update)
	if err != nil {
		return fmt.Errorf("%w: invalid update of lagproof.position: %w", errRebuild, err)
	}
	expectedPosition := f.cursor.Position
	if f.positionRow != nil {
		expectedPosition = f.positionRow.AppliedPosition
	}
	if row.State == control.StateStreaming && expectedPosition != 0 && row.PreviousPosition != expectedPosition &&
		row.AppliedPosition != expectedPosition {
		f.service.metrics.positionGapCount.Inc()
		f.service.env.Logger.Error("lagproof.position has a gap; the next verdict covers its rows",
			"expected_position", expectedPosition, "previous_position", row.PreviousPosition,
			"applied_position", row.AppliedPosition)
	}
	f.positionRow = &row
	return nil
}

// decodePositionRow sets only the fields that the hasher uses.
func decodePositionRow(update *change.Change) (control.PositionRow, error) {
	texts := map[string]string{}
	for index, value := range update.New.AppendValues(nil) {
		texts[update.Relation.Columns[index].Name] = string(value.Data)
	}
	appliedPosition, appliedError := strconv.ParseUint(texts["applied_position"], 10, 64)
	previousPosition, previousError := strconv.ParseUint(texts["previous_position"], 10, 64)
	return control.PositionRow{
		State: control.State(texts["state"]), IsCheckpoint: texts["is_checkpoint"] == "t",
		AppliedPosition: change.Position(appliedPosition), PreviousPosition: change.Position(previousPosition),
	}, errors.Join(appliedError, previousError)
}
