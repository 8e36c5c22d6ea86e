-- Replays statements on rows that lack the writes of a gap in the log. A resync corrects those rows afterwards, and needs
-- them to tell the gap's writes from damage on the primary, so as few as possible are removed.

-- Numbers every ctid of relations consecutively.
CREATE OR REPLACE FUNCTION lagproof.number_tuples(relations regclass[])
RETURNS jsonb LANGUAGE sql AS $function$
    SELECT jsonb_agg(numbered) FROM (
        SELECT relation::oid::bigint, page_capacity, int8range((sum(capacity) OVER earlier - capacity)::bigint, (sum(capacity) OVER earlier)::bigint) AS numbers
        FROM unnest(relations) AS relation, div(current_setting('block_size')::bigint, 16) AS page_capacity,
            div(pg_relation_size(relation), 16) AS capacity
        WINDOW earlier AS (ORDER BY relation)) AS numbered
$function$;

-- Deletes the rows with selected numbers of a result of number_tuples, and returns the tables that had one.
CREATE OR REPLACE FUNCTION lagproof.delete_numbered_tuples(numbering jsonb, selected int8multirange, saves_rows boolean)
RETURNS SETOF oid LANGUAGE plpgsql
SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres SET TimeZone = 'UTC' SET extra_float_digits = 3 SET bytea_output = hex
SET lc_monetary = 'C' AS $function$
DECLARE
    part record;
    query text;
    column_names text[];
    row_texts text;
BEGIN
    FOR part IN
        SELECT relation, format('DELETE FROM ONLY %s WHERE ctid >= ''(%s,%s)'' AND ctid < ''(%s,%s)''', relation::regclass,
            (lower(deleted) - lower(numbers)) / page_capacity, (lower(deleted) - lower(numbers)) % page_capacity,
            (upper(deleted) - lower(numbers)) / page_capacity, (upper(deleted) - lower(numbers)) % page_capacity) AS statement
        FROM jsonb_to_recordset(numbering) AS numbered (relation oid, page_capacity bigint, numbers int8range),
            unnest(selected * int8multirange(numbers)) AS deleted
    LOOP
        IF NOT saves_rows THEN
            PERFORM lagproof.write_rows(part.relation, part.statement);
            CONTINUE;
        END IF;
        SELECT array_agg(attname::text ORDER BY attnum), string_agg(format(
            'CASE pg_catalog.num_nulls(%1$I) WHEN 0 THEN pg_catalog.format(''%%s'', %1$I) COLLATE "C" END', attname), ', ' ORDER BY attnum)
        INTO column_names, row_texts
        FROM pg_attribute WHERE attrelid = part.relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
        query := format('%s RETURNING ARRAY[%s]::text[]', part.statement, row_texts);
        IF EXISTS (SELECT FROM lagproof.list_user_functions(part.relation)) THEN
            query := format('SELECT * FROM lagproof.query_as_owner(%s::oid, %L, ROW(), 0, ''c0 text[]'') AS result (c0 text[])', part.relation, query);
        END IF;
        RETURN QUERY EXECUTE format('WITH deleted (texts) AS (%s), saved AS (
                INSERT INTO lagproof.quarantine (position, table_schema, table_name, reason, row_values)
                SELECT (SELECT applied_position FROM lagproof.position), $1[1], $1[2], ''repair'', json_object($2, texts) FROM deleted)
            SELECT $3 FROM deleted LIMIT 1', query)
        USING (pg_identify_object_as_address('pg_class'::regclass, part.relation, 0)).object_names, column_names, part.relation;
    END LOOP;
END $function$;

-- Returns the numbers in kept whose rows make a statement fail with error_code, once the rows in removed are gone. It changes
-- nothing. A range is not divided after deadline, or if only its rows together fail, as duplicates do.
CREATE OR REPLACE FUNCTION lagproof.find_rejected_tuples(
    payload jsonb, error_code text, numbering jsonb, kept int8range, removed int8range, deadline timestamptz)
RETURNS int8multirange LANGUAGE plpgsql AS $function$
DECLARE
    first_half int8range := int8range(lower(kept), (lower(kept) + upper(kept)) / 2) * kept;
    is_rejected boolean;
    rejected int8multirange := '{}';
BEGIN
    PERFORM lagproof.delete_numbered_tuples(numbering, int8multirange(removed), saves_rows => false);
    BEGIN
        PERFORM lagproof.execute_captured_statement(payload);
        RAISE SQLSTATE 'LPRBK';
    EXCEPTION WHEN OTHERS THEN
        is_rejected := SQLSTATE = error_code;
    END;
    IF is_rejected AND NOT isempty(first_half) AND clock_timestamp() < deadline THEN
        rejected := lagproof.find_rejected_tuples(payload, error_code, numbering, first_half, kept - first_half, deadline)
            + lagproof.find_rejected_tuples(payload, error_code, numbering, kept - first_half, first_half, deadline);
    END IF;
    IF is_rejected AND isempty(rejected) THEN
        rejected := int8multirange(kept);
    END IF;
    RAISE SQLSTATE 'LPRBK';
EXCEPTION WHEN SQLSTATE 'LPRBK' THEN
    RETURN rejected;
END $function$;

-- Runs a statement, after moving the rows on which it fails to the quarantine. The primary has changed those in the gap.
CREATE OR REPLACE FUNCTION lagproof.execute_without_rejected_rows(payload jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    start_time timestamptz := clock_timestamp();
    deadline timestamptz;
    schema_name text;
    table_name text;
    numbering jsonb;
    numbers int8range;
    evicted_oids oid[];
BEGIN
    LOOP
        BEGIN
            PERFORM lagproof.execute_captured_statement(payload);
            RETURN;
        EXCEPTION WHEN data_exception OR integrity_constraint_violation OR raise_exception THEN
            GET STACKED DIAGNOSTICS schema_name = SCHEMA_NAME, table_name = TABLE_NAME;
            -- One row takes about two trials for each bit of its number.
            deadline := coalesce(deadline, clock_timestamp() + greatest('20 seconds', 64 * (clock_timestamp() - start_time)));
            -- An error of a conversion names no table.
            WITH RECURSIVE suspect (relation_oid) AS (
                SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
                WHERE (nspname, relname) = (schema_name, table_name) OR payload -> 'objects' ? format('%I.%I', nspname, relname)
                UNION
                SELECT inhrelid FROM pg_inherits JOIN suspect ON inhparent = relation_oid)
            SELECT lagproof.number_tuples(array_agg(relation_oid)) INTO numbering
            FROM suspect WHERE lagproof.find_publication(relation_oid) IS NOT NULL;
            numbers := int8range(0, coalesce(max(upper((numbered ->> 'numbers')::int8range)), 0)) FROM jsonb_array_elements(numbering) AS numbered;
            evicted_oids := ARRAY(SELECT lagproof.delete_numbered_tuples(numbering,
                lagproof.find_rejected_tuples(payload, SQLSTATE, numbering, numbers, 'empty', deadline), saves_rows => true));
            IF evicted_oids = '{}' THEN
                RAISE;
            END IF;
            UPDATE lagproof.resync_start SET evicted_tables = ARRAY(SELECT DISTINCT unnest(evicted_tables || evicted_oids));
        END;
    END LOOP;
END $function$;

-- Lists the columns of relations, with a value that changes when ALTER TABLE computes the column.
CREATE OR REPLACE FUNCTION lagproof.list_column_versions(relations oid[])
RETURNS TABLE (relation_oid oid, column_id text, column_version text, has_missing_value boolean, is_key boolean) LANGUAGE sql AS $function$
    SELECT attrelid, concat(attrelid, '.', attnum), concat(xmin, ctid), atthasmissing,
        EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND (indisprimary OR indisreplident) AND attnum = ANY (indkey))
    FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum > 0 AND NOT attisdropped
$function$;

-- Runs a statement whose resent rows are lost in the gap on this copy's own rows, and records the columns that it computes.
-- It returns false, and does nothing, unless those rows can still be matched with the primary's by their keys.
CREATE OR REPLACE FUNCTION lagproof.execute_on_resent_tables(payload jsonb)
RETURNS boolean LANGUAGE plpgsql AS $function$
DECLARE
    resent_oids oid[] := ARRAY(SELECT to_regclass(jsonb_array_elements_text(payload -> 'resent_tables')));
    earlier jsonb := (SELECT jsonb_object_agg(column_id, listed) FROM lagproof.list_column_versions(resent_oids) AS listed);
    computed_ids text[];
BEGIN
    IF payload ->> 'tag' <> 'ALTER TABLE' OR earlier IS NULL OR NOT EXISTS (SELECT FROM lagproof.resync_start)
        OR EXISTS (SELECT FROM unnest(resent_oids) AS resent_oid WHERE lagproof.find_publication(resent_oid) IS NULL)
        OR EXISTS (SELECT FROM lagproof.list_column_versions(resent_oids) GROUP BY relation_oid HAVING NOT bool_or(is_key)) THEN
        RETURN false;
    END IF;
    PERFORM lagproof.execute_without_rejected_rows(payload || '{"resent_tables": []}');
    -- A rewrite also writes the row of each column with a missing value.
    computed_ids := ARRAY(SELECT column_id FROM lagproof.list_column_versions(resent_oids)
        WHERE column_version IS DISTINCT FROM earlier #>> ARRAY[column_id, 'column_version']
          AND ((earlier #> ARRAY[column_id, 'has_missing_value'])::boolean IS NOT TRUE
            OR lagproof.mentions_name(payload ->> 'statement', (SELECT attname FROM pg_attribute WHERE attrelid = relation_oid
                AND attnum = split_part(column_id, '.', 2)::smallint))));
    IF EXISTS (SELECT FROM lagproof.list_column_versions(resent_oids) GROUP BY relation_oid
        HAVING NOT bool_or(is_key) OR bool_or(is_key AND column_id = ANY (computed_ids))) THEN
        RAISE 'the statement computes a key';
    END IF;
    UPDATE lagproof.resync_start SET computed_columns = computed_columns || computed_ids;
    RETURN true;
EXCEPTION
    WHEN transaction_rollback OR insufficient_resources OR lock_not_available OR operator_intervention OR system_error THEN
        RAISE;
    WHEN OTHERS THEN
        RETURN false;
END $function$;

-- Is replay_ddl for a copy that can be in a resync. The log does not have the rows that a statement which is_missed has resent.
CREATE OR REPLACE FUNCTION lagproof.replay_on_any_rows(captured jsonb, is_missed boolean)
RETURNS void LANGUAGE plpgsql SET session_replication_role = replica SET lock_timeout = 0 AS $function$
BEGIN
    IF captured ->> 'version' IN ('1', '2') AND captured ->> 'tag' IN ('ALTER TABLE', 'ALTER DOMAIN', 'CREATE INDEX')
        AND EXISTS (SELECT FROM lagproof.position WHERE state = 'resync_required')
        AND NOT EXISTS (SELECT FROM lagproof.schema_restore WHERE is_loading)
        AND NOT EXISTS (SELECT FROM lagproof.ddl_history WHERE token = (captured ->> 'token')::uuid) THEN
        BEGIN
            INSERT INTO lagproof.ddl_history (token, payload) VALUES ((captured ->> 'token')::uuid, captured);
            IF NOT (is_missed AND lagproof.execute_on_resent_tables(captured)) THEN
                -- The statement empties these tables.
                PERFORM lagproof.delete_numbered_tuples(lagproof.number_tuples(array_agg(relation)), '{(,)}', saves_rows => true)
                FROM jsonb_array_elements_text(captured -> 'resent_tables') AS table_name, to_regclass(table_name) AS relation
                WHERE is_missed AND lagproof.find_publication(relation) IS NOT NULL
                  AND NOT EXISTS (SELECT FROM pg_constraint WHERE confrelid = relation);
                PERFORM lagproof.execute_without_rejected_rows(captured);
            END IF;
        EXCEPTION
            WHEN transaction_rollback OR insufficient_resources OR lock_not_available OR operator_intervention OR system_error THEN
                RAISE;
            WHEN OTHERS THEN
                -- replay_ddl runs the statement again and records its failure.
        END;
    END IF;
    PERFORM lagproof.replay_ddl(captured);
END $function$;
