package cutover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// gatewayGroup drives the gateways through the attempt that state is preparing. It skips the
// unreachable ones, whose stale writes the fence refuses.
type gatewayGroup struct {
	environment *host.Environment
	state       topology.State
	timings     *timingRecorder
	// localNodes are the reachable gateways of the source site, and remoteNodes those of other sites.
	localNodes, remoteNodes []config.Node
	// drainedNodes are those of them that need a drain.
	drainedNodes []config.Node
	// skippedNodes are the gateways that prepareConnections has not reached.
	skippedNodes []config.Node
	isDryRun     bool
}

func newGatewayGroup(environment *host.Environment, state topology.State, timings *timingRecorder) *gatewayGroup {
	return &gatewayGroup{
		environment: environment, state: state, timings: timings,
		skippedNodes: environment.Config.SelectNodes(config.RoleGateway, "", ""),
	}
}

// listSkippedNames leaves out the gateways of removed sites.
func (g *gatewayGroup) listSkippedNames() (names []string) {
	for _, node := range g.skippedNodes {
		if g.state.IsRunningAt(node.Site) {
			names = append(names, node.Name)
		}
	}
	return names
}

// prepareSessions does all that the gateways can do ahead of the pause. Long transactions and DDL wait from then on.
func (g *gatewayGroup) prepareSessions(ctx context.Context, probeTimeout time.Duration) error {
	if err := g.prepareConnections(ctx, probeTimeout); err != nil {
		return err
	}
	return g.drainSessions(ctx, false)
}

// drainSessions takes gateway.DrainRequest.PrecedesHold.
func (g *gatewayGroup) drainSessions(ctx context.Context, precedesHold bool) error {
	request := gateway.DrainRequest{Attempt: g.state.Cutover.Attempt, MaxPause: g.state.Cutover.MaxPause, PrecedesHold: precedesHold}
	for _, result := range gateway.DrainEndpoint.CallAll(ctx, g.environment.Client, g.drainedNodes, request) {
		// A gateway that does not answer is left to the hold.
		if rpc.GetCode(result.Err) == rpc.CodeRefused {
			return result.Err
		}
	}
	return nil
}

// prepareConnections adds the skipped gateways that answer within probeTimeout. It fails if one answers
// with an error, as when it cannot log in to the target, or is still working when ctx ends. One that does not answer
// is left to the hold.
func (g *gatewayGroup) prepareConnections(ctx context.Context, probeTimeout time.Duration) error {
	request := gateway.PrepareRequest{
		Attempt: g.state.Cutover.Attempt, TargetSite: g.state.Cutover.TargetSite, MaxPause: g.state.Cutover.MaxPause,
		IsDryRun: g.isDryRun,
	}
	nodes, err := g.takeReachableNodes(ctx, probeTimeout)
	if err != nil {
		return err
	}
	for _, result := range gateway.PrepareEndpoint.CallAll(ctx, g.environment.Client, nodes, request) {
		if result.Response.NeedsDrain {
			g.drainedNodes = append(g.drainedNodes, result.Node)
		}
		switch code := rpc.GetCode(result.Err); {
		case code != "" && code != rpc.CodeUnavailable:
			return result.Err
		case result.Err != nil && ctx.Err() != nil && !errors.Is(result.Err, rpc.ErrIdleTimeout):
			// Each remaining client would wait for a login after the pause.
			return fmt.Errorf("gateway %s is still opening its clients' connections to site %s, "+
				"and keeps them for the next attempt", result.Node.Name, request.TargetSite)
		case result.Node.Site == g.state.PrimarySite:
			g.localNodes = append(g.localNodes, result.Node)
		default:
			g.remoteNodes = append(g.remoteNodes, result.Node)
		}
	}
	return nil
}

// takeReachableNodes uses a call that does no work, so that a gateway that is slow to prepare is not skipped.
// A gateway that rejects the call has clients too, so that is an error.
func (g *gatewayGroup) takeReachableNodes(ctx context.Context, timeout time.Duration) (nodes []config.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := coordinator.ConfiguredSitesEndpoint.CallAll(ctx, g.environment.Client, g.skippedNodes, rpc.Empty{})
	g.skippedNodes = nil
	for _, result := range results {
		switch {
		case result.Err == nil:
			nodes = append(nodes, result.Node)
		case errors.Is(result.Err, rpc.ErrHTTPStatus) && g.state.IsRunningAt(result.Node.Site):
			err = errors.Join(err, result.Err)
		default:
			g.skippedNodes = append(g.skippedNodes, result.Node)
		}
	}
	return nodes, err
}

// holdTransactions drains the remote gateways first. That takes wide-area round trips, during which
// the clients of the local gateways keep writing.
func (g *gatewayGroup) holdTransactions(ctx context.Context) error {
	if err := g.holdNodes(ctx, g.remoteNodes); err != nil {
		return err
	}
	return g.holdNodes(ctx, g.localNodes)
}

func (g *gatewayGroup) holdNodes(ctx context.Context, nodes []config.Node) error {
	request := gateway.HoldRequest{Attempt: g.state.Cutover.Attempt, Timeout: g.state.Cutover.MaxPause}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error {
			startTime := time.Now()
			_, err := gateway.HoldEndpoint.Call(ctx, g.environment.Client, node, request)
			g.timings.addDuration("hold_gateway", node.Name, time.Since(startTime))
			return err
		})
	}
	return group.Wait()
}

// moveChannels ignores a gateway that has stopped since its hold, because its sessions have ended.
func (g *gatewayGroup) moveChannels(ctx context.Context) error {
	defer func(startTime time.Time) { g.timings.addDuration("match_channels", "", time.Since(startTime)) }(time.Now())
	for _, result := range gateway.MoveChannelsEndpoint.CallAll(ctx, g.environment.Client, g.listHeldNodes(), rpc.Empty{}) {
		if result.Err != nil && (rpc.GetCode(result.Err) != rpc.CodeUnavailable || ctx.Err() != nil) {
			return result.Err
		}
	}
	return nil
}

// startReplay only saves time after the release, so it waits for no response.
func (g *gatewayGroup) startReplay(ctx context.Context) {
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), optionalStepTimeout)
		defer cancel()
		gateway.ReplayStatesEndpoint.CallAll(ctx, g.environment.Client, g.listHeldNodes(), rpc.Empty{})
	}()
}

func (g *gatewayGroup) listHeldNodes() []config.Node {
	return slices.Concat(g.localNodes, g.remoteNodes)
}

// measureRelease records how long each gateway paused each shard. A gateway that does not answer is left out.
func (g *gatewayGroup) measureRelease(ctx context.Context) {
	nodes := g.listHeldNodes()
	for _, result := range gateway.MeasureReleaseEndpoint.CallAll(ctx, g.environment.Client, nodes, g.state.Cutover.Attempt) {
		for _, release := range result.Response {
			subject := release.Shard + " at " + result.Node.Name
			g.timings.addDuration("gateway_pause", subject, release.Pause)
			g.timings.addDuration("gateway_backlog", subject, release.Backlog)
		}
	}
}
