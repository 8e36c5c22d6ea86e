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

// sequenceHandover is a source's record of the sequence states that it has sent to the target.
//
// Stopping a sequence takes far longer than reading it. So the source reads them, stops them while the
// copies match, and votes only if it stopped them in the states that it had read.
type sequenceHandover struct {
	mutex     sync.Mutex
	attempt   uint64
	sequences []catalog.Sequence
	// stopsFirst is set once a client has used a sequence between the two steps, which it may do in every attempt.
	stopsFirst bool
}

// handOverSequences returns the states of the closed source's sequences, the same for each call of one attempt.
func (p *Participant) handOverSequences(ctx context.Context, request attemptRequest) ([]catalog.Sequence, error) {
	handover := &p.sequenceHandover
	handover.mutex.Lock()
	defer handover.mutex.Unlock()
	if handover.attempt > request.Attempt {
		return nil, topology.ErrAlreadyDecided
	} else if handover.attempt == request.Attempt {
		return handover.sequences, nil
	}
	stopSequences := func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), request.MaxPause)
		defer cancel()
		return fence.StopSequences(ctx, p.pool, request.Attempt, min(request.MaxPause/2, time.Second))
	}
	if handover.stopsFirst {
		if err := stopSequences(); err != nil {
			return nil, err
		}
	}
	sequences, err := fence.LoadSequences(ctx, p.pool)
	if err != nil {
		return nil, err
	}
	handover.attempt, handover.sequences = request.Attempt, sequences
	go stopSequences() //nolint:errcheck // checkSequencesStopped repeats the work and returns its error.
	return sequences, nil
}

// checkSequencesStopped runs in the transaction of the vote on attempt.
func (p *Participant) checkSequencesStopped(ctx context.Context, transaction pgx.Tx, attempt uint64) error {
	handover := &p.sequenceHandover
	handover.mutex.Lock()
	defer handover.mutex.Unlock()
	if handover.attempt != attempt {
		return fmt.Errorf("the source's agent has restarted since it read the sequences for attempt %d", attempt)
	}
	name, err := fence.FindChangedSequence(ctx, transaction, handover.sequences)
	if name != "" {
		handover.stopsFirst = true
		return fmt.Errorf(
			"a client used sequence %s after the fence closed; the next attempt stops the sequences first", name,
		)
	}
	return err
}

// keepSequencesStopped stops the sequences of a replica that an upgrade, an aborted attempt or a restored backup has
// left running. It then waits for the next topology or statusInterval.
func (p *Participant) keepSequencesStopped(ctx context.Context) error {
	known, changed := p.environment.Topology.Get()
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
