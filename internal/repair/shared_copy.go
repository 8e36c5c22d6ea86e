package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// Replicas that have missed the same part of the log need the same rows. One pass lists, reads and proves them, and also writes
// each batch to the others, whose passes wait. A proven row is right for every replica, and their next passes find what remains.

const (
	// gatherTimeout is how long the first pass waits for the others.
	gatherTimeout = 2 * time.Second
	// A replica leaves if its call takes twice as long as another's and slownessTolerance, and then stays alone for soloDuration.
	slownessTolerance = 2 * time.Second
	soloDuration      = 10 * time.Minute
)

var errSpeedDiffers = errors.New("the replicas differ in speed")

// sharedCopy is the range copy of one table to several replicas.
type sharedCopy struct {
	diverged ledger.DivergedTable
	// start is where the resync of the leading replica began.
	start   change.Position
	members host.Watched[[]*member]
	// nextHash is rangeCopy.nextHash.
	nextHash atomic.Uint32
	// ctx ends with the copy.
	ctx context.Context
}

// member is a pass that waits while another writes to its replica.
type member struct {
	*pass
	repairedCount atomic.Int64
	ctx           context.Context
	leave         context.CancelCauseFunc
}

// isSimilar reports whether a replica would receive few rows that it already has.
func (c *sharedCopy) isSimilar(diverged ledger.DivergedTable, start change.Position) bool {
	smaller, larger := min(c.diverged.CountKeys(), diverged.CountKeys()), max(c.diverged.CountKeys(), diverged.CountKeys())
	return 4*smaller >= 3*larger && max(c.start, start)-min(c.start, start) <= change.Position(smaller/10)
}

// shareTableRanges is copyTableRanges, together with the other replicas if possible.
func (p *pass) shareTableRanges(ctx context.Context, diverged ledger.DivergedTable, endTime time.Time) error {
	p.readStates()
	soloEnd, _ := p.targets[p.site].soloEndTime.Get()
	if !diverged.IsResync || p.request != (Request{Actor: p.env.Node.Name}) || time.Now().Before(soloEnd) ||
		!p.hasIndexedGap(ctx, diverged.Table) {
		return p.copyTableRanges(ctx, diverged, endTime)
	}
	copyCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := &sharedCopy{diverged: diverged, start: p.resyncStarts[p.site].Position, ctx: copyCtx}
	if stored, isRunning := p.sharedCopies.LoadOrStore(diverged.Table, own); isRunning {
		if running := stored.(*sharedCopy); running.isSimilar(diverged, own.start) {
			return p.joinSharedCopy(ctx, running, p.targets[p.site].getRangeCopy(diverged))
		}
		return p.copyTableRanges(ctx, diverged, endTime)
	}
	defer p.sharedCopies.Delete(diverged.Table)
	p.shared = own
	defer func() { p.shared = nil }()
	err := p.copyTableRanges(ctx, diverged, endTime)
	own.nextHash.Store(p.targets[p.site].getRangeCopy(diverged).nextHash)
	if err != nil {
		return err
	}
	return p.drainTransfers(ctx)
}

func (p *pass) joinSharedCopy(ctx context.Context, running *sharedCopy, progress *rangeCopy) error {
	if err := p.drainTransfers(ctx); err != nil {
		return err
	}
	defer stage.Enter(ctx, stage.WaitInput)()
	joined := &member{pass: p}
	joined.ctx, joined.leave = context.WithCancelCause(running.ctx)
	defer joined.leave(nil)
	running.members.Update(func(members *[]*member) { *members = append(slices.Clip(*members), joined) })
	p.env.Logger.Info("a replica receives the rows of another's resync", "site", p.site, "table", running.diverged.Table.String())
	<-joined.ctx.Done()
	p.result.RepairedCount += joined.repairedCount.Load()
	if cause := context.Cause(joined.ctx); running.ctx.Err() == nil {
		p.env.Logger.Info("a replica continues its resync alone", "site", p.site, "reason", cause.Error())
		p.targets[p.site].soloEndTime.Update(func(endTime *time.Time) { *endTime = time.Now().Add(soloDuration) })
	} else {
		progress.nextHash = running.nextHash.Load()
	}
	return ctx.Err()
}

// gatherMembers waits briefly for the replicas that are likely to join.
func (p *pass) gatherMembers(ctx context.Context) {
	if p.shared == nil {
		return
	}
	expectedCount := 0
	for site, state := range p.policy.replicas {
		if soloEnd, _ := p.targets[site].soloEndTime.Get(); site != p.site && state.IsInResync && time.Now().After(soloEnd) {
			expectedCount++
		}
	}
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	_, _ = p.shared.members.WaitUntil(ctx, func(members []*member) bool { return len(members) >= expectedCount })
}

// listMembers returns the other recipients of parts.
func (p *pass) listMembers(parts batch) []*member {
	if p.shared == nil || len(parts) != 1 || parts[0].Table != p.shared.diverged.Table || parts[0].NeedsReindex {
		return nil
	}
	members, _ := p.shared.members.Get()
	return members
}

// callWithMembers runs call for the pass, and callMember beside it for each of members. It returns the error of the former.
func callWithMembers(members []*member, call func() error, callMember func(*member) error) error {
	startTime, durations := time.Now(), make([]chan time.Duration, len(members))
	for index, other := range members {
		durations[index] = make(chan time.Duration, 1)
		go func() {
			if other.ctx.Err() == nil {
				if err := callMember(other); err != nil {
					other.leave(err)
				}
			}
			durations[index] <- time.Since(startTime)
		}()
	}
	err := call()
	duration := time.Since(startTime)
	for index, other := range members {
		timer := time.AfterFunc(time.Until(startTime.Add(2*duration+slownessTolerance)), func() { other.leave(errSpeedDiffers) })
		memberDuration := <-durations[index]
		if timer.Stop(); err == nil && duration > 2*memberDuration+slownessTolerance {
			other.leave(errSpeedDiffers)
		}
	}
	return err
}

// commitPart writes the staged batch of request, whose only part is part, to the replica of the member.
func (m *member) commitPart(request batchRequest, part tableBatch) error {
	if err := m.auditWrite(batch{&part}); err != nil {
		return err
	}
	response, err := m.commitOnPeer(m.ctx, request)
	if failure := response.Failures[part.Table]; err != nil || failure != "" {
		return cmp.Or(err, errors.New(failure))
	}
	m.repairedCount.Add(batch{&part}.countProvenItems())
	m.publishRepairedRows(batch{&part}.countProvenItems())
	return nil
}

// requireIntactTables refuses a batch that another replica's pass has planned, which knows nothing of this copy's damage.
func (s *Service) requireIntactTables(ctx context.Context, parts batch) error {
	index, err := s.hasher.WaitForIndex(ctx)
	if err != nil {
		return err
	}
	for _, part := range parts {
		if table, err := index.FindTable(part.Table); err != nil || table.DamagedCount > 0 {
			return fmt.Errorf("table %s may have storage damage", part.Table)
		}
	}
	return nil
}
