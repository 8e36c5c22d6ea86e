package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/cutover"
	"lagproof.dev/lagproof/internal/topology"
)

func init() { registerCommand(newRegionCommand) }

// siteChange is a command that adds a site to the migration or removes one.
type siteChange struct {
	options *globalOptions
	apply   func(*cutover.Operator, context.Context, string) (cutover.Membership, error)
	// resultFormat takes the name of the site.
	resultFormat string
}

func newRegionCommand(options *globalOptions) *cobra.Command {
	addition := siteChange{
		options, (*cutover.Operator).AddSite,
		"Site %s takes part in the migration. Verdicts are pending until its copies are complete.\n",
	}
	var forcesQuorum bool
	removeSite := func(operator *cutover.Operator, ctx context.Context, site string) (cutover.Membership, error) {
		if forcesQuorum {
			return operator.ForceRemoveSite(ctx, site)
		}
		return operator.RemoveSite(ctx, site)
	}
	removal := siteChange{
		options, removeSite, "Site %s is no longer replicated or verified. Its databases stay fenced.\n",
	}
	removeCommand := removal.attachTo(&cobra.Command{
		Use:   "remove SITE",
		Short: "Take a site out of verdicts, log retention and the coordinator",
		Long:  "The site need not be reachable, so a lost region does not block cutover. The removal is audited.",
		Args:  cobra.ExactArgs(1),
	})
	removeCommand.Flags().BoolVar(&forcesQuorum, "force-quorum", false,
		"the site is permanently lost: let restarted coordinator members resume from their disks without it")
	command := &cobra.Command{Use: "region", Short: "Add or remove a read region"}
	addCommand := addition.attachTo(&cobra.Command{
		Use:   "add SITE",
		Short: "Run check on a site of the configuration, and start copying to it",
		Long: "For a new site, first add it and its nodes to the configuration, create their certificates with\n" +
			"init --certificates-only, start them, and restart the other nodes one at a time. A node that is only\n" +
			"a gateway needs no restart until you cut over to the new site. A rollback does not wait for a site\n" +
			"that is in its initial copy, and its report omits that site.",
		Args: cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, arguments []string) error {
			return options.runWithSession(command, func(command *cobra.Command, session *session) error {
				return prepareNewSite(command, session, arguments[0])
			})
		},
		PostRunE: func(command *cobra.Command, arguments []string) error {
			return options.runWithSession(command, func(command *cobra.Command, session *session) error {
				state, err := session.readState(command.Context())
				if err != nil {
					return err
				}
				return adoptStandbys(command, session, state, arguments[0])
			})
		},
	})
	addAdoptFlag(addCommand)
	command.AddCommand(addCommand, removeCommand)
	return command
}

// prepareNewSite refuses a site whose databases cannot become copies. start checks the sites that are added before it.
func prepareNewSite(command *cobra.Command, session *session, site string) error {
	state, err := session.readState(command.Context())
	switch {
	case err != nil:
		return err
	case state.Phase == topology.PhaseIdle && hasAdoptFlag(command):
		return exitErrorf(exitRefused,
			"the migration has not started; add the site without --adopt, and run 'lagproof start --adopt'")
	case state.Phase != topology.PhaseRunning || slices.Contains(state.Sites, site) && !hasAdoptFlag(command):
		return nil
	}
	state.Sites = []string{state.PrimarySite, site}
	if err := runPreflight(command, session, state, site); err != nil {
		return err
	}
	return adoptTargets(command, session, state, site)
}

// attachTo makes command change the site that its argument names, by default the source site.
func (c siteChange) attachTo(command *cobra.Command) *cobra.Command {
	timeout := command.Flags().Duration("timeout", time.Minute,
		"how long to wait for the preconditions and the coordinator")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return c.options.runWithTimeout(command, *timeout, func(ctx context.Context, session *session) error {
			site := session.config.SourceSite
			if len(arguments) > 0 {
				site = arguments[0]
			}
			membership, err := c.apply(session.newOperator(command), ctx, site)
			if err != nil {
				return err
			}
			return c.options.printResult(command, membership, func(output io.Writer) {
				fmt.Fprintf(output, c.resultFormat, site)
				fmt.Fprintf(output, "Sites:\t%s (primary: %s)\n",
					strings.Join(membership.Sites, ", "), membership.PrimarySite)
				fmt.Fprintf(output, "Coordinator members:\t%s\n", strings.Join(membership.CoordinatorMembers, ", "))
			})
		})
	}
	return command
}
