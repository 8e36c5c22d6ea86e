package cutover

import (
	"context"
	"errors"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// verifyShards emits a checkpoint in every shard and requires that all copies match there.
func verifyShards(ctx context.Context, configuration *config.Config, client *rpc.Client, primarySite string) error {
	agents := configuration.SelectNodes(config.RoleAgent, "", primarySite)
	for _, result := range verify.VerifyEndpoint.CallAll(ctx, client, agents, rpc.Empty{}) {
		if err := checkMatch(result); err != nil {
			return err
		}
	}
	return nil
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
