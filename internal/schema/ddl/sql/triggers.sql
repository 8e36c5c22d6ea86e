-- Creates the event triggers. Triggers of one event fire in name order. A statement must be captured before
-- the DDL and the rows that the application's triggers add to it, and its dropped objects saved after theirs, hence
-- the prefixes. ENABLE ALWAYS makes the triggers fire under session_replication_role = replica too.
DO $block$
DECLARE
    definition record;
BEGIN
    FOR definition IN SELECT * FROM (VALUES
        ('lagproof_extension', $$ddl_command_start WHEN TAG IN ('CREATE EXTENSION', 'ALTER EXTENSION')$$, 'enter_extension_script'),
        ('lagproof_drop_index', $$ddl_command_start WHEN TAG IN ('DROP INDEX')$$, 'protect_identity_index'),
        -- Only the removal of schema lagproof drops these eight.
        ('lagproof_gateway_leases', $$ddl_command_end WHEN TAG IN ('CREATE TRIGGER', 'CREATE SCHEMA', 'CREATE FUNCTION', 'CREATE PROCEDURE')$$,
            'wait_for_gateway_leases'),
        ('!lagproof_ddl_0_slot', 'ddl_command_start', 'check_slot_at_start'),
        ('lagproof_restored_trigger', $$ddl_command_start WHEN TAG IN ('CREATE TRIGGER')$$, 'drop_restored_trigger'),
        ('lagproof_identity', $$ddl_command_start WHEN TAG IN ('ALTER TABLE')$$, 'release_identity_indexes'),
        ('lagproof_unlogged', $$ddl_command_start WHEN TAG IN ('ALTER TABLE')$$, 'allow_set_unlogged'),
        ('!lagproof_ddl_0_unlogged', $$ddl_command_end WHEN TAG IN ('ALTER TABLE')$$, 'allow_set_unlogged'),
        ('lagproof_view_query', $$ddl_command_start WHEN TAG IN ('CREATE MATERIALIZED VIEW', 'REFRESH MATERIALIZED VIEW')$$, 'prepare_view_query'),
        ('lagproof_removal', $$ddl_command_start WHEN TAG IN ('DROP SCHEMA')$$, 'release_before_removal'),
        ('lagproof_rewrite', 'table_rewrite', 'save_rewritten_table'),
        ('~lagproof_drop', 'sql_drop', 'save_dropped_objects'),
        ('!lagproof_ddl_1_session', 'ddl_command_end', 'save_ddl_session'),
        ('!lagproof_ddl_2_capture', 'ddl_command_end', 'capture_ddl')
    ) AS definitions (trigger_name, event_clause, function_name) LOOP
        IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = definition.trigger_name) THEN
            EXECUTE format('CREATE EVENT TRIGGER %I ON %s EXECUTE FUNCTION lagproof.%I()',
                definition.trigger_name, definition.event_clause, definition.function_name);
        END IF;
        EXECUTE format('ALTER EVENT TRIGGER %I ENABLE ALWAYS', definition.trigger_name);
    END LOOP;
    -- find_nested_statement reads the English form of PG_CONTEXT.
    IF has_parameter_privilege('lc_messages', 'SET') THEN
        ALTER FUNCTION lagproof.capture_ddl() SET lc_messages = 'C';
    END IF;
END $block$;
