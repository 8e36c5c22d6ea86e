package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
)

// installationCheckTimeout bounds the wait for a primary that does not answer, which start does not need.
const installationCheckTimeout = 5 * time.Second

func init() { registerCommand(newStartCommand) }

func newStartCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "Run check, then begin copying and streaming",
		Long: "Run check, prepare the source and begin copying and streaming. It returns once the migration\n" +
			"has begun, and changes nothing if it is already running.",
		Args: cobra.NoArgs,
		RunE: options.withSession(func(command *cobra.Command, session *session) error {
			state, err := startMigration(command, session)
			if err != nil {
				return err
			}
			if err := requireInstalledPrimary(command, session, state.PrimarySite); err != nil {
				return err
			}
			return options.printResult(command, state, func(output io.Writer) {
				fmt.Fprintln(output, "The migration is running. Follow it with: lagproof status --watch")
			})
		}),
	}
	addAdoptFlag(command)
	return command
}

func startMigration(command *cobra.Command, session *session) (topology.State, error) {
	ctx := command.Context()
	state, err := session.readState(ctx)
	if err != nil || state.Phase == topology.PhaseRunning && !hasAdoptFlag(command) {
		return state, err
	} else if state.Phase == topology.PhaseRunning {
		if err := runPreflight(command, session, state, state.Sites...); err != nil {
			return state, err
		}
		return state, adoptStandbys(command, session, state, state.Sites...)
	}
	beginRunning := func(state *topology.State) error {
		if state.Phase == topology.PhaseStopped {
			return checkRunning(*state)
		}
		state.Phase, state.RunID = topology.PhaseRunning, cmp.Or(state.RunID, rand.Text())
		state.Shards = status.NewMembership(session.config).Shards
		return nil
	}
	if err := beginRunning(&state); err != nil {
		return state, err
	}
	if err := runPreflight(command, session, state, state.Sites...); err != nil {
		return state, err
	}
	if err := installOnPrimary(ctx, session, state.PrimarySite); err != nil {
		return state, err
	}
	if err := adoptTargets(command, session, state, state.Sites...); err != nil {
		return state, err
	}
	if state, err = session.updateState(ctx, audit.Entry{Action: "start"}, beginRunning); err != nil {
		return state, err
	}
	return state, adoptStandbys(command, session, state, state.Sites...)
}

// requireInstalledPrimary refuses if an agent of primarySite reports that its database lacks lagproof's schema or
// publication, and warns of an agent that reports nothing.
func requireInstalledPrimary(command *cobra.Command, session *session, primarySite string) error {
	ctx, cancel := context.WithTimeout(command.Context(), installationCheckTimeout)
	defer cancel()
	agents := session.config.SelectNodes(config.RoleAgent, "", primarySite)
	for _, result := range uninstall.RemovalFactsEndpoint.CallAll(ctx, session.client, agents, rpc.Empty{}) {
		if result.Err != nil {
			command.PrintErrf("warning: the installation in the primary %s/%s could not be checked: %v\n",
				primarySite, result.Node.Shard, result.Err)
		} else if result.Response.Fence == nil || result.Response.LacksPublication {
			return exitErrorf(exitRefused, "lagproof is not installed in the primary %s/%s, so nothing replicates; if the "+
				"emergency SQL removed it, end this migration with lagproof uninstall --allow-unverified",
				primarySite, result.Node.Shard)
		}
	}
	return nil
}

func installOnPrimary(ctx context.Context, session *session, primarySite string) (err error) {
	agents := session.config.SelectNodes(config.RoleAgent, "", primarySite)
	for _, result := range install.Endpoint.CallAll(ctx, session.client, agents, rpc.Empty{}) {
		err = errors.Join(err, result.Err)
	}
	return err
}
