package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/coordinator/audit"
)

func init() { registerCommand(newAuditCommand) }

func newAuditCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "audit", Short: "Print the log of cutovers, repairs and overrides", Args: cobra.NoArgs,
	}
	timeout := command.Flags().Duration("timeout", 30*time.Second, "how long to wait for the coordinator")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithTimeout(command, *timeout, func(ctx context.Context, session *session) error {
			entries, err := audit.ListEntries(ctx, session.topology)
			if err != nil {
				return err
			}
			return options.printResult(command, map[string]any{"entries": entries}, func(output io.Writer) {
				fmt.Fprintln(output, "TIME\tACTION\tACTOR\tSHARD\tSITE\tDETAILS")
				for _, entry := range entries {
					fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n", entry.Time.Format(time.RFC3339), entry.Action,
						entry.Actor,
						cmp.Or(entry.Shard, "-"), cmp.Or(entry.Site, "-"), formatPairs(entry.Details))
				}
			})
		})
	}
	return command
}
