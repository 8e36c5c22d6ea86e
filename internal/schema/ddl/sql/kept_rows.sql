-- A replica empties a table whose rows an ALTER TABLE resends only if it has the same rows as the primary had. Otherwise it can
-- have the last copy of a row that the primary's storage has lost, so it runs the statement on its own rows; see missed.sql.

-- Returns the single value of a query of relation on a replica.
CREATE OR REPLACE FUNCTION lagproof.query_text(relation regclass, query text)
RETURNS text LANGUAGE plpgsql AS $function$
DECLARE
    value_text text;
BEGIN
    IF EXISTS (SELECT FROM lagproof.list_user_functions(relation)) THEN
        PERFORM set_config('lagproof.is_writer', 'on', true);
        RETURN c0 FROM lagproof.query_as_owner(relation, query, ROW(), 0, 'c0 text') AS result (c0 text);
    END IF;
    EXECUTE query INTO value_text;
    RETURN value_text;
END $function$;

-- Returns the SQL expression for the text of column_names.
CREATE OR REPLACE FUNCTION lagproof.format_row_text(column_names text[])
RETURNS text LANGUAGE sql IMMUTABLE AS $function$
    SELECT format('pg_catalog.format(''%%s'', ROW(%s)) COLLATE pg_catalog."C"', string_agg(quote_ident(column_name), ', '))
    FROM unnest(column_names) AS column_name
$function$;

-- Returns the row count of a table and a sum of hashes of column_names. It hashes their UTF8 form if is_converted and every row has one.
CREATE OR REPLACE FUNCTION lagproof.summarize_rows(relation regclass, column_names text[], is_primary boolean, is_converted boolean DEFAULT true)
RETURNS text LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres SET TimeZone = 'UTC'
SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C' SET quote_all_identifiers = off
SET row_security = off AS $function$
DECLARE
    query text := format('SELECT pg_catalog.concat_ws('' '', pg_catalog.count(*), pg_catalog.sum(pg_catalog.hashtextextended(%s, 0))) '
        || 'FROM ONLY %s',
        format(CASE WHEN is_converted THEN 'pg_catalog.encode(pg_catalog.sha256(pg_catalog.convert_to(%s, ''UTF8'')), ''hex'')' ELSE '%s' END,
            lagproof.format_row_text(column_names)), relation);
    function_name text;
    summary text;
BEGIN
    function_name := CASE WHEN is_primary THEN lagproof.create_row_reader(relation) END;
    IF function_name IS NULL THEN
        RETURN lagproof.query_text(relation, query);
    END IF;
    EXECUTE format('SELECT c0 FROM %s($1, ROW(), $2) AS result (c0 text)', function_name) INTO summary
    USING query, lagproof.get_search_path(relation);
    EXECUTE format('DROP FUNCTION %s(text, record, text)', function_name);
    RETURN summary;
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character OR undefined_function THEN
    IF NOT is_converted THEN
        RAISE;
    END IF;
    RETURN lagproof.summarize_rows(relation, column_names, is_primary, is_converted => false);
END $function$;

-- Summarizes, by table name, the columns that an ALTER TABLE does not name, whose values it has therefore kept.
CREATE OR REPLACE FUNCTION lagproof.summarize_resent_tables(statement text, resent_oids oid[])
RETURNS jsonb LANGUAGE sql AS $function$
    SELECT jsonb_object_agg(relation, jsonb_build_object(
        'column_names', column_names, 'summary', lagproof.summarize_rows(relation, column_names, is_primary => true)))
    FROM unnest(resent_oids::regclass[]) AS relation, LATERAL (SELECT ARRAY(
        SELECT attname::text FROM pg_attribute
        WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND NOT lagproof.mentions_column(statement, attname)
        ORDER BY attnum)) AS unnamed (column_names)
$function$;

-- Returns the resent tables that can have a row which the primary's lacked. One that cannot be compared, as after a statement of
-- an earlier release, is among them only if the statement is_missed.
CREATE OR REPLACE FUNCTION lagproof.list_differing_tables(payload jsonb, is_missed boolean)
RETURNS oid[] LANGUAGE plpgsql AS $function$
DECLARE
    resent record;
    own_summary text;
    differing_oids oid[] := '{}';
BEGIN
    FOR resent IN
        SELECT relation, column_names, summary
        FROM jsonb_array_elements_text(payload -> 'resent_tables') AS table_name, to_regclass(table_name) AS relation,
            jsonb_to_record(payload #> ARRAY['row_summaries', table_name]) AS summarized (column_names text[], summary text)
        WHERE lagproof.find_publication(relation) IS NOT NULL AND (is_missed OR summary IS NOT NULL)
    LOOP
        BEGIN
            own_summary := lagproof.summarize_rows(resent.relation, resent.column_names, is_primary => false);
        EXCEPTION
            WHEN transaction_rollback OR insufficient_resources OR lock_not_available OR operator_intervention OR system_error THEN
                RAISE;
            WHEN OTHERS THEN
                own_summary := NULL;
        END;
        IF coalesce(own_summary NOT IN (resent.summary, '0'), is_missed) THEN
            differing_oids := differing_oids || resent.relation::oid;
        END IF;
    END LOOP;
    RETURN differing_oids;
END $function$;

-- Stops the applier at a statement that has failed on the rows of relation, if the primary had fewer.
CREATE OR REPLACE FUNCTION lagproof.refuse_surplus_rows(payload jsonb, relation regclass)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    own_count bigint := split_part(lagproof.summarize_rows(relation, '{}', is_primary => false), ' ', 1);
    primary_count bigint := split_part(payload #>> ARRAY['row_summaries', relation::text, 'summary'], ' ', 1);
BEGIN
    IF own_count > primary_count THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('ALTER TABLE fails on the %s rows of table %s, of which the primary had '
            || 'only %s; save any that the primary has lost, and delete them here under SET lagproof.bypass_fence = on', own_count, relation, primary_count);
    END IF;
END $function$;

-- Returns the offsets to try, largest first, for a column with an upper bound. Each is half of a power of ten.
CREATE OR REPLACE FUNCTION lagproof.list_bounded_offsets()
RETURNS bigint[] LANGUAGE sql IMMUTABLE AS $function$
    SELECT '{500000000, 50000000, 5000000, 500000, 50000, 5000}'::bigint[]
$function$;

-- Returns the SQL expression that adds value_offset to the absolute value of a column. It divides by zero at a value above half of
-- value_offset, because the primary's sequence could then reach the results during the resync.
CREATE OR REPLACE FUNCTION lagproof.format_offset_value(column_name text, value_offset bigint)
RETURNS text LANGUAGE sql IMMUTABLE AS $function$
    SELECT format('pg_catalog.abs(%1$I) OPERATOR(pg_catalog.+) (%2$s OPERATOR(pg_catalog./) (pg_catalog.abs(%1$I) OPERATOR(pg_catalog.<=) %3$s)::integer)',
        column_name, value_offset, value_offset / 2)
$function$;

-- Negates the values that this copy's sequences have given to the new columns with column_ids. The primary gives the same values
-- to other rows, each of which would evict a row here if the column is or becomes unique.
-- A unique column that takes no negative number gets an offset or, if it is a string, a '-' after it or as its first character.
-- If that fails too, so does this function.
CREATE OR REPLACE FUNCTION lagproof.negate_sequence_values(payload jsonb, column_ids text[], is_missed boolean)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    target record;
    expression text;
    expressions text[];
    -- nextval locks its sequence until the transaction ends, through however many functions it was called.
    has_used_sequence boolean := EXISTS (
        SELECT FROM pg_locks JOIN pg_class ON pg_class.oid = relation
        WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relkind = 'S' AND relnamespace <> 'lagproof'::regnamespace);
BEGIN
    <<next_column>>
    FOR target IN
        SELECT format('ALTER TABLE %s ALTER %I TYPE %s USING ', attrelid::regclass, attname, format_type(atttypid, atttypmod)) AS prefix, attname,
            is_unique, has_sequence, (SELECT typcategory FROM pg_type WHERE oid = atttypid) AS category,
            1::bigint << CASE attlen WHEN 2 THEN 14 WHEN 4 THEN 30 ELSE 52 END AS value_offset
        FROM pg_attribute,
            LATERAL (SELECT EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indisunique AND attnum = ANY (indkey))) AS indexed (is_unique),
            LATERAL (
                -- Any function can call nextval. In a gap, changing the values of all would make later statements fail.
                SELECT attidentity <> '' OR count(seqrelid) > 0,
                    bool_or(lanname NOT IN ('c', 'internal') AND (NOT is_missed OR has_used_sequence))
                FROM pg_depend LEFT JOIN pg_sequence ON refclassid = 'pg_class'::regclass AND seqrelid = refobjid
                LEFT JOIN (pg_proc JOIN pg_language ON pg_language.oid = prolang) ON refclassid = 'pg_proc'::regclass AND pg_proc.oid = refobjid
                WHERE classid = 'pg_attrdef'::regclass AND objid IN (SELECT oid FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)
                   OR classid = 'pg_type'::regclass AND objid = atttypid AND is_unique AND NOT atthasdef
            ) AS dependency (has_sequence, has_function)
        WHERE (attrelid, attname) IN (
            SELECT coalesce(pg_partition_root(attrelid), attrelid), attname FROM unnest(column_ids) AS column_id
            JOIN pg_attribute ON attrelid = split_part(column_id, '.', 1)::oid AND attnum = split_part(column_id, '.', 2)::smallint)
          AND attinhcount = 0 AND (has_sequence OR is_unique AND has_function)
    LOOP
        expressions := ARRAY[format('OPERATOR(pg_catalog.-) %I', target.attname)];
        IF target.is_unique AND target.category = 'S' THEN
            expressions := ARRAY[format('pg_catalog.textcat(%I, ''-'')', target.attname),
                format('pg_catalog.regexp_replace(%I, ''^.'', ''-'')', target.attname)];
        ELSIF target.is_unique THEN
            expressions := expressions || format('%I OPERATOR(pg_catalog.+) %s', target.attname, target.value_offset) || ARRAY(
                SELECT lagproof.format_offset_value(target.attname, unnest(lagproof.list_bounded_offsets())));
        END IF;
        FOREACH expression IN ARRAY expressions LOOP
            BEGIN
                PERFORM lagproof.execute_with_sequences('SELECT lagproof.execute_as_role($1)',
                    payload || jsonb_build_object('statement', target.prefix || expression));
                CONTINUE next_column;
            EXCEPTION WHEN integrity_constraint_violation OR syntax_error_or_access_rule_violation OR feature_not_supported OR data_exception THEN
                -- The column does not take the values of expression.
            END;
        END LOOP;
        IF target.is_unique AND (target.has_sequence OR is_missed AND target.category IN ('N', 'S')) THEN
            RAISE 'the values of unique column % can equal those of other rows on the primary', target.attname;
        END IF;
    END LOOP;
END $function$;

-- Records that the resent rows of payload follow into tables that have rows. Those of unmatched_oids cannot replace them by key.
CREATE OR REPLACE FUNCTION lagproof.begin_row_merge(payload jsonb, unmatched_oids oid[])
RETURNS void LANGUAGE sql AS $function$
    SELECT set_config('lagproof.merged_tables', coalesce(jsonb_agg(jsonb_build_object(
        'relation', table_name, 'column_names', payload #> ARRAY['row_summaries', table_name, 'column_names'],
        'own_count', lagproof.query_text(relation, format('SELECT pg_catalog.count(*)::pg_catalog.text FROM ONLY %s', relation)),
        -- The rows were rewritten in a subtransaction of their own.
        'own_xids', lagproof.query_text(relation, format(
            'SELECT pg_catalog.array_agg(DISTINCT xmin::pg_catalog.text)::pg_catalog.text FROM ONLY %s', relation)))), '[]')::text, true)
    FROM jsonb_array_elements_text(payload -> 'resent_tables') AS table_name, to_regclass(table_name) AS relation
    WHERE relation = ANY (unmatched_oids)
$function$;

-- Follows the resent rows. For each of them it deletes an own row with the same values in the columns that the statement has kept,
-- unless all have replaced one by key.
CREATE OR REPLACE FUNCTION lagproof.end_row_merge()
RETURNS void LANGUAGE sql SET extra_float_digits = 3 AS $function$
    SELECT lagproof.write_rows(relation, format('
        DELETE FROM ONLY %1$s WHERE ctid = ANY (ARRAY(
            SELECT tuple_id FROM (
                SELECT tuple_id, is_own, count(*) OVER () AS row_count, row_number() OVER (PARTITION BY row_text, is_own) AS row_index,
                    count(*) FILTER (WHERE NOT is_own) OVER (PARTITION BY row_text) AS resent_count
                FROM (SELECT ctid, xmin::text = ANY (%2$L::text[]), %3$s FROM ONLY %1$s) AS stored (tuple_id, is_own, row_text)) AS counted
            WHERE is_own AND row_index <= resent_count AND row_count > %4$s))',
        relation, own_xids, lagproof.format_row_text(column_names), own_count))
    FROM jsonb_to_recordset(current_setting('lagproof.merged_tables')::jsonb)
        AS merged (relation regclass, column_names text[], own_xids text, own_count bigint)
$function$;
