-- Captures the effects of a statement that replaying its text would not reproduce.

-- Returns a CREATE TABLE statement for a table that CREATE TABLE AS or SELECT INTO made.
CREATE OR REPLACE FUNCTION lagproof.build_create_table(relation_oid oid)
RETURNS text LANGUAGE sql STABLE AS $function$
    SELECT format('CREATE %sTABLE %s (%s)%s', CASE relpersistence WHEN 'u' THEN 'UNLOGGED ' END, oid::regclass,
        (SELECT string_agg(format('%I %s%s', attname, format_type(atttypid, atttypmod),
                ' COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum)
         FROM pg_attribute WHERE attrelid = relation_oid AND attnum > 0),
        (SELECT ' WITH (' || string_agg(format('%I = %L', option_name, option_value), ', ') || ')' FROM pg_options_to_table(reloptions)))
    FROM pg_class WHERE oid = relation_oid
$function$;

-- Returns the statement that repeats a REFRESH MATERIALIZED VIEW. Only the concurrent form leaves the view readable.
CREATE OR REPLACE FUNCTION lagproof.build_refresh(view_oid oid)
RETURNS text LANGUAGE sql STABLE AS $function$
    SELECT format('REFRESH MATERIALIZED VIEW %s%s%s',
        CASE WHEN NOT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = view_oid AND mode = 'AccessExclusiveLock')
            THEN 'CONCURRENTLY ' END,
        view_oid::regclass,
        -- An older snapshot can show a second version of the row, which has an xmax.
        (SELECT CASE WHEN NOT relispopulated THEN ' WITH NO DATA' END FROM pg_class WHERE oid = view_oid ORDER BY xmax = 0 DESC LIMIT 1))
$function$;

-- Returns the statement that gives the function of the current command its setting of the parameter "role".
CREATE OR REPLACE FUNCTION lagproof.build_role_clause_statement()
RETURNS text LANGUAGE sql STABLE AS $function$
    SELECT format('ALTER ROUTINE %s %s', objid::regprocedure, coalesce(
        (SELECT format('SET role = %L', option_value) FROM pg_options_to_table(proconfig) WHERE option_name = 'role'), 'RESET role'))
    FROM pg_event_trigger_ddl_commands() JOIN pg_proc ON oid = objid ORDER BY pg_proc.xmax = 0 DESC LIMIT 1
$function$;

-- Returns the values that ADD COLUMN stored for existing rows. A default such as now() evaluates
-- differently on a replica, which must use these values instead.
CREATE OR REPLACE FUNCTION lagproof.list_missing_values()
RETURNS TABLE (table_name text, column_name name, array_text text, value_text text) LANGUAGE sql
SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres SET TimeZone = 'UTC'
SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C' SET quote_all_identifiers = off AS $function$
    SELECT attrelid::regclass::text, attname, attmissingval::text, array_to_string(attmissingval, '')
    FROM pg_attribute
    WHERE attrelid = ANY (ARRAY(SELECT lagproof.list_altered_tables(lagproof.list_locked_relations()))) AND atthasmissing AND NOT attisdropped
      AND lagproof.find_publication(attrelid) IS NOT NULL
$function$;

-- Returns the check constraints of a detached partition. DETACH PARTITION CONCURRENTLY adds one that
-- the form without CONCURRENTLY does not.
CREATE OR REPLACE FUNCTION lagproof.list_detached_checks()
RETURNS TABLE (table_name text, constraint_name name, definition text) LANGUAGE sql
SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres AS $function$
    SELECT conrelid::regclass::text, conname, pg_get_constraintdef(pg_constraint.oid)
    FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid
    WHERE conrelid = ANY (ARRAY(SELECT lagproof.list_altered_tables(lagproof.list_locked_relations()))) AND contype = 'c' AND convalidated AND NOT relispartition
$function$;

-- Returns the value of each sequence that the current command altered, including those of identity columns.
CREATE OR REPLACE FUNCTION lagproof.list_altered_sequences()
RETURNS TABLE (sequence_name text, last_value bigint) LANGUAGE plpgsql AS $function$
BEGIN
    FOR sequence_name IN
        SELECT DISTINCT objid::regclass::text FROM pg_event_trigger_ddl_commands()
        WHERE CASE object_type WHEN 'sequence' THEN has_sequence_privilege(objid, 'SELECT') END
    LOOP
        EXECUTE format('SELECT last_value FROM %s', sequence_name) INTO last_value;
        RETURN NEXT;
    END LOOP;
END $function$;

-- Removes every row of a table, without dead rows if possible.
CREATE OR REPLACE FUNCTION lagproof.clear_table(relation regclass)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    PERFORM lagproof.truncate_table(relation, cascades => false);
EXCEPTION WHEN feature_not_supported OR object_in_use THEN
    -- A foreign key references the table, or a cursor of this session reads it.
    PERFORM lagproof.write_rows(relation, format('DELETE FROM ONLY %s', relation));
END $function$;

-- Returns the published tables that depend on an object, and whether each does so through the type of a column.
CREATE OR REPLACE FUNCTION lagproof.list_dependent_tables(root_catalog_oid oid, root_oid oid)
RETURNS TABLE (relation regclass, stores_type boolean) LANGUAGE sql AS $function$
    WITH RECURSIVE dependent (catalog_oid, object_oid, follows_type) AS (
        SELECT root_catalog_oid, root_oid, false
        UNION
        SELECT next.*, follows_type OR catalog_oid = 'pg_type'::regclass FROM dependent, LATERAL (
            SELECT classid, objid FROM pg_depend
            WHERE refclassid = catalog_oid AND refobjid = object_oid AND classid IN ('pg_class'::regclass, 'pg_type'::regclass)
            UNION ALL
            SELECT 'pg_type'::regclass, reltype FROM pg_class WHERE catalog_oid = 'pg_class'::regclass AND oid = object_oid AND relkind = 'c') AS next)
    SELECT object_oid::regclass, follows_type FROM dependent
    WHERE catalog_oid = 'pg_class'::regclass AND lagproof.find_publication(object_oid) IS NOT NULL
$function$;

-- Waits for the open writers of the tables, and blocks new ones until commit.
CREATE OR REPLACE FUNCTION lagproof.block_writers(relations regclass[])
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    relation regclass;
BEGIN
    FOR relation IN SELECT DISTINCT unnest(relations) ORDER BY 1 LOOP
        EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE', relation);
    END LOOP;
END $function$;

-- Blocks the writers of each table that depends on the altered schema or type. PostgreSQL locks no such table, so a row
-- with the old name or text form could follow the statement in the log.
CREATE OR REPLACE FUNCTION lagproof.lock_dependent_tables(command_tag text)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    PERFORM lagproof.require_read_committed(command_tag, 'it must lock every dependent table');
    PERFORM lagproof.block_writers(ARRAY(SELECT relation FROM pg_event_trigger_ddl_commands(), lagproof.list_dependent_tables(classid, objid)));
END $function$;

-- Does the same for the tables that store the row type of a relation which has got or lost a column. narrowed_oids are the
-- relations that have lost one, which can also happen through CASCADE.
CREATE OR REPLACE FUNCTION lagproof.lock_row_type_users(command_tag text, statement text, narrowed_oids oid[])
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    reshaped_oids oid[] := narrowed_oids;
    relations regclass[];
BEGIN
    IF command_tag IN ('ALTER TABLE', 'ALTER FOREIGN TABLE', 'CREATE VIEW')
        AND statement ~* '\m(REPLACE\M|ADD\M(?!\s+((CONSTRAINT|CHECK|UNIQUE|PRIMARY|FOREIGN|NOT)[\s("]|EXCLUDE\s*(\(|USING\s))))' THEN
        reshaped_oids := reshaped_oids || ARRAY(
            SELECT objid FROM pg_event_trigger_ddl_commands()
            WHERE classid = 'pg_class'::regclass AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = objid AND age(xmin) <= 0));
    END IF;
    relations := ARRAY(
        SELECT relation FROM (SELECT DISTINCT unnest(reshaped_oids)) AS reshaped (reshaped_oid),
            lagproof.list_dependent_tables('pg_class'::regclass, reshaped_oid)
        WHERE stores_type);
    PERFORM lagproof.require_read_committed(command_tag, 'it must lock every table that stores the row type') WHERE relations <> '{}';
    PERFORM lagproof.block_writers(relations);
END $function$;

-- Returns the bounds of the list and range partitions that the current command has created, in that order, or may have attached.
-- The text has the same value under any settings that a marker carries, except array_nulls.
CREATE OR REPLACE FUNCTION lagproof.list_partition_bounds(attached_name text, has_standard_strings boolean)
RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
SET DateStyle = 'ISO, YMD' SET IntervalStyle = iso_8601 SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C' AS $function$
DECLARE
    name_parts text[] := parse_ident(attached_name);
    partition_oids oid[] := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE command_tag IN ('CREATE TABLE', 'CREATE FOREIGN TABLE'))
        || ARRAY(SELECT inhrelid FROM pg_event_trigger_ddl_commands() JOIN pg_inherits ON inhparent = objid WHERE attached_name IS NOT NULL);
BEGIN
    PERFORM set_config('standard_conforming_strings', has_standard_strings::text, true);
    RETURN array_agg(pg_get_expr(relpartbound, pg_class.oid) ORDER BY array_position(partition_oids, pg_class.oid))
        FILTER (WHERE pg_get_expr(relpartbound, pg_class.oid) ~ '^FOR VALUES (IN|FROM)')
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relispartition AND pg_class.oid = ANY (partition_oids)
      AND (attached_name IS NULL OR relname = name_parts[cardinality(name_parts)]::name
            AND nspname = coalesce(name_parts[cardinality(name_parts) - 1]::name, nspname)
            AND pg_class.oid = ANY (lagproof.list_locked_relations()));
END $function$;
