-- Marks the populated views that can read a table whose rows a repair changes. The delay lets one refresh
-- follow many batches.
CREATE OR REPLACE FUNCTION lagproof.mark_dependent_views(relation regclass)
RETURNS void LANGUAGE sql AS $function$
    WITH RECURSIVE reader (reader_oid) AS (
        SELECT relation::oid
        UNION
        SELECT oid FROM pg_class WHERE relkind = 'm' AND EXISTS (SELECT FROM lagproof.list_user_functions(oid))
        UNION
        SELECT next.* FROM reader, LATERAL (
            SELECT inhparent FROM pg_inherits WHERE inhrelid = reader_oid
            UNION ALL
            SELECT ev_class FROM pg_depend JOIN pg_rewrite ON pg_rewrite.oid = objid
            WHERE refclassid = 'pg_class'::regclass AND refobjid = reader_oid AND classid = 'pg_rewrite'::regclass) AS next)
    INSERT INTO lagproof.stale_view
    SELECT oid, now() + '3 seconds' FROM pg_class
    WHERE oid IN (TABLE reader) AND relkind = 'm' AND relispopulated AND (SELECT state <> 'primary' FROM lagproof.position)
$function$;

CREATE OR REPLACE FUNCTION lagproof.mark_populated_views()
RETURNS void LANGUAGE sql AS $function$
    INSERT INTO lagproof.stale_view SELECT oid FROM pg_class WHERE relkind = 'm' AND relispopulated
$function$;

CREATE OR REPLACE FUNCTION lagproof.refresh_view(view_oid regclass)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    statement text := 'REFRESH MATERIALIZED VIEW ' || view_oid;
    agent_setting text := current_setting('lagproof.agent', true);
BEGIN
    -- As in a replay, the view's functions may write no migrated table.
    PERFORM set_config('lagproof.agent', 'replay', true), set_config('search_path', lagproof.get_search_path(view_oid), true);
    EXECUTE statement;
    PERFORM pg_catalog.set_config('lagproof.agent', agent_setting, true);
END $function$;

-- Refreshes a view that is marked for due_time or earlier. After a failure it returns the SQLSTATE, and the view stays marked.
CREATE OR REPLACE FUNCTION lagproof.refresh_stale_view(stale_oid regclass, due_time timestamptz)
RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = on AS $function$
BEGIN
    IF (SELECT max(refresh_after) <= due_time FROM lagproof.stale_view WHERE view_oid = stale_oid) THEN
        -- The views that read this one were refreshed without it.
        PERFORM lagproof.mark_dependent_views(stale_oid) FROM lagproof.stale_view WHERE view_oid = stale_oid AND has_failed LIMIT 1;
        DELETE FROM lagproof.stale_view WHERE view_oid = stale_oid;
        PERFORM lagproof.execute_with_sequences(format('SELECT lagproof.refresh_view(%L)', stale_oid), '{}');
    END IF;
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN
    UPDATE lagproof.stale_view SET refresh_after = clock_timestamp() + '30 seconds', has_failed = true WHERE view_oid = stale_oid;
    RETURN SQLSTATE;
END $function$;
