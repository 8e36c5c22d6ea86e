-- Replays statements on rows that lack the writes of a gap in the log. A resync corrects those rows afterwards, and needs
-- them to tell the gap's writes from damage on the primary, so a statement that fails on them removes none.

-- Moves every row of relation to the quarantine.
CREATE OR REPLACE FUNCTION lagproof.quarantine_table_rows(relation regclass)
RETURNS void LANGUAGE plpgsql
SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres SET TimeZone = 'UTC' SET extra_float_digits = 3 SET bytea_output = hex
SET lc_monetary = 'C' AS $function$
DECLARE
    query text;
    column_names text[];
    row_texts text;
BEGIN
    SELECT array_agg(attname::text ORDER BY attnum), string_agg(format(
        'CASE pg_catalog.num_nulls(%1$I) WHEN 0 THEN pg_catalog.format(''%%s'', %1$I) COLLATE "C" END', attname), ', ' ORDER BY attnum)
    INTO column_names, row_texts
    FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
    query := format('DELETE FROM ONLY %s RETURNING ARRAY[%s]::text[]', relation, row_texts);
    IF EXISTS (SELECT FROM lagproof.list_user_functions(relation)) THEN
        PERFORM set_config('lagproof.is_writer', 'on', true);
        query := format('SELECT * FROM lagproof.query_as_owner(%s::oid, %L, ROW(), 0, ''c0 text[]'') AS result (c0 text[])', relation::oid, query);
    END IF;
    EXECUTE format('WITH deleted (texts) AS (%s)
        INSERT INTO lagproof.quarantine (position, table_schema, table_name, reason, row_values)
        SELECT (SELECT applied_position FROM lagproof.position), $1[1], $1[2], ''repair'', json_object($2, texts) FROM deleted', query)
    USING (pg_identify_object_as_address('pg_class'::regclass, relation, 0)).object_names, column_names;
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
    PERFORM lagproof.execute_captured_statement(payload || '{"resent_tables": []}');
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
DECLARE
    -- A cast of the column to its new type gives the values that the conversion has without USING.
    plain_cast_pattern constant text := '\mALTER\s+(?:COLUMN\s+)?"?(\w+)"?\s+(?:SET\s+DATA\s+)?TYPE\s+(\w+(?:\([\d, ]+\))?)\s+USING\s+'
        '(?:\(?"?\1"?::\2\)?|CAST\s*\("?\1"?\s+AS\s+\2\))\s*(?=[,;]|$)';
    column_versions jsonb;
BEGIN
    IF captured ->> 'version' IN ('1', '2') AND captured ->> 'tag' = 'ALTER TABLE'
        AND EXISTS (SELECT FROM lagproof.position WHERE state = 'resync_required')
        AND NOT EXISTS (SELECT FROM lagproof.schema_restore WHERE is_loading)
        AND NOT EXISTS (SELECT FROM lagproof.ddl_history WHERE token = (captured ->> 'token')::uuid) THEN
        IF regexp_replace(captured ->> 'statement', plain_cast_pattern, '', 'gi') ~* '\mTYPE\M.*\mUSING\M' THEN
            SELECT jsonb_object_agg(column_id, column_version) INTO column_versions
            FROM lagproof.list_column_versions(ARRAY(SELECT oid FROM pg_class WHERE relkind = 'r' AND oid >= 16384));
        END IF;
        BEGIN
            INSERT INTO lagproof.ddl_history (token, payload) VALUES ((captured ->> 'token')::uuid, captured);
            IF NOT (is_missed AND lagproof.execute_on_resent_tables(captured)) THEN
                -- The statement empties these tables.
                PERFORM lagproof.quarantine_table_rows(relation)
                FROM jsonb_array_elements_text(captured -> 'resent_tables') AS table_name, to_regclass(table_name) AS relation
                WHERE is_missed AND lagproof.find_publication(relation) IS NOT NULL
                  AND NOT EXISTS (SELECT FROM pg_constraint WHERE confrelid = relation);
                PERFORM lagproof.execute_captured_statement(captured);
            END IF;
        EXCEPTION
            WHEN transaction_rollback OR insufficient_resources OR lock_not_available OR operator_intervention OR system_error THEN
                RAISE;
            WHEN OTHERS THEN
                -- replay_ddl runs the statement again and records its failure.
        END;
    END IF;
    PERFORM lagproof.replay_ddl(captured);
    IF column_versions IS NOT NULL THEN
        UPDATE lagproof.resync_start SET converted_columns = converted_columns || ARRAY(
            SELECT column_id FROM lagproof.list_column_versions(ARRAY(SELECT oid FROM pg_class WHERE relkind = 'r' AND oid >= 16384))
            JOIN pg_attribute ON attrelid = relation_oid AND attnum = split_part(column_id, '.', 2)::smallint
            -- On some minor releases a rewrite changes the version of every column.
            WHERE column_version <> column_versions ->> column_id
              AND lagproof.list_names(captured ->> 'statement') @> lagproof.list_names(attname));
    END IF;
END $function$;
