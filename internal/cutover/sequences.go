package cutover

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// idleStopLockTimeout bounds each wait for a lock while a replica's fence row is locked outside a cutover.
	idleStopLockTimeout = 100 * time.Millisecond
	// sequencesPerSession is about as many as one session stops while the copies match.
	sequencesPerSession = 200
	maxStopSessionCount = 16
	stopPoolLifetime    = 5 * time.Minute
)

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
	// stopPool has the further sessions that stop many sequences, from the preparation of an attempt until its decision.
	stopPool *pgxpool.Pool
}

// openStopSessions opens a session for each sequencesPerSession of the source's sequences, beyond the first. It continues
// with fewer if the server refuses one, because they only shorten the pause.
func (p *Participant) openStopSessions(ctx context.Context, attempt uint64) error {
	var sequenceCount int
	if err := p.pool.QueryRow(ctx, "SELECT count(*) FROM lagproof.list_sequences_to_stop(true)").Scan(&sequenceCount); err != nil {
		return fmt.Errorf("count the sequences: %w", err)
	}
	sessionCount := min(sequenceCount/sequencesPerSession, maxStopSessionCount-1)
	if sessionCount == 0 {
		return nil
	}
	pool, err := postgres.NewPool(p.environment.GetDatabase(), "cutover", sessionCount)
	if err != nil {
		return err
	}
	for range sessionCount {
		session, err := pool.Acquire(ctx)
		if err != nil {
			p.environment.Logger.Warn("fewer sessions will stop the sequences, which prolongs the pause", "error", err)
			break
		}
		defer session.Release()
	}
	handover := &p.sequenceHandover
	handover.mutex.Lock()
	defer handover.mutex.Unlock()
	handover.stopPool = pool
	go func() {
		// An attempt is decided long before this timeout, unless the coordinator is lost.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopPoolLifetime)
		defer cancel()
		_, _ = topology.WaitUntil(ctx, p.environment.Topology, func(state topology.State) bool { return state.IsDecided(attempt) })
		handover.mutex.Lock()
		if handover.stopPool == pool {
			handover.stopPool = nil
		}
		handover.mutex.Unlock()
		pool.Close()
	}()
	return nil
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
	sessions := []postgres.Querier{p.pool}
	if handover.stopPool != nil {
		sessions = append(sessions, slices.Repeat([]postgres.Querier{handover.stopPool}, int(handover.stopPool.Stat().TotalConns()))...)
	}
	stopSequences := func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), request.MaxPause)
		defer cancel()
		return fence.StopSequences(ctx, request.Attempt, min(request.MaxPause/2, time.Second), sessions...)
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
