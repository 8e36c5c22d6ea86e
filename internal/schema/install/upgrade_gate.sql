-- Makes a DDL statement wait for a running upgrade, so that it runs the event triggers of one release only.
CREATE OR REPLACE FUNCTION lagproof.wait_for_upgrade()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    -- The upgrade waits for the statement that encloses this one.
    IF lagproof.add_suppression_depth(0) > 0 THEN
        RETURN;
    END IF;
    BEGIN
        LOCK TABLE lagproof.format IN ROW SHARE MODE;
        -- The rollback releases the lock.
        RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN
    END;
END $function$;
