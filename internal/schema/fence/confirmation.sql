-- A backup has an open fence, and nothing in a database distinguishes a restore from a restart. So after each start of
-- the server, every write waits until a log store has compared the database with the topology and the change log.

CREATE OR REPLACE FUNCTION lagproof.get_start_time()
RETURNS bigint LANGUAGE sql STABLE RETURN lagproof.convert_to_microseconds(pg_catalog.pg_postmaster_start_time());

-- get_run_id identifies this run of the server. The OID makes it differ after a dump is restored on a running server.
CREATE OR REPLACE FUNCTION lagproof.get_run_id()
RETURNS bigint LANGUAGE sql STABLE
RETURN lagproof.get_start_time() OPERATOR(pg_catalog.+) 'lagproof.confirmed_run'::pg_catalog.regclass::pg_catalog.int8;

-- has_few_connection_slots reports whether fewer than 10 unreserved slots are free, or a tenth of all if that is less.
CREATE OR REPLACE FUNCTION lagproof.has_few_connection_slots()
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    slot_count integer := current_setting('max_connections')::integer - current_setting('superuser_reserved_connections')::integer
        - coalesce(current_setting('reserved_connections', true)::integer, 0);
    used_count integer;
BEGIN
    PERFORM pg_stat_clear_snapshot();
    -- The time of pg_stat_get_activity is quadratic in the number of backends.
    used_count := (SELECT count(*) FROM pg_stat_get_backend_idset() AS id WHERE pg_stat_get_backend_dbid(id) <> 0 AND pg_stat_get_backend_userid(id) <> 0);
    PERFORM pg_stat_clear_snapshot();
    RETURN slot_count - used_count < least(10, slot_count / 10);
END $$;

-- wait_for_confirmation returns when the run is confirmed or the fence no longer accepts an epoch. After 15 s it raises
-- SQLSTATE 25006. Waiting writers make a client's pool grow, so it ends the session if the log store may otherwise find no
-- connection slot.
CREATE OR REPLACE FUNCTION lagproof.wait_for_confirmation()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + interval '15s';
BEGIN
    -- The iteration count bounds the wait if the clock is set back; confirm_start ends the one sleep that this prolongs.
    FOR iteration IN 1..1500 LOOP
        IF pg_sequence_last_value('lagproof.confirmed_run') = lagproof.get_run_id()
            OR pg_sequence_last_value('lagproof.accepted_epoch') <= 0 THEN
            RETURN;
        END IF;
        EXIT WHEN clock_timestamp() >= deadline;
        IF iteration % 100 = 1 THEN
            IF lagproof.has_few_connection_slots() THEN
                RAISE WARNING 'lagproof fence ends this wait, because a log store needs connection slots to confirm the primary';
                PERFORM pg_terminate_backend(pg_backend_pid()) WHERE lagproof.can_terminate_session();
                EXIT;
            END IF;
        END IF;
        PERFORM pg_sleep(0.01);
    END LOOP;
    RAISE read_only_sql_transaction USING
        MESSAGE = 'lagproof fence refused a write: since this database started, no log store has confirmed that it is the current primary',
        HINT = 'Start the nodes of this site and see lagproof status. If this database was not restored from a backup and '
            'no other site has become the primary, lagproof''s role can run SELECT lagproof.confirm_start() in it.';
END $$;

-- record_confirmed_run confirms this run, and discards the evidence of earlier ones.
CREATE OR REPLACE FUNCTION lagproof.record_confirmed_run()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM setval('lagproof.bypass_run', 0, false), setval('lagproof.confirmed_oid', 'lagproof.confirmed_oid'::regclass::int8);
    PERFORM setval('lagproof.confirmed_run', lagproof.get_run_id());
END $$;

-- confirm_start ends wait_for_confirmation. It takes no lock that a waiting writer holds.
CREATE OR REPLACE FUNCTION lagproof.confirm_start()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sleeper_id integer;
BEGIN
    SET LOCAL synchronous_commit = local;
    -- The fence opened before the server started, even if the clock has been set back since.
    PERFORM setval('lagproof.open_time', lagproof.get_start_time())
    WHERE pg_sequence_last_value('lagproof.open_time') > lagproof.convert_to_microseconds(clock_timestamp());
    PERFORM lagproof.record_confirmed_run();
    -- pg_sleep waits for a time of day, so a waiting writer sleeps for as long as the clock has been set back.
    FOR sleeper_id IN
        SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database() AND xact_start > clock_timestamp()
    LOOP
        BEGIN
            PERFORM pg_cancel_backend(pid) FROM pg_locks WHERE pid = sleeper_id AND relation = 'lagproof.confirmed_run'::regclass;
        EXCEPTION WHEN insufficient_privilege THEN
            RAISE WARNING 'backend % waits until the clock reaches its earlier time; cancel it', sleeper_id;
        END;
    END LOOP;
END $$;
REVOKE ALL ON FUNCTION lagproof.has_few_connection_slots, lagproof.wait_for_confirmation, lagproof.record_confirmed_run, lagproof.confirm_start FROM PUBLIC;
