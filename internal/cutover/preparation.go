package cutover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// prepareWithinTimeout keeps a slow preparation from pausing writes after the command's timeout.
func (e *executor) prepareWithinTimeout(ctx context.Context) error {
	if e.request.StartTimeout == 0 {
		return e.prepareAttempt(ctx)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, e.request.StartTimeout, errStartTimeout)
	defer cancel()
	err := e.prepareAttempt(ctx)
	if errors.Is(context.Cause(ctx), errStartTimeout) && !errors.Is(err, errStartTimeout) {
		return errors.Join(errStartTimeout, err)
	}
	return err
}

// prepareAttempt does everything that needs no pause. The conditions follow the slots, whose creation can take long.
func (e *executor) prepareAttempt(ctx context.Context) error {
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"cluster", e.prepareCluster}, {"fences", e.installFences}, {"leases", e.expireLeases},
		{"conditions", e.establishReadiness}, {"gateways", e.prepareLateGateways}, {"trial", e.checkVerdictLatency},
		// This holds short transactions, so only the record of the hooks follows it.
		{"drain", func(ctx context.Context) error { return e.gateways.drainSessions(ctx, true) }},
	} {
		startTime := time.Now()
		err := step.run(ctx)
		if e.timings.addDuration("prepare_"+step.name, "", time.Since(startTime)); err != nil {
			return err
		}
	}
	return e.recordPendingHooks(ctx)
}

// prepareLateGateways adds each gateway that has started meanwhile. It has clients, whose writes the fence would refuse.
func (e *executor) prepareLateGateways(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	return e.gateways.prepareSessions(ctx, min(e.request.MaxPause, optionalStepTimeout))
}

// prepareCluster also leaves an idle connection to each node that the pause will call.
func (e *executor) prepareCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, prepareTimeout, errNotPrepared)
	defer cancel()
	group, groupContext := errgroup.WithContext(ctx)
	for _, shard := range e.shards {
		for _, agent := range []config.Node{shard.source, shard.target} {
			group.Go(func() error {
				_, err := prepareEndpoint.Call(groupContext, e.environment.Client, agent, e.request)
				return err
			})
		}
	}
	optionalContext, cancelOptional := context.WithTimeout(groupContext, optionalStepTimeout)
	defer cancelOptional()
	group.Go(func() error { return e.gateways.prepareSessions(groupContext, optionalStepTimeout) })
	_, err := coordinator.AcquireLeadershipEndpoint.Call(optionalContext, e.environment.Client,
		e.environment.Node, rpc.Empty{})
	if err != nil {
		e.environment.Logger.Warn("the decision will take one more round trip, because the etcd leader was not moved",
			"error", err)
	}
	return group.Wait()
}

// expireLeases returns once only the gateways that the hold will drain can have a lease on a source. Any other then
// observes the vote before it forwards a response, so it returns no stale row after the target has opened.
func (e *executor) expireLeases(ctx context.Context) error {
	announceContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	sources := e.environment.Config.SelectNodes(config.RoleAgent, "", e.state.PrimarySite)
	for _, result := range announceEndpoint.CallAll(announceContext, e.environment.Client, sources, e.request.Attempt) {
		if result.Err != nil {
			return result.Err
		}
	}
	if len(e.gateways.skippedNodes) == 0 {
		return nil
	}
	return host.Sleep(ctx, leaseExpiryDelay)
}

// checkVerdictLatency aborts, before any client waits, an attempt whose match would exceed the maximum pause.
func (e *executor) checkVerdictLatency(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range e.shards {
		group.Go(func() error { return e.runTrialCheckpoints(ctx, shard.source) })
	}
	return group.Wait()
}

// runTrialCheckpoints repeats the trial while that gets much faster, so that the pause does not include the lag that
// prepareCluster caused.
func (e *executor) runTrialCheckpoints(ctx context.Context, source config.Node) error {
	failureCount := 0
	for previousDuration := time.Duration(0); ; {
		var duration time.Duration
		err := measureDuration(&duration, func() error {
			ctx, cancel := context.WithTimeout(ctx, e.request.MaxPause)
			defer cancel()
			return verifyShard(ctx, e.environment.Client, source)
		})
		if err == nil && previousDuration > 0 && duration > previousDuration*3/4 {
			return nil
		} else if err == nil {
			previousDuration = duration
		} else if failureCount++; failureCount == maxCheckCount || ctx.Err() != nil {
			return fmt.Errorf("a trial checkpoint did not match within the maximum pause of %s: %w", e.request.MaxPause, err)
		}
	}
}
