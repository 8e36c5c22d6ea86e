package hasher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

const demotionPollInterval = time.Second

var errDemoted = errors.New("the copy has become a replica")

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
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return f.waitForDemotion(ctx) })
		group.Go(func() error {
			return client.Follow(ctx, f.cursor.Position, f.cursor.Generation, func(batch []*change.Transaction) error {
				return f.handleBatch(ctx, batch, f.handleLogFragment)
			})
		})
		return group.Wait()
	}
	err := f.runConfirmed(ctx, follow, func(durable digestindex.Cursor) {
		client.Acknowledge(changelog.ConsumerHasher, durable.Position)
	})
	if gap, isGap := errors.AsType[*changelog.ResyncError](err); isGap {
		return f.skipLogGap(ctx, gap)
	}
	if errors.Is(err, errDemoted) {
		return f.switchToSlot()
	}
	return err
}

// waitForDemotion returns errDemoted once the copy is a replica at the final marker of the index. The log shows that
// only with a change of the next primary, which may be lost before it has written one.
func (f *feed) waitForDemotion(ctx context.Context) error {
	for host.Sleep(ctx, demotionPollInterval) == nil {
		if cursor := f.index.GetCursor(); cursor.IsFinal {
			// After an error the row is read again.
			row, err := control.ReadPosition(ctx, f.service.pool)
			if err == nil && row.State == control.StateStreaming && row.AppliedPosition == cursor.Position {
				return errDemoted
			}
		}
	}
	return ctx.Err()
}

func (f *feed) switchToSlot() error {
	return f.switchFeed(digestindex.Cursor{
		Feed: digestindex.FeedSlot, Transaction: f.cursor.Transaction, Position: f.cursor.Position,
	})
}

// handleLogFragment applies only the epoch of the cursor, because the other epochs are the WAL of other copies.
func (f *feed) handleLogFragment(ctx context.Context, fragment *change.Transaction) error {
	switch {
	case fragment.Epoch < f.cursor.Epoch:
		return nil
	case fragment.Epoch > f.cursor.Epoch && !f.cursor.IsFinal:
		return fmt.Errorf("%w: epoch %d began, but the index is not at a final marker", errRebuild, fragment.Epoch)
	case fragment.Epoch > f.cursor.Epoch:
		return f.switchToSlot()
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
