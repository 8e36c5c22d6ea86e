package cutover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	preconditionPollInterval = 250 * time.Millisecond
	// The delay after an aborted attempt doubles, so that a lasting cause does not keep writes paused.
	minAttemptDelay = time.Second
	maxAttemptDelay = time.Minute
	// minStartTimeout lets an attempt that begins just before the deadline prepare.
	minStartTimeout = 10 * time.Second
	// minCompletionTimeout is the least time allowed for learning and applying a decision.
	minCompletionTimeout = 30 * time.Second
	interruptGracePeriod = 2 * time.Second
)

// Operator performs the command line's side of a cutover. An error with code rpc.CodeRefused or
// rpc.CodeUnavailable means that the primary is unchanged.
type Operator struct {
	Config   *config.Config
	Client   *rpc.Client
	Topology topology.Store
	// ListConditions returns the conditions of the cluster's status that are not accepted.
	ListConditions func(context.Context) []readiness.Condition
	// ReportProgress receives one line for each event.
	ReportProgress func(message string)
	// Rehearses makes CutOver succeed with an attempt that is aborted in place of its commit.
	Rehearses bool
	// skippedSites is the result of the latest check of the preconditions.
	skippedSites []string

	// hasSeenChange is set once a change of a copy during an attempt has aborted it.
	hasSeenChange bool
}

// CutOver repeats attempts until targetSite is the primary, beginning none after deadline.
func (o *Operator) CutOver(ctx context.Context, targetSite string, deadline time.Time) (Outcome, error) {
	completionContext, cancel := newCompletionContext(ctx)
	defer cancel()
	backoff := host.Backoff{Min: minAttemptDelay, Max: maxAttemptDelay}
	for isWarm := false; ; isWarm = true {
		checked, err := o.WaitForPreconditions(ctx, targetSite, deadline)
		if err == nil && !isWarm && checked.State.PrimarySite != targetSite && o.warmTarget(ctx, targetSite, deadline) {
			checked, err = o.WaitForPreconditions(ctx, targetSite, deadline)
		}
		if err != nil {
			return Outcome{}, err
		}
		outcome := newOutcome(checked.State)
		if outcome.PrimarySite != targetSite {
			outcome, err = o.requestAttempt(ctx, completionContext, checked.State, targetSite, deadline)
			if err != nil {
				return outcome, err
			}
		}
		if err := o.waitForCompletion(completionContext, outcome, deadline); err != nil ||
			outcome.PrimarySite == targetSite || o.Rehearses && outcome.IsCompleteRehearsal() {
			return outcome, err
		}
		o.hasSeenChange = o.hasSeenChange || strings.Contains(outcome.AbortReason, changedDuringAttempt)
		message := outcome.describeAbort()
		if ctx.Err() != nil || time.Until(deadline) < backoff.GetDelay() || !outcome.permitsRetry() {
			return outcome, rpc.Errorf(rpc.CodeRefused, "%s", message)
		}
		o.ReportProgress(message)
		if err := backoff.Sleep(ctx); err != nil {
			return outcome, err
		}
	}
}

// newCompletionContext gives an interrupted command a moment to abort its attempt and report the decision.
func newCompletionContext(ctx context.Context) (context.Context, context.CancelFunc) {
	completionContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(interruptGracePeriod, cancel) })
	return completionContext, func() {
		stop()
		cancel()
	}
}

// Abort ends the attempt in progress, unless it has already committed, and returns the latest decision.
func (o *Operator) Abort(ctx context.Context) (Outcome, error) {
	state, err := o.Topology.Read(ctx)
	if err == nil {
		cause := finalError{errors.New(operatorAbortPrefix + audit.GetOperator())}
		state, err = abortAttempt(ctx, o.Topology, state.Cutover.Attempt, cause)
	}
	return newOutcome(state), err
}

func (o *Operator) requestAttempt(
	ctx, completionContext context.Context, state topology.State, targetSite string, deadline time.Time,
) (Outcome, error) {
	driver := o.chooseDriver(ctx, state, targetSite)
	request := o.newRequest(state, targetSite, driver)
	request.StartTimeout, request.IsRehearsal = max(time.Until(deadline), minStartTimeout), o.Rehearses
	request.ChecksInHold = o.hasSeenChange
	verb := "switching"
	if o.Rehearses {
		verb = "rehearsing a switch"
	}
	o.ReportProgress(fmt.Sprintf("attempt %d: %s from %s to %s, pausing writes for at most %s",
		request.Attempt, verb, state.PrimarySite, targetSite, request.MaxPause))
	if len(request.SkippedSites) > 0 {
		o.ReportProgress("proceeding without the sites that are still copying: " + strings.Join(request.SkippedSites, ", "))
	}
	return o.submitAttempt(ctx, completionContext, driver, request, deadline)
}

func (o *Operator) newRequest(state topology.State, targetSite string, driver config.Node) attemptRequest {
	site, _ := o.Config.FindSite(targetSite)
	return attemptRequest{
		Epoch: state.Epoch, TargetDurability: site.Durability, RunsHooks: o.Config.Cutover.HasHooks(), SkippedSites: o.skippedSites,
		Cutover: topology.Cutover{
			Attempt: state.Cutover.Attempt + 1, TargetSite: targetSite, DriverNode: driver.Name, MaxPause: o.Config.Cutover.MaxPause,
			Actor: audit.GetOperator(), StartTime: time.Now(), AllowsDirectWriters: o.Config.Cutover.AllowDirectWriters,
		},
	}
}

// submitAttempt returns the decision on the attempt, also if the driver is lost.
func (o *Operator) submitAttempt(
	ctx, completionContext context.Context, driver config.Node, request attemptRequest, deadline time.Time,
) (Outcome, error) {
	outcome, driverError := runAttemptEndpoint.Call(ctx, o.Client, driver, request)
	if driverError == nil {
		return outcome, nil
	}
	// Recording the attempt as aborted also makes the driver refuse the request if it arrives late.
	var state topology.State
	err := retryUntilDeadline(completionContext, deadline, func(ctx context.Context) (err error) {
		state, err = o.Topology.Update(ctx, func(state *topology.State) error {
			if err := state.BeginCutover(request.Cutover); state.IsPreparing(request.Attempt) &&
				!state.Cutover.StartTime.Equal(request.StartTime) {
				return err // Another operator took the attempt number; wait for that decision.
			}
			return state.AbortCutover(request.Attempt, driverError.Error())
		})
		if errors.Is(err, topology.ErrAlreadyDecided) {
			return nil
		}
		return err
	})
	if err != nil {
		return outcome, fmt.Errorf(
			"the decision on attempt %d is unknown, and shards that voted stay closed until the coordinator "+
				"has a quorum: %s",
			request.Attempt, err.Error(),
		)
	}
	return newOutcome(state), nil
}

// chooseDriver prefers the source site, where close and vote cost no wide-area round trip.
func (o *Operator) chooseDriver(ctx context.Context, state topology.State, targetSite string) config.Node {
	members := coordinator.SelectStateMembers(o.Config, state)
	getRank := func(node config.Node) int { return slices.Index([]string{targetSite, state.PrimarySite}, node.Site) }
	slices.SortStableFunc(members, func(left, right config.Node) int { return getRank(right) - getRank(left) })
	for _, member := range members {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		status, _ := coordinator.StatusEndpoint.Call(ctx, o.Client, member, rpc.Empty{})
		cancel()
		if status.HasLeader && status.HasData {
			return member
		}
	}
	return members[0]
}

// waitForCompletion waits until every primary accepts writes. A former primary is fenced from its
// vote on, so its demotion is awaited only briefly.
func (o *Operator) waitForCompletion(ctx context.Context, outcome Outcome, deadline time.Time) error {
	err := retryUntilDeadline(ctx, deadline, func(ctx context.Context) error {
		return waitUntilSiteResolved(ctx, o.Config, o.Client, outcome, outcome.PrimarySite)
	})
	if err != nil {
		return fmt.Errorf("attempt %d is %s and site %s is the primary, "+
			"but not every shard there is known to accept writes; each opens when its node returns: %s",
			outcome.Attempt, outcome.Phase, outcome.PrimarySite, err.Error())
	}
	if o.Config.Cutover.HasHooks() && !outcome.IsPromotion && outcome.Attempt > 0 {
		if err := o.waitForHooks(ctx, outcome.Attempt, deadline); err != nil {
			if outcome.Phase == topology.CutoverAborted {
				o.ReportProgress(outcome.describeAbort())
			}
			return fmt.Errorf("attempt %d is %s and site %s is the primary, but %s",
				outcome.Attempt, outcome.Phase, outcome.PrimarySite, err.Error())
		}
	}
	if outcome.Phase == topology.CutoverCommitted && !outcome.IsPromotion {
		ctx, cancel := context.WithTimeout(ctx, optionalStepTimeout)
		defer cancel()
		if err := waitUntilSiteResolved(ctx, o.Config, o.Client, outcome, outcome.SourceSite); err != nil {
			o.ReportProgress(fmt.Sprintf("site %s is fenced but is not yet a replica: %v", outcome.SourceSite, err))
		}
	}
	return nil
}

// waitUntilSiteResolved returns once every fence at site reflects outcome.
func waitUntilSiteResolved(
	ctx context.Context, configuration *config.Config, client *rpc.Client, outcome Outcome, site string,
) error {
	var group errgroup.Group
	for _, agent := range configuration.SelectNodes(config.RoleAgent, "", site) {
		group.Go(func() error {
			_, err := waitUntilCopyResolved(ctx, client, outcome, agent)
			return err
		})
	}
	return group.Wait()
}

func waitUntilCopyResolved(
	ctx context.Context, client *rpc.Client, outcome Outcome, agent config.Node,
) (resolution, error) {
	expectedMode := fence.ModeReplica
	if agent.Site == outcome.PrimarySite {
		expectedMode = fence.ModeOpen
	}
	resolved, err := waitResolvedEndpoint.Call(ctx, client, agent, outcome.Attempt)
	if err == nil && resolved.Fence.Mode != expectedMode {
		err = fmt.Errorf("node %s: expected fence mode %s, found %s", agent.Name, expectedMode, resolved.Fence)
	}
	return resolved, err
}

// retryUntilDeadline is retryUntilDone with deadline, which it extends to at least minCompletionTimeout.
func retryUntilDeadline(ctx context.Context, deadline time.Time, operation func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), minCompletionTimeout))
	defer cancel()
	return retryUntilDone(ctx, operation)
}

// retryUntilDone repeats operation until it succeeds or ctx ends. It prefers the error of the last
// complete try to that of a try which the end of ctx interrupted.
func retryUntilDone(ctx context.Context, operation func(context.Context) error) error {
	var previousError error
	for {
		err := operation(ctx)
		if err != nil && ctx.Err() != nil {
			return cmp.Or(previousError, err)
		}
		if err == nil || host.Sleep(ctx, preconditionPollInterval) != nil {
			return err
		}
		previousError = err
	}
}
