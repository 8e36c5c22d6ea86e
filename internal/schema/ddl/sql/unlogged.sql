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
