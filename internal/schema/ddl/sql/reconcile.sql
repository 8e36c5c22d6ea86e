-- Keeps every migrated table fenced, published and equipped with a replica identity.

CREATE OR REPLACE FUNCTION lagproof.reconcile_replica_identity(relation_oid oid)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $function$
DECLARE
    state record;
BEGIN
    -- An identity that the application has chosen since is no longer lagproof's to restore.
    DELETE FROM lagproof.replica_identity
    WHERE table_oid = relation_oid AND installed_identity <> (SELECT relreplident FROM pg_class WHERE oid = relation_oid);

    SELECT * INTO state FROM lagproof.list_table_states() WHERE table_oid = relation_oid;
    -- A copy that is being loaded must choose among the same indexes as the primary.
    IF state.required_identity_clause <> 'DEFAULT' AND EXISTS (SELECT FROM lagproof.deferred_statement) THEN
        PERFORM lagproof.create_deferred_objects(ARRAY[relation_oid]);
        SELECT * INTO state FROM lagproof.list_table_states() WHERE table_oid = relation_oid;
    END IF;
    -- So must one that is still building an index.
    PERFORM lagproof.require_built_indexes(ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = relation_oid AND indisunique))
    WHERE state.required_identity_clause IS NOT NULL;
    IF state.has_usable_primary_key AND state.identity_clause <> 'DEFAULT'
        AND EXISTS (SELECT FROM lagproof.replica_identity WHERE table_oid = relation_oid) THEN
        state.required_identity_clause := 'DEFAULT';
    END IF;
    IF state.required_identity_clause IS NULL THEN
        RETURN;
    END IF;
    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', relation_oid::regclass, state.required_identity_clause);
    INSERT INTO lagproof.replica_identity SELECT oid, state.identity_clause, relreplident FROM pg_class WHERE oid = relation_oid
    ON CONFLICT (table_oid) DO UPDATE SET installed_identity = excluded.installed_identity;
END $function$;

-- Keeps the table names of lagproof.replica_identity current, and gives its rows the OIDs of a restored dump.
CREATE OR REPLACE FUNCTION lagproof.relink_replica_identities()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = on AS $function$
DECLARE
    unlinked lagproof.replica_identity[];
BEGIN
    -- No statement waits for a row that the application's DDL has locked.
    WITH deleted AS (
        DELETE FROM lagproof.replica_identity WHERE table_oid IN (
            SELECT table_oid FROM lagproof.replica_identity
            WHERE table_name IS NOT NULL AND NOT EXISTS (SELECT FROM pg_trigger WHERE oid = trigger_oid AND tgrelid = table_oid)
            FOR UPDATE SKIP LOCKED)
        RETURNING replica_identity AS entry)
    SELECT array_agg(entry) INTO unlinked FROM deleted;
    IF unlinked IS NOT NULL THEN
        INSERT INTO lagproof.replica_identity
        SELECT oid, original_clause, installed_identity FROM unnest(unlinked) JOIN pg_class ON oid::regclass::text = table_name
        WHERE relreplident = installed_identity AND oid NOT IN (SELECT table_oid FROM lagproof.replica_identity) ON CONFLICT DO NOTHING;
    END IF;
    UPDATE lagproof.replica_identity SET table_name = table_oid::regclass::text, trigger_oid = outdated.oid
    FROM (
        SELECT oid, tgrelid FROM lagproof.replica_identity JOIN pg_trigger ON tgrelid = table_oid AND tgname = 'lagproof_fence'
        WHERE table_name IS DISTINCT FROM table_oid::regclass::text FOR UPDATE OF replica_identity SKIP LOCKED
    ) AS outdated WHERE tgrelid = table_oid;
END $function$;

-- Returns the publication of lagproof that holds a table, or NULL.
CREATE OR REPLACE FUNCTION lagproof.find_publication(relation_oid oid)
RETURNS name LANGUAGE sql STABLE AS $function$
    SELECT pubname FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid
    WHERE prrelid = relation_oid AND pubname ~ '{{publication_pattern}}'
$function$;

-- Returns a publication that no other open transaction is altering, if there is one. ALTER
-- PUBLICATION holds its lock until commit, so a single publication would serialize every
-- transaction that creates a table.
CREATE OR REPLACE FUNCTION lagproof.choose_publication()
RETURNS name LANGUAGE plpgsql AS $function$
DECLARE
    publication record;
BEGIN
    FOR publication IN SELECT tableoid, oid, pubname FROM pg_publication WHERE pubname ~ '{{publication_pattern}}' ORDER BY oid LOOP
        EXIT WHEN pg_try_advisory_xact_lock(publication.tableoid::integer, publication.oid::integer);
    END LOOP;
    RETURN publication.pubname;
END $function$;

-- PostgreSQL 18 rejects UPDATE and DELETE if the replica identity has an unpublished generated column.
-- Without relation_oid, this covers every published table.
CREATE OR REPLACE FUNCTION lagproof.publish_generated_columns(relation_oid oid DEFAULT NULL)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    IF current_setting('server_version_num')::integer >= 180000 THEN
        EXECUTE coalesce((
            SELECT string_agg(DISTINCT format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', pubname), ';')
            FROM pg_publication JOIN pg_publication_rel ON prpubid = pg_publication.oid JOIN pg_class ON pg_class.oid = prrelid
            WHERE pubname ~ '{{publication_pattern}}' AND pubgencols = 'n' AND prrelid = coalesce(relation_oid, prrelid)
              AND relreplident = 'f' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = prrelid AND attgenerated = 's')), '');
    END IF;
END $function$;

-- Publishes one table, and fences it unless lagproof.pending_fence lists it. It returns true if the table was not published before.
CREATE OR REPLACE FUNCTION lagproof.reconcile_table(relation_oid oid)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $function$
DECLARE
    state record;
BEGIN
    PERFORM lagproof.reconcile_replica_identity(relation_oid);
    SELECT * INTO state FROM lagproof.list_table_states() WHERE table_oid = relation_oid;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    IF state.problem IS NOT NULL THEN
        RAISE feature_not_supported USING
            MESSAGE = format('lagproof cannot replicate table %s: it %s', relation_oid::regclass, state.problem[1]),
            HINT = state.problem[2];
    END IF;
    IF (NOT state.is_fenced OR state.unfenced_ancestor_oids IS NOT NULL)
        AND NOT EXISTS (SELECT FROM lagproof.pending_fence WHERE relation = relation_oid) THEN
        PERFORM lagproof.check_partition_encoding(relation_oid), lagproof.reconcile_encoding_trigger(relation_oid);
        -- A migrated ancestor is reconciled by itself.
        PERFORM lagproof.fence_table(ancestor_oid::regclass) FROM unnest(state.unfenced_ancestor_oids) AS ancestor_oid
        WHERE (SELECT count(*) FROM lagproof.list_table_states() WHERE table_oid = ancestor_oid) = 0;
        PERFORM lagproof.fence_table(relation_oid::regclass);
    END IF;
    IF state.needs_publication THEN
        EXECUTE format('ALTER PUBLICATION %I ADD TABLE ONLY %s', lagproof.choose_publication(), relation_oid::regclass);
        PERFORM lagproof.record_alterations(ARRAY[relation_oid]);
    END IF;
    PERFORM lagproof.publish_generated_columns(relation_oid) WHERE state.needs_generated_columns;
    RETURN state.needs_publication;
END $function$;

-- Returns the relations on which the current transaction holds a lock that DDL takes.
CREATE OR REPLACE FUNCTION lagproof.list_locked_relations()
RETURNS oid[] LANGUAGE plpgsql AS $function$
BEGIN
    RETURN ARRAY(
        SELECT relation FROM pg_locks
        WHERE pid = pg_backend_pid() AND locktype = 'relation'
          AND mode IN ('ShareUpdateExclusiveLock', 'ShareRowExclusiveLock', 'AccessExclusiveLock'));
END $function$;

-- Returns the tables that DDL of the current transaction may have created or altered.
CREATE OR REPLACE FUNCTION lagproof.list_altered_tables(locked_oids oid[])
RETURNS SETOF oid LANGUAGE plpgsql AS $function$
BEGIN
    RETURN QUERY SELECT oid FROM pg_class
    WHERE relkind IN ('r', 'p') AND relpersistence = 'p' AND relnamespace <> 'lagproof'::regnamespace
      AND oid = ANY (ARRAY(SELECT unnest(locked_oids)));
END $function$;

-- Reconciles the tables that a statement can have affected, and returns those that were not published before.
-- The transaction holds the locks of all its earlier statements, so the work for each of their tables is kept small.
CREATE OR REPLACE FUNCTION lagproof.reconcile_altered_tables(command_tag text)
RETURNS oid[] LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $function$
DECLARE
    locked_oids oid[] := lagproof.list_locked_relations();
    altered_oids oid[] := ARRAY(SELECT lagproof.list_altered_tables(locked_oids));
    candidate_oids oid[] := ARRAY(
        SELECT altered_oid FROM unnest(altered_oids) AS altered_oid
        WHERE command_tag ~ '^(ALTER|DROP) |TRIGGER|RULE|EXTENSION'
            OR (SELECT count(*) FROM pg_trigger WHERE tgrelid = altered_oid AND tgname = 'lagproof_fence') = 0);
    relation_oid oid;
    published_oids oid[] := '{}';
BEGIN
    PERFORM lagproof.record_alterations(altered_oids);
    PERFORM lagproof.fence_unlogged_table(table_oid) FROM unnest(ARRAY(
        SELECT table_oid FROM lagproof.list_unlogged_tables() AS table_oid WHERE table_oid = ANY (ARRAY(SELECT unnest(locked_oids))))) AS table_oid;
    -- pgoutput 15 keeps sending the old name of a renamed schema until a change of any publication resets its cache.
    IF command_tag = 'ALTER SCHEMA' THEN
        EXECUTE format('CREATE PUBLICATION %1$I; DROP PUBLICATION %1$I', 'lagproof_cache_reset_' || pg_backend_pid()::text);
    END IF;
    IF candidate_oids = '{}' THEN
        RETURN published_oids;
    END IF;
    FOREACH relation_oid IN ARRAY ARRAY(
        SELECT table_oid FROM lagproof.list_table_states()
        WHERE table_oid = ANY (candidate_oids) AND (
            NOT is_fenced OR unfenced_ancestor_oids IS NOT NULL OR needs_publication OR needs_generated_columns
            OR required_identity_clause IS NOT NULL OR problem IS NOT NULL OR table_oid IN (SELECT changed.table_oid FROM lagproof.replica_identity AS changed))
        ORDER BY table_oid
    ) LOOP
        IF lagproof.reconcile_table(relation_oid) THEN
            published_oids := published_oids || relation_oid;
        END IF;
    END LOOP;
    RETURN published_oids;
END $function$;

-- PostgreSQL refuses DROP NOT NULL on a column of a replica identity, before any event trigger is told the table. If lagproof
-- chose that identity, a statement of its own therefore replaces it by FULL first, and is captured like any other.

-- Returns the tables whose installed identity has a column that script seems to make nullable.
CREATE OR REPLACE FUNCTION lagproof.list_nullable_identities(script text, schema_names name[])
RETURNS SETOF oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $function$
    WITH RECURSIVE altered (relation_oid, column_name, includes_children) AS (
        SELECT named_oid, coalesce((parse_ident(action[1]))[1]::name, (
                -- From version 18 on, NOT NULL is a constraint with a name.
                SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = conkey[1]
                WHERE conrelid = named_oid AND contype = 'n' AND conname = (parse_ident(action[2]))[1]::name)),
            statement[1] IS NULL
        FROM CAST('(?:(?:"[^"]+")+|(?:[a-zA-Z_]|[^[:ascii:]])(?:[\w$]|[^[:ascii:]])*)' AS text) AS name_pattern,
            regexp_matches(script, format('\mALTER\s+TABLE\s+(?:IF\s+EXISTS\s+)?(ONLY\s+)?(%1$s(?:\s*\.\s*%1$s)*)([^;]*)', name_pattern), 'gi') AS statement,
            regexp_matches(statement[3], format(
                '\mALTER\s+(?:COLUMN\s+)?(%1$s)\s+DROP\s+NOT\s+NULL\M|\mDROP\s+CONSTRAINT\s+(?:IF\s+EXISTS\s+)?(%1$s)', name_pattern), 'gi') AS action,
            parse_ident(statement[2]) AS parts, LATERAL (
                SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
                WHERE relname = parts[cardinality(parts)]::name
                  AND coalesce(nspname = parts[cardinality(parts) - 1]::name, nspname = ANY (schema_names))
                ORDER BY array_position(schema_names, nspname) LIMIT 1) AS named (named_oid)
        UNION
        SELECT inhrelid, column_name, true FROM altered JOIN pg_inherits ON inhparent = relation_oid WHERE includes_children)
    SELECT DISTINCT relation_oid FROM altered JOIN lagproof.replica_identity ON table_oid = relation_oid
    JOIN pg_attribute ON (attrelid, attname) = (relation_oid, column_name)
    JOIN pg_index ON indrelid = relation_oid AND indisreplident AND attnum = ANY (indkey[:indnkeyatts - 1])
    WHERE installed_identity = 'i'
$function$;

-- Returns the statements that must precede the ALTER TABLE of call_stack or of the client's query string. They omit the tables
-- that role_name cannot alter, because a later statement of that string can have another role.
CREATE OR REPLACE FUNCTION lagproof.build_identity_releases(call_stack text, role_name name, schema_names name[], has_standard_strings boolean)
RETURNS text[] LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $function$
DECLARE
    script text := CASE WHEN strpos(call_stack, E'\n') = 0 THEN current_query()
        ELSE lagproof.find_nested_statement(call_stack, 'ALTER TABLE', has_standard_strings) END;
BEGIN
    IF NOT EXISTS (SELECT FROM lagproof.list_nullable_identities(script, schema_names)) THEN
        RETURN '{}';
    END IF;
    -- This slower form has no comments, and no keywords inside literals.
    script := string_agg(CASE WHEN keyword <> '?' THEN identifier WHEN source ~ '"$' THEN quote_ident(identifier) ELSE '?' END, ' ' ORDER BY token_index)
    FROM lagproof.list_tokens(script, has_standard_strings);
    RETURN ARRAY(
        SELECT format('ALTER TABLE /* lagproof */ ONLY %s REPLICA IDENTITY FULL', relation_oid::regclass)
        FROM lagproof.list_nullable_identities(script, schema_names) AS relation_oid JOIN pg_class ON pg_class.oid = relation_oid
        WHERE pg_has_role(role_name, relowner, 'USAGE') AND has_schema_privilege(role_name, relnamespace, 'USAGE') ORDER BY relation_oid);
END $function$;
GRANT EXECUTE ON FUNCTION lagproof.build_identity_releases TO PUBLIC;

-- It runs as the caller and under its search_path; every name is therefore qualified.
CREATE OR REPLACE FUNCTION lagproof.release_identity_indexes()
RETURNS event_trigger LANGUAGE plpgsql AS $function$
DECLARE
    call_stack pg_catalog.text;
    statement pg_catalog.text;
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    IF pg_catalog.concat(call_stack, pg_catalog.current_query()) OPERATOR(pg_catalog.~*) 'DROP[[:space:]]+NOT[[:space:]]+NULL'
        OR pg_catalog.concat(call_stack, pg_catalog.current_query()) OPERATOR(pg_catalog.~*) 'DROP[[:space:]]+CONSTRAINT'
            AND pg_catalog.current_setting('server_version_num')::pg_catalog.int4 OPERATOR(pg_catalog.>=) 180000 THEN
        FOREACH statement IN ARRAY lagproof.build_identity_releases(call_stack, CURRENT_USER, pg_catalog.current_schemas(true),
            pg_catalog.current_setting('standard_conforming_strings')::pg_catalog.bool)
        LOOP
            EXECUTE statement;
        END LOOP;
    END IF;
END $function$;

-- Keeps the identity that a statement of build_identity_releases has set as one that uninstall restores.
CREATE OR REPLACE FUNCTION lagproof.record_released_identity(statement text)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    IF starts_with(statement, 'ALTER TABLE /* lagproof */ ') THEN
        UPDATE lagproof.replica_identity SET installed_identity = 'f'
        WHERE table_oid = to_regclass(substring(statement FROM ' ONLY (.*) REPLICA IDENTITY FULL$'));
    END IF;
END $function$;

-- A dump of a table has lagproof's triggers, which the restored table has already got. This drops the one that the client's
-- statement is about to create, so the table never lacks it outside that statement.
CREATE OR REPLACE FUNCTION lagproof.drop_restored_trigger()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $function$
DECLARE
    names text[] := regexp_match(current_query(),
        '^(?:\s|--[^\n\r]*[\n\r])*CREATE TRIGGER "?(lagproof_fence|lagproof_encoding)"? [A-Z ]+ ON ((?:(?:"[^"]+")+|\w+)\.(?:(?:"[^"]+")+|\w+)) FOR EACH (.*)$');
    call_stack text;
    replication_role text := current_setting('session_replication_role');
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    -- Only then is the current command that statement, and captured.
    IF names IS NULL OR names[3] ~* '\mCREATE\M' OR strpos(call_stack, E'\n') > 0 OR lagproof.is_agent_statement() THEN
        RETURN;
    END IF;
    IF EXISTS (
        SELECT FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid
        WHERE tgrelid = to_regclass(names[2]) AND tgname = names[1] AND relnamespace <> 'lagproof'::regnamespace
          AND pg_has_role(session_user, relowner, 'MEMBER')
    ) THEN
        PERFORM lagproof.add_suppression_depth(1), lagproof.set_replication_role('replica');
        EXECUTE format('DROP TRIGGER %I ON %s', names[1], to_regclass(names[2]));
        PERFORM lagproof.add_suppression_depth(-1), lagproof.set_replication_role(replication_role);
    END IF;
END $function$;
