// Package adoption installs lagproof in a database that already holds the application's schema and rows, and compares
// that schema with the primary's.
package adoption

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/access"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/preflight"
	"lagproof.dev/lagproof/internal/schema/uninstall"
)

// removeInheritedSQL drops the installation that a dump or a physical copy has inherited, whose OIDs, fence and
// identity are another copy's. It keeps the captured statements, quarantine and lost changes in temporary tables.
// It locks the fenced tables first, because a writer holds its table while the inherited fence locks objects of schema lagproof.
const removeInheritedSQL = `
DO $block$ DECLARE fenced_table regclass; BEGIN
    FOR fenced_table IN
        SELECT tgrelid FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid
        WHERE tgname = '` + fence.TriggerName + `' AND relkind IN ('r', 'p') AND relpersistence <> 't'
            AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(tgrelid, 'UPDATE, DELETE, TRUNCATE')
        ORDER BY relispartition, tgrelid
    LOOP
        EXECUTE format('LOCK TABLE ONLY %s', fenced_table);
    END LOOP;
END $block$;
CREATE TEMPORARY TABLE inherited_history (token uuid) ON COMMIT DROP;
` + ddl.DropTriggersSQL + `
DO $block$ BEGIN
    IF to_regclass('lagproof.ddl_history') IS NOT NULL THEN
        INSERT INTO pg_temp.inherited_history SELECT token FROM lagproof.ddl_history;
    END IF;
    IF to_regclass('lagproof.quarantine') IS NOT NULL THEN
        CREATE TEMPORARY TABLE inherited_quarantine ON COMMIT DROP AS TABLE lagproof.quarantine;
    END IF;
    IF to_regclass('lagproof.lost_change') IS NOT NULL THEN
        CREATE TEMPORARY TABLE inherited_lost_epoch ON COMMIT DROP AS TABLE lagproof.lost_epoch;
        CREATE TEMPORARY TABLE inherited_lost_change ON COMMIT DROP AS TABLE lagproof.lost_change;
    END IF;
    IF to_regproc('lagproof.resume_sequences') IS NOT NULL THEN
        -- Only the definitions matter, because Adopt stops the sequences again.
        PERFORM lagproof.resume_sequences(ARRAY(SELECT relation FROM lagproof.stopped_sequence WHERE is_narrowed));
    END IF;
END $block$;
` + install.DropPublicationsSQL + install.DropSchemaSQL

// completeAdoptionSQL leaves postdata.Finish the materialized views and the statistics. Nothing is deferred, because
// an index of a large table is too expensive to build again.
const completeAdoptionSQL = `
DO $block$ BEGIN
    IF to_regclass('pg_temp.inherited_quarantine') IS NOT NULL THEN
        INSERT INTO lagproof.quarantine (created_at, position, table_schema, table_name, reason, row_values)
        SELECT created_at, position, table_schema, table_name, reason, row_values
        FROM pg_temp.inherited_quarantine ORDER BY id;
    END IF;
    IF to_regclass('pg_temp.inherited_lost_change') IS NOT NULL THEN
        INSERT INTO lagproof.lost_epoch TABLE pg_temp.inherited_lost_epoch;
        INSERT INTO lagproof.lost_change TABLE pg_temp.inherited_lost_change;
    END IF;
END $block$;
INSERT INTO lagproof.schema_restore (dump_snapshot, is_loading) VALUES ('', false);
SELECT count(lagproof.reconcile_table(table_oid))
FROM unnest(ARRAY(SELECT table_oid FROM lagproof.list_table_states() WHERE problem IS NULL)) AS table_oid;`

// Seed describes a database that already holds the application's schema and rows.
type Seed struct {
	// IsPhysical is true for a copy of the primary's files, whose roles are therefore copies of the primary's too.
	IsPhysical bool
	// Start has the generation and the position from which the applier continues. Generation 0 selects the head of the
	// log.
	Start control.PositionRow
}

// Adopt fences the database of transaction, gives it the identity of the node's copy and puts it in
// control.StateResyncRequired. It returns the differences from the primary's schema. The caller must
// roll back if one of them is an error.
func Adopt(
	ctx context.Context,
	environment *host.Environment,
	transaction pgx.Tx,
	seed Seed,
) ([]preflight.Finding, error) {
	primary, err := agent.CallPrimary(ctx, environment, referenceEndpoint, rpc.Empty{})
	if err != nil {
		return nil, err
	}
	if err := replaceInstallation(ctx, environment, transaction, seed, primary); err != nil {
		return nil, err
	}
	findings, err := compareWithReference(ctx, transaction, primary, primary.Exclusions)
	if err != nil {
		return nil, err
	}
	history, err := selectInheritedHistory(ctx, transaction, primary.History)
	if err != nil {
		return nil, err
	}
	// The statements that the database lacks are replayed, unless its schema shows that it has their effect.
	missingCount := len(primary.History) - len(history.payloads)
	switch {
	case seed.Start.Generation == 0 && !preflight.HasError(findings):
		history.payloads = primary.History
	case history.isInherited && missingCount > 0:
		findings = deferDifferences(findings, missingCount)
	}
	if err := ddl.SaveHistory(ctx, transaction, history.payloads); err != nil {
		return nil, err
	}
	unmanaged, err := findUnmanagedTables(ctx, transaction, primary, primary.Exclusions)
	if err != nil {
		return nil, err
	}
	// With an error, lagproof's role may not own the sequences.
	if findings = append(findings, unmanaged...); !preflight.HasError(findings) {
		if _, err := transaction.Exec(ctx, "SELECT lagproof.stop_sequences(narrows_all => false)"); err != nil {
			return nil, fmt.Errorf("stop the sequences: %w", err)
		}
	}
	return findings, install.CreateEventTriggers(ctx, transaction)
}

func replaceInstallation(
	ctx context.Context,
	environment *host.Environment,
	transaction pgx.Tx,
	seed Seed,
	primary reference,
) error {
	state, _ := environment.Topology.Get()
	script := "SELECT set_config('lagproof.is_inherited', " +
		"(to_regclass('lagproof.ddl_history') IS NOT NULL)::text, true);" +
		removeInheritedSQL +
		install.BuildBaseSQL(environment, dialect.GetVersion(transaction.Conn().PgConn()), control.StateResyncRequired, state.Epoch) +
		install.FormatExclusionsSQL(primary.Exclusions) + completeAdoptionSQL + string(primary.UndoScript)
	if _, err := transaction.Exec(ctx, script); err != nil {
		return fmt.Errorf("install schema lagproof and the fence: %w", err)
	}
	// A role that only a physical copy has gets no origin, and so is a difference: the primary may have dropped it.
	_, err := transaction.Exec(ctx, `
		INSERT INTO lagproof.role_origin
		SELECT rolname, $1 AND NOT rolsuper AND rolname <> current_user
		FROM pg_roles WHERE NOT $1 OR rolname = current_user OR rolname = ANY ($2::name[])`, seed.IsPhysical, primary.Access.ListRoleNames())
	if err != nil {
		return err
	}
	// The service repeats this call and reports its warnings.
	if _, err := access.Apply(ctx, transaction, primary.Access); err != nil {
		return err
	}
	start := seed.Start
	start.State, start.Epoch = control.StateResyncRequired, state.Epoch
	return control.SwapPosition(ctx, transaction, control.StateResyncRequired, start)
}

// inheritedHistory is the part of the primary's captured statements that a database included when it was copied.
type inheritedHistory struct {
	payloads [][]byte
	// isInherited is false for a database that was copied before start or without schema lagproof.
	isInherited bool
}

func selectInheritedHistory(
	ctx context.Context,
	querier postgres.Querier,
	primaryHistory [][]byte,
) (history inheritedHistory, err error) {
	var tokens map[string]bool
	err = querier.QueryRow(ctx, `
		SELECT current_setting('lagproof.is_inherited')::boolean, json_object_agg(token, true)
		FROM pg_temp.inherited_history`,
	).Scan(&history.isInherited, &tokens)
	if err != nil {
		return history, err
	}
	for _, payload := range primaryHistory {
		var statement struct {
			Token string `json:"token"`
		}
		if err := json.Unmarshal(payload, &statement); err != nil {
			return history, fmt.Errorf("decode a row of the primary's lagproof.ddl_history: %w", err)
		}
		if tokens[statement.Token] {
			history.payloads = append(history.payloads, payload)
		}
	}
	return history, nil
}

// deferDifferences replaces the errors among findings with one warning. The schema cannot equal the primary's
// before the applier has replayed the missing statements, each at its position.
func deferDifferences(findings []preflight.Finding, missingCount int) []preflight.Finding {
	if !preflight.HasError(findings) {
		return findings
	}
	return append(slices.DeleteFunc(findings, preflight.Finding.IsError), preflight.Finding{
		Severity: preflight.SeverityWarning,
		Object:   "the schema",
		Problem: fmt.Sprintf(
			"differs from the primary's, which has run %d DDL statements since this database was copied",
			missingCount,
		),
		Remedy: "lagproof replays them. A difference that remains afterwards blocks cutover by name.",
	})
}

// DropInheritedSlots drops lagproof's replication slots in a database that is being adopted.
func DropInheritedSlots(ctx context.Context, querier postgres.Querier) error {
	if _, err := querier.Exec(ctx, uninstall.DropSlotsSQL, dialect.Adapter); err != nil {
		return fmt.Errorf("drop the inherited replication slots: %w", err)
	}
	return nil
}
