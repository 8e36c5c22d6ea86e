-- A statement on a replica must see the true definition of each stopped sequence that it alters, copies or calls.
-- Only those are resumed. Their locks keep clients out until the commit, which stops them again.

-- Returns the stopped sequences that the transaction has used. The lock of nextval, setval and ALTER SEQUENCE belongs
-- to the top-level transaction, so it outlasts a failed statement. LIKE copies an identity under the table's lock alone.
CREATE OR REPLACE FUNCTION lagproof.list_used_sequences(can_copy_identity boolean)
RETURNS oid[] LANGUAGE plpgsql AS $function$
BEGIN
    RETURN ARRAY(SELECT relation FROM lagproof.stopped_sequence WHERE relation = ANY (ARRAY(
        SELECT used_oid FROM pg_locks, LATERAL (
            SELECT relation
            UNION ALL
            SELECT objid FROM pg_depend WHERE can_copy_identity AND mode = 'AccessShareLock'
                AND refclassid = 'pg_class'::regclass AND refobjid = relation AND classid = refclassid AND deptype = 'i') AS used (used_oid)
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode IN ('AccessShareLock', 'RowExclusiveLock'))));
END $function$;

-- Runs statement with payload as $1. If it has used a stopped sequence, it is rolled back and runs again with that one resumed.
CREATE OR REPLACE FUNCTION lagproof.execute_with_sequences(statement text, payload jsonb)
RETURNS void LANGUAGE plpgsql AS $function$
DECLARE
    narrows_all boolean;
    can_copy_identity boolean := payload ->> 'tag' IN ('CREATE TABLE', 'CREATE SCHEMA', 'CREATE EXTENSION', 'ALTER EXTENSION');
    -- Starting with the altered sequences spares a second rewrite of a table whose identity column changes its type.
    resumed_oids oid[] := ARRAY(
        SELECT to_regclass(sequence_name) FROM jsonb_to_recordset(payload -> 'sequences') AS altered (sequence_name text));
    used_oids oid[];
BEGIN
    -- This lock excludes stop_replica_sequences.
    PERFORM pg_advisory_xact_lock_shared('pg_class'::regclass::integer, 'lagproof.stopped_sequence'::regclass::integer);
    narrows_all := EXISTS (SELECT FROM lagproof.stopped_sequence WHERE is_narrowed AND NOT cycles);
    PERFORM lagproof.resume_sequences(resumed_oids) WHERE resumed_oids <> '{}';
    -- This copy's sequences are not advanced before a cutover, so their values can be outside the statement's new bounds.
    PERFORM setval(seqrelid, least(greatest(last_value, seqmin), seqmax))
    FROM jsonb_to_recordset(payload -> 'sequences') AS altered (sequence_name text, last_value bigint)
    JOIN pg_sequence ON seqrelid = to_regclass(sequence_name);
    LOOP
        used_oids := NULL;
        BEGIN
            EXECUTE statement USING payload;
            used_oids := lagproof.list_used_sequences(can_copy_identity);
            EXIT WHEN used_oids <@ resumed_oids;
            RAISE 'roll back the block';
        EXCEPTION WHEN OTHERS THEN
            used_oids := coalesce(used_oids, lagproof.list_used_sequences(can_copy_identity));
            -- An extension's script can copy an identity and exhaust the copy. The failure has released the table's lock.
            IF used_oids <@ resumed_oids AND can_copy_identity AND SQLSTATE = '2200H' THEN
                used_oids := ARRAY(SELECT relation FROM lagproof.stopped_sequence);
            END IF;
            IF used_oids <@ resumed_oids THEN
                RAISE;
            END IF;
        END;
        PERFORM lagproof.resume_sequences(used_oids);
        resumed_oids := resumed_oids || used_oids;
    END LOOP;
    INSERT INTO lagproof.pending_sequence_stop SELECT pg_current_xact_id(), narrows_all FROM lagproof.fence WHERE mode IN ('replica', 'closed')
    ON CONFLICT DO NOTHING;
END $function$;

-- Stops the sequences that the transaction has resumed or created. Its locks do not show which statement took them,
-- so after an earlier stop each later statement would resume these sequences again.
CREATE OR REPLACE FUNCTION lagproof.stop_locked_sequences()
RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $function$
DECLARE
    locked_oids oid[] := lagproof.list_locked_relations();
    replication_role text := current_setting('session_replication_role');
BEGIN
    PERFORM lagproof.set_replication_role('replica');
    DELETE FROM lagproof.pending_sequence_stop WHERE transaction_id = NEW.transaction_id;
    DELETE FROM lagproof.stopped_sequence WHERE relation = ANY (locked_oids) AND NOT EXISTS (SELECT FROM pg_sequence WHERE seqrelid = relation);
    PERFORM lagproof.add_suppression_depth(1), lagproof.stop_sequences(locked_oids, NEW.narrows_all), lagproof.add_suppression_depth(-1);
    PERFORM lagproof.set_replication_role(replication_role);
    RETURN NULL;
END $function$;
REVOKE ALL ON FUNCTION lagproof.stop_locked_sequences FROM PUBLIC;

DO $block$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'lagproof.pending_sequence_stop'::regclass) THEN
        CREATE CONSTRAINT TRIGGER stop_locked_sequences AFTER INSERT ON lagproof.pending_sequence_stop
        INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION lagproof.stop_locked_sequences();
        ALTER TABLE lagproof.pending_sequence_stop ENABLE ALWAYS TRIGGER stop_locked_sequences;
    END IF;
END $block$;

-- The emergency SQL of release 084bbd8 drops schema lagproof, and with it the definitions of the stopped sequences.
CREATE OR REPLACE FUNCTION lagproof.release_before_removal()
RETURNS event_trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
    IF current_query() ~* '^\s*DROP SCHEMA (IF EXISTS )?lagproof CASCADE' THEN
        PERFORM lagproof.release_sequences() WHERE EXISTS (SELECT FROM lagproof.stopped_sequence);
        PERFORM lagproof.release_large_objects();
    END IF;
END $function$;
