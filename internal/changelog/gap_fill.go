package changelog

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
)

func (f *follower) describeGenerationEnd() string {
	return fmt.Sprintf("generation %d ended because the primary's slot could not continue it", f.after.Generation)
}

// findGapFill returns a *ResyncError that IsFilled if store has a generation that continues the follower's last transaction.
func (f *follower) findGapFill(ctx context.Context, store config.Node, description protocol.Description) error {
	index := slices.IndexFunc(description.Ranges, func(stored segment.Range) bool {
		return stored.Generation == f.after.Generation+1 && stored.After < stored.Through
	})
	if index < 0 {
		return nil
	}
	start := segment.Point{Generation: f.after.Generation + 1, Position: description.Ranges[index].After}
	var base segment.Point
	request := protocol.FollowRequest{After: start, Through: start.Position + 1}
	err := protocol.ReceiveBlocks(ctx, f.env.Client, store, request, func(block segment.Block) error {
		fragments, err := new(segment.Decoder).DecodeBlock(block)
		if err != nil {
			return err
		} else if marker := fragments[0].Changes[0].Marker; marker != nil && marker.Kind == change.MarkerGapFill {
			return json.Unmarshal(marker.Payload, &base)
		}
		return nil
	})
	if err != nil || base.Generation != f.after.Generation || base.Position != f.after.Position || f.contradicts(base) {
		return err
	}
	return &ResyncError{Generation: start.Generation, Position: start.Position, Reason: f.describeGenerationEnd(), IsFilled: true}
}

// contradicts reports whether the node has received another transaction at the position of point.
func (f *follower) contradicts(point segment.Point) bool {
	return slices.ContainsFunc([]segment.Point{f.after, f.LastReceived.GetLatest()}, func(received segment.Point) bool {
		return received.Position == point.Position && received.Cursor.XID != 0 && received.Cursor != point.Cursor
	})
}
