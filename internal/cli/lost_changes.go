package cli

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/changelog/lostchange"
	"lagproof.dev/lagproof/internal/cutover"
)

func init() { registerCommand(newLostChangesCommand) }

func newLostChangesCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "lost-changes",
		Short: "Export the transactions that a promotion or a restore of the primary left out",
		Long: "Write each change that the old primary committed and no survivor received to stdout, as one line of JSON,\n" +
			"in commit order for each shard. A shard that has not returned, " +
			"or whose changes are incomplete, is an error.\n\n" +
			"A change with a value that is not UTF-8 has \"is_hex\": true, and all its values in hexadecimal. A prepared\n" +
			"transaction has one line with \"operation\": \"prepare\", its gid and its tables, but not its rows.",
		Args: cobra.NoArgs,
	}
	shard := command.Flags().String("shard", "", "select only this `shard`")
	epoch := command.Flags().Uint64("epoch", 0,
		"the `epoch` that the promotion ended (default: that of the latest promotion)")
	isAbandoned := command.Flags().Bool("abandoned", false,
		"export the logged changes that a restored primary has continued without, instead of those of a promotion")
	command.MarkFlagsMutuallyExclusive("epoch", "abandoned")
	command.RunE = global.withSession(func(command *cobra.Command, session *session) error {
		return exportLostChanges(command, session, *shard, *epoch, *isAbandoned)
	})
	return command
}

func exportLostChanges(command *cobra.Command, session *session, shardName string, selectedEpoch uint64, isAbandoned bool) error {
	shards, err := session.selectShards(shardName)
	if err != nil {
		return err
	}
	state, err := session.readState(command.Context())
	if err != nil {
		return err
	}
	var sites []string
	var epoch uint64
	for _, start := range state.EpochStarts {
		if start.Promotion != nil && (selectedEpoch == 0 || selectedEpoch == start.Epoch-1) {
			sites, epoch = []string{start.PreviousSite}, start.Epoch-1
		}
	}
	if isAbandoned {
		sites, epoch = state.Sites, lostchange.AbandonedEpoch
	} else if len(sites) == 0 {
		return exitErrorf(exitRefused, "no such promotion is recorded; see lagproof audit")
	}
	output := bufio.NewWriter(command.OutOrStdout())
	for _, shard := range shards {
		for _, site := range sites {
			agent, _ := session.config.FindAgent(shard.Name, site)
			err = errors.Join(err, cutover.LostChangesEndpoint.Receive(command.Context(), session.client, agent, epoch, func(line []byte) error {
				_, err := fmt.Fprintf(output, "%s\n", line)
				return err
			}))
		}
	}
	return errors.Join(err, output.Flush())
}
