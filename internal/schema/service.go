// Package schema is the agent's service for its database's schema. It starts the packages below it, each of which
// has one job, and keeps the Status that says whether the schema permits a cutover.
package schema

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/access"
	"lagproof.dev/lagproof/internal/schema/adoption"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/definitions"
	"lagproof.dev/lagproof/internal/schema/dump"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/inventory"
	"lagproof.dev/lagproof/internal/schema/postdata"
	"lagproof.dev/lagproof/internal/schema/preflight"
	"lagproof.dev/lagproof/internal/schema/reconcile"
	"lagproof.dev/lagproof/internal/schema/siteencoding"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/schema/upgrade"
	"lagproof.dev/lagproof/internal/topology"
)

// Endpoints of every agent.
const (
	// CheckEndpoint inspects the agent's database and changes nothing.
	CheckEndpoint rpc.Endpoint[CheckRequest, preflight.Report] = "/schema/check"
	// CheckCutoverEndpoint refreshes the Status and returns it.
	CheckCutoverEndpoint rpc.Endpoint[rpc.Empty, Status] = "/schema/check-cutover"
)

const (
	// refreshInterval is how often an agent synchronizes roles and looks for blockers.
	refreshInterval = 5 * time.Second
	// minRefreshInterval follows a new target blocker, which may be only DDL in transit. It is also how often
	// the agent looks for a change of its copy's state.
	minRefreshInterval = 100 * time.Millisecond
	// During the initial copy the refreshes take a copyIdleFactor-th of the time. Both their cost and the duration of the
	// copy grow with the number of tables.
	copyIdleFactor, maxCopyRefreshInterval = 30, time.Minute
)

// CheckRequest is the request of CheckEndpoint.
type CheckRequest struct {
	// ShouldAdopt accepts a target that has contents, or the identity of another copy.
	ShouldAdopt bool `json:"should_adopt,omitempty"`
}

// Status describes the schema of one copy.
type Status struct {
	// Blockers are the conditions that forbid a cutover, each with its remedy.
	Blockers []string `json:"blockers,omitempty"`
	// TargetBlockers forbid only a cutover to this copy.
	TargetBlockers []string `json:"target_blockers,omitempty"`
	// Conditions are the differences from the primary, and the unproven rows, that forbid a cutover until they are accepted.
	Conditions []readiness.Condition `json:"conditions,omitempty"`
	// Warnings are the grants and settings of the primary that this copy could not adopt.
	Warnings []string `json:"warnings,omitempty"`
	// UnfencedTables are those whose fence is pending. A cutover must create it first.
	UnfencedTables []string `json:"unfenced_tables,omitempty"`
	// PendingStatementCount is the number of index and constraint statements left for postdata.Finish.
	PendingStatementCount int    `json:"pending_statement_count"`
	LastError             string `json:"last_error,omitempty"`
}

// ListBlockers returns why this copy cannot be the source or the target of a cutover.
func (s Status) ListBlockers() []string { return slices.Concat(s.Blockers, s.TargetBlockers) }

// ListConditions implements readiness.Source.
func (s Status) ListConditions() []readiness.Condition { return s.Conditions }

type storedStatus struct {
	Status
	// isOfReplica is true if the copy was a replica, so that Status includes its TargetBlockers.
	isOfReplica bool
}

// Service serves the endpoints of one agent.
type Service struct {
	environment *host.Environment
	status      host.Watched[storedStatus]
	upgrader    *upgrade.Upgrader
	installer   *install.Installer
	reconciler  *reconcile.Reconciler

	// refreshMutex serializes refreshStatus and guards the fields below.
	refreshMutex sync.Mutex
	roles        *access.Synchronizer
	comparison   comparison
	// equalDefinitions lets the comparison of a large schema continue where a timeout interrupted it.
	equalDefinitions inventory.DefinitionCache
}

// New registers the endpoints.
func New(environment *host.Environment) (*Service, error) {
	var installMutex sync.Mutex
	s := &Service{
		environment:      environment,
		upgrader:         upgrade.New(environment),
		installer:        install.New(environment, &installMutex),
		reconciler:       reconcile.New(environment),
		roles:            access.New(environment),
		equalDefinitions: inventory.DefinitionCache{},
	}
	CheckEndpoint.Handle(environment.Server, s.inspectDatabase)
	agent.Handle(environment, CheckCutoverEndpoint, func(ctx context.Context, connection *pgx.Conn) (Status, error) {
		return s.refreshStatus(ctx, connection, true)
	})
	adoption.Register(environment)
	definitions.Register(environment, &installMutex, func(ctx context.Context, connection *pgx.Conn) error {
		_, err := s.refreshStatus(ctx, connection, true)
		return err
	})
	dump.Register(environment, s.installer)
	inventory.Register(environment)
	siteencoding.Register(environment)
	uninstall.Register(environment, &installMutex)
	return s, nil
}

// Run keeps the roles synchronized and the status current until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	isRunning := func(state topology.State) bool { return state.IsRunningAt(s.environment.Node.Site) }
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() {
		host.RunWithRetry(ctx, s.environment.Logger, "create pending fences", func(ctx context.Context) error {
			status, statusChanged := s.status.Get()
			return s.installer.KeepInstallingFences(ctx, status.UnfencedTables, statusChanged)
		})
	})
	background.Go(func() {
		host.RunWithRetry(ctx, s.environment.Logger, "install encoding triggers", func(ctx context.Context) error {
			if _, err := topology.WaitUntil(ctx, s.environment.Topology, isRunning); err != nil {
				return err
			}
			if err := agent.WithConnection(ctx, s.environment, func(connection *pgx.Conn) error {
				return s.installer.InstallEncodingTriggers(ctx, connection)
			}); err != nil {
				return err
			}
			<-ctx.Done()
			return nil
		})
	})
	host.RunWithRetry(ctx, s.environment.Logger, "refresh schema status", func(ctx context.Context) error {
		if _, err := topology.WaitUntil(ctx, s.environment.Topology, isRunning); err != nil {
			return err
		}
		ctx, cancel := topology.CancelUnless(ctx, s.environment.Topology, isRunning)
		defer cancel()
		err := agent.WithConnection(ctx, s.environment, func(connection *pgx.Conn) error {
			return s.refreshPeriodically(ctx, connection)
		})
		if ctx.Err() != nil {
			return nil
		}
		s.status.Update(func(status *storedStatus) { status.LastError = err.Error() })
		return err
	})
	return nil
}

// refreshPeriodically always returns an error.
func (s *Service) refreshPeriodically(ctx context.Context, connection *pgx.Conn) error {
	backoff := host.Backoff{Min: minRefreshInterval, Max: refreshInterval}
	for {
		state, startTime := s.readCopyState(ctx, connection), time.Now()
		if state.position != "" {
			if _, err := connection.Exec(ctx, install.RelinkObjectsSQL); err != nil {
				return fmt.Errorf("update the OIDs and names in schema lagproof: %w", err)
			}
		}
		status, err := s.refreshStatus(ctx, connection, false)
		if err == nil && state.position == control.StateStreaming {
			err = postdata.RefreshStaleViews(ctx, s.environment.Logger, connection)
		}
		if err == nil && state.position == control.StatePrimary {
			// A log store that restarts needs the roles again, even if no replica requests them.
			_, err = s.roles.ExportAndRetain(ctx, connection)
		}
		if err == nil && state.failureCount > 0 {
			err = reconcile.RetryOversizedIndex(ctx, s.environment.Logger, connection)
		}
		if err != nil {
			return err
		}
		delay := refreshInterval
		if len(status.TargetBlockers)+len(status.Conditions) > 0 && state.position == control.StateStreaming {
			delay = backoff.Advance()
		} else {
			backoff.Reset()
		}
		if state.position == control.StateCopying {
			delay = min(max(delay, copyIdleFactor*time.Since(startTime)), maxCopyRefreshInterval)
		}
		deadline := time.Now().Add(delay)
		for time.Now().Before(deadline) && s.readCopyState(ctx, connection) == state {
			if err := host.Sleep(ctx, minRefreshInterval); err != nil {
				return err
			}
		}
	}
}

// copyState changes at the end of the initial copy, at a cutover, when a DDL statement fails or reloads a table, and with a deviation,
// each of which outdates the Status.
type copyState struct {
	position                    control.State
	primarySite                 string
	failureCount, unprovenCount int
	hasDeviated                 bool
}

// readCopyState leaves position empty if it cannot be read. refreshStatus reports the error.
// The query also detects a failover, which the replica service of a primary does not observe.
func (s *Service) readCopyState(ctx context.Context, connection *pgx.Conn) copyState {
	position, _ := control.ReadPosition(ctx, connection)
	state, _ := s.environment.Topology.Get()
	result := copyState{position: position.State, primarySite: state.PrimarySite, hasDeviated: position.HasDeviated}
	if position.State == control.StateStreaming {
		_ = connection.QueryRow(ctx, "SELECT count(*), (SELECT count(*) FROM lagproof.unproven_rows) FROM lagproof.ddl_failure").
			Scan(&result.failureCount, &result.unprovenCount)
	}
	return result
}

// GetStatus returns the result of the last refresh.
func (s *Service) GetStatus() Status {
	stored, _ := s.status.Get()
	if agent.IsPrimary(s.environment) {
		stored.TargetBlockers, stored.Conditions, stored.Warnings = nil, nil, nil
	} else if !stored.isOfReplica {
		stored.TargetBlockers = []string{"the schema has not been compared with the primary's yet; wait"}
	}
	return stored.Status
}

func (s *Service) inspectDatabase(ctx context.Context, request CheckRequest) (preflight.Report, error) {
	site, _ := s.environment.Config.FindSite(s.environment.Node.Site)
	return preflight.Inspect(ctx, s.environment.GetDatabase(), preflight.Options{
		IsPrimary: agent.IsPrimary(s.environment), ShouldAdopt: request.ShouldAdopt && !agent.IsPrimary(s.environment),
		Durability: site.Durability, Schema: s.environment.Config.Schema,
		AppliesHBARules: len(s.environment.Config.Gateway.AllowedNetworks) == 0,
	})
}

// GetSchemaVersion returns the version of schema lagproof as of the agent's latest connection, or 0 if it is not
// installed.
func (s *Service) GetSchemaVersion() int { return s.upgrader.GetInstalledVersion() }
