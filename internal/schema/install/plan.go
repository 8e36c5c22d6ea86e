package install

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/siteencoding"
	"lagproof.dev/lagproof/internal/schema/tablelock"
)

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

func (i *Installer) buildPlan(ctx context.Context, connection *pgx.Conn) ([]tablelock.Step, error) {
	state, _ := i.environment.Topology.Get()
	version := dialect.GetVersion(connection.PgConn())
	baseSQL, err := BuildPrimarySQL(ctx, i.environment, connection, state.Epoch)
	if err != nil {
		return nil, err
	}
	steps := []tablelock.Step{{
		Description: "Create schema lagproof with its tables and functions, and the publications",
		SQL:         baseSQL,
		UndoSQL:     DropPublicationsSQL + DropSchemaSQL,
	}}
	tableSteps, err := i.planTables(ctx, connection)
	if err != nil {
		return nil, err
	}
	slotName := postgres.QuoteLiteral(control.GetSlotName(control.SlotLog, i.environment.GetOwnCopyIdentity()))
	return append(append(steps, tableSteps...),
		tablelock.Step{
			Description: "Create the event triggers that capture DDL", SQL: version.Adapt(ddl.CreateTriggersSQL),
			UndoSQL: ddl.DropTriggersSQL,
		},
		tablelock.Step{
			Description: "Create the log store's replication slot, " +
				"which waits for open write transactions and blocks none",
			SQL:     postgres.FormatSlotCreation(slotName, "") + ";\n",
			UndoSQL: "SELECT pg_drop_replication_slot(" + slotName + ");\n",
		}), nil
}

// planTables returns a step for each table that lacks more than a pending fence.
func (i *Installer) planTables(ctx context.Context, connection *pgx.Conn) ([]tablelock.Step, error) {
	exclusions, err := GetSelection(i.environment.Config.Schema).LoadExclusions(ctx, connection)
	if err != nil {
		return nil, err
	}
	states, err := ddl.LoadTableStates(ctx, connection, exclusions)
	if err != nil {
		return nil, err
	}
	pendingOIDs, err := catalog.LoadPendingFences(ctx, connection)
	var steps []tablelock.Step
	for _, state := range states {
		if !state.IsInstalled(pendingOIDs) {
			steps = append(steps, planTable(state, siteencoding.GetServerEncoding(connection), i.environment.Config.Schema))
		}
	}
	return steps, err
}

func planTable(state ddl.TableState, encoding string, options config.Schema) tablelock.Step {
	table := state.Name.SQL()
	lockMode := tablelock.ShareRowExclusive
	if state.RequiredIdentityClause != "" {
		lockMode = tablelock.AccessExclusive
	}
	step := tablelock.NewStep(state.Name, lockMode, formatReconciliation(state.Name), options).WithVacuumCancellation()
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

// canDeferFence reports whether the table of a step of planTable can be replicated without the lock of that step.
func canDeferFence(step tablelock.Step, encoding string) bool {
	return step.Lock == tablelock.ShareRowExclusive && catalog.IsLosslessEncoding(encoding)
}
