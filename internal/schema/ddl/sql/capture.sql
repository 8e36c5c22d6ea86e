-- Turns each DDL statement on the primary into a marker in the statement's own transaction.

-- Counts the enclosing commands whose nested DDL must not be captured, because replaying the
-- enclosing command repeats it: extension scripts and capture_ddl itself.
CREATE OR REPLACE FUNCTION lagproof.add_suppression_depth(increment integer)
RETURNS integer LANGUAGE sql AS $function$
    SELECT set_config('lagproof.ddl_suppression_depth',
        (coalesce(nullif(current_setting('lagproof.ddl_suppression_depth', true), ''), '0')::integer + increment)::text, true)::integer
$function$;

-- Reports whether lagproof's agent runs the statement. The caller must be a SECURITY DEFINER function of lagproof's role.
-- The value "replay" passes the event triggers but not the fence, so the statement can write no migrated table.
CREATE OR REPLACE FUNCTION lagproof.is_agent_statement()
RETURNS boolean LANGUAGE sql STABLE AS $function$
    SELECT CASE current_setting('lagproof.agent', true)
        WHEN 'on' THEN session_user = current_user
        WHEN 'replay' THEN session_user = current_user OR (SELECT rolsuper FROM pg_roles WHERE rolname = session_user)
        ELSE false END
$function$;

-- Reports whether no replica gets a statement, whatever it names. pg_restore populates materialized views after it has created
-- the event triggers.
CREATE OR REPLACE FUNCTION lagproof.is_uncaptured_statement(command_tag text)
RETURNS boolean LANGUAGE plpgsql AS $function$
BEGIN
    RETURN command_tag = 'REINDEX' OR lagproof.is_agent_statement() OR command_tag = 'REFRESH MATERIALIZED VIEW'
        AND pg_sequence_last_value('lagproof.confirmed_oid') <> 'lagproof.confirmed_oid'::regclass::int8;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.enter_extension_script()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    depth integer := lagproof.add_suppression_depth(1);
BEGIN
    IF depth = 1 AND NOT lagproof.is_agent_statement() AND pg_sequence_last_value('lagproof.accepted_epoch') > 0 THEN
        PERFORM lagproof.emit_script_start();
    END IF;
END $function$;

-- Saves the caller's role and settings, which a SECURITY DEFINER function cannot see. Its trigger
-- fires directly before that of capture_ddl, so a client cannot supply the value. It runs under the
-- caller's search_path; every name is therefore qualified.
CREATE OR REPLACE FUNCTION lagproof.save_ddl_session()
RETURNS event_trigger LANGUAGE plpgsql AS $function$
BEGIN
    PERFORM pg_catalog.set_config('lagproof.ddl_session', pg_catalog.jsonb_build_object(
        'role', current_user,
        'settings', pg_catalog.jsonb_object_agg(setting_name, pg_catalog.current_setting(setting_name)))::pg_catalog.text, true)
    FROM pg_catalog.unnest(pg_catalog.array_cat(ARRAY[
        'search_path', 'TimeZone', 'DateStyle', 'IntervalStyle', 'standard_conforming_strings', 'array_nulls',
        'transform_null_equals', 'extra_float_digits', 'bytea_output', 'xmloption',
        'default_text_search_config', 'default_table_access_method', 'row_security'],
        -- The application's own settings, which a default or a USING expression can read.
        ARRAY(SELECT names[1] FROM pg_catalog.regexp_matches(pg_catalog.current_query(), $$current_setting\s*\(\s*'(\w+\.[\w.]+)'$$, 'gi') AS names
              WHERE tg_tag OPERATOR(pg_catalog.=) 'ALTER TABLE' AND pg_catalog.current_setting(names[1], true) IS NOT NULL
              UNION ALL
              -- The settings whose value a function's definition takes from the session.
              SELECT name FROM pg_catalog.regexp_matches(pg_catalog.current_query(), $$SET\s+"?([A-Za-z0-9_.]+)"?\s+FROM\s+CURRENT$$, 'gi') AS names,
                  pg_catalog.lower(names[1]) AS name
              WHERE tg_tag OPERATOR(pg_catalog.~) '^(CREATE|ALTER) (FUNCTION|PROCEDURE|ROUTINE)$' AND pg_catalog.current_setting(name, true) IS NOT NULL
                AND name OPERATOR(pg_catalog.!~) '^(role|session_authorization|transaction_.*)$'))) AS setting_name;
END $function$;

-- Refuses to drop concurrently the replica identity of a published table. It would have none between the statement's
-- transactions, so the application's updates would fail meanwhile, and a duplicate key would replace a replica's row.
-- It resolves the index's name under the caller's role and search_path; every other name is therefore qualified.
CREATE OR REPLACE FUNCTION lagproof.protect_identity_index()
RETURNS event_trigger LANGUAGE plpgsql SET standard_conforming_strings = on AS $function$
DECLARE
    name_pattern pg_catalog.text := pg_catalog.format('\mCONCURRENTLY\M\s*(?:IF\s+EXISTS\M\s*)?(?:%1$s\s*\.\s*(?=%1$s\s*\.))?(%1$s(?:\s*\.\s*%1$s)?)',
        '(?:(?:"[^"]+")+|(?:[\w$]|[^[:ascii:]])+)');
    query pg_catalog.text := pg_catalog.current_query();
    identity_index record;
BEGIN
    IF query OPERATOR(pg_catalog.~) '--|/\*' AND query OPERATOR(pg_catalog.~*) 'CONCURRENTLY' THEN
        SELECT pg_catalog.string_agg(CASE WHEN keyword OPERATOR(pg_catalog.=) '?' THEN pg_catalog.quote_ident(identifier) ELSE identifier END, ' '
            ORDER BY token_index) INTO query
        FROM lagproof.list_tokens(query, true);
    END IF;
    SELECT indexrelid::pg_catalog.regclass AS index_name, indrelid::pg_catalog.regclass AS table_name INTO identity_index
    FROM pg_catalog.regexp_matches(query, name_pattern, 'gi') AS names
    JOIN pg_catalog.pg_index ON indexrelid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(names[1])::pg_catalog.oid
    JOIN pg_catalog.pg_publication_rel ON prrelid OPERATOR(pg_catalog.=) indrelid
    JOIN pg_catalog.pg_publication ON pg_publication.oid OPERATOR(pg_catalog.=) prpubid
    WHERE indisreplident AND pubname OPERATOR(pg_catalog.~) '{{publication_pattern}}';
    IF FOUND THEN
        PERFORM lagproof.refuse_ddl(tg_tag, pg_catalog.format('index %s is the replica identity of its table', identity_index.index_name),
            pg_catalog.format('First run ALTER TABLE %s REPLICA IDENTITY FULL, or name another unique index there.', identity_index.table_name));
    END IF;
END $function$;

-- Reports whether an object exists on this copy only: a temporary object, one of lagproof's own, or one that pg_repack uses for a run.
CREATE OR REPLACE FUNCTION lagproof.is_local_object(schema_name text, object_identity text)
RETURNS boolean LANGUAGE plpgsql STABLE AS $function$
BEGIN
    IF schema_name = 'repack' OR object_identity ~ '^repack_trigger on ' THEN
        RETURN EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_repack');
    END IF;
    RETURN coalesce(schema_name IN ('pg_temp', 'lagproof'), object_identity ~ ' (on|for) (pg_temp(_\d+)?|lagproof)\.', false);
END $function$;

-- Refuses to put an object into schema lagproof, where it would reach no replica and be dropped with the schema. The element
-- "$user" of search_path names that schema for a role called lagproof. An index on one of lagproof's tables is harmless.
CREATE OR REPLACE FUNCTION lagproof.refuse_application_objects(command_tag text)
RETURNS void LANGUAGE sql AS $function$
    SELECT lagproof.refuse_ddl(command.command_tag, format('it puts %s %s into schema lagproof, which is not migrated', object_type, object_identity),
        'Qualify the name with another schema, or set search_path.')
    FROM pg_event_trigger_ddl_commands() AS command
    WHERE (command.command_tag ~ '^(CREATE|SELECT|IMPORT) ' AND object_type NOT IN ('index', 'statistics object')
            OR command.command_tag ~ '^ALTER ' AND EXISTS (
                -- SET SCHEMA has just changed this row.
                SELECT FROM pg_depend
                WHERE (pg_depend.classid, pg_depend.objid, refclassid) = (command.classid, command.objid, 'pg_namespace'::regclass) AND age(xmin) <= 0))
      AND (schema_name = 'lagproof'
            OR object_type = 'extension' AND objid IN (SELECT oid FROM pg_extension WHERE extnamespace = 'lagproof'::regnamespace))
$function$;

-- Reports whether a function, a domain or a table uses a temporary type of this session, with which PostgreSQL will drop it.
CREATE OR REPLACE FUNCTION lagproof.uses_temporary_type(catalog_oid oid, object_oid oid)
RETURNS boolean LANGUAGE plpgsql STABLE AS $function$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_depend JOIN pg_type ON oid = refobjid AND refclassid = 'pg_type'::regclass
        WHERE classid = catalog_oid AND objid = object_oid AND typnamespace = pg_my_temp_schema());
END $function$;

-- Returns, for each relation that a GRANT or REVOKE names, whether it is temporary. The event trigger is not given them.
CREATE OR REPLACE FUNCTION lagproof.list_temporary_flags(statement text)
RETURNS boolean[] LANGUAGE sql STABLE AS $function$
    SELECT array_agg(CASE WHEN cardinality(parts) = 1
        THEN EXISTS (SELECT FROM pg_class WHERE relname = parts[1]::name AND relnamespace = pg_my_temp_schema())
        ELSE parts[1] ~ '^pg_temp(_\d+)?$' END)
    FROM substring(statement FROM '(?i)\mON\s+(?:(?:TABLE|SEQUENCE)\s+)?((?:"[^"]*"|(?!\m(?:TO|FROM)\M)[^"])*)') AS name_list,
        CAST('(?:(?:"[^"]+")+|(?:[a-zA-Z_]|[^[:ascii:]])(?:[\w$]|[^[:ascii:]])*)' AS text) AS identifier_pattern,
        regexp_matches(name_list, format('%1$s(?:\.%1$s)*', identifier_pattern), 'g') AS named (names),
        parse_ident(names[1]) AS parts
    WHERE name_list !~* '^ALL\s'
$function$;

-- Refuses the drop of one of lagproof's publications, which would interrupt the log and stop the gateways. A restore with --clean
-- must drop them, or the replicas would repeat its DROP statements. It drops the event triggers first if its dump has them.
CREATE OR REPLACE FUNCTION lagproof.protect_publications()
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    publication_name text;
BEGIN
    SELECT address_names[1] INTO publication_name FROM pg_event_trigger_dropped_objects()
    WHERE classid = 'pg_publication'::regclass AND address_names[1] ~ '{{publication_pattern}}';
    IF FOUND AND current_setting('lagproof.agent', true) IS DISTINCT FROM 'on' AND current_setting('application_name') <> 'pg_restore' THEN
        RAISE dependent_objects_still_exist USING
            MESSAGE = format('cannot drop publication %s because lagproof requires it', publication_name),
            HINT = 'Run lagproof uninstall, or the script of lagproof uninstall --sql.';
    END IF;
END $function$;

-- Refuses an ALTER PUBLICATION that leaves one of lagproof's publications missing. The former name is unknown in ddl_command_end.
CREATE OR REPLACE FUNCTION lagproof.protect_publication_names()
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    required_names text[] := ARRAY(SELECT concat('lagproof', '_' || nullif(suffix, 0)::text) FROM generate_series(0, 15) AS suffix);
    missing_name text := (SELECT min(name) FROM unnest(required_names) AS name WHERE NOT EXISTS (SELECT FROM pg_publication WHERE pubname = name));
BEGIN
    IF missing_name IS NOT NULL AND current_setting('application_name') <> 'pg_restore' AND EXISTS (
        SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_publication ON oid = objid
        WHERE classid = 'pg_publication'::regclass AND pubname <> ALL (required_names)
    ) THEN
        RAISE dependent_objects_still_exist USING
            MESSAGE = format('cannot alter this publication because lagproof requires a publication named %s', missing_name);
    END IF;
END $function$;

-- Saves what the current command dropped, which is available in the sql_drop event only.
CREATE OR REPLACE FUNCTION lagproof.save_dropped_objects()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $function$
BEGIN
    PERFORM lagproof.protect_publications() WHERE tg_tag = 'DROP PUBLICATION';
    PERFORM lagproof.check_expected_drops(tg_tag);
    PERFORM set_config('lagproof.dropped_objects', jsonb_build_object(
        'names', ARRAY(SELECT lagproof.list_guarded_drops(tg_tag)),
        'column_relation_oids', ARRAY(SELECT objid FROM pg_event_trigger_dropped_objects() WHERE objsubid > 0)::text)::text, true);
    PERFORM set_config('lagproof.dropped_by_' || replace(tg_tag, ' ', '_'), ARRAY(
        SELECT DISTINCT is_temporary OR lagproof.is_local_object(schema_name, object_identity)
        FROM pg_event_trigger_dropped_objects() WHERE original)::text, true);
    PERFORM set_config('lagproof.dropped_identities',
        -- PostgreSQL also marks a column as original if it has the row type of one dropped table and belongs to another.
        (SELECT string_agg(object_identity, ', ') FROM pg_event_trigger_dropped_objects()
         WHERE original AND objsubid = 0 AND NOT is_temporary AND NOT lagproof.is_local_object(schema_name, object_identity)), true)
    WHERE tg_tag ~ '^DROP (INDEX|TABLE|MATERIALIZED VIEW|FUNCTION|PROCEDURE|DOMAIN)$';
END $function$;

-- Refuses a statement that gives an excluded table another name or a migrated table an excluded one.
CREATE OR REPLACE FUNCTION lagproof.check_exclusions(command_tag text)
RETURNS void LANGUAGE sql AS $function$
    SELECT lagproof.refuse_ddl(command_tag, format('it moves table %s into or out of the excluded tables', command.object_identity),
        'Keep the names of excluded tables until the migration has finished.')
    FROM pg_event_trigger_ddl_commands() AS command
    JOIN pg_class ON pg_class.oid = command.objid AND command.classid = 'pg_class'::regclass
    WHERE relkind = 'r'
      AND EXISTS (SELECT FROM lagproof.list_table_states() WHERE table_oid = pg_class.oid) = (lagproof.find_publication(pg_class.oid) IS NULL)
$function$;

-- Returns a statement without its references to objects that only the primary has, or NULL if nothing remains.
CREATE OR REPLACE FUNCTION lagproof.adapt_for_replicas(command_tag text, statement text, has_standard_strings boolean)
RETURNS text LANGUAGE plpgsql AS $function$
BEGIN
    IF command_tag ~ '^DROP (INDEX|TABLE|MATERIALIZED VIEW|FUNCTION|PROCEDURE|DOMAIN)$' THEN
        -- Only the primary has the invalid index of a failed CREATE INDEX CONCURRENTLY, a relation that EXPLAIN ANALYZE created, or
        -- an object that uses a temporary type. On a replica, its unqualified name could resolve to an object in a later schema of search_path.
        RETURN concat(command_tag, ' IF EXISTS ', current_setting('lagproof.dropped_identities'), CASE WHEN statement ~* '\mCASCADE$' THEN ' CASCADE' END);
    END IF;
    IF command_tag IN ('ALTER INDEX', 'ALTER TABLE', 'COMMENT') AND lagproof.names_only_invalid_index() THEN
        -- A replica has that index if its DROP INDEX CONCURRENTLY was interrupted.
        RETURN regexp_replace(statement, '^(ALTER\s+(?:INDEX|TABLE))\s+(?:IF\s+EXISTS\M)?', '\1 IF EXISTS ', 'i') WHERE command_tag <> 'COMMENT';
    END IF;
    PERFORM lagproof.refuse_ddl(command_tag, format('it calls temporary function %I', proname), 'Create the function in a schema, and drop it afterwards.')
    FROM regexp_matches(statement, '\mpg_temp(?:_\d+)?"?\.(?:"([^"]+)"|(\w+))\s*\(', 'gi') AS called (names)
    JOIN pg_proc ON proname = coalesce(names[1], lower(names[2]))::name AND pronamespace = pg_my_temp_schema()
    WHERE command_tag = 'ALTER TABLE';
    PERFORM lagproof.refuse_ddl(command_tag, format('it copies the definition of temporary table %I', relname), 'Use CREATE TABLE AS, or list the columns.')
    FROM regexp_matches(statement, '[(,]\s*LIKE\s+(?:pg_temp\.)?(?:"([^"]+)"|(\w+))', 'gi') AS template (names)
    JOIN pg_class ON relname = coalesce(names[1], lower(names[2]))::name AND relnamespace = pg_my_temp_schema()
    WHERE command_tag = 'CREATE TABLE';

    IF command_tag IN ('CREATE TABLE', 'CREATE FOREIGN TABLE', 'ALTER TABLE', 'CREATE SCHEMA') AND statement ~* '\mPARTITION\M.*\mVALUES\M' THEN
        statement := lagproof.substitute_partition_bound(command_tag, statement, has_standard_strings);
    END IF;
    -- A replica has these already; see drop_restored_trigger.
    statement := regexp_replace(statement, '^CREATE (?=TRIGGER "?lagproof_(?:fence|encoding)"? )', 'CREATE OR REPLACE ');
    -- Whether a copy has this trigger depends on its encoding.
    statement := regexp_replace(statement, '^DROP TRIGGER (?="?lagproof_encoding"? )', 'DROP TRIGGER IF EXISTS ');
    IF statement ~* '\mSESSION_USER\M' THEN
        statement := lagproof.substitute_session_user(command_tag, statement, has_standard_strings);
    END IF;
    IF command_tag ~ '^(CREATE|ALTER) (TABLE|INDEX|MATERIALIZED VIEW|SCHEMA)$' AND statement ~* '\mTABLESPACE\M' THEN
        RETURN lagproof.remove_tablespaces(statement, has_standard_strings);
    END IF;
    RETURN statement;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.emit_ddl_marker(command_tag text, statement text, session jsonb, resent_oids oid[])
RETURNS void LANGUAGE plpgsql STRICT AS $function$
DECLARE
    author name := session ->> 'role';
    token uuid := gen_random_uuid();
    without_role_clauses text := CASE WHEN command_tag ~ '^(CREATE|ALTER) (FUNCTION|PROCEDURE|ROUTINE)$' AND statement ~* 'SET\M.*\mROLE\M'
        THEN lagproof.remove_role_clauses(statement, (session #>> '{settings,standard_conforming_strings}')::boolean) END;
    payload jsonb := session || jsonb_build_object(
        -- A reader of version 1 would ignore the resent rows and final_statement, so it must stop at this marker.
        'version', CASE WHEN without_role_clauses IS NOT NULL OR true IN (SELECT pg_relation_size(unnest) > 0 FROM unnest(resent_oids)) THEN 2 ELSE 1 END,
        'token', token,
        'tag', command_tag,
        'statement', coalesce(without_role_clauses, statement),
        'final_statement', (SELECT lagproof.build_role_clause_statement() WHERE without_role_clauses IS NOT NULL),
        'named_objects', (SELECT lagproof.describe_named_objects() WHERE command_tag IN ('CREATE TABLE', 'ALTER TABLE', 'CREATE INDEX')
            AND statement ~* '\m(INDEX|UNIQUE|PRIMARY|EXCLUDE|CHECK|REFERENCES|PARTITION|LIKE)\M'),
        'index_builds', (SELECT lagproof.describe_index_builds() WHERE command_tag = 'CREATE INDEX'),
        'attached_indexes', (SELECT lagproof.describe_attached_indexes() WHERE command_tag = 'ALTER INDEX' AND statement ~* '\mATTACH\M'),
        'role_names', ARRAY(
            SELECT role_name FROM (SELECT author UNION SELECT lagproof.list_mentioned_roles(statement)) AS named (role_name) WHERE role_name !~ '^pg_'),
        'is_superuser', (SELECT rolsuper FROM pg_roles WHERE rolname = author),
        'can_create_schemas', has_database_privilege(author, current_database(), 'CREATE'),
        'group_names', ARRAY(
            SELECT granted.rolname FROM pg_roles AS granted, pg_roles AS member
            WHERE member.rolname = author AND NOT member.rolsuper AND (pg_has_role(author, granted.oid, 'USAGE')
                -- Giving an object to a role needs no inherited privilege.
                OR NOT granted.rolsuper AND lagproof.mentions_name(statement, granted.rolname) AND pg_has_role(author, granted.oid,
                    CASE WHEN current_setting('server_version_num')::integer >= 160000 THEN 'SET' ELSE 'MEMBER' END))),
        -- The limit keeps the history small in a database with a role for each tenant.
        'role_uses', (SELECT CASE WHEN count(*) <= 200 THEN coalesce(array_agg(role_use), '{}') END FROM lagproof.list_role_uses()
            WHERE (SELECT NOT rolsuper FROM pg_roles WHERE rolname = author)),
        'objects', ARRAY(SELECT DISTINCT object_identity FROM pg_event_trigger_ddl_commands() WHERE object_identity IS NOT NULL LIMIT 10),
        'owners', (SELECT (SELECT jsonb_object_agg(object_name, owner_name) FROM lagproof.list_owners()) WHERE command_tag = 'DROP OWNED'),
        'resent_tables', resent_oids::regclass[]::text[],
        'checks', ARRAY(SELECT to_jsonb(detached) FROM lagproof.list_detached_checks() AS detached WHERE statement ~* '\mDETACH\M'),
        'sequences', ARRAY(SELECT to_jsonb(altered) FROM lagproof.list_altered_sequences() AS altered WHERE command_tag IN ('ALTER SEQUENCE', 'ALTER TABLE')),
        'missing_values', ARRAY(SELECT to_jsonb(missing) FROM lagproof.list_missing_values() AS missing WHERE command_tag IN ('ALTER TABLE', 'ALTER EXTENSION')));
BEGIN
    INSERT INTO lagproof.ddl_history (token, payload) VALUES (token, payload);
    PERFORM lagproof.emit_marker(token::text, 'ddl', payload::text);
END $function$;

CREATE OR REPLACE FUNCTION lagproof.capture_ddl()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $function$
DECLARE
    session jsonb := current_setting('lagproof.ddl_session')::jsonb;
    has_standard_strings boolean := session #>> '{settings,standard_conforming_strings}';
    dropped_objects_setting text := 'lagproof.dropped_by_' || replace(tg_tag, ' ', '_');
    local_flags boolean[] := nullif(current_setting(dropped_objects_setting, true), '');
    dropped jsonb := nullif(current_setting('lagproof.dropped_objects', true), '');
    is_extension_command boolean := tg_tag IN ('CREATE EXTENSION', 'ALTER EXTENSION');
    is_suppressed boolean := lagproof.add_suppression_depth(-is_extension_command::integer) > 0;
    call_stack text;
    -- NULL for a statement of the client's query string, whose stack has only this function's line.
    nested_call_stack text;
    is_multi_statement boolean := current_query() ~ ';\s*\S';
    statement text;
    rewritten_oids oid[] := nullif(current_setting('lagproof.rewritten_tables', true), '');
    published_oids oid[];
    resent_oids oid[];
    replication_role text := current_setting('session_replication_role');
BEGIN
    PERFORM set_config(dropped_objects_setting, '', true), set_config('lagproof.dropped_objects', '', true);
    -- The tables that an extension's script rewrites belong to the enclosing command.
    PERFORM set_config('lagproof.rewritten_tables', '', true) WHERE NOT is_suppressed;
    IF lagproof.is_uncaptured_statement(tg_tag) THEN
        RETURN;
    ELSIF is_suppressed THEN
        PERFORM lagproof.check_fence();
        RETURN;
    ELSIF is_extension_command THEN
        resent_oids := lagproof.emit_script_end(tg_tag);
    END IF;
    PERFORM lagproof.refuse_application_objects(tg_tag);
    PERFORM lagproof.protect_publication_names() WHERE tg_tag = 'ALTER PUBLICATION';
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    nested_call_stack := CASE WHEN strpos(call_stack, E'\n') > 0 THEN call_stack END;
    IF is_multi_statement AND nested_call_stack IS NULL AND tg_tag <> 'SELECT INTO' THEN
        statement := lagproof.consume_client_statement(tg_tag, has_standard_strings);
    END IF;

    local_flags := local_flags || ARRAY(
        SELECT lagproof.is_local_object(schema_name, object_identity) OR lower(object_type) IN ('large object', 'publication', 'subscription')
            OR (pg_my_temp_schema() <> 0 AND classid IN ('pg_proc'::regclass, 'pg_type'::regclass) AND lagproof.uses_temporary_type(classid, objid)) IS TRUE
        FROM pg_event_trigger_ddl_commands());
    IF tg_tag IN ('GRANT', 'REVOKE') AND pg_my_temp_schema() <> 0
        AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type IN ('TABLE', 'SEQUENCE')) THEN
        local_flags := coalesce(
            lagproof.list_temporary_flags(coalesce(statement, lagproof.find_statement(nested_call_stack, tg_tag, has_standard_strings))), local_flags);
    END IF;
    -- Package undecoded copies the owners, grants and comments of the primary's large objects.
    PERFORM lagproof.check_fence() WHERE EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE lower(object_type) = 'large object')
        AND NOT EXISTS (SELECT FROM lagproof.excluded_table WHERE qualified_name = 'pg_catalog.pg_largeobject');
    -- A subscription fires no statement trigger, so only the open primary may have an enabled one.
    IF tg_tag ~ ' SUBSCRIPTION$' THEN
        PERFORM lagproof.check_fence() FROM pg_event_trigger_ddl_commands() JOIN pg_subscription ON pg_subscription.oid = objid WHERE subenabled;
    END IF;
    -- DROP OWNED also revokes privileges, which neither list shows.
    IF (true = ALL (local_flags) AND tg_tag <> 'DROP OWNED' AND coalesce(resent_oids, '{}') = '{}') OR tg_tag ~ ' (PUBLICATION|SUBSCRIPTION)$' THEN
        RETURN;
    ELSIF true = ANY (local_flags) AND NOT is_extension_command AND tg_tag !~ '^DROP (OWNED|INDEX|TABLE|MATERIALIZED VIEW|FUNCTION|PROCEDURE|DOMAIN)$' THEN
        PERFORM lagproof.refuse_ddl(tg_tag, 'it names both temporary and permanent objects', 'Use one statement for each kind.');
    END IF;
    PERFORM lagproof.check_fence(), lagproof.check_snapshot((session ->> 'role')::name);
    IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname ~ '{{publication_pattern}}') THEN
        RETURN; -- uninstall has left only the fence.
    END IF;
    IF pg_my_temp_schema() <> 0 THEN
        PERFORM lagproof.refuse_ddl(tg_tag, format('a column of %s has a temporary type', object_identity), 'Give the column a permanent type.')
        FROM pg_event_trigger_ddl_commands()
        WHERE object_type IN ('table', 'type', 'composite type') AND NOT lagproof.is_local_object(schema_name, object_identity)
            AND lagproof.uses_temporary_type('pg_class'::regclass,
                CASE object_type WHEN 'type' THEN (SELECT typrelid FROM pg_type WHERE oid = objid) ELSE objid END);
    END IF;

    IF tg_tag IN ('CREATE TABLE AS', 'SELECT INTO') THEN
        statement := lagproof.build_create_table(objid) FROM pg_event_trigger_ddl_commands();
    ELSIF tg_tag = 'REFRESH MATERIALIZED VIEW' THEN
        statement := lagproof.build_refresh(objid) FROM pg_event_trigger_ddl_commands() WHERE command_tag = tg_tag;
    ELSIF nested_call_stack IS NOT NULL OR NOT is_multi_statement THEN
        statement := lagproof.find_statement(nested_call_stack, tg_tag, has_standard_strings);
    END IF;
    IF statement IS NULL THEN
        PERFORM lagproof.refuse_ddl(tg_tag, 'its text cannot be determined',
            'Send the statement by itself, or run it from PL/pgSQL with one statement per EXECUTE.');
    ELSIF statement ~ '^ALTER TABLE .* ENABLE ALWAYS TRIGGER repack_trigger$' AND lagproof.is_local_object('repack', '') THEN
        RETURN;
    END IF;
    PERFORM lagproof.require_log_slot(tg_tag);
    PERFORM lagproof.refuse_ddl(tg_tag, format('a replica would reject the old values that violate constraint %I', conname),
        'Correct the values, then add the constraint without NOT VALID.')
    FROM pg_event_trigger_ddl_commands() JOIN pg_constraint ON contypid = objid
    WHERE tg_tag = 'ALTER DOMAIN' AND NOT convalidated AND statement ~* '\mNOT\s+VALID\M';
    -- choose_role fails for a table at which every applier would stop.
    PERFORM lagproof.choose_role(oid) FROM pg_class
    WHERE oid = ANY (ARRAY(
        SELECT coalesce((SELECT min(indrelid) FROM pg_index WHERE indexrelid = objid), objid) FROM pg_event_trigger_ddl_commands()
        WHERE tg_tag IN ('ALTER TABLE', 'CREATE INDEX') AND classid = 'pg_class'::regclass))
      AND relrowsecurity AND relforcerowsecurity AND lagproof.find_publication(oid) IS NOT NULL;
    PERFORM lagproof.refuse_invalid_attachment(tg_tag) WHERE tg_tag IN ('CREATE INDEX', 'ALTER INDEX');
    PERFORM lagproof.check_exclusions(tg_tag) WHERE tg_tag = 'ALTER TABLE' AND statement ~* '\m(RENAME\s+TO|SET\s+SCHEMA)\M';
    PERFORM lagproof.lock_dependent_tables(tg_tag)
    WHERE (tg_tag = 'ALTER SCHEMA' AND statement ~* '\mRENAME\M') OR (tg_tag = 'ALTER TYPE' AND statement ~* '\mRENAME\M.*\mVALUE\M|\mATTRIBUTE\M');
    PERFORM lagproof.lock_row_type_users(tg_tag, statement, (dropped ->> 'column_relation_oids')::oid[]);
    PERFORM lagproof.exclude_readers(tg_tag) FROM pg_roles WHERE rolname = session ->> 'role' AND NOT rolsuper;

    PERFORM lagproof.add_suppression_depth(1);
    -- The application's event triggers must not see the DDL below. A change of this setting discards every cached plan.
    PERFORM lagproof.set_replication_role('replica') WHERE EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled = 'O');
    -- CREATE INDEX holds only a SHARE lock, but a unique index can become the table's replica identity.
    PERFORM lagproof.record_alterations(ARRAY[indrelid]) FROM pg_event_trigger_ddl_commands() JOIN pg_index ON indexrelid = objid
    WHERE tg_tag = 'CREATE INDEX' AND indisunique;
    PERFORM lagproof.record_released_identity(statement);
    published_oids := lagproof.reconcile_altered_tables(tg_tag);
    -- The replicas lack such a table, and would stop at its first row.
    PERFORM lagproof.refuse_ddl(tg_tag, format('the creation of table %s fired no event trigger, as under EXPLAIN ANALYZE', table_oid::regclass),
        'Copy the table with CREATE TABLE AS, and drop it.')
    FROM unnest(published_oids) AS table_oid
    WHERE NOT is_extension_command AND statement !~* '\mLOGGED\M'
      AND table_oid NOT IN (SELECT objid FROM pg_event_trigger_ddl_commands() WHERE command_tag ~ '^(CREATE TABLE|SELECT INTO)')
      -- A transaction can be older than the event triggers. Until the log has begun, each schema dump is yet to wait for it.
      AND (EXISTS (SELECT FROM lagproof.log_anchor) OR lagproof.has_transaction_snapshot() OR NOT EXISTS (
        SELECT FROM pg_event_trigger WHERE evtfoid = 'lagproof.capture_ddl'::regproc AND age(xmin) < age(xid(pg_current_xact_id()))));
    resent_oids := resent_oids || published_oids;
    PERFORM lagproof.check_rewritten_encoding(rewritten_oids) WHERE rewritten_oids IS NOT NULL;
    IF rewritten_oids IS NOT NULL AND (is_extension_command OR lagproof.is_nondeterministic(statement))
        AND current_setting('lagproof.resend_rewritten_rows', true) IS DISTINCT FROM 'off' THEN
        resent_oids := ARRAY(SELECT table_oid FROM lagproof.list_table_states() WHERE table_oid = ANY (resent_oids || rewritten_oids));
    END IF;
    -- The fence of a replica holds 0. Unlike a table, a sequence is current in any snapshot.
    IF pg_sequence_last_value('lagproof.accepted_epoch') <> 0 THEN
        -- No marker is emitted if adapt_for_replicas returns NULL.
        PERFORM lagproof.emit_ddl_marker(tg_tag, lagproof.adapt_for_replicas(tg_tag, statement, has_standard_strings),
            session || jsonb_build_object('dropped_objects', coalesce(dropped -> 'names', '[]'), 'row_summaries',
                CASE WHEN tg_tag = 'ALTER TABLE' AND resent_oids <> '{}' THEN lagproof.summarize_resent_tables(statement, resent_oids) END), resent_oids);
        PERFORM lagproof.emit_rows(relation_oid) FROM unnest(resent_oids) AS relation_oid WHERE pg_relation_size(relation_oid) > 0;
    END IF;
    PERFORM lagproof.add_suppression_depth(-1), lagproof.set_replication_role(replication_role);
END $function$;
