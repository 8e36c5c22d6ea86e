package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

func init() { registerCommand(newVerifyCommand) }

type verifyResult struct {
	Verdict verdict.Verdict `json:"verdict"`
	Shards  []shardDecision `json:"shards"`
	// LostSites were not compared.
	LostSites []string `json:"lost_sites,omitempty"`
	// NotCovered is set with a match or a mismatch.
	NotCovered []observable.Omission `json:"not_covered,omitempty"`
}

type shardDecision struct {
	Name string `json:"name"`
	verdict.Decision
}

func newVerifyCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Emit a checkpoint in every shard and wait for its verdict",
		Long: "Emit a checkpoint in every shard and wait for its verdict, through the initial copy if necessary.\n" +
			"Exit status: 0 match; 1 mismatch; 3 no verdict before --timeout, or only one site is left.",
		Args: cobra.NoArgs,
	}
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait for the verdict")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithTimeout(command, *timeout, func(ctx context.Context, session *session) error {
			result, err := verifyShards(ctx, command, session)
			return cmp.Or(options.printResult(command, result, result.printText), err,
				convertVerdictToError(result.Verdict))
		})
	}
	return command
}

func verifyShards(ctx context.Context, command *cobra.Command, session *session) (verifyResult, error) {
	stopProgress := showClusterProgress(command, session)
	responses, err := callPrimaries(ctx, session, session.config.Shards, verify.VerifyEndpoint, rpc.Empty{})
	stopProgress()
	if err != nil {
		return verifyResult{Verdict: verdict.Pending, Shards: []shardDecision{}}, err
	}
	state, _ := session.topology.Get()
	result := verifyResult{
		Verdict: verdict.Match, Shards: make([]shardDecision, len(responses)), LostSites: state.LostSites,
	}
	var group sync.WaitGroup
	for index, response := range responses {
		shard := &result.Shards[index]
		*shard = shardDecision{Name: session.config.Shards[index].Name, Decision: response.Response}
		if response.Err != nil {
			shard.Verdict = verdict.Pending
			group.Go(func() { shard.Reason = getPendingReason(ctx, session, shard.Name) })
		}
		result.Verdict = verdict.Combine(result.Verdict, shard.Verdict)
	}
	group.Wait()
	if result.Verdict != verdict.Pending {
		result.NotCovered = verify.FetchOmissions(ctx, session.config, session.client, state, session.config.Shards)
	}
	return result, nil
}

// getPendingReason also works after ctx has ended.
func getPendingReason(ctx context.Context, session *session, shard string) string {
	_, status, err := findVerifier(context.WithoutCancel(ctx), session, shard)
	if err != nil {
		return err.Error()
	}
	return cmp.Or(status.Reason, "not every copy has reached the checkpoint")
}

func (r verifyResult) printText(output io.Writer) {
	for _, shard := range r.Shards {
		switch shard.Verdict {
		case verdict.Match:
			scrubAge := "not yet read from storage since a failover"
			if !shard.ScrubbedAt.IsZero() {
				scrubAge = "read from storage within the last " +
					(time.Since(shard.ScrubbedAt) + time.Second).Truncate(time.Second).String()
			}
			fmt.Fprintf(output, "%s\tmatch at position %d\t%d rows, %s\n",
				shard.Name, shard.Position, shard.RowCount, scrubAge)
		case verdict.Mismatch:
			fmt.Fprintf(output, "%s\tmismatch at position %d\t%s\n", shard.Name, shard.Position, shard.Reason)
		default:
			fmt.Fprintf(output, "%s\tpending\t%s\n", shard.Name, shard.Reason)
		}
	}
	for _, line := range observable.DescribeOmissions(r.NotCovered) {
		fmt.Fprintf(output, "Not covered: %s\n", line)
	}
	for _, site := range r.LostSites {
		fmt.Fprintf(output, "The lost site %s was not compared.\n", site)
	}
}

func convertVerdictToError(result verdict.Verdict) error {
	switch result {
	case verdict.Match:
		return nil
	case verdict.Mismatch:
		return exitErrorf(exitMismatch, "the copies differ; see 'lagproof mismatches'")
	default:
		return exitErrorf(exitRefused, "there is no verdict")
	}
}
