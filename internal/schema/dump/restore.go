package dump

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/access"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/preflight"
	"lagproof.dev/lagproof/internal/schema/siteencoding"
)

// Restore creates the primary's roles and schema, and lagproof's objects, in one transaction.
// It refuses a database that is not empty. The copy is then in control.StateCopying with a closed fence
// and stopped sequences. Secondary indexes, unique and exclusion constraints and NOT VALID checks are left for postdata.Finish.
//
// beforeCommit, which may be nil, runs last in that transaction. Restore returns the text of the
// pg_current_snapshot() that the schema corresponds to. A later call only returns it again.
func Restore(
	ctx context.Context, environment *host.Environment, beforeCommit func(context.Context, pgx.Tx) error,
) (snapshot string, err error) {
	err = agent.WithConnection(ctx, environment, func(connection *pgx.Conn) error {
		if _, err := control.ReadPosition(ctx, connection); err == nil {
			return connection.QueryRow(ctx, "SELECT dump_snapshot FROM lagproof.schema_restore").Scan(&snapshot)
		} else if !errors.Is(err, control.ErrNotInstalled) {
			return err
		}
		// The first test spares the primary a dump at each retry.
		if err := preflight.RequireEmpty(ctx, connection); err != nil {
			return err
		}
		if _, err := siteencoding.Exchange(ctx, environment, connection); err != nil {
			return err
		}
		source, err := agent.CallPrimary(ctx, environment, dumpEndpoint, rpc.Empty{})
		if err != nil {
			return err
		}
		snapshot = source.Snapshot
		return pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
			if err := restoreDump(ctx, environment, transaction, source); err != nil || beforeCommit == nil {
				return err
			}
			return beforeCommit(ctx, transaction)
		})
	})
	if err != nil {
		return "", fmt.Errorf("restore the schema: %w", err)
	}
	return snapshot, nil
}

func restoreDump(ctx context.Context, environment *host.Environment, transaction pgx.Tx, source dump) error {
	if err := preflight.RequireEmpty(ctx, transaction); err != nil {
		return err
	}
	state, _ := environment.Topology.Get()
	script := install.BuildBaseSQL(environment, dialect.GetVersion(transaction.Conn().PgConn()), control.StateCopying, state.Epoch) +
		install.FormatExclusionsSQL(source.Exclusions)
	if _, err := transaction.Exec(ctx, script); err != nil {
		return fmt.Errorf("create schema lagproof: %w", err)
	}
	_, err := transaction.Exec(ctx, "INSERT INTO lagproof.role_origin SELECT rolname, false FROM pg_roles")
	if err != nil {
		return err
	}
	if _, err := transaction.Exec(ctx, "INSERT INTO lagproof.schema_restore VALUES ($1)", source.Snapshot); err != nil {
		return err
	}
	// The service repeats this call and reports its warnings.
	if _, err := access.Apply(ctx, transaction, source.Access); err != nil {
		return err
	}
	if _, err := transaction.Exec(ctx, strings.Join(
		[]string{prepareRestoreSQL, string(source.Script), "RESET ALL"}, "\n",
	)); err != nil {
		return fmt.Errorf("run the output of pg_dump: %w", err)
	}
	if err := postgres.PrepareSession(ctx, transaction.Conn().PgConn()); err != nil {
		return err
	}
	if err := excludeOwnExtensionTables(ctx, transaction, install.GetSelection(environment.Config.Schema), source); err != nil {
		return err
	}
	if _, err := transaction.Exec(ctx, completeRestoreSQL); err != nil {
		return fmt.Errorf("prepare the restored tables: %w", err)
	}
	viewNames := make([]string, len(source.PopulatedViews))
	for index, name := range source.PopulatedViews {
		viewNames[index] = name.SQL()
	}
	if _, err := transaction.Exec(
		ctx, "INSERT INTO lagproof.stale_view SELECT unnest($1::text[]::regclass[])", viewNames,
	); err != nil {
		return err
	}
	if _, err := transaction.Exec(ctx, install.RelinkObjectsSQL); err != nil {
		return err
	}
	if err := ddl.SaveHistory(ctx, transaction, source.History); err != nil {
		return err
	}
	return install.CreateEventTriggers(ctx, transaction)
}

// Unless the session is a superuser, ALTER ... OWNER TO needs a new owner that may create objects in
// the schema, but pg_dump grants privileges last. A temporary role supplies that privilege meanwhile.
const (
	prepareRestoreSQL = `
DO $block$
DECLARE
    creator_name text := 'lagproof_restore_' || pg_backend_pid()::text;
    owner_name name;
BEGIN
    IF NOT current_setting('is_superuser')::boolean AND (SELECT rolcreaterole FROM pg_roles WHERE rolname = current_user) THEN
        EXECUTE format('CREATE ROLE %1$I; GRANT CREATE ON SCHEMA public TO %1$I;
            ALTER DEFAULT PRIVILEGES GRANT CREATE ON SCHEMAS TO %1$I', creator_name);
        FOR owner_name IN SELECT rolname FROM pg_roles WHERE pg_has_role(oid, 'USAGE') AND NOT rolsuper AND rolname !~ '^pg_' AND rolname <> creator_name LOOP
            BEGIN
                EXECUTE format('GRANT %I TO %I', creator_name, owner_name);
            EXCEPTION WHEN insufficient_privilege OR reserved_name THEN
                NULL; -- A provider's reserved role, which owns none of the application's objects.
            END;
        END LOOP;
    END IF;
END $block$;`

	completeRestoreSQL = `
DO $block$ BEGIN
    IF to_regrole('lagproof_restore_' || pg_backend_pid()::text) IS NOT NULL THEN
        EXECUTE format('DROP OWNED BY %1$I; DROP ROLE %1$I', 'lagproof_restore_' || pg_backend_pid()::text);
    END IF;
END $block$;
-- An extension script can have inserted rows, but the rows of a migrated table come from the primary.
SELECT lagproof.clear_table(table_oid) FROM unnest(ARRAY(SELECT table_oid FROM lagproof.list_table_states())) AS table_oid
WHERE pg_relation_size(table_oid) > 0 AND table_oid IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e');
-- The catalogs that this fills are empty when its plans are made, which would then scan them for each table.
SET enable_seqscan = off;
SELECT count(lagproof.reconcile_table(table_oid)), count(lagproof.reconcile_encoding_trigger(table_oid))
FROM unnest(ARRAY(SELECT table_oid FROM lagproof.list_table_states())) AS table_oid;
RESET enable_seqscan;
SELECT lagproof.defer_objects(includes_non_unique => true);
SELECT lagproof.reconcile_pins(pins_all => false);
SELECT lagproof.stop_sequences(narrows_all => false);`
)
