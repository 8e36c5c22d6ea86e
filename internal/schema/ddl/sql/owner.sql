-- Runs lagproof's statements on a table with user code in the way that the application's run: as the
-- table's owner, and with the application's schemas in search_path.

CREATE OR REPLACE FUNCTION lagproof.list_user_functions(relation regclass)
RETURNS SETOF oid LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $function$
BEGIN
    RETURN QUERY SELECT function_oid FROM ({{relation_functions}}) AS called;
END $function$;

-- Returns the search_path for code of owner_oid. It has the schemas that the settings of the owner, the
-- database and other roles name. own_schema_oids precede them unless they are among them. A bounded
-- number of other schemas follow, because a client can set its search_path itself.
CREATE OR REPLACE FUNCTION lagproof.build_search_path(owner_oid oid, own_schema_oids oid[])
RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    configured_oids oid[] := ARRAY(
        SELECT to_regnamespace(CASE element[1] WHEN '"$user"' THEN owner_oid::regrole::text ELSE element[1] END)
        FROM pg_db_role_setting, pg_options_to_table(setconfig),
            regexp_matches(option_value, '(?:"[^"]+")+|[^",\s]+', 'g') WITH ORDINALITY AS elements (element, element_index)
        WHERE option_name = 'search_path' AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        ORDER BY setrole <> owner_oid, setrole, setdatabase DESC, element_index);
    schema_oids oid[] := ARRAY(SELECT own_oid FROM unnest(own_schema_oids) AS own_oid WHERE NOT configured_oids @> ARRAY[own_oid])
        || configured_oids || ARRAY[to_regnamespace(owner_oid::regrole::text), to_regnamespace('public')]::oid[]
        || ARRAY(SELECT extnamespace FROM pg_extension ORDER BY extname)
        || ARRAY(
            SELECT pg_namespace.oid FROM pg_namespace JOIN pg_roles ON pg_roles.oid = nspowner
            WHERE {{user_schema}} AND (rolsuper OR pg_has_role(owner_oid, nspowner, 'USAGE')) ORDER BY nspname LIMIT 20);
BEGIN
    RETURN concat_ws(', ', 'pg_catalog', string_agg(quote_ident(nspname), ', ' ORDER BY array_position(schema_oids, oid)), 'pg_temp')
    FROM pg_namespace WHERE oid = ANY (schema_oids) AND {{user_schema}};
END $function$;

CREATE OR REPLACE FUNCTION lagproof.get_search_path(relation regclass)
RETURNS text LANGUAGE plpgsql STABLE AS $function$
BEGIN
    RETURN lagproof.build_search_path(relowner, relnamespace || ARRAY(
        SELECT pronamespace FROM pg_proc WHERE oid = ANY (ARRAY(SELECT lagproof.list_user_functions(relation))) ORDER BY proname))
    FROM pg_class WHERE oid = relation;
END $function$;

-- Leaves a function to its owner. Any other owner's code in this session could otherwise run a statement through it.
CREATE OR REPLACE FUNCTION lagproof.revoke_execution(function_oid regprocedure)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    EXECUTE coalesce((
        SELECT string_agg(format('REVOKE ALL ON FUNCTION %s FROM %s CASCADE', function_oid,
            CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), ';')
        FROM pg_proc, aclexplode(coalesce(proacl, acldefault('f', proowner))) WHERE oid = function_oid AND grantee <> proowner), '');
END $function$;

-- Creates a SECURITY DEFINER function that runs a statement with parameter_count parameters as role_oid. Unlike after
-- SET ROLE, the called code cannot reset the role.
CREATE OR REPLACE FUNCTION lagproof.create_role_function(function_name text, role_oid oid, parameter_count integer)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $function$
BEGIN
    EXECUTE format($script$
        DROP FUNCTION IF EXISTS %1$s(text, record, text);
        CREATE FUNCTION %1$s(statement text, parameters record, path text)
        RETURNS SETOF record LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $inner$
        BEGIN
            PERFORM set_config('search_path', path, true);
            RETURN QUERY EXECUTE statement %2$s;
        END $inner$;
        SELECT lagproof.revoke_execution('%1$s(text, record, text)');
        ALTER FUNCTION %1$s(text, record, text) OWNER TO %3$s$script$,
        function_name,
        (SELECT 'USING ' || string_agg('parameters.f' || field_number::text, ', ')
         FROM generate_series(1, parameter_count) AS field_number),
        role_oid::regrole);
END $function$;

-- Returns the name of this session's function of create_role_function, and creates it if necessary. On a standby,
-- the setting lagproof.role_function_schema names the temporary schema of a session on the server that it follows.
CREATE OR REPLACE FUNCTION lagproof.prepare_role_function(role_oid oid, parameter_count integer)
RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    function_name text := format('%I.lagproof_role_%s_%s',
        coalesce(CASE WHEN pg_is_in_recovery() THEN nullif(current_setting('lagproof.role_function_schema', true), '') END, 'pg_temp'),
        role_oid, parameter_count);
    function_oid oid := to_regprocedure(function_name || '(text, record, text)');
BEGIN
    IF NOT EXISTS (SELECT FROM pg_proc WHERE oid = function_oid AND proowner = role_oid AND prosecdef) THEN
        PERFORM lagproof.create_role_function(function_name, role_oid, parameter_count);
    END IF;
    RETURN function_name;
END $function$;

-- Returns the role that runs the functions of relation. It refuses to give them privileges that the owner lacks.
CREATE OR REPLACE FUNCTION lagproof.choose_role(relation regclass)
RETURNS oid LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $function$
DECLARE
    own_oid oid := quote_ident(current_user)::regrole;
    owner_oid oid := (SELECT relowner FROM pg_class WHERE oid = relation);
BEGIN
    IF owner_oid = own_oid OR (SELECT {{can_act_as_owner}} FROM pg_class WHERE oid = relation) THEN
        RETURN owner_oid;
    END IF;
    IF EXISTS (SELECT FROM lagproof.list_user_functions(relation))
        AND NOT EXISTS (SELECT FROM lagproof.enabled_option WHERE name = 'schema.allow_privileged_functions') THEN
        -- The server checks EXECUTE for the functions that a statement calls, and a read calls no check.
        IF (SELECT {{can_read_as_owner}} FROM pg_class WHERE oid = relation) THEN
            RETURN owner_oid;
        END IF;
        RAISE object_not_in_prerequisite_state USING MESSAGE = format(
            'the functions of table %s would run as lagproof''s role, because its owner %s cannot '
            'read and write every row; give the owner those privileges on this copy, '
            'or set schema.allow_privileged_functions',
            relation, owner_oid::regrole);
    END IF;
    RETURN own_oid;
END $function$;

-- User code can give one of lagproof's prepared statements another text. lagproof itself prepares through the protocol only.
-- A rollback does not undo PREPARE, so this must follow an error too.
CREATE OR REPLACE FUNCTION lagproof.deallocate_foreign_statements()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    EXECUTE coalesce((SELECT string_agg(format('DEALLOCATE %I', name), ';') FROM pg_prepared_statements WHERE from_sql), '');
END $function$;

-- Removes what user code has left to run later as the session's role: prepared statements, and the held cursors and deferred
-- triggers that a commit would run. PostgreSQL skips the pending events of a dropped trigger.
CREATE OR REPLACE FUNCTION lagproof.discard_deferred_code()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    deferred record;
BEGIN
    PERFORM lagproof.deallocate_foreign_statements();
    EXECUTE coalesce((SELECT string_agg(format('CLOSE %I', name), ';') FROM pg_cursors WHERE is_holdable), '');
    FOR deferred IN
        SELECT tgname, tgrelid::regclass AS relation, relnamespace = pg_my_temp_schema() AS is_temporary
        FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid
        WHERE tgconstraint > 0 AND tgdeferrable AND tgenabled IN ('A', 'R') AND NOT tgisinternal AND relnamespace <> 'lagproof'::regnamespace
    LOOP
        IF deferred.is_temporary THEN
            EXECUTE format('DROP TRIGGER IF EXISTS %I ON %s', deferred.tgname, deferred.relation);
        ELSIF EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = deferred.relation AND mode = 'RowExclusiveLock') THEN
            RAISE object_not_in_prerequisite_state USING MESSAGE = format(
                'deferrable trigger %I on table %s would run as lagproof''s role; disable it on this copy', deferred.tgname, deferred.relation);
        END IF;
    END LOOP;
END $function$;

-- Returns the functions of relation, and those that their bodies seem to call.
CREATE OR REPLACE FUNCTION lagproof.list_reachable_functions(relation regclass)
RETURNS SETOF oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
    WITH RECURSIVE reachable (function_oid) AS (
        SELECT lagproof.list_user_functions(relation)
        UNION
        SELECT callee.oid FROM reachable JOIN pg_proc AS caller ON caller.oid = function_oid,
            regexp_matches(caller.prosrc, '"([^"]+)"\s*\(|([\w$]+)\s*\(', 'g') AS called (names)
            JOIN pg_proc AS callee ON callee.proname = coalesce(names[1], lower(names[2]))::name AND callee.oid >= 16384)
    TABLE reachable
$function$;

-- Returns the scripts that grant the owner of relation the missing privileges that give it nothing new, and that revoke them
-- again. Both are NULL if there is none. The owner could grant itself those on the table, and could copy a function that
-- is not SECURITY DEFINER. It also regains the schemas that the definition of its table uses.
CREATE OR REPLACE FUNCTION lagproof.build_owner_grants(relation regclass, OUT grant_script text, OUT revoke_script text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
    SELECT string_agg(format('GRANT %s TO %s', privilege, relowner::regrole), ';'),
        string_agg(format('REVOKE %s FROM %s; %s', privilege, relowner::regrole, column_script), ';')
    FROM pg_class, LATERAL (
        -- REVOKE also removes the privileges on single columns.
        SELECT format('%s ON %s', kind, relation), relowner, (
            SELECT string_agg(format('GRANT %s (%I) ON %s TO %s %s', kind, attname, relation, relowner::regrole,
                CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), ';')
            FROM pg_attribute, aclexplode(attacl)
            WHERE attrelid = relation AND NOT attisdropped AND (grantor, grantee, privilege_type) = (relowner, relowner, kind))
        FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) AS kind WHERE NOT has_table_privilege(relowner, pg_class.oid, kind)
        UNION ALL
        SELECT format('EXECUTE ON ROUTINE %s', pg_proc.oid::regprocedure), proowner, NULL FROM pg_proc
        WHERE pg_proc.oid = ANY (ARRAY(SELECT lagproof.list_reachable_functions(relation)))
          AND NOT prosecdef AND NOT has_function_privilege(relowner, pg_proc.oid, 'EXECUTE')
          AND prolang IN (SELECT oid FROM pg_language WHERE lanpltrusted)
        UNION ALL
        SELECT format('USAGE ON SCHEMA %I', nspname), nspowner, NULL FROM pg_namespace
        WHERE pg_namespace.oid = ANY (relnamespace
                || ARRAY(SELECT typnamespace FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid WHERE attrelid = relation)
                || ARRAY(SELECT pronamespace FROM pg_proc WHERE pg_proc.oid IN (SELECT lagproof.list_user_functions(relation))))
          AND NOT has_schema_privilege(relowner, pg_namespace.oid, 'USAGE')
    ) AS missing (privilege, grantor_oid, column_script)
    WHERE oid = relation AND pg_has_role(grantor_oid, 'USAGE')
$function$;

-- Returns the rows of a statement on relation. parameters is a row of parameter_count text arrays, and
-- result_columns is the column definition list of the result.
CREATE OR REPLACE FUNCTION lagproof.query_as_owner(relation regclass, statement text, parameters record, parameter_count integer, result_columns text)
RETURNS SETOF record LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $function$
DECLARE
    scripts record;
    check_count integer := 0;
    error_location text;
BEGIN
    RETURN QUERY EXECUTE format('SELECT * FROM %s($1, $2, $3) AS result (%s)',
        lagproof.prepare_role_function(lagproof.choose_role(relation), parameter_count), result_columns)
    USING statement, parameters, lagproof.get_search_path(relation);
    -- A SET in the called code outlasts the SET clauses of its callers.
    SET search_path = pg_catalog, pg_temp;
    PERFORM lagproof.discard_deferred_code();
EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
    PERFORM lagproof.deallocate_foreign_statements();
    -- A reader changes no privilege, and neither does a writer on the primary, where it would conflict with a client's GRANT.
    IF SQLSTATE NOT IN ('42501', '55000') OR current_setting('lagproof.is_writer', true) IS DISTINCT FROM 'on' THEN
        RAISE;
    ELSIF EXISTS (SELECT FROM lagproof.position WHERE state = 'primary') THEN
        RAISE;
    END IF;
    -- No other session sees these privileges. GRANT fails after a concurrent one, and tables can share a function.
    PERFORM pg_advisory_xact_lock('pg_class'::regclass::integer, 0);
    scripts := lagproof.build_owner_grants(relation);
    GET STACKED DIAGNOSTICS error_location = PG_EXCEPTION_CONTEXT;
    IF scripts.grant_script IS NULL AND split_part(error_location, E'\n', 1) ~ '\mRAISE\M' THEN
        -- The server has denied nothing, and the application's message can quote a row value.
        RAISE;
    ELSIF scripts.grant_script IS NULL THEN
        -- A check can need any privilege of the client that wrote the row, and the primary has evaluated it.
        check_count := lagproof.suspend_checks(relation);
        IF check_count = 0 AND SQLSTATE = '42501' THEN
            RAISE insufficient_privilege USING MESSAGE = format(
                '%s; give the owner of table %s that privilege on this copy, or set schema.allow_privileged_functions', SQLERRM, relation);
        ELSIF check_count = 0 THEN
            RAISE;
        END IF;
    END IF;
    EXECUTE coalesce(scripts.grant_script, '');
    RETURN QUERY EXECUTE format('SELECT * FROM lagproof.query_as_owner($1, $2, $3, $4, $5) AS result (%s)', result_columns)
    USING relation, statement, parameters, parameter_count, result_columns;
    EXECUTE coalesce(scripts.revoke_script, '');
    PERFORM lagproof.restore_checks(relation, check_count) WHERE check_count <> 0;
END $function$;

-- Runs an INSERT, UPDATE or DELETE that writes or reads relation.
CREATE OR REPLACE FUNCTION lagproof.write_rows(relation regclass, statement text)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    IF EXISTS (SELECT FROM lagproof.list_user_functions(relation)) THEN
        PERFORM pg_catalog.set_config('lagproof.is_writer', 'on', true);
        PERFORM FROM lagproof.query_as_owner(relation, statement || ' RETURNING true', ROW(), 0, 'c0 boolean') AS result (c0 boolean);
    ELSE
        EXECUTE statement;
    END IF;
END $function$;

-- TRUNCATE rebuilds each index, which resolves the names in the SQL functions that its expressions call.
CREATE OR REPLACE FUNCTION lagproof.truncate_table(relation regclass, cascades boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    statement text := format('TRUNCATE ONLY %s %s', relation, CASE WHEN cascades THEN 'CASCADE' END);
BEGIN
    PERFORM set_config('search_path', lagproof.get_search_path(relation), true);
    EXECUTE statement;
END $function$;

-- A reader decides from its snapshot whether to read a table as the owner. Unlike ALTER TABLE, a new index, statistics object,
-- domain constraint or cast takes no lock that conflicts with a read, so it takes the advisory locks of catalog.FormatReaderEntry.

-- Returns the tables that a statement of the current transaction may have given user code without excluding their readers.
CREATE OR REPLACE FUNCTION lagproof.list_tables_with_new_code(command_tag text)
RETURNS SETOF oid LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    IF command_tag = 'CREATE CAST' THEN
        RETURN QUERY WITH RECURSIVE target (type_oid) AS (
            SELECT casttarget FROM pg_cast WHERE castmethod = 'f' AND castsource IN ('text'::regtype, 'bpchar'::regtype) AND age(xmin) <= 0
            UNION
            SELECT oid FROM target JOIN pg_type ON typbasetype = type_oid)
        SELECT DISTINCT attrelid FROM target JOIN pg_attribute ON atttypid = type_oid JOIN pg_class ON oid = attrelid WHERE relkind = 'r';
    ELSIF command_tag IN ('CREATE INDEX', 'CREATE STATISTICS', 'ALTER DOMAIN') THEN
        -- CREATE INDEX CONCURRENTLY has released its lock, and has waited for the readers itself.
        RETURN QUERY SELECT relation FROM (
            SELECT DISTINCT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('ShareLock', 'ShareUpdateExclusiveLock')
              AND (command_tag <> 'CREATE INDEX' OR relation IN (
                SELECT indrelid FROM pg_index WHERE (indexprs IS NOT NULL OR indpred IS NOT NULL) AND age(xmin) <= 0))
            OFFSET 0) AS locked
        WHERE EXISTS (SELECT FROM lagproof.list_user_functions(relation));
    END IF;
END $function$;

-- Reports whether the reads of a table have ended. It keeps no lock.
CREATE OR REPLACE FUNCTION lagproof.try_reader_lock(table_oid oid)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '300ms' AS $function$
BEGIN
    PERFORM pg_advisory_xact_lock('pg_index'::regclass::integer, table_oid::integer);
    RAISE 'roll back the block';
EXCEPTION WHEN lock_not_available OR raise_exception THEN
    RETURN SQLSTATE = 'P0001';
END $function$;

-- Keeps lagproof's readers from those tables until the transaction ends. It holds only the shared form of the lock that a new
-- read takes exclusively, so two such transactions do not conflict. A read that does not end at once is terminated, because
-- the application's writers wait meanwhile, and because it may be waiting for this transaction.
CREATE OR REPLACE FUNCTION lagproof.exclude_readers(command_tag text)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    table_oid oid;
BEGIN
    FOR table_oid IN SELECT * FROM lagproof.list_tables_with_new_code(command_tag) ORDER BY 1 LOOP
        PERFORM pg_advisory_xact_lock_shared('pg_proc'::regclass::integer, table_oid::integer);
        WHILE NOT lagproof.try_reader_lock(table_oid) LOOP
            PERFORM pg_stat_clear_snapshot();
            PERFORM pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
            WHERE (locktype, classid, objid, objsubid, mode, granted) = ('advisory', 'pg_index'::regclass, table_oid, 2, 'ShareLock', true)
              AND datname = current_database() AND usename = current_user;
        END LOOP;
    END LOOP;
END $function$;

-- A standby replays no advisory lock, so its readers lock this view before their snapshot. pg_dump locks no view.
CREATE OR REPLACE VIEW lagproof.standby_reader_lock AS SELECT;

-- Makes each standby end its reads before it replays a commit that may give a table user code. It runs at the commit, so that such
-- transactions do not exclude each other until then.
CREATE OR REPLACE FUNCTION lagproof.exclude_standby_readers()
RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    IF NEW.payload ->> 'tag' <> 'CREATE INDEX' OR EXISTS (
        SELECT FROM pg_index WHERE (indexprs IS NOT NULL OR indpred IS NOT NULL) AND age(xmin) <= 0
            AND EXISTS (SELECT FROM lagproof.list_user_functions(indrelid))
    ) THEN
        LOCK TABLE lagproof.standby_reader_lock IN ACCESS EXCLUSIVE MODE;
    END IF;
    RETURN NULL;
END $function$;

DO $block$
BEGIN
    IF NOT EXISTS (
        SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = 'lagproof.ddl_history'::pg_catalog.regclass AND tgname = 'exclude_standby_readers'
    ) THEN
        CREATE CONSTRAINT TRIGGER exclude_standby_readers AFTER INSERT ON lagproof.ddl_history INITIALLY DEFERRED FOR EACH ROW
        WHEN (NEW.payload ->> 'tag' IN ('CREATE INDEX', 'CREATE STATISTICS', 'ALTER DOMAIN', 'CREATE CAST') AND NEW.payload ->> 'is_superuser' = 'false')
        EXECUTE FUNCTION lagproof.exclude_standby_readers();
        ALTER TABLE lagproof.ddl_history ENABLE ALWAYS TRIGGER exclude_standby_readers;
    END IF;
END $block$;
