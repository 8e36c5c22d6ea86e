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

-- Returns the values that ADD COLUMN stored for existing rows. A default such as now() evaluates
-- differently on a replica, which must use these values instead.
CREATE OR REPLACE FUNCTION lagproof.list_missing_values()
RETURNS TABLE (table_name text, column_name name, array_text text, value_text text) LANGUAGE sql
SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres SET TimeZone = 'UTC'
SET extra_float_digits = 3 SET bytea_output = hex AS $function$
    SELECT attrelid::regclass::text, attname, attmissingval::text, array_to_string(attmissingval, '')
    FROM pg_attribute
    WHERE attrelid = ANY (ARRAY(SELECT lagproof.list_altered_tables())) AND atthasmissing AND NOT attisdropped
      AND lagproof.find_publication(attrelid) IS NOT NULL
$function$;

-- Returns the check constraints of a detached partition. DETACH PARTITION CONCURRENTLY adds one that
-- the form without CONCURRENTLY does not.
CREATE OR REPLACE FUNCTION lagproof.list_detached_checks()
RETURNS TABLE (table_name text, constraint_name name, definition text) LANGUAGE sql
SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres AS $function$
    SELECT conrelid::regclass::text, conname, pg_get_constraintdef(pg_constraint.oid)
    FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid
    WHERE conrelid = ANY (ARRAY(SELECT lagproof.list_altered_tables())) AND contype = 'c' AND convalidated AND NOT relispartition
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

-- Sends every row of a table through the log, as inserts. The replicas' tables must be empty.
CREATE OR REPLACE FUNCTION lagproof.publish_existing_rows(relation regclass)
RETURNS void LANGUAGE plpgsql SET session_replication_role = replica SET row_security = off AS $function$
DECLARE
    column_list text := (
        SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
        WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '');
    publication_name name := lagproof.find_publication(relation);
BEGIN
    EXECUTE format('CREATE TEMPORARY TABLE lagproof_existing_rows AS SELECT %s FROM ONLY %s WITH NO DATA', column_list, relation);
    GRANT SELECT, INSERT ON pg_temp.lagproof_existing_rows TO PUBLIC;
    PERFORM lagproof.write_rows(relation, format('INSERT INTO pg_temp.lagproof_existing_rows SELECT %s FROM ONLY %s', column_list, relation));
    EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', publication_name, relation);
    PERFORM lagproof.clear_table(relation);
    EXECUTE format('ALTER PUBLICATION %I ADD TABLE ONLY %s', publication_name, relation);
    PERFORM lagproof.write_rows(relation,
        format('INSERT INTO %s %s OVERRIDING SYSTEM VALUE TABLE pg_temp.lagproof_existing_rows', relation, '(' || column_list || ')'));
    DROP TABLE pg_temp.lagproof_existing_rows;
END $function$;

-- Returns false, with a warning, for a table in one of the application's publications, whose
-- subscribers would receive rows that they already have.
CREATE OR REPLACE FUNCTION lagproof.can_resend_rows(relation regclass)
RETURNS boolean LANGUAGE plpgsql AS $function$
DECLARE
    publication_name name := (
        SELECT pubname FROM pg_publication_tables
        WHERE pubname !~ '{{publication_pattern}}' AND pg_relation_size(relation) > 0
          AND to_regclass(format('%I.%I', schemaname, tablename)) = ANY (relation || ARRAY(SELECT pg_partition_ancestors(relation)))
        LIMIT 1);
BEGIN
    IF publication_name IS NOT NULL THEN
        RAISE WARNING 'lagproof does not resend the rewritten rows of %, because publication % would repeat them', relation, quote_ident(publication_name)
            USING HINT = 'If lagproof verify reports a mismatch, run lagproof repair --from the primary site.';
    END IF;
    RETURN publication_name IS NULL;
END $function$;

-- Waits for the open writers of each table that depends on the altered schema or type, and blocks new ones until
-- commit. PostgreSQL locks no such table, so a row with the old name or text form could follow the statement in the log.
CREATE OR REPLACE FUNCTION lagproof.lock_dependent_tables()
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    relation regclass;
BEGIN
    FOR relation IN
        WITH RECURSIVE dependent (catalog_oid, object_oid) AS (
            SELECT classid, objid FROM pg_event_trigger_ddl_commands()
            UNION
            SELECT next.* FROM dependent, LATERAL (
                SELECT classid, objid FROM pg_depend
                WHERE refclassid = catalog_oid AND refobjid = object_oid AND classid IN ('pg_class'::regclass, 'pg_type'::regclass)
                UNION ALL
                SELECT 'pg_type'::regclass, reltype FROM pg_class WHERE catalog_oid = 'pg_class'::regclass AND oid = object_oid AND relkind = 'c') AS next)
        SELECT object_oid FROM dependent WHERE catalog_oid = 'pg_class'::regclass AND lagproof.find_publication(object_oid) IS NOT NULL ORDER BY 1
    LOOP
        EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE', relation);
    END LOOP;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.save_rewritten_table()
RETURNS event_trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    PERFORM set_config('lagproof.rewritten_tables',
        (nullif(current_setting('lagproof.rewritten_tables', true), '')::oid[] || pg_event_trigger_table_rewrite_oid())::text, true);
END $function$;

-- Reports whether a rewrite by this statement may give each copy other values. After a wrong "no",
-- verification reports the rows as a mismatch.
CREATE OR REPLACE FUNCTION lagproof.is_nondeterministic(statement text)
RETURNS boolean LANGUAGE sql STABLE AS $function$
    SELECT expressions ~* ('\m((small|big)?serial[248]?|identity|now|current_(date|time|timestamp)|localtime(stamp)?'
            || '|(statement|transaction)_timestamp|session_user|txid_current|pg_current_xact_id|age(?=\s*\())\M')
        OR EXISTS (
            SELECT FROM regexp_matches(expressions, '(\w+)"?\s*\(', 'g') AS called (names)
            JOIN pg_proc ON proname IN (names[1]::name, lower(names[1])::name)
            WHERE provolatile = 'v' OR (provolatile = 's' AND pronamespace <> 'pg_catalog'::regnamespace))
    -- A new column can take the default of its domain.
    FROM concat_ws(' ', statement, (
        SELECT string_agg(typdefault, ' ') FROM pg_type WHERE typdefault IS NOT NULL AND lagproof.mentions_name(statement, typname))) AS expressions
$function$;
