
-- A deferred trigger runs after the statement with which a gateway guards a commit, so it could make that commit
-- asynchronous. A C function can keep one pooled client's data for the next. Each gateway that assumes that neither is
-- created holds this lock, and releases it within a second.
CREATE OR REPLACE FUNCTION lagproof.wait_for_gateway_leases()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = 0 AS $function$
BEGIN
    IF EXISTS (
        SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_trigger ON classid = 'pg_trigger'::regclass AND objid = pg_trigger.oid
        WHERE tgdeferrable
    ) OR EXISTS (
        SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_proc ON classid = 'pg_proc'::regclass AND objid = pg_proc.oid
        WHERE probin IS NOT NULL
    ) THEN
        PERFORM pg_advisory_xact_lock(1818322800, 1735680867);
    END IF;
END $function$;
