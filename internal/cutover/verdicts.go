package cutover

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// verifyShards is verifyShard for every shard.
func verifyShards(ctx context.Context, configuration *config.Config, client *rpc.Client, primarySite string) error {
	var group errgroup.Group
	for _, agent := range configuration.SelectNodes(config.RoleAgent, "", primarySite) {
		group.Go(func() error { return verifyShard(ctx, client, agent) })
	}
	return group.Wait()
}

// verifyShard emits a checkpoint in the shard of source and requires that all copies match there.
func verifyShard(ctx context.Context, client *rpc.Client, source config.Node) error {
	decision, err := verify.TrialVerdictEndpoint.Call(ctx, client, source, rpc.Empty{})
	return checkMatch(rpc.Result[verdict.Decision]{Node: source, Response: decision, Err: err})
}

// waitForFinalMatch requires that all copies of the shard of source match at finalPosition.
func waitForFinalMatch(
	ctx context.Context, client *rpc.Client, source config.Node, finalPosition change.Position,
) error {
	decision, err := verify.WaitForVerdictEndpoint.Call(ctx, client, source, verify.VerdictRequest{
		Position: finalPosition,
	})
	return checkMatch(rpc.Result[verdict.Decision]{Node: source, Response: decision, Err: err})
}

func checkMatch(result rpc.Result[verdict.Decision]) error {
	switch {
	case errors.Is(result.Err, context.DeadlineExceeded):
		return fmt.Errorf("shard %s has no verdict yet; see lagproof status", result.Node.Shard)
	case result.Err == nil && result.Response.Verdict != verdict.Match:
		return fmt.Errorf("shard %s has verdict %s at position %d; see lagproof mismatches",
			result.Node.Shard, result.Response.Verdict, result.Response.Position)
	}
	return result.Err
}
