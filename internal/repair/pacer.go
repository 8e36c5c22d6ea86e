package repair

import (
	"cmp"
	"context"
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/platform/throttle"
)

// permitEndpoint sends one message once the caller may run a large repair. The permit ends with the call.
const permitEndpoint rpc.StreamEndpoint[rpc.Empty] = "/repair/permit"

const (
	// Between these bounds, a batch has as many rows as can be written in targetWriteDuration.
	minBatchRows        = 2000
	maxBatchRows        = 20000
	targetWriteDuration = 400 * time.Millisecond
	// resyncBatchRows applies instead to a copy that serves no reads.
	resyncBatchRows = 10000
	// maxRangeBatchRows is the upper bound in a range copy, and rangeLagTolerance its lagTolerance. Its batches wait for
	// each other on the replica.
	maxRangeBatchRows = 1 << 15
	rangeLagTolerance = maxTransfers * targetWriteDuration
	// A delay above the tolerance, over the lowest of the pass, causes a pause of backoffFactor times that excess.
	lagTolerance           = 250 * time.Millisecond
	commitLatencyTolerance = 10 * time.Millisecond
	lagBackoffFactor       = 2
	commitBackoffFactor    = 20
	maxPause               = 10 * time.Second
	// rowLookupCost is the bytes of a sequential read that cost the primary as much as the lookup of one key.
	rowLookupCost = 256
	// maxPermitDuration is how long a repair keeps its permit before it queues behind the others again.
	maxPermitDuration = 30 * time.Second
)

// pacer sizes and delays the batches of one pass.
type pacer struct {
	env      *host.Environment
	limiter  *throttle.Limiter
	governor *throttle.Governor

	// isResync is true while the target serves no reads. Only the primary's load then limits the pace.
	isResync    bool
	isRangeCopy bool

	batchRows                   int
	lastReadRows, lastReadBytes int
	nextBatchTime               time.Time
	minLag, minCommitLatency    time.Duration
	cancelPermit                context.CancelFunc
	permitTime                  time.Time
}

// batchCost is what one batch measured.
type batchCost struct {
	rowCount int
	// writeDuration is how long the batch blocked other writers of the target.
	writeDuration time.Duration
	// preparationDuration is the time before the marker, in which the applier ran.
	preparationDuration time.Duration
	// lag is how long the marker took to reach the replica, and commitLatency how long to commit on the primary.
	lag, commitLatency time.Duration
}

func (p *pacer) getBatchRows() int {
	switch {
	case p.isResync && p.isRangeCopy:
		return maxRangeBatchRows
	case p.isResync:
		return resyncBatchRows
	default:
		return p.batchRows
	}
}

func (p *pacer) getReadLimits() readLimits {
	switch {
	case p.isRangeCopy:
		return rangeReads
	case p.isResync:
		return urgentReads
	default:
		return backgroundReads
	}
}

// beginRangeCopy skips the smallest batches, whose round trips would take longer than their writes.
func (p *pacer) beginRangeCopy() {
	p.isRangeCopy, p.batchRows = true, max(p.batchRows, resyncBatchRows)
}

// isPipelined reports whether batches overlap.
func (p *pacer) isPipelined() bool { return p.isResync || p.isRangeCopy }

// recordRead makes the next batch wait for the rate limits of this one.
func (p *pacer) recordRead(parts batch) {
	p.lastReadRows, p.lastReadBytes = parts.countItems(), parts.countBytes()
}

func (p *pacer) recordWrite(cost batchCost) {
	if p.isResync {
		return
	}
	if p.nextBatchTime.IsZero() {
		p.minLag, p.minCommitLatency = cost.lag, cost.commitLatency
	}
	p.minLag, p.minCommitLatency = min(p.minLag, cost.lag), min(p.minCommitLatency, cost.commitLatency)
	maxRows, pause, tolerance := maxBatchRows, max(0, cost.writeDuration/2-cost.preparationDuration), lagTolerance
	if p.isRangeCopy {
		maxRows, pause, tolerance = maxRangeBatchRows, 0, rangeLagTolerance
	}
	if cost.rowCount >= minBatchRows {
		p.batchRows = min(max(cost.rowCount*int(targetWriteDuration)/int(cost.writeDuration+1), minBatchRows), maxRows)
	}
	pause += lagBackoffFactor*max(0, cost.lag-p.minLag-tolerance) +
		commitBackoffFactor*max(0, cost.commitLatency-p.minCommitLatency-commitLatencyTolerance)
	p.nextBatchTime = time.Now().Add(min(pause, maxPause))
}

func (p *pacer) waitForNextBatch(ctx context.Context, isLarge bool) error {
	defer stage.Enter(ctx, stage.WaitPacing)()
	err := cmp.Or(p.limiter.WaitForBytes(ctx, p.lastReadBytes), host.Sleep(ctx, time.Until(p.nextBatchTime)))
	if err == nil && isLarge {
		err = p.governor.WaitForBytes(ctx, p.lastReadBytes+rowLookupCost*p.lastReadRows)
	}
	p.lastReadRows, p.lastReadBytes = 0, 0
	if err != nil {
		return err
	}
	// A resync takes the place of a copy, and copies do not queue either.
	if isLarge && !p.isResync && time.Since(p.permitTime) > maxPermitDuration {
		p.releasePermit()
		p.acquirePermit(ctx)
	}
	return p.env.WaitUntilResumed(ctx)
}

// acquirePermit asks the agent of the first shard in this site. If that agent is down, the repair
// proceeds without a permit, because no single node may stop the migration.
func (p *pacer) acquirePermit(ctx context.Context) {
	arbiter, _ := p.env.Config.FindAgent(p.env.Config.Shards[0].Name, p.env.Node.Site)
	ctx, p.cancelPermit = context.WithCancel(ctx)
	waitCtx, endWait := context.WithCancel(ctx)
	go func() {
		defer endWait()
		_ = permitEndpoint.Receive(ctx, p.env.Client, arbiter, rpc.Empty{}, func([]byte) error {
			endWait()
			return nil
		})
	}()
	<-waitCtx.Done()
	p.permitTime = time.Now()
}

func (p *pacer) releasePermit() {
	if p.cancelPermit != nil {
		p.cancelPermit()
	}
}

func (s *Service) grantPermit(ctx context.Context, _ rpc.Empty, send func([]byte) error) error {
	if err := host.SendValue(ctx, s.permits, struct{}{}); err != nil {
		return err
	}
	defer func() { <-s.permits }()
	if err := send(nil); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
