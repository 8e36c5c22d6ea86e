package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	coordinatorTimeout    = 10 * time.Second
	optionalStateTimeout  = 1500 * time.Millisecond
	coordinatorRetryDelay = 100 * time.Millisecond
)

var errNotStarted = errors.New("the migration has not started; run 'lagproof start' first")

// session is a command's connection to the cluster.
type session struct {
	config   *config.Config
	identity *pki.Identity
	client   *rpc.Client
	topology topology.Store
}

func (o *globalOptions) loadConfig() (*config.Config, error) {
	configuration, err := config.Load(o.configPath)
	if err != nil {
		return nil, withExitStatus(exitUsage, err)
	}
	return configuration, nil
}

// withSession returns a RunE function that passes an open session to run.
func (o *globalOptions) withSession(run func(*cobra.Command, *session) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error { return o.runWithSession(command, run) }
}

func (o *globalOptions) runWithSession(command *cobra.Command, run func(*cobra.Command, *session) error) error {
	session, err := o.openSession()
	if err != nil {
		return err
	}
	defer session.client.Close()
	return run(command, session)
}

// runWithTimeout opens a session and calls run with a context that ends after timeout.
func (o *globalOptions) runWithTimeout(
	command *cobra.Command, timeout time.Duration, run func(context.Context, *session) error,
) error {
	if timeout <= 0 {
		return exitErrorf(exitUsage, "--timeout is %s; it must be positive", timeout)
	}
	return o.runWithSession(command, func(command *cobra.Command, session *session) error {
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		return run(ctx, session)
	})
}

// openSession loads the configuration and the operator's identity. It performs no network I/O.
func (o *globalOptions) openSession() (*session, error) {
	configuration, err := o.loadConfig()
	if err != nil {
		return nil, err
	}
	identity, err := pki.Load(configuration.SecretsDirectory, pki.OperatorName)
	if err != nil {
		return nil, withExitStatus(exitUsage, err)
	}
	client := rpc.NewClient(identity, rpc.NewDialer(nil))
	return &session{
		config: configuration, identity: identity, client: client,
		topology: coordinator.NewClient(configuration, client),
	}, nil
}

// readState returns the current topology. It waits through a leader election.
func (s *session) readState(ctx context.Context) (topology.State, error) {
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	state, err := s.topology.Read(ctx)
	for firstErr := err; err != nil; state, err = s.topology.Read(ctx) {
		if host.Sleep(ctx, coordinatorRetryDelay) != nil {
			return state, fmt.Errorf(
				"%w\nThis command needs running nodes; start them with lagproof node or lagproof run", firstErr,
			)
		}
	}
	return state, s.checkConfiguration(state)
}

// checkConfiguration refuses a command whose configuration lacks a shard of the migration.
func (s *session) checkConfiguration(state topology.State) error {
	if err := state.CheckConfiguration(s.config); err != nil {
		return exitErrorf(exitRefused, "%v", err)
	}
	return nil
}

// findState is readState for a command that can work without a quorum. It returns the zero State if it has none.
func (s *session) findState(ctx context.Context) (state topology.State, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, optionalStateTimeout)
	defer cancel()
	state, err := s.topology.Read(ctx)
	if err != nil {
		return topology.State{}, false
	}
	return state, true
}

// checkRunning refuses a command that needs a running migration. It accepts the zero State.
func checkRunning(state topology.State) error {
	switch state.Phase {
	case topology.PhaseIdle:
		return withExitStatus(exitRefused, errNotStarted)
	case topology.PhaseStopped:
		return exitErrorf(
			exitRefused,
			"this migration was uninstalled; a new one needs new secrets, empty data directories and empty targets",
		)
	default:
		return nil
	}
}

// updateState changes the topology and records the change in the audit log.
func (s *session) updateState(
	ctx context.Context, entry audit.Entry, modify func(*topology.State) error,
) (topology.State, error) {
	if state, err := s.readState(ctx); err != nil {
		return state, err
	}
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	state, err := s.topology.Update(ctx, modify)
	if err != nil {
		return state, err
	}
	return state, audit.Append(ctx, s.topology, entry)
}
