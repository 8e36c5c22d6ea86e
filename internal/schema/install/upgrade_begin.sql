-- Waits for running DDL, remembers what exists before an upgrade, and drops the event triggers until upgrade_end.sql.
DO $block$
DECLARE
    lock_time timestamptz := clock_timestamp();
    running record;
    trigger_name name;
BEGIN
    -- A statement that may have passed lagproof.wait_for_upgrade must end with the old functions. DDL inside a function
    -- shows in the locks: capture_ddl reads pg_publication. An index build runs no trigger before its end.
    WHILE EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '!lagproof_upgrade') LOOP
        PERFORM pg_stat_clear_snapshot();
        SELECT pid, query_start INTO running FROM pg_stat_activity
        WHERE datname = current_database() AND state = 'active' AND query_start < lock_time AND pid <> pg_backend_pid()
          AND backend_type NOT IN ('autovacuum worker', 'walsender') AND wait_event IS DISTINCT FROM 'SyncRep'
          AND (query ~* '\m(CREATE|ALTER|DROP|GRANT|REVOKE|REFRESH)\s' OR pid IN (
              SELECT pid FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation' OR relation = 'pg_publication'::regclass))
          AND pid NOT IN (SELECT pid FROM pg_stat_progress_create_index WHERE command LIKE '% CONCURRENTLY')
          AND pg_backend_pid() <> ALL (pg_blocking_pids(pid))
        ORDER BY query_start LIMIT 1;
        EXIT WHEN NOT FOUND;
        IF clock_timestamp() > running.query_start + interval '1 second' THEN
            RAISE lock_not_available USING MESSAGE = format('the DDL statement of backend %s must end first', running.pid);
        END IF;
        PERFORM pg_sleep(0.005);
    END LOOP;
    PERFORM set_config('lagproof.existing_relations', ARRAY(SELECT oid FROM pg_class WHERE relnamespace = 'lagproof'::regnamespace)::text, true);
    PERFORM set_config('lagproof.existing_functions',
        ARRAY(SELECT concat(oid, ' ', xmin) FROM pg_proc WHERE pronamespace = 'lagproof'::regnamespace AND proname = ANY ({{own_names}}))::text, true);
    PERFORM set_config('lagproof.had_event_triggers', '', true);
    FOR trigger_name IN
        SELECT evtname FROM pg_event_trigger JOIN pg_proc ON pg_proc.oid = evtfoid WHERE pronamespace = 'lagproof'::regnamespace
    LOOP
        EXECUTE format('DROP EVENT TRIGGER %I', trigger_name);
        PERFORM set_config('lagproof.had_event_triggers', 'on', true);
    END LOOP;
END $block$;
