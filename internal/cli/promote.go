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
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

func init() { registerCommand(newPromoteCommand) }

const (
	defaultSequenceMargin = 1_000_000
	// minVerdictTimeout applies after a promotion that has used up --timeout.
	minVerdictTimeout = 30 * time.Second
)

type promoteOptions struct {
	*globalOptions
	cutover.PromotionOptions
	timeout         time.Duration
	acceptsDataLoss bool
}

type promoteResult struct {
	cutover.Outcome
	// WritableMilliseconds and VerifiedMilliseconds are measured from the start of the command.
	WritableMilliseconds int64        `json:"writable_milliseconds"`
	VerifiedMilliseconds int64        `json:"verified_milliseconds"`
	Verification         verifyResult `json:"verification"`
}

func newPromoteCommand(global *globalOptions) *cobra.Command {
	options := &promoteOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "promote --to SITE",
		Short: "Make a surviving site the primary after the primary site is lost",
		Long: "Show the last position that survives in each shard, and exit with status 3. With --accept-data-loss,\n" +
			"bring every survivor to that position, prove them equal, and make SITE the primary of a new epoch.\n\n" +
			"Exit status 3 leaves the primary unchanged. Exit status 1 means that SITE is the primary and a copy differs\n" +
			"from it, and 4 that the decision is unknown or not yet applied and verified. The command can be repeated.\n\n" +
			"A promotion needs a coordinator quorum, no undecided cutover, a response from every other site and a log store\n" +
			"at SITE. The primary must be unreachable from start to end; a server that refuses the login or a required TLS\n" +
			"counts as reachable. If SITE has rejected a row or a statement of the log, a site that has done so too cannot\n" +
			"confirm it.\n\n" +
			"Each sequence skips --sequence-margin values plus an estimate of the lost ones, but at most half of the range\n" +
			"that remains to it and to its columns. That range allows for a check against a constant, for text constants\n" +
			"joined with || or concat in a default, and for lpad, rpad, left, right, to_char or a cast directly around\n" +
			"nextval.",
		Example: "  lagproof promote --to cloud-a\n  lagproof promote --to cloud-a --accept-data-loss",
		Args:    cobra.NoArgs,
		RunE:    global.withSession(options.run),
	}
	flags := command.Flags()
	flags.StringVar(&options.TargetSite, "to", "", "the `site` that becomes the primary")
	flags.BoolVar(&options.acceptsDataLoss, "accept-data-loss", false,
		"give up the transactions that reached no survivor, and attest that the old primary is stopped")
	flags.Int64Var(&options.SequenceMargin, "sequence-margin", defaultSequenceMargin,
		"the least `number` of values that each sequence skips")
	flags.BoolVar(&options.AllowsUnverified, "allow-unverified", false,
		"proceed although no other survivor confirms the site's rows")
	flags.DurationVar(&options.timeout, "timeout", 5*time.Minute,
		"how long the survivors may take to catch up and to reach a verdict")
	_ = command.MarkFlagRequired("to") // The flag exists.
	return command
}

func (o *promoteOptions) run(command *cobra.Command, session *session) error {
	if o.timeout <= 0 || o.SequenceMargin < 0 {
		return exitErrorf(exitUsage, "--timeout must be positive and --sequence-margin must not be negative")
	}
	if o.acceptsDataLoss {
		return o.promoteSite(command, session)
	}
	preview, err := session.newOperator(command).PreviewPromotion(command.Context(), o.PromotionOptions)
	if err != nil {
		return err
	}
	if len(preview.Shards) == 0 {
		return exitErrorf(exitRefused, "site %s is already the primary", o.TargetSite)
	}
	return cmp.Or(o.printResult(command, preview, func(output io.Writer) { printPromotionPreview(output, preview) }),
		preview.CheckBlockers(),
		exitErrorf(
			exitRefused,
			"nothing was changed; make sure that every database of site %s is stopped, "+
				"and repeat the command with --accept-data-loss",
			preview.LostSite,
		))
}

func printPromotionPreview(output io.Writer, preview cutover.PromotionPreview) {
	fmt.Fprintf(output, "Promoting %s loses every transaction that %s committed after these positions.\n\n",
		preview.TargetSite, preview.LostSite)
	fmt.Fprintln(output, "SHARD\tLAST SURVIVING POSITION\tLAST APPLIED COMMIT\tSURVIVORS\tSEQUENCES")
	for _, shard := range preview.Shards {
		var copies []string
		for _, survivor := range shard.Copies {
			copies = append(copies, fmt.Sprintf("%s %s at %d", survivor.Site, survivor.State, survivor.Position))
		}
		position, commitTime := "none", "unknown"
		if shard.Generation > 0 {
			position = fmt.Sprint(shard.FinalPosition)
		}
		if !shard.CommitTime.IsZero() {
			commitTime = shard.CommitTime.UTC().Format("2006-01-02T15:04:05.000Z")
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n",
			shard.Name, position, commitTime, strings.Join(copies, ", "), describeMargins(shard.Sequences))
	}
	if len(preview.Warnings) > 0 {
		fmt.Fprintf(output, "\nWarnings:\n  - %s\n", strings.Join(preview.Warnings, "\n  - "))
	}
	fmt.Fprintf(output, "\nNot checked, because that needs the primary:\n  - %s\n",
		strings.Join(preview.Unchecked, "\n  - "))
}

func describeMargins(advances []fence.SequenceAdvance) string {
	if len(advances) == 0 {
		return "no sequences"
	}
	least := advances[0]
	for _, advance := range advances {
		if advance.Margin < least.Margin {
			least = advance
		}
	}
	return fmt.Sprintf("margin of at least %d values (%s)", least.Margin, least.Name)
}

func (o *promoteOptions) promoteSite(command *cobra.Command, session *session) error {
	startTime := time.Now()
	outcome, err := session.newOperator(command).Promote(command.Context(), o.PromotionOptions,
		startTime.Add(o.timeout))
	if err != nil {
		return err
	}
	result := promoteResult{Outcome: outcome, WritableMilliseconds: time.Since(startTime).Milliseconds()}
	printProgressf(command, "site %s accepts writes; verifying", outcome.PrimarySite)
	ctx, cancel := context.WithTimeout(command.Context(), max(o.timeout-time.Since(startTime), minVerdictTimeout))
	defer cancel()
	result.Verification, err = verifyShards(ctx, command, session)
	result.VerifiedMilliseconds = time.Since(startTime).Milliseconds()
	state, _ := session.topology.Get()
	switch {
	case err == nil && result.Verification.Verdict == verdict.Mismatch:
		err = convertVerdictToError(verdict.Mismatch)
	case err != nil || result.Verification.Verdict == verdict.Pending && !verdict.IsUndecidable(len(state.Sites)):
		err = exitErrorf(
			exitFailure, "site %s is the primary and accepts writes, but there is no verdict yet; run lagproof verify",
			outcome.PrimarySite,
		)
	}
	return cmp.Or(o.printResult(command, result, result.printText), err)
}

func (r promoteResult) printText(output io.Writer) {
	fmt.Fprintf(output, "Site %s is the primary at epoch %d.\n", r.PrimarySite, r.Epoch)
	for _, shard := range r.PromotedShards {
		proof := "no other survivor confirms it"
		if len(shard.ConfirmingSites) > 0 {
			proof = "equal at " + strings.Join(shard.ConfirmingSites, ", ")
		}
		proof = strings.Join(append([]string{proof}, shard.Unconfirmed...), "; ")
		fmt.Fprintf(output, "%s\tkept through position %d\t%s; %s\n",
			shard.Name, r.FinalPositions[shard.Name], proof, describeMargins(shard.Sequences))
	}
	r.Verification.printText(output)
	if r.IsPromotion {
		fmt.Fprintf(
			output,
			"When site %s returns, it is fenced and rejoins as a replica. Then export what it had not replicated: lagproof lost-changes\n",
			r.SourceSite,
		)
	}
}
