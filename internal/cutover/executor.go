package cutover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/cutover/protocol"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// optionalStepTimeout bounds each step whose failure does not fail the cutover.
	optionalStepTimeout = 5 * time.Second
	// leaseExpiryDelay allows for a gateway whose clock runs 10% slower than the driver's.
	leaseExpiryDelay = fence.LeaseDuration * 10 / 9
)

var (
	errPauseLimit   = errors.New("the maximum pause has elapsed")
	errStartTimeout = errors.New("not prepared within --timeout; a long transaction may block the creation of a slot")
	errNotPrepared  = fmt.Errorf("not prepared within %s; a long transaction may block the creation of a slot",
		prepareTimeout)
)

// shardProgress holds the results that later commands of a shard need.
type shardProgress struct {
	source, target config.Node
	closed         closeResponse
	ready          readyResponse
	promoted       PromotedShard
}

// executor performs the I/O of one attempt. protocol.Machine issues a command only after those
// that produce its inputs have reported, which orders every access to the fields.
type executor struct {
	environment *host.Environment
	assess      AssessFunc
	// state is the topology that recorded the attempt.
	state    topology.State
	request  attemptRequest
	shards   []shardProgress
	gateways *gatewayGroup
	timings  *timingRecorder
	// checkedVersions are those of the sources and targets for which the conditions held.
	checkedVersions versionsByAgent
	hasRunPauseHook bool
	// checksInHold is attemptRequest.ChecksInHold, and is also set if a shard keeps changing during the preparation.
	checksInHold bool
	// moveChannels is set by the hold. It calls the gateways once for all shards.
	moveChannels func() error
}

type commandResult struct {
	command protocol.Command
	err     error
}

func newExecutor(
	environment *host.Environment, assess AssessFunc, state topology.State, request attemptRequest,
) *executor {
	shards := make([]shardProgress, len(environment.Config.Shards))
	for index, shard := range environment.Config.Shards {
		shards[index].source, _ = environment.Config.FindAgent(shard.Name, state.PrimarySite)
		shards[index].target, _ = environment.Config.FindAgent(shard.Name, request.TargetSite)
	}
	timings := &timingRecorder{}
	gateways := newGatewayGroup(environment, state, timings)
	return &executor{
		environment: environment, assess: assess, state: state, request: request, shards: shards, gateways: gateways,
		timings: timings, checksInHold: request.ChecksInHold,
	}
}

// run returns the decision, or an error if the coordinator could not be reached to make one.
func (e *executor) run(ctx context.Context) (Outcome, error) {
	pauseStartTime, stepMilliseconds := e.runMachine(ctx)
	state, _ := e.environment.Topology.Get()
	e.releasePooler(ctx, state)
	if !state.IsDecided(e.request.Attempt) {
		return Outcome{}, fmt.Errorf("the coordinator did not record a decision on attempt %d", e.request.Attempt)
	}
	outcome := newOutcome(state)
	if outcome.Promotion != nil {
		for _, shard := range e.shards {
			outcome.PromotedShards = append(outcome.PromotedShards, shard.promoted)
		}
	} else if outcome.Phase == topology.CutoverCommitted || outcome.IsCompleteRehearsal() {
		ctx, cancel := context.WithTimeout(ctx, operationTimeout)
		defer cancel()
		var measurement sync.WaitGroup
		measurement.Go(func() { e.gateways.measureRelease(ctx) })
		if e.waitUntilPrimariesOpen(ctx, outcome) == nil {
			stepMilliseconds[stepOpen] = time.Since(pauseStartTime).Milliseconds()
		}
		measurement.Wait()
		outcome.StepMilliseconds, outcome.SkippedGateways = stepMilliseconds, e.gateways.listSkippedNames()
	}
	outcome.Timings = e.timings.summarize()
	e.environment.Logger.Info("cutover attempt decided", "attempt", outcome.Attempt, "phase", outcome.Phase,
		"reason", outcome.AbortReason,
		"step_milliseconds", stepMilliseconds, "timings", outcome.Timings)
	return outcome, nil
}

func (e *executor) waitUntilPrimariesOpen(ctx context.Context, outcome Outcome) error {
	startTime := time.Now()
	var group errgroup.Group
	for _, shard := range e.shards {
		group.Go(func() error {
			primary, _ := e.environment.Config.FindAgent(shard.target.Shard, outcome.PrimarySite)
			resolved, err := waitUntilCopyResolved(ctx, e.environment.Client, outcome, primary)
			e.timings.addDuration(string(stepOpen), shard.target.Shard, time.Since(startTime))
			e.timings.addDuration("open_fence", shard.target.Shard, resolved.FenceDuration)
			return err
		})
	}
	return group.Wait()
}

// runMachine executes commands until each has reported. The pause limit, the first failure and a
// decision by another node cancel the running commands.
func (e *executor) runMachine(
	ctx context.Context,
) (pauseStartTime time.Time, stepMilliseconds map[protocol.Action]int64) {
	ctx, stopWatching := topology.CancelUnless(ctx, e.environment.Topology, func(state topology.State) bool {
		return state.IsPreparing(e.request.Attempt)
	})
	defer stopWatching()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	results := make(chan commandResult)
	stepMilliseconds = map[protocol.Action]int64{}
	var firstFailure error
	machine, commands := protocol.Start(len(e.shards))
	machine.IsPromotion = e.request.IsPromotion
	for runningCount := len(commands); runningCount > 0; runningCount += len(commands) - 1 {
		if machine.Stage == protocol.StageHold {
			e.environment.Logger.Info("cutover pause begins", "attempt", e.request.Attempt)
			pauseStartTime = time.Now()
			time.AfterFunc(e.request.MaxPause, func() { cancel(errPauseLimit) })
		}
		for _, command := range commands {
			go func(firstFailure error) {
				results <- commandResult{command, e.executeCommand(ctx, command, firstFailure)}
			}(firstFailure)
		}
		result := <-results
		if result.err != nil {
			firstFailure = cmp.Or(firstFailure, result.err)
			cancel(firstFailure)
		} else if !pauseStartTime.IsZero() {
			stepMilliseconds[result.command.Action] = time.Since(pauseStartTime).Milliseconds()
		}
		machine, commands = machine.HandleResult(result.command, result.err == nil)
	}
	return pauseStartTime, stepMilliseconds
}

func (e *executor) executeCommand(ctx context.Context, command protocol.Command, firstFailure error) (err error) {
	client, shard := e.environment.Client, &e.shards[command.ShardIndex]
	startTime, subject := time.Now(), shard.source.Shard
	if e.request.IsPromotion && command.Action != protocol.ActionCommit && command.Action != protocol.ActionAbort {
		defer func() { e.timings.addDuration(string(command.Action), subject, time.Since(startTime)) }()
		return e.executePromotionCommand(ctx, command.Action, shard)
	}
	if e.request.IsPromotion && command.Action == protocol.ActionCommit {
		if err := e.requirePrimaryUnreachable(ctx); err != nil {
			return err
		}
	}
	if e.request.IsRehearsal && command.Action == protocol.ActionCommit {
		return errRehearsalComplete
	}
	switch command.Action {
	case protocol.ActionPrepare:
		subject, err = "", e.prepareWithinTimeout(ctx)
	case protocol.ActionHold:
		subject, err = "", e.holdClients(ctx)
	case protocol.ActionClose:
		shard.closed, err = closeEndpoint.Call(ctx, client, shard.source, e.request)
		e.timings.addDuration("close_fence", subject, shard.closed.FenceDuration)
		e.timings.addDuration("close_log", subject, shard.closed.LogDuration)
		e.timings.addDuration("close_sequences", subject, shard.closed.SequencesDuration)
		e.timings.addDuration("close_undecoded", subject, shard.closed.UndecodedDuration)
	case protocol.ActionMatch:
		err = e.proveShard(ctx, shard)
	case protocol.ActionReady:
		shard.ready, err = readyEndpoint.Call(ctx, client, shard.target, readyRequest{e.request, shard.closed})
		e.timings.addDuration("ready_apply", subject, shard.ready.ApplyDuration)
		e.timings.addDuration("ready_undecoded", subject, shard.ready.UndecodedDuration)
		e.timings.addDuration("ready_fence", subject, shard.ready.FenceDuration)
	case protocol.ActionVote:
		_, err = voteEndpoint.Call(ctx, client, shard.source, voteRequest{e.request, shard.ready.LogEnd})
	case protocol.ActionCommit, protocol.ActionAbort:
		if command.Action == protocol.ActionCommit {
			e.gateways.startReplay(ctx)
		}
		subject, err = "", e.proposeDecision(ctx, command.Action, firstFailure)
	}
	e.timings.addDuration(string(command.Action), subject, time.Since(startTime))
	switch {
	case errors.Is(err, errPauseLimit) && command.Action == protocol.ActionHold && e.request.RunsHooks:
		return fmt.Errorf("the pause hook or a gateway still waited for transactions after the maximum pause of %s", e.request.MaxPause)
	case errors.Is(err, errPauseLimit) && command.Action == protocol.ActionHold:
		return fmt.Errorf("the gateways still had open transactions after the maximum pause of %s", e.request.MaxPause)
	case errors.Is(err, errPauseLimit) && command.Action == protocol.ActionClose:
		return fmt.Errorf("step close of shard %s did not finish within the maximum pause of %s; it waits for the "+
			"write transactions of direct clients and unreachable gateways, and for the log stores",
			shard.source.Shard, e.request.MaxPause)
	case errors.Is(err, errPauseLimit):
		return fmt.Errorf("step %s of shard %s did not finish within the maximum pause of %s",
			command.Action, shard.source.Shard, e.request.MaxPause)
	case err != nil:
		return fmt.Errorf("step %s: %w", command.Action, err)
	}
	return nil
}

// holdClients returns once no client of a gateway or of the pooler has an open transaction.
func (e *executor) holdClients(ctx context.Context) error {
	e.moveChannels = sync.OnceValue(func() error { return e.gateways.moveChannels(ctx) })
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return e.runPauseHook(groupContext) })
	group.Go(func() error { return e.gateways.holdTransactions(groupContext) })
	if err := group.Wait(); err != nil || !e.checksInHold {
		return err
	}
	return e.checkChangedShards(ctx)
}

// proposeDecision outlives ctx, so that a cancelled attempt is still decided.
func (e *executor) proposeDecision(ctx context.Context, action protocol.Action, firstFailure error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
	defer cancel()
	if action == protocol.ActionAbort {
		_, err := abortAttempt(ctx, e.environment.Topology, e.request.Attempt, firstFailure)
		return err
	}
	finalPositions := make(map[string]change.Position, len(e.shards))
	for _, shard := range e.shards {
		finalPositions[shard.source.Shard] = shard.ready.LogEnd.Position
		if plan := e.request.Promotion; plan != nil {
			finalPositions[shard.source.Shard] = plan.Shards[shard.source.Shard].FinalPosition
		}
	}
	_, err := e.environment.Topology.Update(ctx, func(state *topology.State) error {
		return state.CommitCutover(e.request.Attempt, finalPositions)
	})
	return err
}
