package uninstall

import (
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/install"
)

// EmergencySQL is a psql script that removes lagproof from one database without any node.
var EmergencySQL = dialect.Oldest.Adapt(`-- Stop the nodes first. Run this with psql, as lagproof's role or a superuser.
\set ON_ERROR_STOP on
SET lagproof.agent = on;
SET lagproof.bypass_fence = on;
SET lock_timeout = '2s';

-- 1. Release the WAL that lagproof's slots retain.
` + DropSlotsSQL + `
-- 2. End the nodes' open transactions, stop publishing, and restore the replica identities that lagproof changed.
SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
WHERE datname = current_database() AND starts_with(application_name, '` + postgres.ApplicationNamePrefix +
	`') AND xact_start IS NOT NULL AND pid <> pg_backend_pid();
` + install.DropPublicationsSQL + `SELECT to_regnamespace('lagproof') IS NULL AS is_removed \gset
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
	install.FormatOwnTableNames() + `)) AS misplaced (object) \gexec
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
` + install.DropSchemaSQL + "\\endif\n")
