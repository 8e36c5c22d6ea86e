// Package install creates schema lagproof and the publications, and fences and publishes the selected tables.
package install

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/siteencoding"
	"lagproof.dev/lagproof/internal/schema/tablelock"
)

// Endpoints of every agent.
const (
	// PlanEndpoint returns the steps that Endpoint would run.
	PlanEndpoint rpc.Endpoint[rpc.Empty, []tablelock.Step] = "/schema/plan"
	// Endpoint prepares the primary for capture. It is idempotent.
	Endpoint rpc.Endpoint[rpc.Empty, rpc.Empty] = "/schema/install"
)

// Installer serves the endpoints of one agent.
type Installer struct {
	environment  *host.Environment
	installMutex *sync.Mutex
}

// New registers the endpoints. installMutex serializes installation and removal.
func New(environment *host.Environment, installMutex *sync.Mutex) *Installer {
	i := &Installer{environment: environment, installMutex: installMutex}
	agent.Handle(environment, PlanEndpoint, i.buildPlan)
	agent.Handle(environment, Endpoint, i.installPrimary)
	agent.HandleRequest(environment, SelectionEndpoint, i.changeSelection)
	agent.HandleRequest(environment, FencesEndpoint, i.requireFences)
	return i
}

func (i *Installer) installPrimary(ctx context.Context, connection *pgx.Conn) (rpc.Empty, error) {
	i.installMutex.Lock()
	defer i.installMutex.Unlock()
	if err := i.installBase(ctx, connection); err != nil {
		return rpc.Empty{}, err
	}
	// The event triggers treat an unpublished table as a new one, so they come after the tables. The
	// second pass covers DDL that ran before they existed.
	if err := i.installTables(ctx, connection, true); err != nil {
		return rpc.Empty{}, err
	}
	if err := CreateEventTriggers(ctx, connection); err != nil {
		return rpc.Empty{}, err
	}
	return rpc.Empty{}, i.installTables(ctx, connection, true)
}

func (i *Installer) installBase(ctx context.Context, connection *pgx.Conn) error {
	state, _ := i.environment.Topology.Get()
	position, err := control.ReadPosition(ctx, connection)
	if !agent.IsPrimary(i.environment) || (err == nil && position.State != control.StatePrimary) {
		return rpc.Errorf(rpc.CodeRefused, "the database at site %s is not the primary copy", i.environment.Node.Site)
	}
	if !errors.Is(err, control.ErrNotInstalled) {
		return err
	}
	script, err := BuildPrimarySQL(ctx, i.environment, connection, state.Epoch)
	if err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, script); err != nil {
		return fmt.Errorf("create schema lagproof: %w", err)
	}
	return nil
}

// installTables may leave fences pending only if precedesSlot. The creation of the slot then waits for the transactions
// that wrote to a table before it was published; later only the fence's lock does.
func (i *Installer) installTables(ctx context.Context, connection *pgx.Conn, precedesSlot bool) error {
	steps, err := i.planTables(ctx, connection)
	if err != nil {
		return err
	}
	// The catalogs that the steps fill are empty when their plans are made, which would then scan them for each table.
	if _, err := connection.Exec(ctx, "SET enable_seqscan = off"); err != nil {
		return err
	}
	options := i.environment.Config.Schema
	var deferrableSteps, requiredSteps []tablelock.Step
	for _, step := range steps {
		if precedesSlot && canDeferFence(step, siteencoding.GetServerEncoding(connection)) {
			deferrableSteps = append(deferrableSteps, step)
		} else {
			requiredSteps = append(requiredSteps, step)
		}
	}
	deferredSteps, err := tablelock.Attempt{Connection: connection, Options: options}.RunSteps(ctx, deferrableSteps)
	if err != nil {
		return err
	}
	for _, step := range deferredSteps {
		requiredSteps = append(requiredSteps, newPublicationStep(step.GetTableName(), options))
	}
	if err := tablelock.RunSteps(ctx, connection, requiredSteps, options); err != nil {
		return err
	}
	_, err = connection.Exec(ctx, "RESET enable_seqscan")
	return err
}

// CreateEventTriggers starts the capture of DDL. A role that may not create event triggers migrates
// without it, which preflight reports.
func CreateEventTriggers(ctx context.Context, starter agent.TransactionStarter) error {
	err := agent.ExecAtomically(ctx, starter, ddl.CreateTriggersSQL, dialect.Adapter)
	if err != nil && postgres.GetSQLState(err) != pgerrcode.InsufficientPrivilege {
		return fmt.Errorf("create event triggers: %w", err)
	}
	return nil
}

// IsDDLCapturedSQL is an expression that is true if CreateEventTriggers has succeeded.
const IsDDLCapturedSQL = "EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = to_regproc('lagproof.capture_ddl'))"

// InstallRemainingTables fences and publishes the tables that a transaction has created beside the installation.
func (i *Installer) InstallRemainingTables(ctx context.Context, connection *pgx.Conn) error {
	i.installMutex.Lock()
	defer i.installMutex.Unlock()
	return i.installTables(ctx, connection, false)
}
