// Package schema installs lagproof's objects in each database, and moves the application's
// definitions, roles and grants from the primary to the targets.
package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/preflight"
	"lagproof.dev/lagproof/internal/topology"
)

// Endpoints of every agent.
const (
	// CheckEndpoint inspects the agent's database and changes nothing.
	CheckEndpoint rpc.Endpoint[CheckRequest, preflight.Report] = "/schema/check"
	// PlanEndpoint returns the steps that InstallEndpoint would run.
	PlanEndpoint rpc.Endpoint[rpc.Empty, []Step] = "/schema/plan"
	// InstallEndpoint prepares the primary for capture. It is idempotent.
	InstallEndpoint rpc.Endpoint[rpc.Empty, rpc.Empty] = "/schema/install"
	// UninstallEndpoint removes lagproof's objects once the migration is in topology.PhaseStopped.
	UninstallEndpoint rpc.Endpoint[UninstallRequest, UninstallResponse] = "/schema/uninstall"
	// CheckCutoverEndpoint refreshes the Status and returns it.
	CheckCutoverEndpoint rpc.Endpoint[rpc.Empty, Status] = "/schema/check-cutover"

	dumpEndpoint             rpc.Endpoint[rpc.Empty, dump]             = "/schema/dump"
	accessEndpoint           rpc.Endpoint[rpc.Empty, access]           = "/schema/access"
	inventoryEndpoint        rpc.Endpoint[inventoryRequest, inventory] = "/schema/inventory"
	clusteredIndexesEndpoint rpc.Endpoint[rpc.Empty, []string]         = "/schema/clustered-indexes"
	historyEndpoint          rpc.Endpoint[rpc.Empty, [][]byte]         = "/schema/history"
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
	// PendingStatementCount is the number of index and constraint statements left for Finish.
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
	upgrader    *upgrader
	// clusteringPosition is ReceivedClustering.SynchronizedPosition.
	clusteringPosition host.Watched[change.Position]
	// installMutex serializes installation and removal.
	installMutex sync.Mutex

	// refreshMutex serializes refreshStatus and guards the fields below.
	refreshMutex sync.Mutex
	accessResult accessResult
	comparison   comparison
	// equalDefinitions lets the comparison of a large schema continue where a timeout interrupted it.
	equalDefinitions definitionCache
}

// New registers the endpoints.
func New(environment *host.Environment) (*Service, error) {
	s := &Service{environment: environment, equalDefinitions: definitionCache{}}
	s.upgrader = &upgrader{environment: environment}
	environment.PrepareConnection = s.upgrader.upgradeIfOutdated
	CheckEndpoint.Handle(environment.Server, s.inspectDatabase)
	handle(s, PlanEndpoint, s.buildPlan)
	handle(s, InstallEndpoint, s.installPrimary)
	handleRequest(s, SelectionEndpoint, s.changeSelection)
	handleRequest(s, InstallFencesEndpoint, s.requireFences)
	handle(s, CheckCutoverEndpoint, func(ctx context.Context, connection *pgx.Conn) (Status, error) {
		return s.refreshStatus(ctx, connection, true)
	})
	handle(s, dumpEndpoint, (&dumper{Service: s}).createDump)
	trial := &trialRestorer{Service: s}
	handle(s, trialDumpEndpoint, trial.createDump)
	handle(s, TrialRestoreEndpoint, trial.restoreAndCompare)
	handle(s, UnpublishedTablesEndpoint, s.listUnpublishedTables)
	handleRequest(s, missingDefinitionsEndpoint, s.listMissingDefinitions)
	handleRequest(s, ApplyDefinitionsEndpoint, s.applyDefinitions)
	handleRequest(s, PublishTablesEndpoint, s.publishTables)
	handle(s, referenceEndpoint, s.loadReference)
	handle(s, accessEndpoint, s.exportAndRetainAccess)
	handle(s, ReceivedAccessEndpoint, loadReceivedAccess)
	handleRequest(s, restoreAccessEndpoint, restoreAccessAfterReopening)
	handleRequest(s, inventoryEndpoint, loadInventory)
	handleRequest(s, encodingEndpoint, s.handleEncoding)
	handle(s, clusteredIndexesEndpoint, exportClusteredIndexes)
	handle(s, ReceivedClusteringEndpoint, s.loadReceivedClustering)
	handle(s, pendingDetachesEndpoint, listPendingDetaches)
	handleRequest(s, indexStateEndpoint, loadIndexState)
	handle(s, historyEndpoint, func(ctx context.Context, connection *pgx.Conn) ([][]byte, error) {
		return ddl.LoadHistory(ctx, connection)
	})
	handle(s, RemovalFactsEndpoint, readRemovalFacts)
	UninstallEndpoint.Handle(environment.Server, s.uninstall)
	return s, nil
}

// Run keeps the roles synchronized and the status current until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	isRunning := func(state topology.State) bool { return state.IsRunningAt(s.environment.Node.Site) }
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { host.RunWithRetry(ctx, s.environment.Logger, "create pending fences", s.keepInstallingFences) })
	background.Go(func() {
		host.RunWithRetry(ctx, s.environment.Logger, "install encoding triggers", func(ctx context.Context) error {
			if _, err := topology.WaitUntil(ctx, s.environment.Topology, isRunning); err != nil {
				return err
			}
			if err := withConnection(ctx, s.environment, func(connection *pgx.Conn) error {
				return s.installEncodingTriggers(ctx, connection)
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
		err := withConnection(ctx, s.environment, func(connection *pgx.Conn) error {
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

const relinkObjectsSQL = "SELECT lagproof.relink_objects()"

// refreshPeriodically always returns an error.
func (s *Service) refreshPeriodically(ctx context.Context, connection *pgx.Conn) error {
	backoff := host.Backoff{Min: minRefreshInterval, Max: refreshInterval}
	for {
		state, startTime := s.readCopyState(ctx, connection), time.Now()
		if state.position != "" {
			if _, err := connection.Exec(ctx, relinkObjectsSQL); err != nil {
				return fmt.Errorf("update the OIDs and names in schema lagproof: %w", err)
			}
		}
		status, err := s.refreshStatus(ctx, connection, false)
		if err == nil && state.position == control.StateStreaming {
			err = refreshStaleViews(ctx, s.environment.Logger, connection)
		}
		if err == nil && state.position == control.StatePrimary {
			// A log store that restarts needs the roles again, even if no replica requests them.
			_, err = s.exportAndRetainAccess(ctx, connection)
		}
		if err == nil && state.failureCount > 0 {
			err = retryOversizedIndex(ctx, s.environment.Logger, connection)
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
	if s.isPrimary() {
		stored.TargetBlockers, stored.Conditions, stored.Warnings = nil, nil, nil
	} else if !stored.isOfReplica {
		stored.TargetBlockers = []string{"the schema has not been compared with the primary's yet; wait"}
	}
	return stored.Status
}

func (s *Service) isPrimary() bool {
	state, _ := s.environment.Topology.Get()
	return state.PrimarySite == s.environment.Node.Site
}

func (s *Service) inspectDatabase(ctx context.Context, request CheckRequest) (preflight.Report, error) {
	site, _ := s.environment.Config.FindSite(s.environment.Node.Site)
	return preflight.Inspect(ctx, s.environment.GetDatabase(), preflight.Options{
		IsPrimary: s.isPrimary(), ShouldAdopt: request.ShouldAdopt && !s.isPrimary(),
		Durability: site.Durability, Schema: s.environment.Config.Schema,
		AppliesHBARules: len(s.environment.Config.Gateway.AllowedNetworks) == 0,
	})
}

// handle is handleRequest for an endpoint without parameters.
func handle[Response any](
	s *Service, endpoint rpc.Endpoint[rpc.Empty, Response], handler func(context.Context, *pgx.Conn) (Response, error),
) {
	handleRequest(s, endpoint, func(ctx context.Context, connection *pgx.Conn, _ rpc.Empty) (Response, error) {
		return handler(ctx, connection)
	})
}

// handleRequest registers a handler that gets its own connection to the agent's database.
func handleRequest[Request, Response any](
	s *Service, endpoint rpc.Endpoint[Request, Response],
	handler func(context.Context, *pgx.Conn, Request) (Response, error),
) {
	endpoint.Handle(s.environment.Server, func(ctx context.Context, request Request) (response Response, err error) {
		err = withConnection(ctx, s.environment, func(connection *pgx.Conn) error {
			response, err = handler(ctx, connection, request)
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
		return rpc.Errorf(rpc.CodeUnavailable, "connect to the database of %s at %s: %v",
			environment.Node.Shard, environment.Node.Site, err)
	}
	defer postgres.Close(connection)
	return use(connection)
}

// callPrimary calls an endpoint of the agent of this shard's primary copy.
func callPrimary[Request, Response any](
	ctx context.Context, environment *host.Environment, endpoint rpc.Endpoint[Request, Response], request Request,
) (Response, error) {
	state, _ := environment.Topology.Get()
	agent, _ := environment.Config.FindAgent(environment.Node.Shard, state.PrimarySite)
	response, err := endpoint.Call(ctx, environment.Client, agent, request)
	if err != nil {
		return response, fmt.Errorf("call %s on the primary: %w", endpoint, err)
	}
	return response, nil
}
