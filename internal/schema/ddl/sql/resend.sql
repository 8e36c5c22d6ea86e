-- Sends the rows that a statement stored without logical changes, or that its replay would compute differently, as
-- markers. The table is only read. package change describes the payloads.

-- Returns the function that runs a query of relation as its owner, or NULL if the table has no user code. The caller drops it.
CREATE OR REPLACE FUNCTION lagproof.create_row_reader(relation regclass)
RETURNS text LANGUAGE plpgsql AS $function$
DECLARE
    function_name text;
BEGIN
    IF EXISTS (SELECT FROM lagproof.list_user_functions(relation)) THEN
        -- A temporary function would make PREPARE TRANSACTION fail, but only a superuser can give away another.
        function_name := format('%s.lagproof_read_%s',
            CASE WHEN rolsuper THEN 'lagproof' ELSE 'pg_temp' END, pg_current_xact_id())
        FROM pg_roles WHERE rolname = current_user;
        PERFORM lagproof.create_role_function(function_name, lagproof.choose_role(relation), 0);
    END IF;
    RETURN function_name;
END $function$;

-- Emits every row of a table that the transaction's snapshot shows. The settings are those of a replication connection.
CREATE OR REPLACE FUNCTION lagproof.emit_rows(relation regclass)
RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres SET TimeZone = 'UTC'
SET extra_float_digits = 3 SET bytea_output = hex SET lc_monetary = 'C' SET quote_all_identifiers = off
SET row_security = off AS $function$
DECLARE
    max_payload_size constant integer := 256 * 1024;
    column_list text;
    header text;
    query text;
    function_name text;
    row_literal text;
    row_literals text[] := '{}';
    payload_size bigint := 0;
BEGIN
    SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum),
        'SELECT ROW(' || concat_ws(', ', '$1[1], $1[2]', string_agg(quote_literal(attname), ', ' ORDER BY attnum)) || ')::text'
    INTO column_list, query
    FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
    EXECUTE query INTO header USING (pg_identify_object_as_address('pg_class'::regclass, relation, 0)).object_names;

    query := format('SELECT ROW(%s)::text FROM ONLY %s', column_list, relation);
    function_name := lagproof.create_row_reader(relation);
    IF function_name IS NOT NULL THEN
        query := format('SELECT c0 FROM %s(%L, ROW(), %L) AS result (c0 text)',
            function_name, query, lagproof.get_search_path(relation));
    END IF;
    FOR row_literal IN EXECUTE query LOOP
        IF payload_size >= max_payload_size THEN
            PERFORM lagproof.emit_marker(gen_random_uuid()::text, 'rows', header || array_to_string(row_literals, ''));
            SELECT '{}', 0 INTO row_literals, payload_size;
        END IF;
        row_literals := array_append(row_literals, row_literal);
        payload_size := payload_size + octet_length(row_literal);
    END LOOP;
    PERFORM lagproof.emit_marker(gen_random_uuid()::text, 'rows', header || array_to_string(row_literals, '')) WHERE payload_size > 0;
    IF function_name IS NOT NULL THEN
        EXECUTE format('DROP FUNCTION %s(text, record, text)', function_name);
    END IF;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.save_rewritten_table()
RETURNS event_trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    PERFORM set_config('lagproof.rewritten_tables',
        (nullif(current_setting('lagproof.rewritten_tables', true), '')::oid[] || pg_event_trigger_table_rewrite_oid())::text, true);
END $function$;

-- Reports whether a rewrite by this statement may give each copy other values. The other stable built-in functions
-- depend only on settings that the marker carries. After a wrong "no", verification reports the rows as a mismatch.
CREATE OR REPLACE FUNCTION lagproof.is_nondeterministic(statement text)
RETURNS boolean LANGUAGE sql STABLE AS $function$
    SELECT expressions ~* ('\m((small|big)?serial[248]?|identity|now|current_(date|time|timestamp)|localtime(stamp)?'
            || '|today|tomorrow|yesterday|session_user|current_catalog|money|(age|to_char|to_number|to_date|to_timestamp)(?=\s*\())\M')
        -- An older snapshot can lack the function or the domain that the statement names.
        OR (lagproof.has_transaction_snapshot() AND statement ~* '\m(USING|ADD)\M')
        OR EXISTS (
            SELECT FROM regexp_matches(expressions, '(\w+)"?\s*\(', 'g') AS called (names)
            JOIN pg_proc ON proname IN (names[1]::name, lower(names[1])::name)
            WHERE provolatile = 'v' OR (provolatile = 's' AND (pronamespace <> 'pg_catalog'::regnamespace OR pronargs = 0 OR proname ~ '^pg_')))
    -- A new column can take the default of its domain.
    FROM concat_ws(' ', statement, (
        SELECT string_agg(typdefault, ' ') FROM pg_type WHERE typdefault IS NOT NULL AND lagproof.mentions_name(statement, typname))) AS expressions
$function$;

-- Maps each relation that the transaction has locked for writing to a value that changes with each written row.
CREATE OR REPLACE FUNCTION lagproof.get_write_counters()
RETURNS jsonb LANGUAGE sql AS $function$
    SELECT coalesce(jsonb_object_agg(relation, counter), '{}')
    FROM pg_locks, LATERAL (SELECT CASE WHEN current_setting('track_counts')::boolean
        THEN pg_stat_get_xact_tuples_inserted(relation) + pg_stat_get_xact_tuples_updated(relation) + pg_stat_get_xact_tuples_deleted(relation)
        ELSE random() END) AS written (counter)
    WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'RowExclusiveLock' AND counter > 0
$function$;

-- The row changes of an extension's script precede the command's marker in the log, although they can need the script's
-- own DDL, and a replica repeats them when it runs the script. Appliers therefore skip the changes between these two
-- markers, and each table that the script wrote is resent.
CREATE OR REPLACE FUNCTION lagproof.emit_script_start()
RETURNS void LANGUAGE sql AS $function$
    SELECT set_config('lagproof.write_counters', lagproof.get_write_counters()::text, true);
    SELECT lagproof.emit_marker(gen_random_uuid()::text, 'script_start', '');
$function$;

-- Returns the tables that were published before the script and that it wrote.
CREATE OR REPLACE FUNCTION lagproof.emit_script_end(command_tag text)
RETURNS oid[] LANGUAGE plpgsql AS $function$
DECLARE
    start_counters jsonb := nullif(current_setting('lagproof.write_counters', true), '');
    written_oids oid[];
    relation regclass;
BEGIN
    IF start_counters IS NULL THEN
        RETURN NULL;
    END IF;
    PERFORM set_config('lagproof.write_counters', '', true), lagproof.emit_marker(gen_random_uuid()::text, 'script_end', '');
    PERFORM lagproof.check_snapshot_has_relations(ARRAY(SELECT jsonb_object_keys(lagproof.get_write_counters())::oid));
    written_oids := ARRAY(
        SELECT table_oid FROM jsonb_each(lagproof.get_write_counters()) JOIN lagproof.list_table_states() ON table_oid = key::oid
        WHERE value IS DISTINCT FROM start_counters -> key AND lagproof.find_publication(table_oid) IS NOT NULL ORDER BY 1);
    FOREACH relation IN ARRAY written_oids LOOP
        PERFORM lagproof.require_read_committed(command_tag, format('its script writes table %s', relation));
        -- Every other change of the table is then either in the resent rows or later in the log.
        EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE', relation);
    END LOOP;
    RETURN written_oids;
END $function$;
