-- Remembers what exists before an upgrade, and drops the event triggers until upgrade_end.sql.
DO $block$
DECLARE
    trigger_name name;
BEGIN
    -- A statement that is rewriting a table has run some of the old event triggers, and would run the rest of the new ones.
    IF EXISTS (
        SELECT FROM pg_locks JOIN pg_class ON pg_class.oid = relation JOIN pg_stat_activity USING (pid)
        WHERE mode = 'AccessExclusiveLock' AND relpersistence <> 't' AND state = 'active' AND datid = database
          AND datname = current_database() AND pid <> pg_backend_pid()
    ) THEN
        RAISE lock_not_available USING MESSAGE = 'a DDL statement of the application is running';
    END IF;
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
