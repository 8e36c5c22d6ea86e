package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/cutover"
)

func init() { registerCommand(newForceDecisionCommand) }

type forceDecisionOptions struct {
	*globalOptions
	timeout  time.Duration
	isDryRun bool
}

func newForceDecisionCommand(global *globalOptions) *cobra.Command {
	options := &forceDecisionOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "force-decision",
		Short: "End a cutover that keeps writes paused because the coordinator is lost",
		Long: "Read the fence of every copy from its database. If any copy has committed the latest attempt, commit it on the\n" +
			"others; otherwise abort it, so that the source accepts writes again. This needs no node, but this host must be able\n" +
			"to log in to the databases. First stop every node except the gateways, so that none decides at the same time.\n\n" +
			"Exit status 3 means that nothing was changed: the coordinator has a quorum, the fences contradict each other, or\n" +
			"an unreachable target may be open. After exit status 4, remove the cause and repeat the command.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runWithTimeout(command, options.timeout, func(ctx context.Context, session *session) error {
				return options.forceDecision(ctx, command, session)
			})
		},
	}
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "show the fences and the decision, and change nothing")
	command.Flags().DurationVar(&options.timeout, "timeout", 5*time.Minute, "how long to wait for the databases")
	return command
}

func (o *forceDecisionOptions) forceDecision(ctx context.Context, command *cobra.Command, session *session) error {
	if _, hasQuorum := session.findState(ctx); hasQuorum {
		return exitErrorf(exitRefused, "the coordinator has a quorum, and the nodes apply its decision; "+
			"start those that are down, or run lagproof cutover --abort")
	}
	decision, err := cutover.PlanForcedDecision(ctx, session.config.Shards)
	if err == nil && !o.isDryRun {
		if err = decision.Apply(ctx); err != nil {
			err = withExitStatus(exitFailure, err)
		} else if closedShards := decision.ListClosedShards(); len(closedShards) > 0 {
			err = exitErrorf(exitFailure, "these shards have no reachable copy with an open fence: %s",
				strings.Join(closedShards, ", "))
		}
	}
	return cmp.Or(o.printResult(command, decision, func(output io.Writer) {
		fmt.Fprintln(output, "SHARD\tSITE\tFENCE")
		for _, shardCopy := range decision.Copies {
			fmt.Fprintf(output, "%s\t%s\t%s\n", shardCopy.Shard, shardCopy.Site,
				cmp.Or(strings.Join(strings.Fields(shardCopy.Error), " "), shardCopy.Fence.String()))
		}
		switch {
		case err != nil:
		case decision.Phase == "":
			fmt.Fprintln(output, "No reachable fence awaits a decision.")
		case o.isDryRun:
			fmt.Fprintf(output, "Attempt %d would be %s.\n", decision.Attempt, decision.Phase)
		default:
			fmt.Fprintf(output, "Attempt %d is %s.\n", decision.Attempt, decision.Phase)
		}
	}), err)
}
