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
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
)

func init() { registerCommand(newCutoverCommand) }

type cutoverOptions struct {
	*globalOptions
	targetSite                                              string
	timeout, maxPause                                       time.Duration
	isDryRun, isRehearsal, shouldAbort, allowsDirectWriters bool
}

func newCutoverCommand(global *globalOptions) *cobra.Command {
	options := &cutoverOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "cutover --to SITE",
		Short: "Make another site the primary of every shard",
		Long: "Wait for the preconditions, pause writes, prove that every copy matches and switch all shards\n" +
			"together. The old primary becomes a verified replica, so a rollback is a cutover to it.\n\n" +
			"Exit status 3 leaves the primary unchanged. Exit status 4 means that the decision is unknown\n" +
			"or not yet applied everywhere; the nodes complete it by themselves, and the command can be repeated.\n\n" +
			"The target first warms its cache, for at most half of --timeout. No pause begins after --timeout, unless the\n" +
			"attempt is less than 10 s old. A dry run creates and drops a slot on both sites, opens the gateways' connections\n" +
			"to the target and times a checkpoint. A rehearsal exits with 0 if every step succeeded.\n\n" +
			"With --json, timings has the duration of each part of the pause, and its slowest shard or gateway. Check these:\n" +
			"  hold_gateway                        the application's open transactions\n" +
			"  pause_hook, resume_hook             the pooler's open transactions, and the hooks' programs\n" +
			"  close_fence, close_sequences, vote  direct writers, the number of sequences and the source's disks\n" +
			"  close_undecoded, ready_undecoded    large objects and unlogged tables\n" +
			"  close_log, commit                   the disks of the log stores and of the coordinators\n" +
			"  match                               the slowest replica\n" +
			"  match_channels                      the number of sessions\n" +
			"  match_versions, match_recheck       DDL or role changes during the attempt\n" +
			"  ready_apply, ready_fence,\n" +
			"  open_fence, gateway_backlog         the target's lag, processors and disks",
		Example: "  lagproof cutover --to cloud-a --dry-run\n" +
			"  lagproof cutover --to cloud-a --rehearse\n" +
			"  lagproof cutover --to cloud-a --timeout 10m --max-pause 1s",
		Args: cobra.NoArgs,
		RunE: global.withSession(options.run),
	}
	flags := command.Flags()
	flags.StringVar(&options.targetSite, "to", "", "the `site` that becomes the primary")
	flags.DurationVar(&options.timeout, "timeout", 5*time.Minute,
		"how long to wait for the preconditions and repeat aborted attempts (--dry-run waits only if this is given)")
	flags.DurationVar(&options.maxPause, "max-pause", 0,
		"abort an attempt that pauses writes for longer (default: cutover.max_pause)")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check the preconditions, and try each preparation that delays no client")
	flags.BoolVar(&options.isRehearsal, "rehearse", false,
		"do everything except the decision, including the pause, and report its duration; the primary is unchanged")
	flags.BoolVar(&options.shouldAbort, "abort", false, "abort the attempt in progress, unless it has committed")
	flags.BoolVar(&options.allowsDirectWriters, "allow-direct-writers", false,
		"proceed although clients bypass the gateway; the old primary refuses their later writes")
	command.MarkFlagsOneRequired("to", "abort")
	command.MarkFlagsMutuallyExclusive("dry-run", "rehearse", "abort")
	return command
}

func (o *cutoverOptions) run(command *cobra.Command, session *session) error {
	if o.timeout < 0 || (o.maxPause <= 0 && command.Flags().Changed("max-pause")) {
		return exitErrorf(exitUsage, "--timeout must not be negative and --max-pause must be positive")
	}
	limits := &session.config.Cutover
	limits.MaxPause = cmp.Or(o.maxPause, limits.MaxPause)
	limits.AllowDirectWriters = limits.AllowDirectWriters || o.allowsDirectWriters
	switch operator := session.newOperator(command); {
	case o.shouldAbort:
		return o.abortAttempt(command, operator)
	case o.isDryRun:
		return o.checkPreconditions(command, session, operator)
	case o.isRehearsal:
		return o.rehearseCutover(command, session, operator)
	default:
		return o.switchPrimary(command, operator)
	}
}

func (s *session) newOperator(command *cobra.Command) *cutover.Operator {
	return &cutover.Operator{
		Config: s.config, Client: s.client, Topology: s.topology,
		ListConditions: func(ctx context.Context) []readiness.Condition { return s.collectStatus(ctx).Conditions },
		ReportProgress: func(message string) { printProgressf(command, "%s", message) },
	}
}

func (o *cutoverOptions) switchPrimary(command *cobra.Command, operator *cutover.Operator) error {
	outcome, err := operator.CutOver(command.Context(), o.targetSite, time.Now().Add(o.timeout))
	if err != nil {
		return err
	}
	warnOfSkippedGateways(command, outcome)
	if outcome.MovedSlots, err = operator.WaitForMovedSlots(command.Context(), outcome); err != nil {
		printProgressf(command, "warning: other consumers' slots may not be ready, so repeat the command before you move one: %v", err)
	}
	return o.printResult(command, outcome, func(output io.Writer) {
		fmt.Fprintf(output, "Site %s is the primary at epoch %d.\n", outcome.PrimarySite, outcome.Epoch)
		printMovedSlots(output, outcome)
		if pause := outcome.GetClientPause(); pause > 0 {
			fmt.Fprintf(output, "Writes were paused for %s. To roll back: lagproof cutover --to %s\n",
				pause.Round(time.Millisecond), outcome.SourceSite)
		}
	})
}

func warnOfSkippedGateways(command *cobra.Command, outcome cutover.Outcome) {
	if len(outcome.SkippedGateways) > 0 {
		printProgressf(command, "warning: unreachable gateways were not drained: %s",
			strings.Join(outcome.SkippedGateways, ", "))
	}
}

func (o *cutoverOptions) checkPreconditions(
	command *cobra.Command, session *session, operator *cutover.Operator,
) error {
	deadline := time.Now()
	if command.Flags().Changed("timeout") {
		deadline = deadline.Add(o.timeout)
	}
	result, refusal := operator.DryRun(command.Context(), o.targetSite, deadline)
	if refusal != nil && len(result.Blockers) == 0 {
		return refusal
	}
	result.Sessions = session.describeGatewaySessions(command.Context(), o.targetSite)
	return cmp.Or(refusal, o.printResult(command, result, func(output io.Writer) {
		for _, line := range result.Sessions {
			fmt.Fprintf(output, "Sessions: %s\n", line)
		}
		if result.State.PrimarySite == o.targetSite {
			fmt.Fprintf(output, "Site %s is already the primary.\n", o.targetSite)
		} else if result.IsReady {
			fmt.Fprintf(output, "Every precondition of a cutover to site %s holds.\n", o.targetSite)
		}
	}))
}

func (o *cutoverOptions) abortAttempt(command *cobra.Command, operator *cutover.Operator) error {
	outcome, err := operator.Abort(command.Context())
	if err != nil {
		return exitErrorf(exitFailure, "the abort may not have been recorded: %w", err)
	}
	if outcome.Phase == topology.CutoverCommitted {
		return exitErrorf(exitRefused,
			"attempt %d has committed and site %s is the primary; to roll back, run lagproof cutover --to %s",
			outcome.Attempt, outcome.PrimarySite, outcome.SourceSite)
	}
	return o.printResult(command, outcome, func(output io.Writer) {
		fmt.Fprintf(output, "No attempt is in progress. Site %s is the primary at epoch %d.\n",
			outcome.PrimarySite, outcome.Epoch)
	})
}
