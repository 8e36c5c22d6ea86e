package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/cutover"
	"lagproof.dev/lagproof/internal/schema/consumer"
)

func init() { registerCommand(newPublicationCommand) }

func newPublicationCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "publication", Short: "Prepare the application's publications"}
	command.AddCommand(&cobra.Command{
		Use:   "replace NAME",
		Short: "Replace a publication FOR ALL TABLES by one that omits lagproof's tables",
		Long: "Replace the publication on the primary of each shard that has it, in one transaction and under the same name,\n" +
			"so that its consumers continue. The new one lists the application's schemas, or before PostgreSQL 15 its tables.\n" +
			"Add those that you create later with ALTER PUBLICATION.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.runWithSession(command, func(command *cobra.Command, session *session) error {
				return replacePublication(command, options, session, arguments[0])
			})
		},
	})
	return command
}

func replacePublication(command *cobra.Command, options *globalOptions, session *session, name string) error {
	state, err := session.readState(command.Context())
	if err != nil {
		return err
	}
	replaced := map[string]consumer.Publication{}
	agents := session.config.SelectNodes(config.RoleAgent, "", state.PrimarySite)
	for _, result := range cutover.RestrictPublicationEndpoint.CallAll(command.Context(), session.client, agents, name) {
		if err = errors.Join(err, result.Err); result.Response.Name != "" {
			replaced[result.Node.Shard] = result.Response
		}
	}
	if len(replaced) == 0 {
		return cmp.Or(err, exitErrorf(exitRefused, "no primary has a publication called %q", name))
	}
	return cmp.Or(options.printResult(command, replaced, func(output io.Writer) {
		for _, shard := range slices.Sorted(maps.Keys(replaced)) {
			fmt.Fprintf(output, "%s: publication %s is now FOR %s.\n", shard, name, strings.Join(replaced[shard].Objects, ", "))
		}
	}), err)
}

func printMovedSlots(output io.Writer, outcome cutover.Outcome) {
	for _, slot := range outcome.MovedSlots {
		fmt.Fprintf(output, "Slot %s of %s has moved: read %s up to LSN %s, and then %s from LSN %s.\n",
			slot.Name, slot.Shard, outcome.SourceSite, cmp.Or(slot.LastSourceLSN, "(unknown)"), outcome.TargetSite, slot.FirstTargetLSN)
	}
}
