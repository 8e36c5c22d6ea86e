package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/topology"
)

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
		return state, admitTargets(command, session, state, state.Sites...)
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
	return session.updateState(ctx, audit.Entry{Action: "start"}, beginRunning)
}

func installOnPrimary(ctx context.Context, session *session, primarySite string) (err error) {
	agents := session.config.SelectNodes(config.RoleAgent, "", primarySite)
	for _, result := range schema.InstallEndpoint.CallAll(ctx, session.client, agents, rpc.Empty{}) {
		err = errors.Join(err, result.Err)
	}
	return err
}
