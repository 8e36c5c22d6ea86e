package backfill

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/platform/host"
)

// admissionInterval is the time in which a read that uses up the rate waits for it at least once.
const admissionInterval = 50 * time.Millisecond

type rateGovernor interface {
	GetRate() int64
	WaitForBytes(ctx context.Context, byteCount int) error
}

// readPacer runs the donor's reads at the governor's rate, and as few at a time as use that rate. Reads that
// shared it would all hold their snapshots for longer, which keeps the primary from pruning its hot rows.
type readPacer struct {
	governor rateGovernor
	// admission orders the reads that have yet to start.
	admission *semaphore.Weighted
	// startingCount is the number of running reads that have yet to produce their first block.
	runningCount, startingCount host.Watched[int]
	// waitingCount is the number of reads that are inside the governor.
	// hasWaited is set when a read leaves the governor after a delay.
	waitingCount atomic.Int32
	hasWaited    atomic.Bool
}

func newReadPacer(governor rateGovernor) *readPacer {
	return &readPacer{governor: governor, admission: semaphore.NewWeighted(1)}
}

// runRead calls read once no running read is limited by the rate. A read that waits for its target is not.
// read calls waitForBytes before it sends each block.
func (p *readPacer) runRead(ctx context.Context, read func(waitForBytes func(byteCount int) error) error) error {
	if err := p.admitRead(ctx); err != nil {
		return err
	}
	defer p.runningCount.Update(func(count *int) { *count-- })
	endStartup := sync.OnceFunc(func() { p.startingCount.Update(func(count *int) { *count-- }) })
	defer endStartup()
	return read(func(byteCount int) error {
		defer endStartup()
		return p.waitForBytes(ctx, byteCount)
	})
}

func (p *readPacer) admitRead(ctx context.Context) error {
	if err := p.admission.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.admission.Release(1)
	for p.governor.GetRate() > 0 && ctx.Err() == nil {
		_, _ = p.startingCount.WaitUntil(ctx, func(count int) bool { return count == 0 })
		if hasWaited := p.hasWaited.Swap(false); !hasWaited && p.waitingCount.Load() == 0 {
			break
		}
		waitCtx, cancel := context.WithTimeout(ctx, admissionInterval)
		_, _ = p.runningCount.WaitUntil(waitCtx, func(count int) bool { return count == 0 })
		cancel()
	}
	if err := p.governor.WaitForBytes(ctx, 0); err != nil {
		return err
	}
	p.startingCount.Update(func(count *int) { *count++ })
	p.runningCount.Update(func(count *int) { *count++ })
	return nil
}

func (p *readPacer) waitForBytes(ctx context.Context, byteCount int) error {
	if byteCount == 0 {
		return nil
	}
	startTime := time.Now()
	p.waitingCount.Add(1)
	defer p.waitingCount.Add(-1)
	err := p.governor.WaitForBytes(ctx, byteCount)
	if time.Since(startTime) > admissionInterval/250 {
		p.hasWaited.Store(true)
	}
	return err
}
