package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/verify/report"
)

func newReportKeyCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "key",
		Short: "Print the public key that checks this migration's reports",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			publicKey, err := options.loadReportKey()
			if err != nil {
				return err
			}
			return options.printResult(command, map[string]string{"public_key": publicKey}, func(output io.Writer) {
				fmt.Fprintln(output, publicKey)
			})
		},
	}
}

func (o *globalOptions) loadReportKey() (string, error) {
	session, err := o.openSession()
	if err != nil {
		return "", err
	}
	return report.FormatPublicKey(report.DeriveSigningKey(session.identity)), nil
}

func newReportCheckCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "check FILE",
		Short: "Check the signature and the verdicts of a report, offline",
		Long: "Check that a JSON or HTML report is unmodified and that its verdicts follow from its digests.\n" +
			"With --public-key it needs no configuration.\n" +
			"Exit status: 0 a valid match; 1 a valid mismatch; 3 a valid report without a verdict; " +
			"4 an invalid report.",
		Args: cobra.ExactArgs(1),
	}
	keyText := command.Flags().String("public-key",
		"", "the output of 'lagproof report key' (default: the `key` of --config)")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if *keyText == "" {
			if *keyText, err = options.loadReportKey(); err != nil {
				return fmt.Errorf("--public-key is not set: %w", err)
			}
		}
		publicKey, keyError := report.ParsePublicKey(*keyText)
		encoded, readError := os.ReadFile(arguments[0])
		if err := cmp.Or(keyError, readError); err != nil {
			return withExitStatus(exitUsage, err)
		}
		checked, err := report.Check(encoded, publicKey)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return cmp.Or(
			options.printResult(command, checked, func(output io.Writer) { printReportSummary(output, checked) }),
			convertVerdictToError(checked.Verdict),
		)
	}
	return command
}

func printReportSummary(output io.Writer, checked report.Report) {
	fmt.Fprintf(output, "Signature\tvalid\nCreated\t%s\nVerdict\t%s\n",
		checked.CreatedAt.Format(time.RFC3339), checked.Verdict)
	fmt.Fprintf(output, "Scope\t%s %s\nExcluded\t%s\n",
		cmp.Or(checked.Scope.Table, "every table"), checked.Scope.Range,
		cmp.Or(strings.Join(checked.Excluded, ", "), "nothing"))
	if cutover := checked.Cutover; cutover != nil {
		fmt.Fprintf(output, "Cutover\tfrom %s to %s, beginning epoch %d\n",
			cutover.SourceSite, cutover.TargetSite, cutover.Epoch)
	}
	for _, server := range checked.Servers {
		fmt.Fprintf(output, "Server\t%s at %s: PostgreSQL %s, system identifier %s\n",
			server.Shard, server.Site, server.Version, server.SystemIdentifier)
	}
	for _, line := range observable.DescribeOmissions(checked.NotCovered) {
		fmt.Fprintf(output, "Not covered\t%s\n", line)
	}
	for _, condition := range checked.Unproved {
		fmt.Fprintf(output, "Not proved\t%s at %s: %s\n", condition.Shard, condition.Site, condition.Message)
	}
	for _, acceptance := range checked.Acceptances {
		fmt.Fprintf(output, "Accepted\t%s, by %s\n", acceptance.Name, acceptance.Actor)
	}
	for _, shard := range checked.Shards {
		fmt.Fprintf(output, "%s\t%s at position %d, on %d copies\n",
			shard.Name, shard.Verdict, shard.Position, len(shard.Copies))
	}
}
