package cutover

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// idleStopLockTimeout bounds each wait for a lock while a replica's fence row is locked outside a cutover.
const idleStopLockTimeout = 100 * time.Millisecond

// sequenceHandover is a source's part in moving the sequences in one attempt.
//
// Stopping a sequence takes far longer than reading it. So the source reads them, stops them while the
// copies match, and votes only if it stopped them in the states that it had read.
type sequenceHandover struct {
	attempt uint64
	// lifetime ends when the attempt can no longer commit.
	lifetime context.Context
	end      context.CancelFunc

	// mutex guards the fields below, and is locked while the sequences are being stopped.
	mutex           sync.Mutex
	stopper         *fence.SequenceStopper
	sequences       []catalog.Sequence
	stopError       error
	isRead, isVoted bool
}

func (p *Participant) prepareSequences(ctx context.Context, known topology.State, request attemptRequest) error {
	// The previous attempt's handover may still hold the locks.
	p.finishHandover(ctx, known)
	if p.environment.Node.Site == request.TargetSite {
		return fence.WidenSequences(ctx, p.pool, request.MaxPause)
	}
	_, err := p.getHandover(ctx, request.Attempt)
	return err
}

// getHandover returns the handover of attempt, and creates it in the first call.
func (p *Participant) getHandover(ctx context.Context, attempt uint64) (*sequenceHandover, error) {
	p.handoverMutex.Lock()
	defer p.handoverMutex.Unlock()
	if current := p.handover.Load(); current != nil && current.attempt == attempt {
		return current, nil
	} else if current != nil && current.attempt > attempt {
		return nil, topology.ErrAlreadyDecided
	} else if current != nil {
		current.release()
	}
	stopper, err := fence.NewSequenceStopper(ctx, p.environment.GetDatabase(), attempt)
	if err != nil {
		return nil, err
	}
	created := &sequenceHandover{attempt: attempt, stopper: stopper}
	created.lifetime, created.end = context.WithCancel(context.Background())
	p.handover.Store(created)
	return created, nil
}

func (h *sequenceHandover) release() {
	h.end()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.stopper.Close()
}

// releaseUnlessVoted lets a source reopen without a decision.
func (h *sequenceHandover) releaseUnlessVoted() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isVoted {
		h.stopper.Close()
	}
}

// handOverSequences returns the states of the closed source's sequences, the same for each call of one attempt.
func (p *Participant) handOverSequences(ctx context.Context, request attemptRequest) ([]catalog.Sequence, error) {
	handover, err := p.getHandover(ctx, request.Attempt)
	if err != nil {
		return nil, err
	}
	handover.mutex.Lock()
	if handover.isRead {
		defer handover.mutex.Unlock()
		return handover.sequences, handover.stopError
	}
	time.AfterFunc(request.MaxPause, handover.releaseUnlessVoted)
	stopSequences := func() ([]catalog.Sequence, error) {
		ctx, cancel := context.WithTimeout(handover.lifetime, request.MaxPause)
		defer cancel()
		return handover.stopper.Stop(ctx, p.pool, request.MaxPause/2, request.MaxPause+operationTimeout)
	}
	sequences, err := handover.stopper.ReadStates(ctx)
	stopsFirst := p.stopsSequencesFirst.Load()
	if err == nil && stopsFirst {
		sequences, err = stopSequences()
	}
	handover.isRead, handover.sequences, handover.stopError = true, sequences, err
	if err != nil || stopsFirst {
		handover.mutex.Unlock()
		return sequences, err
	}
	go func() {
		defer handover.mutex.Unlock()
		stopped, err := stopSequences()
		for index := 0; err == nil && index < len(stopped); index++ {
			if stopped[index] != sequences[index] {
				p.stopsSequencesFirst.Store(true)
				err = fmt.Errorf("a client used sequence %s after the fence closed; the next attempt stops the sequences first",
					stopped[index].Name)
			}
		}
		handover.stopError = err
	}()
	return sequences, nil
}

// waitUntilSequencesStopped precedes the vote on attempt. It returns the check that the vote's transaction must run.
func (p *Participant) waitUntilSequencesStopped(attempt uint64) (func(context.Context, pgx.Tx) error, error) {
	restartError := fmt.Errorf("the source's agent has restarted since it read the sequences for attempt %d", attempt)
	handover := p.handover.Load()
	if handover == nil || handover.attempt != attempt {
		return func(context.Context, pgx.Tx) error { return restartError }, nil
	}
	handover.mutex.Lock()
	defer handover.mutex.Unlock()
	return func(ctx context.Context, _ pgx.Tx) error {
		handover.mutex.Lock()
		defer handover.mutex.Unlock()
		if !handover.isRead {
			return restartError
		}
		handover.isVoted = true
		return handover.stopper.Confirm(ctx)
	}, handover.stopError
}

// finishHandover ends the handover of a decided attempt. After a commit it first narrows the sequences that are still locked.
func (p *Participant) finishHandover(ctx context.Context, known topology.State) {
	p.handoverMutex.Lock()
	defer p.handoverMutex.Unlock()
	handover := p.handover.Load()
	if handover == nil || handover.lifetime.Err() != nil || !known.IsDecided(handover.attempt) {
		return
	}
	defer handover.release()
	if known.PrimarySite == p.environment.Node.Site {
		return
	}
	waitContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	_, err := p.observation.WaitUntil(waitContext, func(latest resolution) bool { return latest.Fence.Mode == fence.ModeReplica })
	if err == nil {
		handover.mutex.Lock()
		defer handover.mutex.Unlock()
		err = handover.stopper.Narrow(ctx)
	}
	if err != nil && ctx.Err() == nil {
		p.environment.Logger.Warn("the sequences accept setval until they are narrowed in batches", "error", err)
	}
}

// keepSequencesStopped stops the sequences of a replica that an upgrade, an aborted attempt or a restored backup has
// left running. It then waits for the next topology or statusInterval.
func (p *Participant) keepSequencesStopped(ctx context.Context) error {
	known, changed := p.environment.Topology.Get()
	p.finishHandover(ctx, known)
	if err := p.stopReplicaSequences(ctx, known); err != nil {
		return err
	}
	select {
	case <-changed:
	case <-time.After(statusInterval):
	case <-ctx.Done():
	}
	return nil
}

func (p *Participant) stopReplicaSequences(ctx context.Context, known topology.State) error {
	site, attempt := p.environment.Node.Site, known.Cutover.Attempt
	if !known.IsRunningAt(site) || site == known.PrimarySite || !known.IsDecided(attempt) ||
		p.GetStatus().Fence.Mode != fence.ModeReplica {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return fence.StopReplicaSequences(ctx, p.pool, fence.ReplicaStopOptions{
		MaxAttempt: attempt, RefusesSetval: p.isFormerPrimary(known), LockTimeout: idleStopLockTimeout,
	})
}
