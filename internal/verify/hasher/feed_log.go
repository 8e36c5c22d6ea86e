package hasher

import (
	"context"
	"errors"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// initializeFromLog starts the index of the primary of epoch at the head of the log.
func (f *feed) initializeFromLog(ctx context.Context, epoch uint64) error {
	head, err := f.service.logClient.GetHead(ctx)
	if err != nil {
		return err
	}
	if head.Epoch > epoch {
		return fmt.Errorf("the copy is the primary of epoch %d, but the log is at epoch %d", epoch, head.Epoch)
	}
	f.service.logClient.Acknowledge(changelog.ConsumerHasher, head.Position)
	// The scrub must see every transaction before the head.
	if err := capture.WaitForOpenTransactions(ctx, f.service.pool); err != nil {
		return err
	}
	f.index.SetCursor(digestindex.Cursor{
		Feed: digestindex.FeedLog, Epoch: epoch, Generation: head.Generation, Position: head.Position,
	})
	return nil
}

func (f *feed) followLog(ctx context.Context) error {
	client := f.service.logClient
	follow := func(ctx context.Context) error {
		return client.Follow(ctx, f.cursor.Position, f.cursor.Generation, func(batch []*change.Transaction) error {
			return f.handleBatch(ctx, batch, f.handleLogFragment)
		})
	}
	err := f.runConfirmed(ctx, follow, func(durable digestindex.Cursor) {
		client.Acknowledge(changelog.ConsumerHasher, durable.Position)
	})
	if gap, isGap := errors.AsType[*changelog.ResyncError](err); isGap {
		return f.skipLogGap(ctx, gap)
	}
	return err
}

// handleLogFragment applies only the epoch of the cursor, because the other epochs are the WAL of other copies.
func (f *feed) handleLogFragment(ctx context.Context, fragment *change.Transaction) error {
	switch {
	case fragment.Epoch < f.cursor.Epoch:
		return nil
	case fragment.Epoch > f.cursor.Epoch && !f.cursor.IsFinal:
		return fmt.Errorf("%w: epoch %d began, but the index is not at a final marker", errRebuild, fragment.Epoch)
	case fragment.Epoch > f.cursor.Epoch:
		return f.switchFeed(digestindex.Cursor{
			Feed: digestindex.FeedSlot, Transaction: f.cursor.Transaction, Position: f.cursor.Position,
		})
	}
	var kind change.MarkerKind
	if marker := fragment.GetLastMarker(); marker != nil {
		kind = marker.Kind
	}
	return f.applyFragment(ctx, fragment, digestindex.Cursor{
		Feed: digestindex.FeedLog, Epoch: fragment.Epoch, Generation: fragment.Generation,
		Position:     fragment.EndPosition(),
		IsCheckpoint: kind.IsCheckpoint(), IsFinal: kind == change.MarkerFinal, IsConsistent: true,
	})
}
