-- Unlogged tables have a fence and no publication. Package undecoded copies their rows.

-- Returns the unlogged tables that schema.exclude does not list.
CREATE OR REPLACE FUNCTION lagproof.list_unlogged_tables()
RETURNS SETOF oid LANGUAGE sql STABLE AS $function$
    SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relkind = 'r' AND relpersistence = 'u' AND {{user_schema}}
      AND lagproof.format_identifier(nspname) || '.' || lagproof.format_identifier(relname) NOT IN (SELECT qualified_name FROM lagproof.excluded_table)
$function$;

-- Fences an unlogged table and its ancestors, because a write through a parent fires only the parent's statement triggers.
CREATE OR REPLACE FUNCTION lagproof.fence_unlogged_table(relation_oid oid)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    PERFORM lagproof.fence_table(table_oid::regclass) FROM unnest(ARRAY(
        WITH RECURSIVE ancestor (ancestor_oid) AS (
            SELECT relation_oid UNION SELECT inhparent FROM ancestor JOIN pg_inherits ON inhrelid = ancestor_oid)
        TABLE ancestor)) AS table_oid;
END $function$;

-- PostgreSQL refuses SET UNLOGGED on a published table, before any event trigger is told the table.

-- Returns the name, as it is written, of the first table that script seems to make unlogged.
CREATE OR REPLACE FUNCTION lagproof.find_unlogged_name(script text)
RETURNS text LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $function$
    SELECT (regexp_match(script,
        '\mALTER\s+TABLE\s+(?:IF\s+EXISTS\s+)?(?:ONLY\s+)?((?:(?:"[^"]+")+|\w+)(?:\.(?:(?:"[^"]+")+|\w+))?)\s+SET\s+UNLOGGED\s*(?:;|$|--|/\*)', 'i'))[1]
$function$;

CREATE OR REPLACE FUNCTION lagproof.unpublish_table(relation regclass)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    IF lagproof.find_publication(relation) IS NOT NULL THEN
        -- No other transaction may write the table while it is logged and unpublished.
        EXECUTE format('LOCK TABLE ONLY %s; ALTER PUBLICATION %I DROP TABLE ONLY %1$s', relation, lagproof.find_publication(relation));
    END IF;
END $function$;

-- Unpublishes that table at the start of a client's ALTER TABLE, and refuses the statement at its end unless the table is then
-- unlogged. It runs under the caller's search_path; every name is therefore qualified.
CREATE OR REPLACE FUNCTION lagproof.allow_set_unlogged()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $function$
BEGIN
    IF pg_catalog.current_query() OPERATOR(pg_catalog.~*) 'UNLOGGED' THEN
        PERFORM lagproof.prepare_set_unlogged(tg_event, pg_catalog.current_setting('search_path'));
    END IF;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.prepare_set_unlogged(event_name text, caller_path text)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    table_name text := lagproof.find_unlogged_name(current_query());
    relation_oid oid := nullif(current_setting('lagproof.unpublished_table', true), '');
    replication_role text := current_setting('session_replication_role');
BEGIN
    IF table_name IS NULL OR lagproof.is_agent_statement() THEN
        RETURN;
    ELSIF event_name = 'ddl_command_end' THEN
        PERFORM lagproof.refuse_ddl('ALTER TABLE', 'its query string also has SET UNLOGGED', 'Send SET UNLOGGED by itself.')
        FROM pg_class WHERE oid = relation_oid AND relpersistence <> 'u';
        PERFORM set_config('lagproof.unpublished_table', '', true);
        RETURN;
    END IF;
    caller_path := replace(caller_path, '"$user"', quote_ident(coalesce(nullif(current_setting('role'), 'none'), session_user)));
    relation_oid := lagproof.resolve_table_name(table_name, caller_path);
    IF (SELECT pg_has_role(session_user, relowner, 'MEMBER') FROM pg_class WHERE oid = relation_oid) THEN
        PERFORM lagproof.add_suppression_depth(1), lagproof.set_replication_role('replica');
        PERFORM lagproof.unpublish_table(relation_oid);
        PERFORM lagproof.add_suppression_depth(-1), lagproof.set_replication_role(replication_role);
        PERFORM set_config('lagproof.unpublished_table', relation_oid::text, true);
    END IF;
END $function$;

CREATE OR REPLACE FUNCTION lagproof.resolve_table_name(table_name text, caller_path text)
RETURNS oid LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    PERFORM pg_catalog.set_config('search_path', caller_path, true);
    RETURN pg_catalog.to_regclass(table_name);
END $function$;
REVOKE ALL ON FUNCTION lagproof.unpublish_table, lagproof.prepare_set_unlogged FROM PUBLIC;

-- Empties a replica's unlogged tables, and returns whether one had rows. Their rows are not those of a statement's
-- log position, so they can violate a constraint that the primary's rows satisfied.
CREATE OR REPLACE FUNCTION lagproof.clear_unlogged_tables()
RETURNS boolean LANGUAGE plpgsql AS $function$
DECLARE
    relation regclass;
    had_rows boolean := false;
    -- A table that a foreign key references keeps its size.
    cleared_oids oid[] := coalesce(nullif(current_setting('lagproof.cleared_tables', true), ''), '{}');
BEGIN
    FOR relation IN SELECT table_oid FROM lagproof.list_unlogged_tables() AS table_oid, lagproof.fence WHERE mode = 'replica' LOOP
        CONTINUE WHEN pg_relation_size(relation) = 0 OR relation = ANY (cleared_oids);
        PERFORM lagproof.clear_table(relation);
        cleared_oids := cleared_oids || relation::oid;
        had_rows := true;
    END LOOP;
    PERFORM set_config('lagproof.cleared_tables', cleared_oids::text, true);
    RETURN had_rows;
END $function$;
