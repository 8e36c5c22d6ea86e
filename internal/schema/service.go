// Package schema installs lagproof's objects in each database, and moves the application's
// definitions, roles and grants from the primary to the targets.
package schema

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/control"
	"lagproof.dev/lagproof/internal/ddl"
	"lagproof.dev/lagproof/internal/host"
	"lagproof.dev/lagproof/internal/postgres"
	"lagproof.dev/lagproof/internal/preflight"
	"lagproof.dev/lagproof/internal/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// Endpoints of every agent.
const (
	// CheckEndpoint inspects the agent's database and changes nothing.
	CheckEndpoint rpc.Endpoint[rpc.Empty, preflight.Report] = "/schema/check"
	// PlanEndpoint returns the steps that InstallEndpoint would run.
	PlanEndpoint rpc.Endpoint[rpc.Empty, []Step] = "/schema/plan"
	// InstallEndpoint prepares the primary for capture. It is idempotent.
	InstallEndpoint rpc.Endpoint[rpc.Empty, rpc.Empty] = "/schema/install"
	// UninstallEndpoint removes lagproof's objects once the migration is in topology.PhaseStopped.
	UninstallEndpoint rpc.Endpoint[UninstallRequest, rpc.Empty] = "/schema/uninstall"
	// CheckCutoverEndpoint returns a fresh Status. On a replica it first synchronizes the roles, and
	// also compares the schema objects with the primary's.
	CheckCutoverEndpoint rpc.Endpoint[rpc.Empty, Status] = "/schema/check-cutover"

	dumpEndpoint      rpc.Endpoint[rpc.Empty, dump]      = "/schema/dump"
	accessEndpoint    rpc.Endpoint[rpc.Empty, access]    = "/schema/access"
	inventoryEndpoint rpc.Endpoint[rpc.Empty, inventory] = "/schema/inventory"
	historyEndpoint   rpc.Endpoint[rpc.Empty, [][]byte]  = "/schema/history"
)

// refreshInterval is how often an agent synchronizes roles and looks for blockers.
const refreshInterval = 5 * time.Second

// Status describes the schema of one copy.
type Status struct {
	// Blockers are the conditions that forbid a cutover, each with its remedy.
	Blockers []string `json:"blockers,omitempty"`
	// Warnings are the grants and settings of the primary that this copy could not adopt.
	Warnings []string `json:"warnings,omitempty"`
	// PendingStatementCount is the number of index and constraint statements left for Finish.
	PendingStatementCount int    `json:"pending_statement_count"`
	LastError             string `json:"last_error,omitempty"`
}

// Service serves the endpoints of one agent.
type Service struct {
	environment *host.Environment
	status      host.Watched[Status]
	// installMutex serializes installation and removal.
	installMutex sync.Mutex
	// equalDefinitions holds the pairs of texts that are known to be equivalent, so that the comparison of a
	// large schema continues where a timeout interrupted it.
	equalDefinitions sync.Map

	// refreshMutex serializes refreshStatus and guards the fields below.
	refreshMutex   sync.Mutex
	appliedAccess  access
	accessWarnings []string
	accessBlockers []string
}

// New registers the endpoints.
func New(environment *host.Environment) (*Service, error) {
	s := &Service{environment: environment}
	CheckEndpoint.Handle(environment.Server, s.inspectDatabase)
	handle(s, PlanEndpoint, s.buildPlan)
	handle(s, InstallEndpoint, s.installPrimary)
	handle(s, CheckCutoverEndpoint, s.checkCutover)
	handle(s, dumpEndpoint, s.createDump)
	handle(s, accessEndpoint, exportAccess)
	handle(s, inventoryEndpoint, loadInventory)
	handle(s, historyEndpoint, func(ctx context.Context, connection *pgx.Conn) ([][]byte, error) {
		return ddl.LoadHistory(ctx, connection)
	})
	UninstallEndpoint.Handle(environment.Server, s.uninstall)
	return s, nil
}

// Run keeps the roles synchronized and the status current until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	isRunning := func(state topology.State) bool { return state.IsRunningAt(s.environment.Node.Site) }
	host.RunWithRetry(ctx, s.environment.Logger, "refresh schema status", func(ctx context.Context) error {
		if _, err := topology.WaitUntil(ctx, s.environment.Topology, isRunning); err != nil {
			return err
		}
		ctx, cancel := topology.CancelUnless(ctx, s.environment.Topology, isRunning)
		defer cancel()
		err := withConnection(ctx, s.environment, func(connection *pgx.Conn) error { return s.refreshPeriodically(ctx, connection) })
		if ctx.Err() != nil {
			return nil
		}
		s.status.Update(func(status *Status) { status.LastError = err.Error() })
		return err
	})
	return nil
}

// refreshPeriodically always returns an error.
func (s *Service) refreshPeriodically(ctx context.Context, connection *pgx.Conn) error {
	for {
		if _, err := s.refreshStatus(ctx, connection); err != nil {
			return err
		}
		if position, err := control.ReadPosition(ctx, connection); err == nil && position.State == control.StateStreaming {
			if err := refreshStaleViews(ctx, s.environment.Logger, connection); err != nil {
				return err
			}
		}
		if err := host.Sleep(ctx, refreshInterval); err != nil {
			return err
		}
	}
}

// GetStatus returns the result of the last refresh.
func (s *Service) GetStatus() Status {
	status, _ := s.status.Get()
	return status
}

func (s *Service) isPrimary() bool {
	state, _ := s.environment.Topology.Get()
	return state.PrimarySite == s.environment.Node.Site
}

func (s *Service) inspectDatabase(ctx context.Context, _ rpc.Empty) (preflight.Report, error) {
	site, _ := s.environment.Config.FindSite(s.environment.Node.Site)
	return preflight.Inspect(ctx, s.environment.GetDatabase(), preflight.Options{
		IsPrimary: s.isPrimary(), Durability: site.Durability, Schema: s.environment.Config.Schema,
	})
}

// handle registers a handler that gets its own connection to the agent's database.
func handle[Response any](s *Service, endpoint rpc.Endpoint[rpc.Empty, Response], handler func(context.Context, *pgx.Conn) (Response, error)) {
	endpoint.Handle(s.environment.Server, func(ctx context.Context, _ rpc.Empty) (response Response, err error) {
		err = withConnection(ctx, s.environment, func(connection *pgx.Conn) error {
			response, err = handler(ctx, connection)
			return err
		})
		return response, err
	})
}

func withConnection(ctx context.Context, environment *host.Environment, use func(*pgx.Conn) error) error {
	connection, err := postgres.Connect(ctx, environment.GetDatabase(), "schema")
	if errors.Is(err, postgres.ErrOtherCopy) {
		return err
	} else if err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "connect to the database of %s at %s: %v", environment.Node.Shard, environment.Node.Site, err)
	}
	defer postgres.Close(connection)
	return use(connection)
}

// callPrimary calls an endpoint of the agent of this shard's primary copy.
func callPrimary[Response any](ctx context.Context, environment *host.Environment, endpoint rpc.Endpoint[rpc.Empty, Response]) (Response, error) {
	state, _ := environment.Topology.Get()
	agent, _ := environment.Config.FindAgent(environment.Node.Shard, state.PrimarySite)
	response, err := endpoint.Call(ctx, environment.Client, agent, rpc.Empty{})
	if err != nil {
		return response, fmt.Errorf("call %s on the primary: %w", endpoint, err)
	}
	return response, nil
}
