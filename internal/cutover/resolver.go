package cutover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// idleReadInterval is how often the fence is read outside an attempt, to notice a restored disk.
	idleReadInterval = 2 * time.Second
	// activeReadInterval is how often it is read during one, to notice a close by another process.
	activeReadInterval = 100 * time.Millisecond
	// formerPrimaryReadInterval applies to a copy whose backups have an open fence, also while it is down.
	formerPrimaryReadInterval = 50 * time.Millisecond
	// fallbackDelay lets the agent, whose session has its statements cached, apply a decision first.
	fallbackDelay = 200 * time.Millisecond
)

// resolverRole distinguishes the resolvers of one copy.
type resolverRole int

const (
	// resolverAgent reacts to a decision at once, and polls a former primary.
	resolverAgent resolverRole = iota
	// resolverFallback reacts after fallbackDelay.
	resolverFallback
)

// Resolver applies the coordinator's decisions to the fence of one copy, and ends a pause that
// outlasts its limit. Its actions are idempotent, so it may run on several nodes of the copy.
type Resolver struct {
	environment *host.Environment
	pool        *pgxpool.Pool
	observation host.Watched[resolution]
	// readyState is the fence as this process marked it ready, which saves a read after the commit.
	readyState atomic.Pointer[fence.State]
	role       resolverRole
	// cachedAttempt is the latest attempt that was known at the start of this process, and followedAttempt the latest
	// one that this process has seen in progress.
	cachedAttempt   uint64
	followedAttempt atomic.Uint64
}

// NewResolver returns the service for a log store node without an agent, so that writes resume
// although the agent died with the fence closed. A Participant includes its own.
func NewResolver(environment *host.Environment) (*Resolver, error) {
	return newResolver(environment, resolverFallback)
}

func newResolver(environment *host.Environment, role resolverRole) (*Resolver, error) {
	pool, err := postgres.NewPool(environment.GetDatabase(), "cutover", maxConnectionCount)
	if err != nil {
		return nil, err
	}
	cached, _ := environment.Topology.Get()
	resolver := &Resolver{environment: environment, pool: pool, role: role, cachedAttempt: cached.Cutover.Attempt}
	fenceEndpoint.Handle(environment.Server, resolver.reportFence)
	return resolver, nil
}

// Run returns when ctx ends.
func (r *Resolver) Run(ctx context.Context) error {
	defer r.pool.Close()
	var group sync.WaitGroup
	group.Go(func() { r.repeatUnlessStopped(ctx, "apply the cutover decision", r.resolveAndWait) })
	group.Go(func() { r.repeatUnlessStopped(ctx, "enforce the cutover pause limit", r.enforcePauseLimit) })
	group.Wait()
	return nil
}

// repeatUnlessStopped repeats step, except that it holds no connection in topology.PhaseStopped.
func (r *Resolver) repeatUnlessStopped(ctx context.Context, operation string, step func(context.Context) error) {
	isActive := func(state topology.State) bool { return state.Phase != topology.PhaseStopped }
	host.RunWithRetry(ctx, r.environment.Logger, operation, func(ctx context.Context) error {
		if known, _ := r.environment.Topology.Get(); isActive(known) {
			return step(ctx)
		}
		r.pool.Reset()
		_, err := topology.WaitUntil(ctx, r.environment.Topology, isActive)
		return err
	})
}

func (r *Resolver) resolveAndWait(ctx context.Context) error {
	known, changed := r.environment.Topology.Get()
	if attempt := known.Cutover.Attempt; attempt > r.cachedAttempt && known.IsPreparing(attempt) {
		r.followedAttempt.Store(attempt)
	}
	startTime := time.Now()
	state, err := r.resolveFence(ctx, known)
	if errors.Is(err, fence.ErrTransitionRefused) {
		return nil // Another process changed the fence after the read.
	}
	if err != nil && !errors.Is(err, fence.ErrNotInstalled) {
		if r.isFormerPrimary(known) && ctx.Err() == nil {
			return r.waitForServer(ctx, err)
		}
		return err
	}
	r.observation.Update(func(latest *resolution) {
		if latest.Fence != state {
			latest.FenceDuration = time.Since(startTime)
		}
		latest.Fence, latest.Revision = state, known.Revision
	})
	interval := idleReadInterval
	if known.Cutover.Phase == topology.CutoverPreparing || state.Mode == fence.ModeClosed {
		interval = activeReadInterval
	}
	if r.isFormerPrimary(known) {
		interval = formerPrimaryReadInterval
	}
	select {
	case <-changed:
		if r.role == resolverFallback {
			return host.Sleep(ctx, fallbackDelay)
		}
	case <-time.After(interval):
	case <-ctx.Done():
	}
	return nil
}

func (r *Resolver) isOfAgent() bool { return r.role == resolverAgent }

// isFormerPrimary is false for the fallback Resolver, so that only one node polls the copy.
func (r *Resolver) isFormerPrimary(known topology.State) bool {
	site := r.environment.Node.Site
	return r.isOfAgent() && site != known.PrimarySite && known.Phase == topology.PhaseRunning &&
		slices.ContainsFunc(known.EpochStarts, func(start topology.EpochStart) bool {
			return start.PreviousSite == site
		})
}

// waitForServer returns nil as soon as a server that was down accepts a connection, without the backoff
// that would follow cause. It returns cause if the server is up or stays down.
func (r *Resolver) waitForServer(ctx context.Context, cause error) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if r.pool.Ping(ctx) == nil {
		return cause
	}
	for host.Sleep(ctx, formerPrimaryReadInterval) == nil {
		if r.pool.Ping(ctx) == nil {
			return nil
		}
	}
	return cause
}

func (r *Resolver) resolveFence(ctx context.Context, known topology.State) (fence.State, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	getNext := func(state fence.State) (fence.State, bool) { return state.Resolve(known, r.environment.Node.Site) }
	ready := r.readyState.Load()
	if ready != nil && known.IsDecided(ready.Attempt) && r.readyState.CompareAndSwap(ready, nil) {
		if opened, isDue := getNext(*ready); isDue {
			startTime := time.Now()
			if err := r.runDespiteBlockers(ctx, func(session *pgx.Conn) error {
				return fence.OpenTarget(ctx, session, *ready, opened, operationTimeout)
			}); err != nil {
				return *ready, err
			}
			r.logTransition(opened, startTime)
		}
	}
	state, err := r.readFence(ctx)
	if err != nil {
		return state, err
	}
	if next, isDue := getNext(state); isDue {
		if state.Phase == fence.PhaseReady && r.followedAttempt.Load() != state.Attempt {
			if err := r.confirmEpoch(ctx, next.Epoch); err != nil {
				return state, err
			}
		}
		if next.Phase == fence.PhaseSuperseded {
			// With a promotion, the operator has attested that this copy serves no client.
			promotionIndex := slices.IndexFunc(known.EpochStarts, func(start topology.EpochStart) bool {
				return start.Epoch > state.Epoch && start.Promotion != nil && start.PreviousSite == r.environment.Node.Site
			})
			if err := fence.RevokeEpoch(ctx, r.pool, next.Epoch, promotionIndex >= 0); err != nil {
				return state, err
			}
			if promotionIndex >= 0 {
				r.savePreparedTransactions(ctx, known.EpochStarts[promotionIndex].Epoch-1)
			}
			r.endBypasses(ctx)
		}
		return next, r.applyDecision(ctx, getNext)
	}
	if state.Mode == fence.ModeOpen {
		err = fence.PublishEpoch(ctx, r.pool)
	}
	return state, err
}

// confirmEpoch precedes an opening that a cached topology demands. The opening also confirms the start of the server, and
// another site may have been promoted while this one was down.
func (r *Resolver) confirmEpoch(ctx context.Context, epoch uint64) error {
	current, err := r.environment.Topology.Read(ctx)
	if err != nil {
		return fmt.Errorf("the fence opens once a coordinator quorum confirms epoch %d: %w", epoch, err)
	}
	if r.environment.Topology.Advance(current); current.Epoch != epoch {
		return fmt.Errorf("the fence stays closed for epoch %d, because the current epoch is %d", epoch, current.Epoch)
	}
	return nil
}

// readFence sends no query before the migration starts, when it would only log an error on the server.
func (r *Resolver) readFence(ctx context.Context) (fence.State, error) {
	if known, _ := r.environment.Topology.Get(); known.Phase == topology.PhaseIdle {
		return fence.State{}, fence.ErrNotInstalled
	}
	return fence.Read(ctx, r.pool)
}

// enforcePauseLimit ends an attempt that keeps the fence closed for its MaxPause. Before the vote
// it reopens the fence by itself; afterwards only the coordinator's decision can.
func (r *Resolver) enforcePauseLimit(ctx context.Context) error {
	closed, err := r.observation.WaitUntil(ctx, func(latest resolution) bool {
		return latest.Fence.Phase == fence.PhaseClosed || latest.Fence.Phase == fence.PhaseVoted
	})
	if err != nil {
		return err
	}
	attempt := closed.Fence.Attempt
	known, _ := r.environment.Topology.Get()
	pauseContext, cancelPause := context.WithTimeout(ctx, max(known.Cutover.MaxPause, activeReadInterval))
	defer cancelPause()
	if _, err := r.observation.WaitUntil(pauseContext, func(latest resolution) bool {
		return latest.Fence.Mode != fence.ModeClosed || latest.Fence.Attempt != attempt
	}); err == nil {
		return nil
	}

	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	err = r.applyDecision(ctx, func(state fence.State) (fence.State, bool) { return state.Expire(attempt) })
	if err != nil && !errors.Is(err, fence.ErrTransitionRefused) {
		return err
	}
	cause := fmt.Errorf("shard %s was closed for more than %s", r.environment.Node.Shard, known.Cutover.MaxPause)
	_, err = abortAttempt(ctx, r.environment.Topology, attempt, cause)
	return err
}

// applyDecision is applyTransition for a change that cannot be aborted, and that no client may therefore delay.
func (r *Resolver) applyDecision(ctx context.Context, getNext func(fence.State) (fence.State, bool)) error {
	return r.runDespiteBlockers(ctx, func(session *pgx.Conn) error {
		return r.applyTransitionOn(ctx, session, fence.Transition{GetNext: getNext, LockTimeout: operationTimeout})
	})
}

func (r *Resolver) applyTransition(ctx context.Context, transition fence.Transition) error {
	return r.applyTransitionOn(ctx, r.pool, transition)
}

func (r *Resolver) applyTransitionOn(ctx context.Context, database fence.Database, transition fence.Transition) error {
	startTime := time.Now()
	state, err := fence.Apply(ctx, database, transition)
	if err != nil {
		return err
	}
	if state.Phase == fence.PhaseReady {
		r.readyState.Store(&state)
		r.followedAttempt.Store(state.Attempt)
	}
	r.logTransition(state, startTime)
	return nil
}

func (r *Resolver) logTransition(state fence.State, startTime time.Time) {
	r.environment.Logger.Info("fence updated",
		"mode", state.Mode, "epoch", state.Epoch, "attempt", state.Attempt, "phase", state.Phase,
		"duration", time.Since(startTime))
}

func (r *Resolver) waitUntilResolved(ctx context.Context, attempt uint64) (resolution, error) {
	known, err := topology.WaitUntil(ctx, r.environment.Topology, func(state topology.State) bool {
		return state.IsDecided(attempt)
	})
	if err != nil {
		return resolution{}, err
	}
	resolved, err := r.observation.WaitUntil(ctx, func(latest resolution) bool { return latest.Revision >= known.Revision })
	if err == nil {
		// The database may have stopped since the observation.
		resolved.Fence, err = r.reportFence(ctx, rpc.Empty{})
	}
	return resolved, err
}
