-- Waits for running DDL, remembers what exists before an upgrade, and drops the event triggers until upgrade_end.sql.
DO $block$
DECLARE
    lock_time timestamptz := clock_timestamp();
    running_pid integer;
    trigger_name name;
BEGIN
    -- A statement that may have passed lagproof.wait_for_upgrade must end with the old functions. Before DDL has a
    -- transaction ID, only its text shows what it is.
    WHILE EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '!lagproof_upgrade') LOOP
        PERFORM pg_stat_clear_snapshot();
        SELECT pid INTO running_pid FROM pg_stat_activity
        WHERE datname = current_database() AND state = 'active' AND query_start < lock_time AND pid <> pg_backend_pid()
          AND (backend_xid IS NOT NULL OR query ~* '\m(CREATE|ALTER|DROP|GRANT|REVOKE|REFRESH)\s')
          AND backend_type <> 'autovacuum worker' AND wait_event IS DISTINCT FROM 'SyncRep'
          AND pg_backend_pid() <> ALL (pg_blocking_pids(pid));
        EXIT WHEN NOT FOUND;
        IF clock_timestamp() > lock_time + current_setting('lock_timeout')::interval THEN
            RAISE lock_not_available USING MESSAGE = format('the write statement of backend %s must end first', running_pid);
        END IF;
        PERFORM pg_sleep(0.005);
    END LOOP;
    PERFORM set_config('lagproof.existing_relations', ARRAY(SELECT oid FROM pg_class WHERE relnamespace = 'lagproof'::regnamespace)::text, true);
    PERFORM set_config('lagproof.existing_functions',
        ARRAY(SELECT concat(oid, ' ', xmin) FROM pg_proc WHERE pronamespace = 'lagproof'::regnamespace)::text, true);
    PERFORM set_config('lagproof.had_event_triggers', '', true);
    FOR trigger_name IN
        SELECT evtname FROM pg_event_trigger JOIN pg_proc ON pg_proc.oid = evtfoid WHERE pronamespace = 'lagproof'::regnamespace
    LOOP
        EXECUTE format('DROP EVENT TRIGGER %I', trigger_name);
        PERFORM set_config('lagproof.had_event_triggers', 'on', true);
    END LOOP;
END $block$;
