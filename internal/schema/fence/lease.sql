
-- terminate_sessions skips a session that the current role may not signal.
CREATE OR REPLACE FUNCTION lagproof.terminate_sessions(process_ids integer[])
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    process_id integer;
BEGIN
    FOREACH process_id IN ARRAY process_ids LOOP
        BEGIN
            PERFORM pg_terminate_backend(process_id);
        EXCEPTION WHEN insufficient_privilege THEN
        END;
    END LOOP;
END $$;

-- revoke_epoch takes effect before it commits, because setval is not transactional.
CREATE OR REPLACE FUNCTION lagproof.revoke_epoch(latest_epoch bigint, terminates_clients boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    revoked lagproof.fence;
    is_new boolean;
BEGIN
    SELECT * INTO revoked FROM lagproof.fence WHERE mode <> 'replica' AND epoch < latest_epoch FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM lagproof.require_no_shortcut();
    is_new := pg_sequence_last_value('lagproof.revoked_epoch') IS DISTINCT FROM revoked.epoch;
    -- This comes first, because publish_epoch corrects the accepted epoch unless it is revoked.
    PERFORM setval('lagproof.revoked_epoch', revoked.epoch) WHERE is_new;
    PERFORM setval('lagproof.accepted_epoch', -1) WHERE revoked.mode = 'open';
    -- The later statements of these transactions could still use the shortcut.
    PERFORM lagproof.terminate_sessions(ARRAY(SELECT pid FROM lagproof.list_shortcut_writers() WHERE pid IS NOT NULL));
    IF is_new AND terminates_clients THEN
        -- A gateway cannot complete a login without its monitor connection, and a new monitor sees the revocation.
        -- So the second list has every connection that a lease covers.
        PERFORM lagproof.terminate_sessions(ARRAY(
            SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'lagproof gateway'));
        PERFORM pg_stat_clear_snapshot();
        PERFORM lagproof.terminate_sessions(ARRAY(
            SELECT pid FROM pg_stat_activity
            WHERE datname = current_database() AND coalesce(backend_type = 'client backend', true)
                AND NOT (usename = session_user AND application_name LIKE 'lagproof %')));
    END IF;
END $$;
REVOKE ALL ON FUNCTION lagproof.terminate_sessions, lagproof.revoke_epoch FROM PUBLIC;
