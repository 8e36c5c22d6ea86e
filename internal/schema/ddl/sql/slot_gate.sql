-- Keeps DDL from committing on the primary while the log has no valid slot. The replicas would have to replay such a statement on
-- rows that lack the writes of the gap. PostgreSQL can also decode later rows with the table's former definition if the statement
-- commits while it creates the slot.

-- Reports whether the database is an open primary whose log has begun or is about to, and has no slot that will deliver a commit.
CREATE OR REPLACE FUNCTION lagproof.lacks_log_slot()
RETURNS boolean LANGUAGE plpgsql AS $function$
DECLARE
    -- NULL if there is no slot.
    is_valid boolean := (
        SELECT bool_or(confirmed_flush_lsn IS NOT NULL AND wal_status IS DISTINCT FROM 'lost') FROM pg_replication_slots
        WHERE starts_with(slot_name, 'lagproof_log_') AND database = current_database() AND NOT temporary);
BEGIN
    IF is_valid THEN
        RETURN false;
    END IF;
    RETURN (is_valid IS NOT NULL OR EXISTS (SELECT FROM lagproof.log_anchor)) AND EXISTS (SELECT FROM lagproof.fence WHERE mode = 'open')
        AND EXISTS (SELECT FROM pg_publication WHERE pubname ~ '{{publication_pattern}}');
END $function$;

CREATE OR REPLACE FUNCTION lagproof.require_log_slot(command_tag text)
RETURNS void LANGUAGE plpgsql AS $function$
BEGIN
    IF lagproof.lacks_log_slot() THEN
        RAISE object_not_in_prerequisite_state USING
            MESSAGE = format('lagproof cannot replicate this %s now: the change log has no valid replication slot; retry the transaction', command_tag),
            DETAIL = 'A log store creates the slot once every open write transaction has ended.',
            HINT = 'See lagproof status. If this transaction writes more WAL than max_slot_wal_keep_size, raise that setting first.';
    END IF;
END $function$;

-- Reports whether a statement may concern only objects that no replica gets. Before it runs, only its text can show that.
CREATE OR REPLACE FUNCTION lagproof.may_be_local_statement(command_tag text, sql_text text)
RETURNS boolean LANGUAGE sql AS $function$
    SELECT command_tag ~ ' (PUBLICATION|SUBSCRIPTION)$' OR sql_text ~* '\m(TEMP|TEMPORARY|pg_temp|lagproof|repack)\M'
        OR coalesce(bool_or(relnamespace = pg_my_temp_schema()), false)
        OR command_tag = 'DROP TABLE' AND count(*) FILTER (WHERE relpersistence <> 't') = 0
    FROM pg_class WHERE lagproof.mentions_column(sql_text, relname)
$function$;

-- Waits up to 15 s for the slot. Its creation waits for every transaction with an ID, so such a transaction does not wait.
-- This function only saves the statement a failure or its work; capture_ddl and check_slot_at_commit enforce the rule.
CREATE OR REPLACE FUNCTION lagproof.wait_for_log_slot(command_tag text, sql_text text)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $function$
BEGIN
    IF NOT lagproof.lacks_log_slot() THEN
        RETURN;
    ELSIF lagproof.add_suppression_depth(0) > 0 OR lagproof.is_uncaptured_statement(command_tag)
        OR lagproof.may_be_local_statement(command_tag, sql_text) THEN
        RETURN;
    END IF;
    DECLARE
        deadline timestamptz := clock_timestamp() + interval '15s';
    BEGIN
        -- The iteration count bounds the wait if the clock is set back.
        FOR iteration IN 1..750 LOOP
            EXIT WHEN pg_current_xact_id_if_assigned() IS NOT NULL OR clock_timestamp() >= deadline OR NOT lagproof.lacks_log_slot();
            PERFORM pg_sleep(0.02);
        END LOOP;
    END;
    -- These statements can delay the slot for hours, or commit their first steps. Another may turn out to change nothing.
    PERFORM lagproof.require_log_slot(command_tag)
    WHERE command_tag ~ '^(ALTER TABLE|(CREATE|DROP) INDEX|CREATE TABLE AS|SELECT INTO|(CREATE|REFRESH) MATERIALIZED VIEW)$';
END $function$;

-- Runs under the caller's search_path, whose first schema receives a new object; every name is therefore qualified.
CREATE OR REPLACE FUNCTION lagproof.check_slot_at_start()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $function$
DECLARE
    call_stack pg_catalog.text;
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    PERFORM lagproof.wait_for_log_slot(tg_tag, pg_catalog.concat_ws(' ', pg_catalog.current_query(),
        pg_catalog.split_part(pg_catalog.current_setting('search_path'), ',', 1),
        -- The first line is this function's.
        pg_catalog.regexp_replace(call_stack, E'^[^\n]*', '')));
END $function$;

-- Runs at COMMIT or PREPARE TRANSACTION for each captured statement, unless SET CONSTRAINTS has run it earlier.
CREATE OR REPLACE FUNCTION lagproof.check_slot_at_commit()
RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    PERFORM lagproof.require_log_slot(NEW.payload ->> 'tag');
    RETURN NULL;
END $function$;

DO $block$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = 'lagproof.ddl_history'::pg_catalog.regclass AND tgname = 'check_slot') THEN
        CREATE CONSTRAINT TRIGGER check_slot AFTER INSERT ON lagproof.ddl_history
        INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION lagproof.check_slot_at_commit();
        ALTER TABLE lagproof.ddl_history ENABLE ALWAYS TRIGGER check_slot;
    END IF;
END $block$;
