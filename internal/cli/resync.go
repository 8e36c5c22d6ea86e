package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/repair"
)

func init() { registerCommand(newResyncCommand) }

func newResyncCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "resync",
		Short: "Read a replica or a table back from storage, and make it equal to the primary",
		Long: "Scrub the selected copies, move the rows that differ from the primary, and wait until they match.\n" +
			"Nothing is recopied. A copy that fell off the log does this by itself; the command then waits for it.\n" +
			"Exit status 3: some rows need a decision with 'repair --from'.",
		Example: "  lagproof resync --site cloud-b\n  lagproof resync --table public.invoice",
		Args:    cobra.NoArgs,
	}
	var request repair.Request
	flags := command.Flags()
	timeout := flags.Duration("timeout", 24*time.Hour, "how long to wait")
	shardName := flags.String("shard", "", "resync only this `shard`")
	flags.StringVar(&request.Site, "site", "", "resync only the copy at this `site`")
	addTableFlag(flags, &request.Table, "resync only this table")
	command.MarkFlagsOneRequired("site", "table")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithTimeout(command, *timeout, func(ctx context.Context, session *session) error {
			shards, err := session.selectShards(*shardName, request.Site)
			if err != nil {
				return err
			}
			state, err := session.readState(ctx)
			if err != nil {
				return err
			}
			if request.Site == state.PrimarySite {
				return exitErrorf(exitUsage, "site %s is the primary; use 'lagproof repair --from SITE' to write it",
					request.Site)
			}
			agents, err := selectScrubAgents(ctx, session, *shardName, request.Site)
			if err != nil {
				return err
			}
			copies, err := runScrub(ctx, command, session, agents, request.Table)
			if err = cmp.Or(err, scrubResult{Copies: copies}.getError()); err != nil {
				return err
			}
			return options.runRepair(ctx, command, session, shards, request)
		})
	}
	return command
}
