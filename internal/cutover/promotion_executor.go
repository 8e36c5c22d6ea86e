package cutover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/cutover/protocol"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/hasher"
)

// PromotedShard is the evidence of a promotion for one shard.
type PromotedShard struct {
	Name string `json:"name"`
	// ConfirmingSites equalled the target at the final position. Unconfirmed says why each other survivor did not.
	ConfirmingSites []string                `json:"confirming_sites"`
	Unconfirmed     []string                `json:"unconfirmed,omitempty"`
	Sequences       []fence.SequenceAdvance `json:"sequences"`
}

// executePromotionCommand performs the commands of a protocol.Machine that IsPromotion, other than the decision.
func (e *executor) executePromotionCommand(
	ctx context.Context, action protocol.Action, shard *shardProgress,
) (err error) {
	switch action {
	case protocol.ActionMatch:
		err = e.proveSurvivors(ctx, shard)
	case protocol.ActionReady:
		shard.promoted.Sequences, err = promoteReadyEndpoint.Call(ctx, e.environment.Client, shard.target, e.request)
	default:
		err = e.prepareTargets(ctx)
	}
	if err != nil {
		return fmt.Errorf("step %s: %w", action, err)
	}
	return nil
}

func (e *executor) prepareTargets(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, prepareTimeout, errNotPrepared)
	defer cancel()
	var failures []error
	agents := e.environment.Config.SelectNodes(config.RoleAgent, "", e.request.TargetSite)
	for _, result := range prepareEndpoint.CallAll(ctx, e.environment.Client, agents, e.request) {
		failures = append(failures, result.Err)
	}
	return errors.Join(failures...)
}

// requirePrimaryUnreachable repeats the check of the preview just before the commit, because the survivors can take any
// time to catch up.
func (e *executor) requirePrimaryUnreachable(ctx context.Context) error {
	configuration, client := e.environment.Config, e.environment.Client
	var probes errgroup.Group
	for _, shard := range e.shards {
		probes.Go(func() error {
			node := findReachablePrimaryNode(ctx, configuration, client, shard.source.Shard, shard.source.Site)
			if node == "" {
				return nil
			}
			return finalError{fmt.Errorf("the primary has become reachable through node %s; use lagproof cutover, "+
				"which loses nothing, or stop every database of the site first", node)}
		})
	}
	return cmp.Or(probes.Wait(), ctx.Err())
}

// proveSurvivors waits until the survivors of a shard are at its final position, and compares them there.
func (e *executor) proveSurvivors(ctx context.Context, shard *shardProgress) error {
	client, plan := e.environment.Client, e.request.Promotion.Shards[shard.target.Shard]
	agents := []config.Node{shard.target}
	for _, agent := range e.environment.Config.SelectNodes(config.RoleAgent, shard.target.Shard, "") {
		if e.state.IsRunningAt(agent.Site) &&
			!slices.Contains(append([]string{shard.source.Site, shard.target.Site}, plan.ResyncSites...), agent.Site) {
			agents = append(agents, agent)
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	caughtUp := make([]catchUpResult, len(agents))
	for index, agent := range agents {
		group.Go(func() (err error) {
			caughtUp[index], err = catchUpEndpoint.Call(groupContext, client, agent, plan.FinalPosition)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("wait for position %d of shard %s: %w", plan.FinalPosition, shard.target.Shard, err)
	}
	sealContext, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	shard.promoted = compareSurvivors(
		hasher.SealEndpoint.CallAll(sealContext, client, agents, plan.FinalPosition), caughtUp)
	for _, site := range plan.ResyncSites {
		shard.promoted.Unconfirmed = append(shard.promoted.Unconfirmed, site+" cannot reach that position")
	}
	if len(shard.promoted.ConfirmingSites) == 0 && !e.request.Promotion.AllowsUnverified && ctx.Err() == nil {
		reasons := cmp.Or(strings.Join(shard.promoted.Unconfirmed, "; "), "no other site survives")
		return finalError{fmt.Errorf("no survivor confirms shard %s of site %s at position %d (%s); "+
			"promote another site, or pass --allow-unverified",
			shard.target.Shard, shard.target.Site, plan.FinalPosition, reasons)}
	}
	return ctx.Err()
}

// compareSurvivors compares each checkpoint with the first, which is the target's. caughtUp has the same order.
// Two copies that have both deviated from the log can lack the same transaction, so their equality confirms nothing.
func compareSurvivors(results []rpc.Result[digest.Checkpoint], caughtUp []catchUpResult) PromotedShard {
	target := results[0].Response
	evidence := PromotedShard{Name: results[0].Node.Shard, ConfirmingSites: []string{}}
	for index, result := range results {
		site, checkpoint := result.Node.Site, result.Response
		switch {
		case result.Err != nil:
			evidence.Unconfirmed = append(evidence.Unconfirmed,
				fmt.Sprintf("%s has no checkpoint: %v", site, result.Err))
		case !checkpoint.IsComplete:
			evidence.Unconfirmed = append(evidence.Unconfirmed, fmt.Sprintf("%s is not comparable: %s",
				site, checkpoint.PendingReason))
		case index == 0 || !target.IsComplete:
		case checkpoint.Root != target.Root || checkpoint.SchemaDigest != target.SchemaDigest:
			evidence.Unconfirmed = append(evidence.Unconfirmed, site+" differs")
		case caughtUp[0].HasDeviated && caughtUp[index].HasDeviated:
			evidence.Unconfirmed = append(evidence.Unconfirmed, site+" and the target have both deviated from the log")
		default:
			evidence.ConfirmingSites = append(evidence.ConfirmingSites, site)
		}
	}
	return evidence
}
