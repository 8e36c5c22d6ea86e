-- Activates lagproof.wait_for_upgrade on a copy that captures DDL. The upgrade drops the trigger.
DO $block$ BEGIN
    IF (SELECT bool_and(evtname <> '!lagproof_upgrade') FROM pg_event_trigger JOIN pg_proc ON pg_proc.oid = evtfoid
        WHERE pronamespace = 'lagproof'::regnamespace) THEN
        CREATE EVENT TRIGGER "!lagproof_upgrade" ON ddl_command_start EXECUTE FUNCTION lagproof.wait_for_upgrade();
        ALTER EVENT TRIGGER "!lagproof_upgrade" ENABLE ALWAYS;
    END IF;
END $block$;
