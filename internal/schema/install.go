package schema

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/migrations"
)

var (
	//go:embed publications.sql
	publicationsSQL string
	//go:embed complete_install.sql
	completeInstallSQL string
)

// buildDefinitionsSQL returns the idempotent script that applies the migrations and defines every function of
// schema lagproof. state and epoch initialize a new copy, and have no effect on an installed one.
func buildDefinitionsSQL(state control.State, epoch uint64) string {
	return strings.Join([]string{
		control.GetInstallSQL(state),
		fence.BuildInstallSQL(fence.Options{IsPrimary: state == control.StatePrimary, Epoch: epoch}),
		ddl.BuildInstallSQL(),
		upgradeGateSQL,
		fence.TableGuardsSQL,
	}, "\n")
}

// buildBaseSQL returns the script that creates schema lagproof and the publications. It
// locks none of the application's tables.
func buildBaseSQL(environment *host.Environment, version dialect.Version, state control.State, epoch uint64) string {
	parts := []string{
		version.Adapt(buildDefinitionsSQL(state, epoch)),
		buildMisplacedObjectsFunctionSQL(),
		control.BuildIdentitySQL(environment.GetOwnCopyIdentity()),
		publicationsSQL,
		completeInstallSQL,
		migrations.BuildRecordSQL(getDefinitionsDigest(version)),
		buildOptionsSQL(environment.Config.Schema),
	}
	return strings.Join(parts, "\n") + "\n"
}

// buildOptionsSQL returns the statement that makes lagproof.enabled_option follow settings. It writes only a change.
func buildOptionsSQL(settings config.Schema) string {
	const name = "'schema.allow_privileged_functions'"
	if settings.AllowPrivilegedFunctions {
		return "INSERT INTO lagproof.enabled_option VALUES (" + name + ") ON CONFLICT DO NOTHING;"
	}
	return "DELETE FROM lagproof.enabled_option WHERE name = " + name + ";"
}

func (s *Service) installPrimary(ctx context.Context, connection *pgx.Conn) (rpc.Empty, error) {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	if err := s.installBase(ctx, connection); err != nil {
		return rpc.Empty{}, err
	}
	// The event triggers treat an unpublished table as a new one, so they come after the tables. The
	// second pass covers DDL that ran before they existed.
	if err := s.installTables(ctx, connection, true); err != nil {
		return rpc.Empty{}, err
	}
	if err := createEventTriggers(ctx, connection); err != nil {
		return rpc.Empty{}, err
	}
	return rpc.Empty{}, s.installTables(ctx, connection, true)
}

func (s *Service) installBase(ctx context.Context, connection *pgx.Conn) error {
	state, _ := s.environment.Topology.Get()
	position, err := control.ReadPosition(ctx, connection)
	if !s.isPrimary() || (err == nil && position.State != control.StatePrimary) {
		return rpc.Errorf(rpc.CodeRefused, "the database at site %s is not the primary copy", s.environment.Node.Site)
	}
	if !errors.Is(err, control.ErrNotInstalled) {
		return err
	}
	script, err := buildPrimarySQL(ctx, s.environment, connection, state.Epoch)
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
func (s *Service) installTables(ctx context.Context, connection *pgx.Conn, precedesSlot bool) error {
	steps, err := s.planTables(ctx, connection)
	if err != nil {
		return err
	}
	// The catalogs that the steps fill are empty when their plans are made, which would then scan them for each table.
	if _, err := connection.Exec(ctx, "SET enable_seqscan = off"); err != nil {
		return err
	}
	options := s.environment.Config.Schema
	var deferrableSteps, requiredSteps []Step
	for _, step := range steps {
		if precedesSlot && step.canDeferFence {
			deferrableSteps = append(deferrableSteps, step)
		} else {
			requiredSteps = append(requiredSteps, step)
		}
	}
	deferredSteps, err := fenceAttempt{connection: connection, options: options}.runSteps(ctx, deferrableSteps)
	if err != nil {
		return err
	}
	for _, step := range deferredSteps {
		requiredSteps = append(requiredSteps, newPublicationStep(step.tableName, options))
	}
	if err := runTableSteps(ctx, connection, requiredSteps, options); err != nil {
		return err
	}
	_, err = connection.Exec(ctx, "RESET enable_seqscan")
	return err
}

// transactionStarter is a *pgx.Conn, or a pgx.Tx, whose Begin creates a savepoint.
type transactionStarter interface {
	Begin(ctx context.Context) (pgx.Tx, error)
}

// execAtomically runs script so that its failure leaves an enclosing transaction usable.
func execAtomically(ctx context.Context, starter transactionStarter, script string, arguments ...any) error {
	return pgx.BeginFunc(ctx, starter, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, script, arguments...)
		return err
	})
}

// createEventTriggers starts the capture of DDL. A role that may not create event triggers migrates
// without it, which preflight reports.
func createEventTriggers(ctx context.Context, starter transactionStarter) error {
	err := execAtomically(ctx, starter, ddl.CreateTriggersSQL, dialect.Adapter)
	if err != nil && postgres.GetSQLState(err) != pgerrcode.InsufficientPrivilege {
		return fmt.Errorf("create event triggers: %w", err)
	}
	return nil
}

// formatExclusionsSQL returns the statements that follow buildBaseSQL.
func formatExclusionsSQL(exclusions []string) string {
	var script strings.Builder
	for _, name := range exclusions {
		script.WriteString("INSERT INTO lagproof.excluded_table VALUES (" + postgres.QuoteLiteral(name) + ");\n")
	}
	return script.String()
}

// buildPrimarySQL is buildBaseSQL for the primary on connection, with the tables that the configuration leaves out.
func buildPrimarySQL(ctx context.Context, environment *host.Environment, connection *pgx.Conn, epoch uint64) (string, error) {
	exclusions, err := getSelection(environment.Config.Schema).LoadExclusions(ctx, connection)
	script := buildBaseSQL(environment, dialect.GetVersion(connection.PgConn()), control.StatePrimary, epoch)
	return script + formatExclusionsSQL(exclusions), err
}
