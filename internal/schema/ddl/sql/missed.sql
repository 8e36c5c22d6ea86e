-- Replays statements on rows that lack the writes of a gap in the log. A gap can have a statement that committed while the slot
-- was still valid, or that the log no longer retains. A resync needs the rows to tell the gap's writes from damage on the primary,
-- so no such statement removes them.

-- Copies every row of relation to the quarantine. It deletes them unless a foreign key, which a statement can validate, references relation.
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
    query := format(CASE WHEN EXISTS (SELECT FROM pg_constraint WHERE confrelid = relation) THEN 'SELECT ARRAY[%2$s]::text[] FROM ONLY %1$s'
        ELSE 'DELETE FROM ONLY %s RETURNING ARRAY[%s]::text[]' END, relation, row_texts);
    IF EXISTS (SELECT FROM lagproof.list_user_functions(relation)) THEN
        PERFORM set_config('lagproof.is_writer', 'on', true);
        query := format('SELECT * FROM lagproof.query_as_owner(%s::oid, %L, ROW(), 0, ''c0 text[]'') AS result (c0 text[])', relation::oid, query);
    END IF;
    EXECUTE format('WITH quarantined (texts) AS (%s)
        INSERT INTO lagproof.quarantine (position, table_schema, table_name, reason, row_values)
        SELECT (SELECT applied_position FROM lagproof.position), $1[1], $1[2], ''repair'', json_object($2, texts) FROM quarantined', query)
    USING (pg_identify_object_as_address('pg_class'::regclass, relation, 0)).object_names, column_names;
END $function$;

-- Lists the columns of relations, with a value that changes when ALTER TABLE computes the column.
CREATE OR REPLACE FUNCTION lagproof.list_column_versions(relations oid[])
RETURNS TABLE (relation_oid oid, column_id text, column_version text, has_missing_value boolean, is_key boolean) LANGUAGE sql AS $function$
    SELECT attrelid, concat(attrelid, '.', attnum), concat(xmin, ctid), atthasmissing,
        EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND (indisprimary OR indisreplident) AND indimmediate AND attnum = ANY (indkey))
    FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum > 0 AND NOT attisdropped
$function$;

-- Runs a statement on this copy's own rows, and records the columns that it computes.
-- Unless the statement is_missed, its resent rows follow.
CREATE OR REPLACE FUNCTION lagproof.execute_on_resent_tables(payload jsonb, differing_oids oid[], is_missed boolean)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    resent_oids oid[] := ARRAY(SELECT to_regclass(jsonb_array_elements_text(payload -> 'resent_tables')));
    earlier jsonb := (SELECT jsonb_object_agg(column_id, listed) FROM lagproof.list_column_versions(resent_oids) AS listed);
    computed_ids text[];
BEGIN
    PERFORM lagproof.execute_captured_statement(payload - 'keeps_rows' || '{"resent_tables": []}');
    -- A rewrite also writes the row of each column with a missing value.
    computed_ids := ARRAY(SELECT column_id FROM lagproof.list_column_versions(resent_oids)
        WHERE column_version IS DISTINCT FROM earlier #>> ARRAY[column_id, 'column_version']
          AND ((earlier #> ARRAY[column_id, 'has_missing_value'])::boolean IS NOT TRUE
            OR lagproof.mentions_name(payload ->> 'statement', (SELECT attname FROM pg_attribute WHERE attrelid = relation_oid
                AND attnum = split_part(column_id, '.', 2)::smallint))));
    PERFORM lagproof.clear_table(relation) FROM unnest(resent_oids) AS relation WHERE NOT is_missed AND relation <> ALL (differing_oids);
    PERFORM lagproof.negate_sequence_values(payload, ARRAY(
        SELECT column_id FROM lagproof.list_column_versions(differing_oids) WHERE NOT earlier ? column_id), is_missed);
    IF is_missed THEN
        UPDATE lagproof.resync_start SET computed_columns = computed_columns || computed_ids;
    ELSE
        PERFORM lagproof.begin_row_merge(payload, ARRAY(
            SELECT relation_oid FROM lagproof.list_column_versions(differing_oids) GROUP BY relation_oid
            HAVING NOT bool_or(is_key) OR bool_or(is_key AND column_id = ANY (computed_ids))));
    END IF;
END $function$;

-- Replays a statement with execute_on_resent_tables or, if kept_oids is NULL, moves the resent tables to the quarantine first.
-- After a failure it does nothing and returns false.
CREATE OR REPLACE FUNCTION lagproof.try_replay(captured jsonb, kept_oids oid[], is_missed boolean)
RETURNS boolean LANGUAGE plpgsql AS $function$
BEGIN
    INSERT INTO lagproof.ddl_history (token, payload) VALUES ((captured ->> 'token')::uuid, captured);
    IF kept_oids IS NOT NULL THEN
        PERFORM lagproof.execute_on_resent_tables(captured, kept_oids, is_missed);
    ELSE
        PERFORM lagproof.quarantine_table_rows(relation)
        FROM jsonb_array_elements_text(captured -> 'resent_tables') AS table_name, to_regclass(table_name) AS relation
        WHERE lagproof.find_publication(relation) IS NOT NULL;
        PERFORM lagproof.execute_captured_statement(captured);
    END IF;
    RETURN true;
EXCEPTION
    WHEN transaction_rollback OR insufficient_resources OR lock_not_available OR operator_intervention OR system_error THEN
        RAISE;
    WHEN OTHERS THEN
        RETURN false;
END $function$;

-- Removes each type change whose USING only casts the column to its new type, which gives the values that it has without USING.
CREATE OR REPLACE FUNCTION lagproof.remove_plain_casts(statement text)
RETURNS text LANGUAGE plpgsql STABLE AS $function$
DECLARE
    type_pattern constant text := '(\w+(?:\s+(?:PRECISION|VARYING))?(?:\s*\([\d, ]+\))?(?:\s+WITH(?:OUT)?\s+TIME\s+ZONE)?)';
    clause record;
BEGIN
    -- With its terminator, the text of a plain clause is no prefix of another clause.
    statement := concat(statement, ';');
    FOR clause IN
        SELECT part[1] AS sql_text, lower(part[3]) AS new_type, lower(coalesce(part[4], part[5])) AS cast_type
        FROM regexp_matches(statement, concat('(\mALTER\s+(?:COLUMN\s+)?"?(\w+)"?\s+(?:SET\s+DATA\s+)?TYPE\s+', type_pattern, '\s+USING\s+',
            '(?:\(?"?\2"?::', type_pattern, '\)?|CAST\s*\("?\2"?\s+AS\s+', type_pattern, '\))\s*[,;])'), 'gi') AS part
    LOOP
        BEGIN
            -- to_regtype ignores a length or precision, which char and bit have by default.
            IF clause.new_type = clause.cast_type OR to_regtype(clause.new_type) = to_regtype(clause.cast_type)
                AND to_regtype(clause.new_type) NOT IN ('bpchar'::regtype, 'bit'::regtype)
                AND regexp_replace(clause.new_type, '^[^(]*|[^)]*$|\s', '', 'g') = regexp_replace(clause.cast_type, '^[^(]*|[^)]*$|\s', '', 'g') THEN
                statement := replace(statement, clause.sql_text, ' ');
            END IF;
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception THEN
            -- The clause is in a comment or a string, and names no type.
        END;
    END LOOP;
    RETURN statement;
END $function$;

-- Is replay_ddl for a copy that can be in a resync. The log does not have the rows that a statement which is_missed has resent.
CREATE OR REPLACE FUNCTION lagproof.replay_on_any_rows(captured jsonb, is_missed boolean)
RETURNS void LANGUAGE plpgsql SET session_replication_role = replica SET lock_timeout = 0 AS $function$
DECLARE
    column_versions jsonb;
    is_in_resync boolean := EXISTS (SELECT FROM lagproof.position WHERE state = 'resync_required');
    differing_oids oid[] := '{}';
    keeps_rows boolean := false;
    is_replayed boolean := false;
BEGIN
    PERFORM set_config('lagproof.merged_tables', '', true);
    IF captured ->> 'version' IN ('1', '2') AND captured ->> 'tag' = 'ALTER TABLE'
        AND NOT EXISTS (SELECT FROM lagproof.schema_restore WHERE is_loading)
        AND NOT EXISTS (SELECT FROM lagproof.ddl_history WHERE token = (captured ->> 'token')::uuid) THEN
        IF is_in_resync AND lagproof.remove_plain_casts(captured ->> 'statement') ~* '\mTYPE\M.*\mUSING\M' THEN
            SELECT jsonb_object_agg(column_id, column_version) INTO column_versions
            FROM lagproof.list_column_versions(ARRAY(SELECT oid FROM pg_class WHERE relkind = 'r' AND oid >= 16384));
        END IF;
        -- The rows of a copy that has never been consistent are evidence of nothing.
        IF true = ALL (SELECT lagproof.find_publication(to_regclass(jsonb_array_elements_text(captured -> 'resent_tables'))) IS NOT NULL)
            AND captured -> 'resent_tables' <> '[]' AND (is_in_resync AND EXISTS (SELECT FROM lagproof.resync_start)
                OR NOT is_missed AND EXISTS (SELECT FROM lagproof.position WHERE state = 'streaming')) THEN
            differing_oids := lagproof.list_differing_tables(captured, is_missed);
            keeps_rows := is_missed OR differing_oids <> '{}';
            is_replayed := CASE WHEN keeps_rows THEN lagproof.try_replay(captured, differing_oids, is_missed) ELSE false END;
        END IF;
        IF NOT is_replayed AND is_missed AND keeps_rows THEN
            -- This records the failure. A retry keeps the rows too.
            PERFORM lagproof.replay_ddl(captured || '{"keeps_rows": true}');
            UPDATE lagproof.ddl_history SET payload = captured WHERE token = (captured ->> 'token')::uuid;
        ELSIF NOT is_replayed AND (is_missed AND is_in_resync OR keeps_rows) THEN
            PERFORM lagproof.refuse_surplus_rows(captured, relation) FROM unnest(differing_oids) AS relation WHERE NOT is_in_resync;
            PERFORM lagproof.try_replay(captured, kept_oids => NULL, is_missed => is_missed);
        END IF;
    END IF;
    PERFORM lagproof.replay_ddl(captured);
    IF column_versions IS NOT NULL THEN
        UPDATE lagproof.resync_start SET converted_columns = converted_columns || ARRAY(
            SELECT column_id FROM lagproof.list_column_versions(ARRAY(SELECT oid FROM pg_class WHERE relkind = 'r' AND oid >= 16384))
            JOIN pg_attribute ON attrelid = relation_oid AND attnum = split_part(column_id, '.', 2)::smallint
            -- On some minor releases a rewrite changes the version of every column.
            WHERE column_version <> column_versions ->> column_id
              AND lagproof.mentions_column(captured ->> 'statement', attname));
    END IF;
END $function$;
