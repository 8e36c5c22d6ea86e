package verify

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

const (
	// maxQueuedPairs bounds the checkpoints that have a verdict and await localization.
	maxQueuedPairs          = 1024
	spareConnectionCount    = 6
	spareConnectionInterval = time.Minute
)

// replicaComparer compares each checkpoint of one replica with that of the primary.
type replicaComparer struct {
	verifier *Verifier
	agent    config.Node
}

// checkpointPair holds what the primary and one replica sealed at the same position.
type checkpointPair struct {
	primary, replica digest.Checkpoint
	// instanceID is that of the replica's digest index.
	instanceID uint64
	comparedAt time.Time
}

func (p *checkpointPair) isComplete() bool { return p.primary.IsComplete && p.replica.IsComplete }

func (p *checkpointPair) isResync() bool { return !p.primary.IsConsistent || !p.replica.IsConsistent }

func (p *checkpointPair) isEqual() bool {
	return p.isComplete() && p.primary.Root == p.replica.Root && p.primary.SchemaDigest == p.replica.SchemaDigest
}

// getCursor returns the cursor that follows previous once the pair has been localized.
func (p *checkpointPair) getCursor(previous ledger.Cursor) ledger.Cursor {
	cursor := ledger.Cursor{
		Position: p.primary.Position, RootDifference: p.primary.Root.Subtract(p.replica.Root),
		IsComplete: p.isComplete(), MatchPosition: previous.MatchPosition,
	}
	if p.isEqual() {
		cursor.MatchPosition = cursor.Position
	}
	if cursor.Position <= previous.UncertainPosition {
		cursor.UncertainPosition = previous.UncertainPosition
	}
	return cursor
}

// followReplica resumes at the stored cursor. Verdicts do not wait for localization, which follows through a queue.
func (c *replicaComparer) followReplica(ctx context.Context) error {
	if _, err := c.verifier.isBackupRestored.WaitUntil(ctx, func(isRestored bool) bool { return isRestored }); err != nil {
		return err
	}
	cursor, err := c.verifier.service.ledger.GetCursor(c.agent.Site)
	if err != nil {
		return err
	}
	queue := make(chan *checkpointPair, maxQueuedPairs)
	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	group.Go(func() { cancel(c.scheduleLocalizations(ctx, cursor, queue, (*localize.Comparison).Run)) })
	stream := checkpointStream{
		request: replicaRequest{Epoch: c.verifier.state.Epoch, Position: max(cursor.Position, c.verifier.getFirstPosition()) - 1},
		queue:   queue,
	}
	// The localizations continue through a break of the link, but not with another index.
	host.RunWithRetry(ctx, c.verifier.env.Logger, "read the checkpoints of "+c.agent.Site,
		c.verifier.trackError(c.agent.Site, func(ctx context.Context) error {
			err := c.receiveCheckpoints(ctx, &stream)
			if rpc.GetCode(err) != "" {
				cancel(err)
			}
			return err
		}))
	group.Wait()
	return context.Cause(ctx)
}

// checkpointStream is the progress through the checkpoints of one digest index of the replica.
type checkpointStream struct {
	// request has the last position that was queued.
	request    replicaRequest
	instanceID uint64
	queue      chan<- *checkpointPair
}

func (c *replicaComparer) receiveCheckpoints(ctx context.Context, stream *checkpointStream) error {
	return checkpointsEndpoint.Receive(ctx, c.verifier.env.Client, c.agent, stream.request, func(message []byte) error {
		var batch checkpointBatch
		if err := codec.Unmarshal(message, &batch); err != nil {
			return err
		}
		if stream.instanceID = cmp.Or(stream.instanceID, batch.InstanceID); len(batch.Checkpoints) > 0 &&
			batch.InstanceID != stream.instanceID {
			return rpc.Errorf(rpc.CodeUnavailable, "the digest index of %s was opened again", c.agent.Site)
		}
		return c.compareBatch(ctx, batch, stream)
	})
}

func (c *replicaComparer) compareBatch(ctx context.Context, batch checkpointBatch, stream *checkpointStream) error {
	c.verifier.updateCopy(c.agent.Site, func(current *copyProgress) {
		current.isCopying, current.receivedAt, current.err = batch.IsCopying, time.Now(), nil
		if len(batch.Checkpoints) > 0 {
			current.refusals = batch.Refusals
		}
	})
	for index, checkpoint := range batch.Checkpoints {
		primaryCheckpoints, err := c.verifier.service.hasher.ListCheckpoints(ctx, checkpoint.Position-1, 1)
		if err != nil {
			return err
		}
		// If the primary has released the position or never sealed it, its verdict stays pending.
		if primaryCheckpoints[0].Position != checkpoint.Position {
			c.verifier.updateCopy(c.agent.Site, func(current *copyProgress) { current.advancedAt = time.Now() })
			continue
		}
		if index == len(batch.Checkpoints)-1 {
			if err := c.alignLineages(ctx, primaryCheckpoints[0], checkpoint); err != nil {
				return err
			}
		}
		checkpoint = maskOtherLineages(primaryCheckpoints[0], checkpoint)
		if err := c.verifier.recordComparison(c.agent.Site, primaryCheckpoints[0], checkpoint); err != nil {
			return err
		}
		if primaryCheckpoints[0].IsCatalogStale || checkpoint.IsCatalogStale {
			continue
		}
		if err := host.SendValue(ctx, stream.queue, &checkpointPair{
			primary: primaryCheckpoints[0], replica: checkpoint, instanceID: batch.InstanceID, comparedAt: time.Now(),
		}); err != nil {
			return err
		}
		stream.request.Position = checkpoint.Position
	}
	return nil
}

func (p copyProgress) isInResync() bool {
	return p.checkpoint.Position > 0 && !p.checkpoint.IsConsistent
}

// finishResync reports to a replica each checkpoint at which it equals the primary, which ends a resync or a deviation.
func (c *replicaComparer) finishResync(ctx context.Context) error {
	request := replicaRequest{Epoch: c.verifier.state.Epoch}
	for {
		current, err := c.verifier.progress.WaitUntil(ctx, func(current progress) bool {
			return current.copies[c.agent.Site].cursor.MatchPosition > request.Position
		})
		if err != nil {
			return err
		}
		request.Position = current.copies[c.agent.Site].cursor.MatchPosition
		if _, err := finishResyncEndpoint.Call(ctx, c.verifier.env.Client, c.agent, request); err != nil {
			return err
		}
	}
}

// keepConnectionsOpen leaves idle connections to the replica, so that a localization spends no round trip on a
// handshake.
func (c *replicaComparer) keepConnectionsOpen(ctx context.Context) error {
	StatusEndpoint.CallAll(ctx, c.verifier.env.Client,
		slices.Repeat([]config.Node{c.agent}, spareConnectionCount), rpc.Empty{})
	return host.Sleep(ctx, spareConnectionInterval)
}
