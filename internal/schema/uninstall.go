package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// stopTimeout bounds the wait for this node to learn that the migration has stopped, and for its slots to be released.
const stopTimeout = 15 * time.Second

const (
	dropPublicationsSQL = `DO $block$ BEGIN
    EXECUTE coalesce((SELECT 'DROP PUBLICATION ' || string_agg(pubname, ', ') FROM pg_publication WHERE pubname ~ '` +
		control.PublicationPattern + `'), '');
END $block$;
`
	relinkIdentitiesSQL = "SELECT lagproof.relink_replica_identities();"
	dropSchemaSQL       = "DROP SCHEMA IF EXISTS " + control.SchemaName + " CASCADE;\n"
	dropSlotsSQL        = "SELECT pg_terminate_backend(active_pid, 5000), pg_drop_replication_slot(slot_name)\n" +
		"FROM pg_replication_slots WHERE database = current_database() AND NOT temporary AND starts_with(slot_name, '" +
		control.SlotPrefix + "');\n"
)

// restorableIdentitiesSQL omits a table whose updates or deletes another publication publishes, because they would fail
// without the identity.
const restorableIdentitiesSQL = `
    SELECT table_oid, original_clause FROM lagproof.replica_identity JOIN pg_class ON oid = table_oid
    WHERE relkind = 'r' AND relreplident = installed_identity AND NOT ARRAY(SELECT oid UNION SELECT pg_partition_ancestors(oid)) && ARRAY(
        SELECT published.oid FROM pg_publication_tables JOIN pg_publication USING (pubname)
        JOIN pg_namespace ON nspname = schemaname JOIN pg_class AS published ON relname = tablename AND relnamespace = pg_namespace.oid
        WHERE pubupdate OR pubdelete)`

// EmergencySQL is a psql script that removes lagproof from one database without any node.
var EmergencySQL = dialect.Oldest.Adapt(`-- Stop the nodes first. Run this with psql, as lagproof's role or a superuser.
\set ON_ERROR_STOP on
SET lagproof.agent = on;
SET lagproof.bypass_fence = on;
SET lock_timeout = '2s';

-- 1. Release the WAL that lagproof's slots retain.
` + dropSlotsSQL + `
-- 2. End the nodes' open transactions, stop publishing, and restore the replica identities that lagproof changed.
SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
WHERE datname = current_database() AND starts_with(application_name, '` + postgres.ApplicationNamePrefix +
	`') AND xact_start IS NOT NULL AND pid <> pg_backend_pid();
` + dropPublicationsSQL + `SELECT to_regnamespace('lagproof') IS NULL AS is_removed \gset
\if :is_removed
\echo This database has no schema lagproof.
\else
SELECT format('SELECT %s()', name) FROM to_regproc('lagproof.relink_replica_identities') AS name WHERE name IS NOT NULL \gexec
SELECT format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', table_oid::regclass, original_clause) FROM (` +
	restorableIdentitiesSQL + `) AS restorable \gexec

-- 3. Remove DDL capture and the fence, and advance a replica's sequences past its rows. The database then
--    accepts every write, so skip this step on an old primary that clients can still reach.
` + ddl.DropTriggersSQL + `SELECT format('SELECT %s()', name) FROM to_regproc('lagproof.release_sequences') AS name WHERE name IS NOT NULL \gexec
-- Release 084bbd8 lacks that function.
SELECT format('SELECT setval(%s, used_value) FROM (SELECT %s(%I) FROM %s WHERE %3$I BETWEEN %5$s AND %6$s) AS used (used_value)
    WHERE used_value %7$s (SELECT last_value FROM %8$s)', quote_literal(seqrelid::regclass), CASE WHEN seqincrement > 0 THEN 'max' ELSE 'min' END,
    attname, attrelid::regclass, seqmin, seqmax, CASE WHEN seqincrement > 0 THEN '>=' ELSE '<=' END, seqrelid::regclass)
FROM pg_sequence JOIN (
    SELECT objid, refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid UNION
    SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef ON (classid, objid) = (pg_attrdef.tableoid, oid) WHERE refclassid = 'pg_class'::regclass
) AS usage (sequence_oid, table_oid, column_number) ON sequence_oid = seqrelid
JOIN pg_attribute ON (attrelid, attnum) = (table_oid, column_number) AND atttypid = ANY ('{int2,int4,int8}'::regtype[])
JOIN pg_class ON oid = attrelid AND relkind IN ('r', 'p') AND relpersistence <> 't'
WHERE to_regproc('lagproof.release_sequences') IS NULL AND (SELECT mode FROM lagproof.fence) = 'replica' \gexec
SELECT format('SELECT %s()', name) FROM to_regproc('lagproof.release_large_objects') AS name WHERE name IS NOT NULL \gexec
-- Quarantined rows, replaced large objects and the changes that a promotion left out move to a schema of their own.
SELECT format('CREATE SCHEMA IF NOT EXISTS %I; ALTER TABLE %s SET SCHEMA %1$I', to_char(now(), '"quarantine_"YYYYMMDD_HH24MISS'), name)
FROM unnest(ARRAY[to_regclass('lagproof.quarantine'), to_regclass('lagproof.replaced_large_object'), to_regclass('lagproof.lost_change')]) AS name
WHERE query_to_xml('SELECT FROM ' || name || ' LIMIT 1', true, true, '')::text <> '' \gexec
-- So do the tables, types and collations that the application has created in schema lagproof. psql prints each statement.
\set ECHO queries
SELECT format('CREATE SCHEMA IF NOT EXISTS %I; ALTER %s SET SCHEMA %1$I', to_char(now(), '"quarantine_"YYYYMMDD_HH24MISS'), object) FROM (
    SELECT 'FUNCTION ' || oid::regprocedure FROM pg_proc WHERE pronamespace = to_regnamespace('lagproof')
        AND oid IN (SELECT objid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND deptype = 'i') UNION ALL
    SELECT format('COLLATION lagproof.%I', collname) FROM pg_collation WHERE collnamespace = to_regnamespace('lagproof') UNION ALL
    SELECT 'TYPE ' || oid::regtype FROM pg_type WHERE typnamespace = to_regnamespace('lagproof')
        AND (typtype IN ('e', 'd', 'r', 'm') OR typrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c')) UNION ALL
    SELECT 'TABLE ' || oid::regclass FROM pg_class WHERE relnamespace = to_regnamespace('lagproof') AND relkind IN ('r', 'p') AND relname <> ALL (` +
	formatOwnTableNames() + `)) AS misplaced (object) \gexec
\set ECHO none
-- Locking one table in each transaction avoids a deadlock with clients. The next statement covers the tables of other owners.
SELECT format('DROP TRIGGER IF EXISTS %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid
WHERE tgname IN ('` + fence.TriggerName + `', '` + fence.EncodingTriggerName + `') AND tgparentid = 0 AND relpersistence <> 't'
    AND pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE') \gexec
SELECT format('DROP FUNCTION %s CASCADE', tgfoid::regprocedure) FROM pg_trigger WHERE tgname IN ('` + fence.TriggerName + `', '` +
	fence.EncodingTriggerName + `') GROUP BY tgfoid \gexec

-- 4. Move the application's other objects, and drop schema lagproof unless one still depends on it.
SELECT to_regproc('lagproof.list_misplaced_objects') IS NOT NULL AS can_list_objects \gset
\if :can_list_objects
\set ECHO queries
SELECT format('CREATE SCHEMA IF NOT EXISTS %I; ALTER %s SET SCHEMA %1$I', to_char(now(), '"quarantine_"YYYYMMDD_HH24MISS'), object)
FROM lagproof.list_misplaced_objects() AS object \gexec
\set ECHO none
\endif
SELECT format('DO %L', format('BEGIN RAISE %L, %L; END', 'the fence is removed, but schema lagproof stays, because it would drop %; '
    'redefine or drop each, and run this script again', string_agg(name, ', ' ORDER BY name))) FROM (
` + dependentObjectsSQL + `) AS dependent_object (name) HAVING count(*) > 0 \gexec
` + dropSchemaSQL + "\\endif\n")

// UninstallRequest is the request of UninstallEndpoint.
type UninstallRequest struct {
	// KeepsFence leaves the triggers and schema lagproof, so that the database still refuses writes.
	KeepsFence bool `json:"keeps_fence"`
	// AllowsIncompleteCopy lets a replica lose its fence before its initial copy or resync has finished.
	AllowsIncompleteCopy bool `json:"allows_incomplete_copy,omitempty"`
	// PrimarySequences are the values for a replica that loses its fence. Without them, each of its sequences
	// is advanced past the rows that the replica holds.
	PrimarySequences []catalog.Sequence `json:"primary_sequences,omitempty"`
}

// UninstallResponse is the response of UninstallEndpoint.
type UninstallResponse struct {
	// Sequences is set by the primary.
	Sequences []catalog.Sequence `json:"sequences,omitempty"`
	// Warnings name the standbys that can still have a slot.
	Warnings []string `json:"warnings,omitempty"`
	// LacksFence is true if the request has KeepsFence, and the database has no fence to keep.
	LacksFence bool `json:"lacks_fence,omitempty"`
}

// lacksFenceSQL also detects an emergency SQL that dropped the triggers named $1 and left schema lagproof.
var lacksFenceSQL = catalog.ExpandSQL(`
	SELECT to_regclass('lagproof.fence') IS NULL OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgname = $1) AND EXISTS (
		SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE {{user_schema}} AND relkind = 'r' AND relpersistence = 'p'
			AND (pg_class.tableoid, pg_class.oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'))`)

func (s *Service) uninstall(ctx context.Context, request UninstallRequest) (response UninstallResponse, err error) {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	err = withConnection(ctx, s.environment, func(connection *pgx.Conn) error {
		err := s.removeObjects(ctx, connection, request)
		if err == nil && s.isPrimary() {
			response.Sequences, err = catalog.LoadSequences(ctx, connection)
		}
		if err == nil && request.KeepsFence {
			err = connection.QueryRow(ctx, lacksFenceSQL, fence.TriggerName).Scan(&response.LacksFence)
		}
		return err
	})
	if err == nil {
		response.Warnings, err = dropStandbySlots(ctx, s.environment.GetDatabase())
	}
	return response, err
}

// dropStandbySlots drops the slots that a former primary has kept, which would retain WAL and dead catalog rows. The
// server drops a synchronized slot by itself.
func dropStandbySlots(ctx context.Context, database postgres.Database) (warnings []string, err error) {
	addresses, err := postgres.ListAddresses(database)
	if len(addresses) < 2 {
		return nil, err
	}
	for _, address := range addresses {
		connection, err := postgres.ConnectToStandby(ctx, database, address, "schema")
		if err == nil {
			_, err = connection.Exec(ctx, strings.TrimSuffix(dropSlotsSQL, ";\n")+
				` AND NOT to_jsonb(pg_replication_slots) @> '{"synced": true}'`, dialect.Adapter)
			postgres.Close(connection)
		}
		if err != nil && !errors.Is(err, postgres.ErrNotStandby) {
			warnings = append(warnings,
				fmt.Sprintf("server %s can still have a slot of lagproof; run uninstall again: %v", address, err))
		}
	}
	return warnings, nil
}

func (s *Service) removeObjects(ctx context.Context, connection *pgx.Conn, request UninstallRequest) error {
	if err := s.prepareUninstall(ctx, connection, request); err != nil {
		return err
	}
	if err := s.dropSlots(ctx); err != nil {
		return err
	}
	if _, err := control.ReadPosition(ctx, connection); errors.Is(err, control.ErrNotInstalled) {
		return nil
	}
	// A published table must keep its replica identity, so the publications go first.
	// Without them, fence.StopReplicaSequences also leaves the released sequences running.
	if _, err := connection.Exec(ctx, dropPublicationsSQL+relinkIdentitiesSQL); err != nil {
		return fmt.Errorf("drop the publications: %w", err)
	}
	if !request.KeepsFence {
		if err := fence.ReleaseSequences(ctx, connection, request.PrimarySequences); err != nil {
			return err
		}
		if _, err := connection.Exec(ctx, "SELECT lagproof.set_read_only(false), lagproof.resume_publications()"); err != nil {
			return fmt.Errorf("undo the settings of a replica: %w", err)
		}
		if _, err := connection.Exec(ctx, "SELECT FROM lagproof.fence FOR UPDATE; SELECT lagproof.release_large_objects()"); err != nil {
			return fmt.Errorf("restore the grants of the large object functions: %w", err)
		}
		if _, err := connection.Exec(ctx, ddl.DropTriggersSQL); err != nil {
			return fmt.Errorf("drop the event triggers: %w", err)
		}
	}
	if err := s.uninstallTables(ctx, connection, request); err != nil || request.KeepsFence {
		return err
	}
	// The application can have created an object since prepareUninstall.
	objects, err := listApplicationObjects(ctx, connection)
	if err := cmp.Or(err, refuseApplicationObjects(objects)); err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, dropSchemaSQL); err != nil {
		return fmt.Errorf("drop schema lagproof: %w", err)
	}
	// A node that learned of the stop late can have created its slot again.
	return s.dropSlots(ctx)
}

// dropSlots connects for each attempt. A session holds a slot while it drops it, so a node that is dropping the same
// slot can terminate that session as the slot's reader.
func (s *Service) dropSlots(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	for {
		err := withConnection(ctx, s.environment, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, dropSlotsSQL, dialect.Adapter)
			return err
		})
		switch postgres.GetSQLState(err) {
		case pgerrcode.ObjectInUse, pgerrcode.UndefinedObject, pgerrcode.AdminShutdown:
			if host.Sleep(ctx, 50*time.Millisecond) == nil {
				continue
			}
		}
		if err != nil {
			return fmt.Errorf("drop replication slots: %w", err)
		}
		return nil
	}
}

// uninstallTables restores replica identities and drops fence triggers, one table at a time.
func (s *Service) uninstallTables(ctx context.Context, connection *pgx.Conn, request UninstallRequest) error {
	rows, _ := connection.Query(ctx, `
		SELECT nspname, relname, statements
		FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		LEFT JOIN (`+restorableIdentitiesSQL+`) AS restorable ON table_oid = pg_class.oid, concat(
			(SELECT format('ALTER TABLE ONLY %s REPLICA IDENTITY %s; DELETE FROM lagproof.replica_identity WHERE table_oid = %s;',
				table_oid::regclass, original_clause, table_oid) WHERE table_oid IS NOT NULL),
			(SELECT string_agg(format('DROP TRIGGER %I ON %s;', tgname, tgrelid::regclass), '') FROM pg_trigger
			 WHERE tgrelid = pg_class.oid AND tgname = ANY ($1) AND NOT $2)
		) AS statements
		WHERE statements <> ''`, []string{fence.TriggerName, fence.EncodingTriggerName}, request.KeepsFence)
	steps, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (Step, error) {
		var table change.TableName
		var statements string
		err := row.Scan(&table.Schema, &table.Table, &statements)
		return newTableStep(table, accessExclusive, statements, s.environment.Config.Schema), err
	})
	if err != nil {
		return fmt.Errorf("list the installed tables: %w", err)
	}
	return runTableSteps(ctx, connection, steps, s.environment.Config.Schema)
}
