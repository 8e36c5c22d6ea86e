-- Replays statements on rows that can differ from the primary's. A table that a statement resends, or on whose stale rows it
-- fails, moves to the quarantine and is loaded again, from the log or by the resync.

-- Copies every row of relation to the quarantine. It records them as unproven, unless the copy has never been consistent.
CREATE OR REPLACE FUNCTION lagproof.quarantine_table_rows(relation regclass)
RETURNS void LANGUAGE plpgsql
SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres SET TimeZone = 'UTC' SET extra_float_digits = 3 SET bytea_output = hex
SET lc_monetary = 'C' AS $function$
DECLARE
    query text;
    column_names text[];
    row_texts text;
    names text[] := (pg_identify_object_as_address('pg_class'::regclass, relation, 0)).object_names;
BEGIN
    SELECT array_agg(attname::text ORDER BY attnum), string_agg(format(
        'CASE pg_catalog.num_nulls(%1$I) WHEN 0 THEN pg_catalog.format(''%%s'', %1$I) COLLATE "C" END', attname), ', ' ORDER BY attnum)
    INTO column_names, row_texts
    FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
    query := format('SELECT ARRAY[%s]::text[] FROM ONLY %s', row_texts, relation);
    IF EXISTS (SELECT FROM lagproof.list_user_functions(relation)) THEN
        PERFORM set_config('lagproof.is_writer', 'on', true);
        query := format('SELECT * FROM lagproof.query_as_owner(%s::oid, %L, ROW(), 0, ''c0 text[]'') AS result (c0 text[])', relation::oid, query);
    END IF;
    EXECUTE format('WITH stored (texts) AS (%s), saved AS (
            INSERT INTO lagproof.quarantine (position, table_schema, table_name, reason, row_values)
            SELECT (SELECT applied_position FROM lagproof.position), $1[1], $1[2], ''reload'', json_object($2, texts) FROM stored RETURNING id)
        INSERT INTO lagproof.unproven_rows (table_schema, table_name, first_id, last_id, row_count)
        SELECT $1[1], $1[2], min(id), max(id), count(*) FROM saved HAVING count(*) > 0 AND $3', query)
    USING names, column_names,
        EXISTS (SELECT FROM lagproof.resync_start) OR EXISTS (SELECT FROM lagproof.position WHERE state = 'streaming');
    UPDATE lagproof.resync_start SET reloaded_oids = reloaded_oids || relation::oid;
END $function$;

-- Returns the published tables among relations and their descendants.
CREATE OR REPLACE FUNCTION lagproof.list_published_descendants(relations oid[])
RETURNS SETOF oid LANGUAGE sql AS $function$
    WITH RECURSIVE descendant (table_oid) AS (
        SELECT unnest(relations) UNION SELECT inhrelid FROM descendant JOIN pg_inherits ON inhparent = table_oid)
    SELECT table_oid FROM descendant WHERE lagproof.find_publication(table_oid) IS NOT NULL
$function$;

-- Replays a statement after it has moved saved_oids, and each table on whose rows it fails, to the quarantine.
-- If the statement fails nonetheless, it does nothing.
CREATE OR REPLACE FUNCTION lagproof.try_replay_without_rows(captured jsonb, saved_oids oid[])
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    failed_schema text;
    failed_table text;
    failed_oids oid[];
    -- Unlike the others, a resent table is emptied by the statement.
    cleared_oids oid[] := '{}';
BEGIN
    LOOP
        BEGIN
            INSERT INTO lagproof.ddl_history (token, payload) VALUES ((captured ->> 'token')::uuid, captured);
            PERFORM lagproof.quarantine_table_rows(relation) FROM (SELECT DISTINCT unnest(saved_oids || cleared_oids)) AS saved (relation);
            PERFORM lagproof.clear_table(relation) FROM unnest(cleared_oids) AS relation;
            PERFORM lagproof.execute_captured_statement(captured);
            RETURN;
        EXCEPTION
            WHEN transaction_rollback OR insufficient_resources OR lock_not_available OR operator_intervention OR system_error THEN
                RAISE;
            WHEN integrity_constraint_violation OR data_exception OR plpgsql_error THEN
                GET STACKED DIAGNOSTICS failed_schema = SCHEMA_NAME, failed_table = TABLE_NAME;
            WHEN OTHERS THEN
                RETURN;
        END;
        -- The error of a conversion names no table.
        failed_oids := ARRAY(
            SELECT lagproof.list_published_descendants(ARRAY(
                SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
                WHERE CASE WHEN failed_table <> '' THEN (nspname, relname) = (failed_schema, failed_table)
                    ELSE captured -> 'objects' ? format('%I.%I', nspname, relname) END))
            EXCEPT SELECT unnest(cleared_oids));
        EXIT WHEN failed_oids = '{}' OR NOT EXISTS (SELECT FROM lagproof.position WHERE state = 'resync_required');
        cleared_oids := cleared_oids || failed_oids;
    END LOOP;
END $function$;

-- Is replay_ddl for a copy that can be in a resync. The log does not have the rows that a statement which is_missed has resent.
CREATE OR REPLACE FUNCTION lagproof.replay_on_any_rows(captured jsonb, is_missed boolean)
RETURNS void LANGUAGE plpgsql SET lock_timeout = 0 AS $function$
DECLARE
    is_in_resync boolean := EXISTS (SELECT FROM lagproof.position WHERE state = 'resync_required');
    saved_oids oid[];
BEGIN
    PERFORM lagproof.set_replication_role('replica');
    IF coalesce(captured ->> 'version', '') NOT IN ('1', '2') OR EXISTS (SELECT FROM lagproof.schema_restore WHERE is_loading)
        OR EXISTS (SELECT FROM lagproof.ddl_history WHERE token = (captured ->> 'token')::uuid) THEN
        PERFORM lagproof.replay_ddl(captured);
        RETURN;
    END IF;
    saved_oids := ARRAY(
        SELECT relation::oid FROM jsonb_array_elements_text(captured -> 'resent_tables') AS table_name, to_regclass(table_name) AS relation
        WHERE CASE WHEN lagproof.find_publication(relation) IS NULL THEN false WHEN is_missed THEN true
            WHEN is_in_resync OR captured -> 'row_summaries' ? table_name THEN NOT lagproof.has_summarized_rows(captured, relation) END);
    IF saved_oids <> '{}' OR is_in_resync AND captured ->> 'tag' IN ('ALTER TABLE', 'CREATE TABLE', 'ALTER DOMAIN') THEN
        PERFORM lagproof.try_replay_without_rows(captured, saved_oids);
    END IF;
    IF NOT EXISTS (SELECT FROM lagproof.ddl_history WHERE token = (captured ->> 'token')::uuid) THEN
        -- A later retry of the statement empties these tables.
        PERFORM lagproof.quarantine_table_rows(relation) FROM unnest(saved_oids) AS relation;
        PERFORM lagproof.replay_ddl(captured);
    END IF;
    UPDATE lagproof.resync_start SET reloaded_oids = reloaded_oids || ARRAY(
        SELECT relation::oid FROM jsonb_array_elements_text(captured -> 'resent_tables') AS table_name, to_regclass(table_name) AS relation
        WHERE relation IS NOT NULL)
    WHERE is_missed AND captured -> 'resent_tables' <> '[]';
END $function$;
