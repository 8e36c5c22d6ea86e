package schema

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// Step is one transaction of the installation on the primary.
type Step struct {
	Description string `json:"description"`
	// Table is the application's table that the step locks, if any, and Lock the strongest lock mode.
	Table   string `json:"table,omitempty"`
	Lock    string `json:"lock,omitempty"`
	SQL     string `json:"sql"`
	UndoSQL string `json:"undo_sql"`
	// formatSQL returns SQL with another timeout for the lock on Table.
	formatSQL func(lockTimeout time.Duration) string
	tableName change.TableName
	// canDeferFence is true if the table can be replicated without the lock of this step.
	canDeferFence bool
}

// PlanHeader is the SQL comment that precedes a printed plan.
const PlanHeader = `-- What lagproof start runs on the primary.
--
-- Grants: on every copy, lagproof's role is a superuser or has
--   ALTER ROLE lagproof_role REPLICATION;                          -- and CREATEROLE on a target
--   GRANT CREATE, TEMPORARY ON DATABASE application_database TO lagproof_role;
--   GRANT SET ON PARAMETER session_replication_role TO lagproof_role;   -- from PostgreSQL 15 on
--   GRANT pg_read_all_stats, owner_of_the_tables TO lagproof_role;
--
-- Each target gets the same objects with a closed fence, the primary's roles, and the output of
-- pg_dump --schema-only. lagproof uninstall runs the undo steps.
--
-- Direct writes to system catalogs: lagproof.suspend_checks and lagproof.restore_checks. To store
-- a row that fails a NOT VALID or time-dependent check constraint, a superuser's applier or repair sets
-- pg_class.relchecks to 0 and back within one transaction, which cannot commit in between.
-- On a replica, lagproof.adopt_validation sets pg_constraint.convalidated for a large table's constraint
-- that the primary has just validated.
`

// FormatScript returns the step as commented SQL.
func (s Step) FormatScript() string {
	lock := "none on the application's tables"
	if s.Table != "" {
		lock = s.Lock + " on " + s.Table + ", retried after a lock timeout"
	}
	comment := fmt.Sprintf("%s\nLock: %s\nUndo: %s", s.Description, lock, strings.TrimSpace(s.UndoSQL))
	return "-- " + strings.NewReplacer("\n", "\n-- ", "\r", "\n-- ").Replace(comment) + "\nBEGIN;\n" + s.SQL +
		"COMMIT;\n"
}

func (s *Service) buildPlan(ctx context.Context, connection *pgx.Conn) ([]Step, error) {
	state, _ := s.environment.Topology.Get()
	version := dialect.GetVersion(connection.PgConn())
	baseSQL, err := buildPrimarySQL(ctx, s.environment, connection, state.Epoch)
	if err != nil {
		return nil, err
	}
	steps := []Step{{
		Description: "Create schema lagproof with its tables and functions, and the publications",
		SQL:         baseSQL,
		UndoSQL:     dropPublicationsSQL + dropSchemaSQL,
	}}
	tableSteps, err := s.planTables(ctx, connection)
	if err != nil {
		return nil, err
	}
	slotName := postgres.QuoteLiteral(control.GetSlotName(control.SlotLog, s.environment.GetOwnCopyIdentity()))
	return append(append(steps, tableSteps...),
		Step{
			Description: "Create the event triggers that capture DDL", SQL: version.Adapt(ddl.CreateTriggersSQL),
			UndoSQL: ddl.DropTriggersSQL,
		},
		Step{
			Description: "Create the log store's replication slot, " +
				"which waits for open write transactions and blocks none",
			SQL:     postgres.FormatSlotCreation(slotName, "") + ";\n",
			UndoSQL: "SELECT pg_drop_replication_slot(" + slotName + ");\n",
		}), nil
}

// planTables returns a step for each table that lacks more than a pending fence.
func (s *Service) planTables(ctx context.Context, connection *pgx.Conn) ([]Step, error) {
	exclusions, err := getSelection(s.environment.Config.Schema).LoadExclusions(ctx, connection)
	if err != nil {
		return nil, err
	}
	states, err := ddl.LoadTableStates(ctx, connection, exclusions)
	if err != nil {
		return nil, err
	}
	pendingOIDs, err := catalog.LoadPendingFences(ctx, connection)
	var steps []Step
	for _, state := range states {
		if !state.IsInstalled(pendingOIDs) {
			steps = append(steps, planTable(state, getServerEncoding(connection), s.environment.Config.Schema))
		}
	}
	return steps, err
}

func planTable(state ddl.TableState, encoding string, options config.Schema) Step {
	table := state.Name.SQL()
	lockMode := shareRowExclusive
	if state.RequiredIdentityClause != "" {
		lockMode = accessExclusive
	}
	step := newTableStep(state.Name, lockMode, formatReconciliation(state.Name), options).withVacuumCancellation()
	step.canDeferFence = lockMode == shareRowExclusive && catalog.IsLosslessEncoding(encoding)
	step.Description = fmt.Sprintf("Prepare %s: CREATE TRIGGER %s", state.Name, fence.TriggerName)
	step.UndoSQL = fmt.Sprintf("DROP TRIGGER %s ON %s;\n", fence.TriggerName, table)
	if !catalog.IsLosslessEncoding(encoding) {
		step.Description += ", " + fence.EncodingTriggerName
		step.UndoSQL += fmt.Sprintf("DROP TRIGGER IF EXISTS %s ON %s;\n", fence.EncodingTriggerName, table)
	}
	if state.NeedsPublication {
		step.Description += fmt.Sprintf("; ALTER PUBLICATION %s ADD TABLE", control.PublicationName)
		step.UndoSQL += fmt.Sprintf("ALTER PUBLICATION %s DROP TABLE ONLY %s;\n", control.PublicationName, table)
	}
	if state.RequiredIdentityClause != "" {
		step.Description += "; ALTER TABLE REPLICA IDENTITY " + state.RequiredIdentityClause
		step.UndoSQL += fmt.Sprintf("ALTER TABLE ONLY %s REPLICA IDENTITY %s;\n", table, state.IdentityClause)
	}
	return step
}

func formatReconciliation(table change.TableName) string {
	return fmt.Sprintf("SELECT lagproof.reconcile_table(%s::regclass);\n", postgres.QuoteLiteral(table.SQL()))
}
