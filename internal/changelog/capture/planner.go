package capture

import (
	"context"
	"errors"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// maxDecoderCount bounds the readers that decode at one time, and maxReaderCount includes those that have finished.
	maxDecoderCount = 6
	maxReaderCount  = 10
	// maxRereadDistance bounds the WAL that a copy reads before its stretch, and thus the duration of an advance.
	maxRereadDistance = 8 << 30
	// skipSpeedup is how much faster a walsender reads the WAL before its stretch than that within it.
	skipSpeedup = 3
	// A stretch is at most the divided part of a backlog over growthDivisor. While stretches grow, the decoder waits for
	// one reader for that fraction of the WAL.
	growthDivisor = 12
	// maxGrowthFactor times the smallest stretch makes the cost of a new connection small. A longer one delays its
	// first output, which follows its whole SQL call.
	maxGrowthFactor = 2
	// maxBatchTransactionAge is the age of an open transaction at which SQL batches cost as much as a walsender.
	maxBatchTransactionAge = 1500 * time.Millisecond
	// maxExpediteRate is the rate of calls of Stream.Expedite, per second, at which they do.
	maxExpediteRate = 10
	// A server is sampled quietPollFactor times less often while it writes less than quietWALSize bytes.
	quietPollFactor, quietWALSize = 5, 64 << 10
)

// errNoGain reports a copy that would spend too much of its time on the WAL of transactions that are open at its start.
var errNoGain = errors.New("a copy of the slot would read too much WAL again")

// planner appends readers to a chain. A failure only leaves the chain as it is.
type planner struct {
	*chain
	history       sampleHistory
	restartPoints chan struct{}
	// restartPointSample is that of the last request of a restart point.
	restartPointSample serverSample

	nextCopyTime, nextBatchTime, lastBehindTime time.Time
	// backlogStartLSN is where the decoder last kept up.
	backlogStartLSN change.LSN
	// rereadDistance is that of the last copy.
	rereadDistance uint64
	// pinnedLSN is a restart_lsn that an open transaction held to the end of the WAL. No copy gains until it has moved.
	pinnedLSN change.LSN
	// returning is the permanent slot's walsender while it catches up with the head.
	returning *reader
}

func (p *planner) run(ctx context.Context) {
	defer p.cancelReturn()
	for delay := time.Duration(0); host.Sleep(ctx, delay) == nil; {
		delay = p.tuning.pollInterval
		readers := p.listReaders()
		if p.isQuiet(readers) {
			continue
		}
		current, err := p.server.readSample(ctx, readers[len(readers)-1].slot)
		if err != nil {
			continue
		}
		current.expediteCount = p.expediteCount.Load()
		p.history.addSample(current)
		p.mayDelay.Store(p.toleratesDelay(current, p.tuning.minBatchRate))
		if p.planReaders(ctx, readers, current) {
			delay = 0
		}
	}
}

// isQuiet reports whether the permanent slot's walsender has had too little to send for a new sample to be worth a query.
func (p *planner) isQuiet(readers []*reader) bool {
	if len(p.history) == 0 || len(readers) > 1 || readers[0].kind != permanentWalSender || p.isBehind.Load() {
		return false
	}
	last := p.history.findSample(0)
	return time.Since(last.time) < quietPollFactor*p.tuning.pollInterval && readers[0].getFrontLSN() < last.flushedLSN+quietWALSize
}

// planReaders reports whether it appended a walsender for a backlog.
func (p *planner) planReaders(ctx context.Context, readers []*reader, current serverSample) bool {
	tail, oldLSN := readers[len(readers)-1], p.history.findSample(p.tuning.minLag).flushedLSN
	isBehind := func(lsn change.LSN) bool {
		return lsn < oldLSN && uint64(current.flushedLSN-lsn) >= p.tuning.minStretchSize
	}
	p.isBehind.Store(isBehind(change.LSN(p.decodedLSN.Load())))
	if p.isBehind.Load() {
		p.lastBehindTime = current.time
	} else {
		p.backlogStartLSN = change.LSN(p.decodedLSN.Load())
	}
	p.requestRestartPoint(tail, current)
	mayCopy := current.freeSlotCount > reservedSlotCount && current.time.After(p.nextCopyTime)
	switch {
	case tail.isStopped.Load():
	case len(readers) == 1 && tail.kind == copyBatches && p.shouldEndBatches(tail, current):
		p.nextBatchTime = current.time.Add(p.tuning.batchRetryDelay)
		p.continueReturn(ctx, tail)
	case len(readers) == 1 && p.isSpooling.Load():
		p.cancelReturn()
	case isBehind(tail.getFrontLSN()):
		p.cancelReturn()
		return mayCopy && current.freeSenderCount > reservedSlotCount && needsMoreDecoders(readers) &&
			p.appendStretch(ctx, tail, current)
	case len(readers) > 1 || tail.kind == copyBatches:
	case p.returning == nil && mayCopy && current.time.After(p.nextBatchTime) &&
		p.suitsBatches(current, p.tuning.minLag, p.tuning.minBatchRate):
		p.appendBatchReader(ctx, tail)
	case tail.kind == copyWalSender && current.time.Sub(p.lastBehindTime) >= p.tuning.returnDelay:
		p.continueReturn(ctx, tail)
	}
	return false
}

func (p *planner) shouldEndBatches(head *reader, current serverSample) bool {
	return p.returning != nil || head.isInefficient.Load() ||
		!p.suitsBatches(current, maxBatchTransactionAge, p.tuning.minBatchRate/2)
}

func (p *planner) requestRestartPoint(tail *reader, current serverSample) {
	previous := p.restartPointSample
	isDistant := uint64(current.flushedLSN-previous.flushedLSN) >= p.tuning.restartPointDistance
	// A reader that starts after a restart or a failover delivers nothing until it has read the WAL from restartLSN again.
	// That includes a large transaction which has ended, until a later point has been confirmed.
	shortensRestart := uint64(current.flushedLSN-current.restartLSN)/2 >= p.tuning.restartPointDistance &&
		(isDistant || current.oldestXID != previous.oldestXID) && (p.options.IsReplica || current.maySilenceLog) &&
		current.time.Sub(previous.time) >= p.tuning.slotAdvanceInterval
	if previous.flushedLSN == 0 {
		p.restartPointSample = current
	} else if tail.kind == copyBatches || shortensRestart || isDistant && (p.options.IsReplica || p.isBehind.Load()) ||
		p.options.IsReplica && p.ddlCount.Load() >= restartPointDDLCount {
		p.restartPointSample = current
		p.ddlCount.Store(0)
		sendSignal(p.restartPoints)
	}
}

// needsMoreDecoders is false if the handler is slower than the last reader, or the chain is at its limits.
func needsMoreDecoders(readers []*reader) bool {
	if readers[len(readers)-1].queue.isFull.Load() || len(readers) >= maxReaderCount {
		return false
	}
	return len(slices.DeleteFunc(readers, func(r *reader) bool { return r.isStopped.Load() })) < maxDecoderCount
}

// chooseStretchSize returns a size that is large enough for the successor to be ready in time. Within its share of
// backlogSize, it grows to make the cost of a new reader a small part of the work: with rereadDistance, and with
// dividedSize, the part of the backlog that has readers already and keeps the decoder busy meanwhile.
func (t tuning) chooseStretchSize(backlogSize, rereadDistance, dividedSize uint64) uint64 {
	efficientSize := max(min(2*rereadDistance, maxRereadDistance), min(dividedSize/growthDivisor, maxGrowthFactor*t.minStretchSize))
	return max(t.minStretchSize, rereadDistance/2, min(backlogSize/maxDecoderCount, efficientSize))
}

// appendStretch starts a reader on a copy of the slot of tail, one stretch ahead of it.
func (p *planner) appendStretch(ctx context.Context, tail *reader, current serverSample) bool {
	frontLSN := min(tail.getFrontLSN(), current.flushedLSN)
	tailDistance := uint64(frontLSN - min(frontLSN, current.restartLSN))
	backlogSize := uint64(current.flushedLSN - frontLSN)
	dividedSize := uint64(frontLSN - min(frontLSN, p.backlogStartLSN))
	size := p.tuning.chooseStretchSize(backlogSize, min(p.rereadDistance, tailDistance), dividedSize)
	if tail.plannedEndLSN > frontLSN {
		size = uint64(tail.plannedEndLSN - frontLSN)
	}
	if size > backlogSize || tailDistance > maxRereadDistance || current.restartLSN <= p.pinnedLSN {
		return false
	}
	copied, err := p.openCopy(ctx, tail.slot)
	if err != nil {
		return p.recordFailure(err)
	}
	if err := p.findStretchEnd(ctx, copied, frontLSN, size, current); err != nil {
		postgres.Close(copied.session)
		return p.recordFailure(err)
	}
	size = p.tuning.chooseStretchSize(uint64(current.flushedLSN-min(copied.lsn, current.flushedLSN)), p.rereadDistance, dividedSize+size)
	next, err := p.startStretchReader(ctx, copied, copied.lsn+change.LSN(size))
	if err != nil {
		return p.recordFailure(err)
	}
	p.appendReader(next)
	return true
}

// findStretchEnd advances copied by size from frontLSN, and further until a reader from there gains. It must not start
// inside the transaction that its predecessor started in, because each such reader would decode all of that again.
func (p *planner) findStretchEnd(
	ctx context.Context, copied *slotCopy, frontLSN change.LSN, size uint64, current serverSample,
) error {
	for {
		endLSN := min(frontLSN+change.LSN(size), current.flushedLSN)
		if current.mayConfirmCopy() && endLSN > copied.lsn {
			if err := p.confirmCopy(ctx, copied, endLSN); err != nil {
				return err
			}
		}
		if err := copied.advanceTo(ctx, endLSN); err != nil {
			return err
		}
		p.rereadDistance, size = copied.getRereadDistance(), uint64(copied.lsn-frontLSN)
		hasMoved := copied.restartLSN > current.restartLSN
		switch {
		case p.rereadDistance <= skipSpeedup*p.tuning.minStretchSize, hasMoved && p.rereadDistance <= skipSpeedup*size:
			return nil
		case copied.lsn >= current.flushedLSN || p.rereadDistance > maxRereadDistance:
			p.pinnedLSN = copied.restartLSN
			return errNoGain
		}
		size = max(2*size, p.tuning.chooseStretchSize(uint64(current.flushedLSN-frontLSN), p.rereadDistance, 0))
	}
}

// recordFailure returns false.
func (p *planner) recordFailure(err error) bool {
	if !errors.Is(err, errNoGain) {
		p.nextCopyTime = time.Now().Add(p.tuning.retryDelay)
	}
	return false
}

// toleratesDelay reports whether a primary has at least minRate transactions a second, and few of them are awaited.
func (p *planner) toleratesDelay(current serverSample, minRate float64) bool {
	recent, old := p.history.findSample(p.tuning.minLag), p.history.findSample(sampleRetention)
	period := current.time.Sub(recent.time)
	return !p.options.IsReplica && !p.isUrgent() && period >= p.tuning.minLag &&
		float64(current.nextXID-recent.nextXID) >= minRate*period.Seconds() &&
		float64(current.expediteCount-old.expediteCount) <= maxExpediteRate*current.time.Sub(old.time).Seconds()
}

// suitsBatches also requires that no open transaction is older than maxAge.
func (p *planner) suitsBatches(current serverSample, maxAge time.Duration, minRate float64) bool {
	old := p.history.findSample(maxAge)
	hasLongTransaction := current.oldestXID < old.nextXID && current.time.Sub(old.time) >= maxAge
	return current.maySilenceLog && !hasLongTransaction && p.toleratesDelay(current, minRate)
}

func (p *planner) appendBatchReader(ctx context.Context, tail *reader) {
	p.nextBatchTime = time.Now().Add(p.tuning.batchRetryDelay)
	// The first batch can restart at the first of these points once the second has shown which transactions are open.
	var current serverSample
	session := lazySession{stream: p.Stream}
	defer session.close()
	err := errors.Join(session.logRestartPoint(ctx), session.logRestartPoint(ctx))
	if err == nil {
		current, err = p.server.readSample(ctx, tail.slot)
	}
	if err == nil && uint64(current.flushedLSN-current.restartLSN) > maxRereadDistance {
		err = errNoGain
	}
	var next *reader
	if err == nil {
		next, err = p.openBatchReader(ctx, tail, current.flushedLSN)
	}
	if err != nil {
		p.recordFailure(err)
		return
	}
	p.appendReader(next)
}

// continueReturn starts the permanent slot's walsender, or appends it once it has caught up. The head continues while that
// reads the WAL from its restart_lsn.
func (p *planner) continueReturn(ctx context.Context, head *reader) {
	switch next := p.returning; {
	case next == nil:
		if p.permanentSlotMutex.TryLock() {
			defer p.permanentSlotMutex.Unlock()
			// The next sample tries again after a failure, and advancePermanentSlot reports a lost slot.
			p.returning, _ = p.openPermanentReader(ctx, head.getFrontLSN())
		}
	case next.isStopped.Load():
		p.cancelReturn()
	case next.queue.isFull.Load() ||
		change.LSN(next.position.Load()) >= min(head.getFrontLSN(), p.history.findSample(p.tuning.pollInterval).flushedLSN):
		p.appendReader(next)
		p.returning = nil
	}
}

func (p *planner) cancelReturn() {
	if p.returning != nil {
		p.returning.close()
		p.returning = nil
	}
}
