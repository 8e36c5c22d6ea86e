-- lock_closed_fence raises an error unless the fence is closed for expected_attempt.
CREATE OR REPLACE FUNCTION lagproof.lock_closed_fence(expected_attempt bigint)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM FROM lagproof.fence WHERE mode = 'closed' AND attempt = expected_attempt FOR SHARE;
    IF NOT FOUND THEN
        RAISE 'the fence is not closed for attempt %', expected_attempt;
    END IF;
END $$;

-- lock_sequences takes the exclusive lock of each sequence, which LOCK TABLE refuses. Naming the present owner writes
-- nothing. lagproof's event triggers would take five times as long, so the transaction that is_first runs without them. Only one can.
CREATE OR REPLACE FUNCTION lagproof.lock_sequences(relation_oids oid[], is_first boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    trigger_names name[] := ARRAY(
        SELECT evtname FROM pg_event_trigger JOIN pg_proc ON pg_proc.oid = evtfoid
        WHERE is_first AND pronamespace = 'lagproof'::regnamespace AND evtenabled = 'A' AND evttags IS NULL AND evtevent LIKE 'ddl%'
            AND pg_has_role(evtowner, 'USAGE'));
    trigger_name name;
    statement text;
BEGIN
    -- A replayed statement shares this lock, so it waits before it locks a row of lagproof.stopped_sequence.
    PERFORM pg_advisory_xact_lock('pg_class'::regclass::integer, 'lagproof.stopped_sequence'::regclass::integer) WHERE is_first;
    FOREACH trigger_name IN ARRAY trigger_names LOOP
        EXECUTE format('ALTER EVENT TRIGGER %I DISABLE', trigger_name);
    END LOOP;
    FOR statement IN SELECT format('ALTER SEQUENCE %s OWNER TO %s', oid::regclass, relowner::regrole) FROM pg_class WHERE oid = ANY (relation_oids) LOOP
        EXECUTE statement;
    END LOOP;
    FOREACH trigger_name IN ARRAY trigger_names LOOP
        EXECUTE format('ALTER EVENT TRIGGER %I ENABLE ALWAYS', trigger_name);
    END LOOP;
EXCEPTION WHEN lock_not_available THEN
    RAISE lock_not_available USING MESSAGE = coalesce(
        (SELECT format('the open transaction of backend %s has used sequence %s', coalesce(pid, 0), relation::regclass) FROM pg_locks
            WHERE relation = ANY (relation_oids) AND granted AND pid IS DISTINCT FROM pg_backend_pid()
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) LIMIT 1),
        'an open transaction has used a sequence');
END $$;

-- save_locked_sequences records the states of sequences that another session has locked and is about to exhaust.
CREATE OR REPLACE FUNCTION lagproof.save_locked_sequences(attempt bigint, relation_oids oid[], last_values bigint[], called_flags boolean[])
RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT set_config('synchronous_commit', 'off', true), lagproof.lock_closed_fence(attempt);
    INSERT INTO lagproof.stopped_sequence
    SELECT relation, seqstart, seqmin, seqmax, false, last_value, is_called, false
    FROM unnest(relation_oids, last_values, called_flags) AS state (relation, last_value, is_called) JOIN pg_sequence ON seqrelid = relation
    WHERE seqrelid = ANY (relation_oids)
$$;

-- restore_locked_sequences undoes that when the source reopens. It leaves a sequence that was not exhausted as it is.
CREATE OR REPLACE FUNCTION lagproof.restore_locked_sequences()
RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH deleted AS (DELETE FROM lagproof.stopped_sequence WHERE NOT is_narrowed RETURNING *)
    SELECT count(CASE WHEN pg_sequence_last_value(seqrelid) = CASE WHEN seqincrement > 0 THEN max_value ELSE min_value END
        THEN setval(seqrelid, last_value, is_called) END)
    FROM deleted JOIN pg_sequence ON seqrelid = relation
$$;
REVOKE ALL ON FUNCTION lagproof.lock_closed_fence, lagproof.lock_sequences, lagproof.save_locked_sequences,
    lagproof.restore_locked_sequences FROM PUBLIC;
