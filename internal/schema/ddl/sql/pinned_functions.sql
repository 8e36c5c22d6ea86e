-- pg_dump's script, and from PostgreSQL 17 on every index build, ANALYZE and REFRESH, runs with none of the
-- application's schemas in search_path. A function that needs them is pinned: it gets a SET search_path clause.

-- Returns the functions whose body is resolved when it runs, and to which the application gave no search_path.
CREATE OR REPLACE FUNCTION lagproof.list_pinnable_functions()
RETURNS TABLE (function_oid oid, is_pinned boolean) LANGUAGE sql STABLE AS $function$
    SELECT pg_proc.oid, own_setting IS NOT NULL
    FROM pg_proc
    JOIN pg_namespace ON pg_namespace.oid = pronamespace
    LEFT JOIN unnest(proconfig) AS own_setting ON starts_with(own_setting, 'search_path=')
    WHERE {{user_schema}} AND prokind = 'f' AND prosqlbody IS NULL AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
      AND prolang IN (SELECT oid FROM pg_language WHERE lanname NOT IN ('c', 'internal')) AND pg_has_role(proowner, 'USAGE')
      AND (own_setting IS NULL OR (pg_proc.oid, own_setting) IN (SELECT pin.function_oid, setting FROM lagproof.pinned_function AS pin))
$function$;

CREATE OR REPLACE FUNCTION lagproof.build_pin_clause(function_oid oid)
RETURNS text LANGUAGE sql STABLE AS $function$
    SELECT 'SET search_path = ' || lagproof.build_search_path(proowner, ARRAY[pronamespace]) FROM pg_proc WHERE oid = function_oid
$function$;

-- Records that the search_path of a function is lagproof's.
CREATE OR REPLACE FUNCTION lagproof.record_pin(pinned_oid oid)
RETURNS void LANGUAGE sql AS $function$
    INSERT INTO lagproof.pinned_function
    SELECT oid, setting FROM pg_proc, unnest(proconfig) AS setting WHERE oid = pinned_oid AND starts_with(setting, 'search_path=')
    ON CONFLICT (function_oid) DO UPDATE SET setting = excluded.setting
$function$;

CREATE OR REPLACE FUNCTION lagproof.pin_function(function_oid oid)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    EXECUTE format('ALTER FUNCTION %s %s', function_oid::regprocedure, lagproof.build_pin_clause(function_oid));
    PERFORM lagproof.record_pin(function_oid);
END $function$;

-- Reports whether a function, or one that it appears to call, appears to name an object of the application without its schema.
CREATE OR REPLACE FUNCTION lagproof.has_unqualified_names(function_oid oid)
RETURNS boolean LANGUAGE sql STABLE AS $function$
    WITH RECURSIVE word (word, is_qualified) AS (
        SELECT NULL::name COLLATE "C", false
        UNION
        SELECT coalesce(parts[2], lower(parts[3]))::name, parts[1] IS NOT NULL
        FROM word, LATERAL (
            SELECT prosrc FROM pg_proc WHERE word IS NULL AND oid = function_oid
            UNION ALL
            SELECT concat(prosrc, pg_get_function_sqlbody(oid)) FROM pg_proc
            WHERE proname = word AND oid >= 16384 AND concat(proconfig) !~ 'search_path='
        ) AS body, regexp_matches(prosrc, '(\.)?(?:"([^"]+)"|(\w+))', 'g') AS parts
    )
    SELECT EXISTS (
        SELECT FROM word, LATERAL (
            SELECT pronamespace FROM pg_proc WHERE proname = word
            UNION ALL SELECT typnamespace FROM pg_type WHERE typname = word
            UNION ALL SELECT cfgnamespace FROM pg_ts_config WHERE cfgname = word
            UNION ALL SELECT dictnamespace FROM pg_ts_dict WHERE dictname = word
        ) AS object (schema_oid)
        WHERE NOT is_qualified AND schema_oid <> 'information_schema'::regnamespace
        GROUP BY word HAVING bool_and(schema_oid NOT IN ('pg_catalog'::regnamespace, 'lagproof'::regnamespace)))
$function$;

-- Pins every function if pins_all, and otherwise only those without which this server cannot maintain an index,
-- statistics or a materialized view.
CREATE OR REPLACE FUNCTION lagproof.reconcile_pins(pins_all boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    maintained_oids oid[] := ARRAY(
        SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND classid IN ('pg_class'::regclass, 'pg_statistic_ext'::regclass)
        UNION
        SELECT function_oid FROM pg_class, lagproof.list_user_functions(oid) AS function_oid WHERE relkind = 'm');
    candidate record;
BEGIN
    PERFORM lagproof.relink_objects();
    FOR candidate IN
        SELECT *, CASE WHEN pins_all THEN true
            WHEN current_setting('server_version_num')::integer < 170000 OR function_oid <> ALL (maintained_oids) THEN false
            ELSE lagproof.has_unqualified_names(function_oid) END AS needs_pin
        FROM lagproof.list_pinnable_functions()
    LOOP
        IF candidate.needs_pin AND NOT candidate.is_pinned THEN
            PERFORM lagproof.pin_function(candidate.function_oid);
        ELSIF candidate.is_pinned AND NOT candidate.needs_pin THEN
            EXECUTE format('ALTER FUNCTION %s RESET search_path', candidate.function_oid::regprocedure);
            DELETE FROM lagproof.pinned_function WHERE function_oid = candidate.function_oid;
        END IF;
    END LOOP;
    -- A dump must have the names of the new pins.
    PERFORM lagproof.relink_objects();
END $function$;

-- Creates an extension in the primary's version if this server has it, because the dump can name that version's objects.
CREATE OR REPLACE FUNCTION lagproof.restore_extension(extension_name name, schema_name name, primary_version text)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    -- Another version can require another schema, as pg_cron does from 1.5 on. The comparison before a cutover names that.
    EXECUTE format('CREATE EXTENSION IF NOT EXISTS %I WITH SCHEMA %I %s', extension_name, coalesce(chosen.schema, schema_name),
        'VERSION ' || quote_literal(chosen.version))
    FROM (SELECT) AS one_row LEFT JOIN pg_available_extension_versions AS chosen ON name = extension_name
        AND version IN (primary_version, (SELECT default_version FROM pg_available_extensions WHERE name = extension_name))
    ORDER BY version <> primary_version LIMIT 1;
    PERFORM lagproof.pin_function(function_oid) FROM lagproof.list_pinnable_functions() WHERE NOT is_pinned;
END $function$;

-- Returns the edits that make pg_dump's script pin each function as soon as it exists, and record the pins
-- at the end. A line is formatted as pg_dump --quote-all-identifiers formats it.
CREATE OR REPLACE FUNCTION lagproof.list_dump_edits()
RETURNS TABLE (line text, new_line text, final_statement text) LANGUAGE sql STABLE
SET search_path = '' SET quote_all_identifiers = on AS $function$
    SELECT header, CASE WHEN is_pinned THEN header ELSE header || ' ' || lagproof.build_pin_clause(oid) END,
        format('SELECT lagproof.record_pin(to_regprocedure(%L));', oid::regprocedure)
    FROM lagproof.list_pinnable_functions() JOIN pg_proc ON oid = function_oid,
        format('CREATE FUNCTION %s.%I(%s) RETURNS %s', pronamespace::regnamespace, proname, pg_get_function_arguments(oid), pg_get_function_result(oid)) AS header
    WHERE (pg_proc.tableoid, oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
    UNION ALL
    SELECT format('CREATE EXTENSION IF NOT EXISTS %I WITH SCHEMA %I;', extname, nspname),
        format('SELECT lagproof.restore_extension(%L, %L, %L);', extname, nspname, extversion), ''
    FROM pg_extension JOIN pg_namespace ON pg_namespace.oid = extnamespace
    UNION ALL
    -- The target can already have an extension, and therefore its schema.
    SELECT format('CREATE SCHEMA %I;', nspname), format('CREATE SCHEMA IF NOT EXISTS %I;', nspname), ''
    FROM pg_namespace WHERE oid IN (SELECT extnamespace FROM pg_extension)
$function$;
