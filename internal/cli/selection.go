package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/schema/install"
)

// maxUnconfirmedTableBytes is the size up to which the inclusion of a table blocks its writers for a few seconds.
const maxUnconfirmedTableBytes = 64 << 20

func init() { registerCommand(newSelectionCommand) }

type selectionOptions struct {
	*globalOptions
	shouldApply, allowsLongLock bool
}

func newSelectionCommand(global *globalOptions) *cobra.Command {
	options := &selectionOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "selection",
		Short: "Show or apply a change of schema.exclude and schema.include",
		Long: "List the tables for which this configuration differs from the running migration. With --apply, exclude or include\n" +
			"each; no node needs a restart. An excluded table is emptied on the replicas. An included one is sent through the\n" +
			"log, and its writers wait meanwhile.",
		Args: cobra.NoArgs,
		RunE: global.withSession(options.run),
	}
	command.Flags().BoolVar(&options.shouldApply, "apply", false, "make the changes")
	command.Flags().BoolVar(&options.allowsLongLock, "allow-long-lock", false, "include a table of over 64 MiB, whose writers wait until it is read")
	return command
}

func (o *selectionOptions) run(command *cobra.Command, session *session) error {
	ctx := command.Context()
	state, err := session.readState(ctx)
	if err != nil {
		return err
	} else if err := state.CheckChangeAllowed(); err != nil {
		return withExitStatus(exitRefused, err)
	}
	request := install.SelectionRequest{Selection: catalog.Selection{
		Exclude: session.config.Schema.Exclude, Include: session.config.Schema.Include,
	}}
	changes := map[string][]install.SelectionChange{}
	callPrimaries := func() (err error) {
		agents := session.config.SelectNodes(config.RoleAgent, "", state.PrimarySite)
		for _, result := range install.SelectionEndpoint.CallAll(ctx, session.client, agents, request) {
			if err = errors.Join(err, result.Err); len(result.Response) > 0 {
				changes[result.Node.Shard] = result.Response
			}
		}
		return err
	}
	if err := callPrimaries(); err != nil {
		return err
	}
	if request.ShouldApply = o.shouldApply && len(changes) > 0; request.ShouldApply {
		if err := o.checkTableSizes(changes); err != nil {
			return err
		}
		if err := audit.Append(ctx, session.topology, audit.Entry{Action: "selection", Details: map[string]string{
			"exclude": strings.Join(request.Exclude, ", "), "include": strings.Join(request.Include, ", "),
		}}); err != nil {
			return err
		}
		if err := callPrimaries(); err != nil {
			return fmt.Errorf("some tables may have changed; repeat the command: %w", err)
		}
	}
	return o.printResult(command, changes, func(output io.Writer) { o.printChanges(output, changes) })
}

func (o *selectionOptions) checkTableSizes(changes map[string][]install.SelectionChange) error {
	for shard, shardChanges := range changes {
		for _, next := range shardChanges {
			if !next.IsExcluded && next.SizeBytes > maxUnconfirmedTableBytes && !o.allowsLongLock {
				return exitErrorf(exitRefused, "nothing was changed: table %s of %s has %d MiB, and its writers would wait until "+
					"all of it is in the log; pass --allow-long-lock", next.Table, shard, next.SizeBytes>>20)
			}
		}
	}
	return nil
}

func (o *selectionOptions) printChanges(output io.Writer, changes map[string][]install.SelectionChange) {
	for _, shard := range slices.Sorted(maps.Keys(changes)) {
		for _, next := range changes[shard] {
			action := "include"
			if next.IsExcluded {
				action = "exclude"
			}
			fmt.Fprintf(output, "%s\t%s\t%s\t%d MiB\n", shard, action, next.Table, next.SizeBytes>>20)
		}
	}
	if len(changes) > 0 && !o.shouldApply {
		fmt.Fprintln(output, "Nothing was changed. To make these changes: lagproof selection --apply")
	} else {
		fmt.Fprintln(output, "The migration covers the tables that this configuration selects.")
	}
}
