-- Drops the functions that this release does not define, and restores the event triggers of a copy that had them.
DO $upgrade$
DECLARE
    signature regprocedure;
BEGIN
    FOR signature IN
        SELECT oid FROM pg_proc
        WHERE pronamespace = 'lagproof'::regnamespace AND concat(oid, ' ', xmin) = ANY (current_setting('lagproof.existing_functions')::text[])
    LOOP
        EXECUTE format('DROP ROUTINE %s', signature);
    END LOOP;
    IF current_setting('lagproof.had_event_triggers') = 'on' THEN
        EXECUTE $triggers${{create_triggers}}$triggers$;
    END IF;
END $upgrade$;
