// Package replica runs the life of a copy that is not the primary: the initial copy, the applier, and the
// transitions into and out of a resync. It decides what to do from lagproof.position alone, so a copy that
// was wiped or restored from an old disk needs no special handling.
package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/replica/maintenance"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// A cutover changes the topology shortly before it changes lagproof.position, which is polled meanwhile.
const (
	minStatePollInterval = 2 * time.Millisecond
	maxStatePollInterval = 250 * time.Millisecond
)

// Service is the replica role of an agent.
type Service struct {
	env       *host.Environment
	logClient *changelog.Client
	copier    *backfill.Copier
	follower  *maintenance.Follower
	builder   *maintenance.IndexBuilder
	status    host.Watched[Status]

	// finishRequests is received from while the applier runs.
	finishRequests chan *finishRequest
	// breakpoints maps a marker token to its *Breakpoint.
	breakpoints sync.Map
	// recompressedTokens is apply.Options.RecompressedTokens.
	recompressedTokens map[string]bool
}

// New returns the service of the node's own copy.
func New(env *host.Environment, logClient *changelog.Client) (*Service, error) {
	follower, err := maintenance.NewFollower(env)
	if err != nil {
		return nil, err
	}
	s := &Service{
		env: env, follower: follower, logClient: logClient, copier: backfill.NewCopier(env, logClient),
		builder: maintenance.NewIndexBuilder(env), finishRequests: make(chan *finishRequest), recompressedTokens: map[string]bool{},
	}
	s.registerMetrics()
	ResyncStartEndpoint.Handle(env.Server, s.readResyncStart)
	logClient.RegisterRetainedLog()
	return s, nil
}

// SetReadBackHook is backfill.Copier.SetReadBackHook. Call it before Run.
func (s *Service) SetReadBackHook(hook func(context.Context) error) {
	s.copier.SetReadBackHook(hook)
}

// Run copies and applies whenever the site takes part in the migration and is not the primary, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	site := s.env.Node.Site
	var building sync.WaitGroup
	defer building.Wait()
	building.Go(func() { s.builder.Run(ctx) })
	host.RunWithRetry(ctx, s.env.Logger, "replicate", func(ctx context.Context) error {
		initial, err := topology.WaitUntil(ctx, s.env.Topology, func(state topology.State) bool {
			return state.IsRunningAt(site)
		})
		if err != nil {
			return err
		}
		isPrimarySite := initial.PrimarySite == site
		ctx, cancel := topology.CancelUnless(ctx, s.env.Topology, func(state topology.State) bool {
			return state.IsRunningAt(site) && (state.PrimarySite == site) == isPrimarySite
		})
		defer cancel()
		defer s.follower.CloseConnections()
		if err = s.followCurrentState(ctx, isPrimarySite); err == nil || ctx.Err() != nil {
			return nil
		}
		s.status.Update(func(status *Status) {
			status.LastError, status.lastErrorTime, status.DamagedTable =
				err.Error(), time.Now(), apply.GetDamagedTable(err)
		})
		s.builder.WaitForRequiredIndexes(ctx, err)
		return err
	})
	return nil
}

// followCurrentState does the work of the copy's state, and returns nil once the state has changed.
func (s *Service) followCurrentState(ctx context.Context, isPrimarySite bool) error {
	conn, err := apply.Connect(ctx, s.env.GetDatabase(), "replica")
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	row, err := s.waitForRole(ctx, conn, isPrimarySite)
	if err == nil {
		s.builder.Wake()
	}
	if !isPrimarySite && (errors.Is(err, control.ErrNotInstalled) || err == nil && row.State == control.StateCopying) {
		s.publishPosition(control.PositionRow{State: control.StateCopying})
		return s.copier.Copy(ctx, conn)
	}
	if err != nil {
		return err
	}
	if !isPrimarySite {
		if row.State == control.StateStreaming {
			defer s.startFollower(ctx)()
		}
		return s.streamLog(ctx, conn, row)
	}
	postgres.Close(conn)
	s.status.Update(func(status *Status) { status.LastError = "" })
	<-ctx.Done()
	return nil
}

func (s *Service) startFollower(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { s.follower.Run(ctx, func() time.Time { return s.GetStatus().CommitTime }) })
	return func() {
		cancel()
		running.Wait()
	}
}

// waitForRole returns lagproof.position once it agrees with the topology on whether this copy is the primary.
func (s *Service) waitForRole(ctx context.Context, conn *pgx.Conn, isPrimarySite bool) (control.PositionRow, error) {
	backoff := host.Backoff{Min: minStatePollInterval, Max: maxStatePollInterval}
	for {
		row, err := control.ReadPosition(ctx, conn)
		if err != nil {
			return row, err
		}
		s.publishPosition(row)
		if (row.State == control.StatePrimary) == isPrimarySite {
			return row, nil
		}
		if err := backoff.Sleep(ctx); err != nil {
			return row, err
		}
	}
}
