package cutover

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/throttle"
	"lagproof.dev/lagproof/internal/replica/undecoded"
	"lagproof.dev/lagproof/internal/schema/consumer"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/hasher"
)

const (
	maxConnectionCount = 3
	// positionPollInterval is how often a target reads its position while writes are paused.
	positionPollInterval    = 500 * time.Microsecond
	shortcutRefreshInterval = time.Second
)

// Participant is the service of an agent that performs its copy's steps of a cutover.
type Participant struct {
	*Resolver
	logClient *changelog.Client
	inspector *inspector
	slotMover *slotMover
	undecoded *undecoded.Service
	status    host.Watched[Status]
	// warmUpMutex keeps two calls of warmSessions from each holding a part of the pool.
	warmUpMutex sync.Mutex
	// readOnlyMutex orders the changes of default_transaction_read_only with the start of an attempt.
	readOnlyMutex sync.Mutex

	// handover is that of the latest attempt in which this copy was the source. handoverMutex serializes its
	// creation and its end.
	handover      atomic.Pointer[sequenceHandover]
	handoverMutex sync.Mutex
	// stopsSequencesFirst is set once a client has used a sequence between its read and its stop, which it may do in every attempt.
	stopsSequencesFirst atomic.Bool
	// sequenceHistory is nil until this process has sampled the primary's sequences.
	sequenceHistory atomic.Pointer[fence.SequenceHistory]
}

// NewParticipant registers the participant's endpoints.
func NewParticipant(environment *host.Environment, logClient *changelog.Client, governor *throttle.Governor) (*Participant, error) {
	resolver, err := newResolver(environment, resolverAgent)
	if err != nil {
		return nil, err
	}
	inspector, err := newInspector(environment, resolver.pool)
	if err != nil {
		return nil, err
	}
	participant := &Participant{Resolver: resolver, logClient: logClient, inspector: inspector, slotMover: newSlotMover(resolver)}
	if participant.undecoded, err = undecoded.New(environment, resolver.pool, governor.WaitForBytes); err != nil {
		return nil, err
	}
	checkEndpoint.Handle(environment.Server, func(ctx context.Context, _ rpc.Empty) (Status, error) {
		var checks sync.WaitGroup
		checks.Go(func() { participant.undecoded.CheckCopy(ctx) })
		inspector.inspectCopy(ctx, true)
		checks.Wait()
		participant.refreshStatus(ctx)
		return participant.GetStatus(), nil
	})
	prepareEndpoint.Handle(environment.Server, participant.prepareCopy)
	tryPreparationEndpoint.Handle(environment.Server, participant.tryPreparation)
	announceEndpoint.Handle(environment.Server, func(ctx context.Context, attempt uint64) (rpc.Empty, error) {
		return rpc.Empty{}, fence.AnnounceAttempt(ctx, resolver.pool, attempt)
	})
	closeEndpoint.Handle(environment.Server, participant.closeSource)
	readyEndpoint.Handle(environment.Server, participant.markTargetReady)
	voteEndpoint.Handle(environment.Server, participant.recordVote)
	waitResolvedEndpoint.Handle(environment.Server, resolver.waitUntilResolved)
	participant.registerPromotionEndpoints()
	return participant, participant.registerMetrics()
}

// Run applies decisions to the fence and refreshes the status until ctx ends.
func (p *Participant) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer func() {
		group.Wait()
		if handover := p.handover.Load(); handover != nil {
			handover.release()
		}
	}()
	group.Go(func() { p.inspector.run(ctx) })
	group.Go(func() { p.undecoded.Run(ctx) })
	group.Go(func() {
		p.repeatUnlessStopped(ctx, "refresh the cutover status", func(ctx context.Context) error {
			if p.refreshStatus(ctx).IsDatabaseDown {
				return host.Sleep(ctx, downStatusInterval)
			}
			return host.Sleep(ctx, statusInterval)
		})
	})
	group.Go(func() { p.repeatUnlessStopped(ctx, "stop the sequences", p.keepSequencesStopped) })
	group.Go(func() { p.repeatUnlessStopped(ctx, "sample the primary's sequences", p.sampleSequences) })
	group.Go(func() { p.repeatUnlessStopped(ctx, "refresh the fence's shortcut", p.refreshShortcut) })
	group.Go(func() { p.repeatUnlessStopped(ctx, "settle the consumers' slots", p.slotMover.settleAndWait) })
	group.Go(func() { p.repeatUnlessStopped(ctx, "report a replica as read-only", p.keepReadOnly) })
	return p.Resolver.Run(ctx)
}

// refreshShortcut keeps the fence's trigger cheap, and returns when its next call is due. It skips an attempt, whose
// close it could only delay.
func (p *Participant) refreshShortcut(ctx context.Context) error {
	known, _ := p.environment.Topology.Get()
	latest, _ := p.observation.Get()
	if latest.Fence.Mode != "" && known.Phase != topology.PhaseIdle && known.Cutover.Phase != topology.CutoverPreparing {
		if err := fence.RefreshShortcut(ctx, p.pool, p.environment.Config.Schema.GuardDirectCommits); err != nil {
			return err
		}
	}
	return host.Sleep(ctx, shortcutRefreshInterval)
}

func (p *Participant) prepareCopy(ctx context.Context, request attemptRequest) (rpc.Empty, error) {
	known, err := topology.WaitUntil(ctx, p.environment.Topology, func(state topology.State) bool {
		return state.Cutover.Attempt >= request.Attempt
	})
	if err != nil {
		return rpc.Empty{}, err
	}
	if known.IsDecided(request.Attempt) {
		return rpc.Empty{}, topology.ErrAlreadyDecided
	}
	if err := p.createSlot(ctx, request); err != nil {
		return rpc.Empty{}, err
	}
	if err := p.prepareSequences(ctx, known, request); err != nil {
		return rpc.Empty{}, err
	}
	return rpc.Empty{}, p.warmSessions(ctx)
}

// warmSessions opens every connection of the pool and runs on it what the pause will, without effect.
func (p *Participant) warmSessions(ctx context.Context) error {
	var sessions []*pgxpool.Conn
	defer func() {
		for _, session := range sessions {
			session.Release()
		}
	}()
	p.warmUpMutex.Lock()
	defer p.warmUpMutex.Unlock()
	for range maxConnectionCount {
		session, err := p.pool.Acquire(ctx)
		if err != nil {
			return err
		}
		sessions = append(sessions, session)
		_, positionError := control.ReadPosition(ctx, session)
		_, versionError := catalog.ReadStateVersion(ctx, session)
		_, slotsError := consumer.Load(ctx, session, func(consumer.Slot) bool { return true })
		if err := errors.Join(positionError, versionError, slotsError, fence.WarmUp(ctx, session)); err != nil {
			return err
		}
	}
	return nil
}

// createSlot creates the slot that this copy needs after a commit: the log's on the target, and the
// hasher's on the source.
func (p *Participant) createSlot(ctx context.Context, request attemptRequest) error {
	if p.environment.Node.Site == request.TargetSite {
		if err := p.resetReadOnly(ctx); err != nil {
			return err
		}
		if err := p.slotMover.prepareTarget(ctx, request.Attempt); err != nil {
			return err
		}
		return p.logClient.PrepareSlot(ctx)
	}
	_, err := hasher.PrepareSlotEndpoint.Call(ctx, p.environment.Client, p.environment.Node, hasher.PrepareSlotRequest{
		Attempt: request.Attempt,
	})
	return err
}

func (p *Participant) closeSource(ctx context.Context, request attemptRequest) (response closeResponse, err error) {
	if known, _ := p.environment.Topology.Get(); known.IsDecided(request.Attempt) {
		return response, topology.ErrAlreadyDecided
	}
	err = measureDuration(&response.FenceDuration, func() error {
		if err := fence.DisableShortcut(ctx, p.pool); err != nil {
			return err
		}
		return p.applyTransition(ctx, fence.Transition{
			GetNext: func(state fence.State) (fence.State, bool) {
				return state.Close(request.Attempt, request.Epoch)
			},
			LockTimeout: request.MaxPause,
		})
	})
	if err != nil {
		return response, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.slotMover.requireUnchangedExport(ctx) })
	group.Go(func() error {
		return measureDuration(&response.LogDuration, func() (err error) {
			response.FinalPosition, err = p.logClient.WaitForMarker(ctx, fence.GetFinalMarkerToken(request.Attempt))
			return err
		})
	})
	group.Go(func() error {
		return measureDuration(&response.SequencesDuration, func() error {
			sequences, err := p.handOverSequences(ctx, request)
			if err == nil {
				response.Sequences, err = compressed.Marshal(sequences)
			}
			return err
		})
	})
	group.Go(func() error {
		return measureDuration(&response.UndecodedDuration, func() (err error) {
			response.UndecodedSums, err = p.undecoded.Seal(ctx, request.Attempt)
			return err
		})
	})
	err = group.Wait()
	return response, err
}

// markTargetReady stores the sequences before the decision, so that a target that restarts after the commit needs
// nothing from the source.
func (p *Participant) markTargetReady(ctx context.Context, request readyRequest) (response readyResponse, err error) {
	sequences, err := compressed.Unmarshal[[]catalog.Sequence](request.Source.Sequences)
	if err != nil {
		return response, err
	}
	err = measureDuration(&response.ApplyDuration, func() (err error) {
		response.LogEnd, err = waitForPosition(ctx, p.pool, request.Source.FinalPosition)
		return err
	})
	if err != nil {
		return response, err
	}
	err = measureDuration(&response.UndecodedDuration, func() error {
		return p.undecoded.Prove(ctx, request.Attempt, request.Source.UndecodedSums)
	})
	if err != nil {
		return response, err
	}
	transition := fence.Transition{
		GetNext: func(state fence.State) (fence.State, bool) {
			return state.MarkReady(request.Attempt, request.Epoch, response.LogEnd)
		},
		LockTimeout: request.MaxPause,
		RunBefore: func(ctx context.Context, transaction pgx.Tx) error {
			// The applier commits asynchronously, so a crash or failover may have undone the position.
			if _, err := waitForPosition(ctx, transaction, response.LogEnd.Position); err != nil {
				return err
			}
			return fence.StageSequences(ctx, transaction, sequences)
		},
	}
	err = measureDuration(&response.FenceDuration, func() error { return p.applyTransition(ctx, transition) })
	return response, err
}

func (p *Participant) recordVote(ctx context.Context, request voteRequest) (rpc.Empty, error) {
	if err := waitUntilNothingBypasses(ctx, p.pool); err != nil {
		return rpc.Empty{}, err
	}
	confirmSequences, err := p.waitUntilSequencesStopped(request.Attempt)
	if err != nil {
		return rpc.Empty{}, err
	}
	if err := p.undecoded.CheckSeal(ctx, request.Attempt); err != nil {
		return rpc.Empty{}, err
	}
	return rpc.Empty{}, p.applyTransition(ctx, fence.Transition{
		GetNext:     func(state fence.State) (fence.State, bool) { return state.Vote(request.Attempt, request.LogEnd) },
		LockTimeout: request.MaxPause,
		RunBefore:   confirmSequences,
	})
}

// waitForPosition returns once the copy is streaming at exactly finalPosition.
func waitForPosition(
	ctx context.Context, querier postgres.Querier, finalPosition change.Position,
) (fence.LogEnd, error) {
	for {
		row, err := control.ReadPosition(ctx, querier)
		switch {
		case err != nil:
			return fence.LogEnd{}, err
		case row.State != control.StateStreaming || row.AppliedPosition > finalPosition:
			return fence.LogEnd{}, fmt.Errorf(
				"the target is in state %s at position %d; expected streaming at position %d", row.State,
				row.AppliedPosition, finalPosition,
			)
		case row.AppliedPosition == finalPosition:
			return fence.LogEnd{Position: finalPosition, Generation: row.Generation}, nil
		}
		if err := host.Sleep(ctx, positionPollInterval); err != nil {
			return fence.LogEnd{}, err
		}
	}
}
