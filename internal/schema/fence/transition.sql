-- set_fence replaces the row of lagproof.fence. A change of mode also updates the sequence, the log
-- and lagproof.position in the same transaction. Its callers decide whether the change is allowed.
-- A replica that opens refuses clients until publish_epoch runs.
CREATE OR REPLACE FUNCTION lagproof.set_fence(updated lagproof.fence)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    previous_mode text := (SELECT mode FROM lagproof.fence);
    admitted_writers boolean := previous_mode IN ('open', 'held');
    marker_kind text;
BEGIN
    UPDATE lagproof.fence SET mode = updated.mode, epoch = updated.epoch, attempt = updated.attempt,
        phase = updated.phase, final_position = updated.final_position, generation = updated.generation;
    IF admitted_writers AND updated.mode <> 'open' THEN
        PERFORM lagproof.require_no_shortcut();
    END IF;
    IF updated.mode = previous_mode THEN
        PERFORM lagproof.mark_consumer_slots(updated), lagproof.set_read_only(false) WHERE updated.phase = 'ready';
        RETURN;
    END IF;

    -- RESTART waits for every transaction that has written, queues new writers until commit, and
    -- assigns new storage, which makes setval transactional. The value 0 admits this session's marker.
    -- Any other transition waits for no client, and get_fence_mode keeps the previous mode if it is rolled back.
    IF admitted_writers THEN
        PERFORM lagproof.drain_shortcut_writers();
        ALTER SEQUENCE lagproof.accepted_epoch RESTART;
    END IF;
    PERFORM setval('lagproof.accepted_epoch', 0);
    PERFORM lagproof.mark_consumer_slots(updated) WHERE updated.mode <> 'open';
    PERFORM lagproof.define_fence_mode(updated.mode) WHERE updated.mode <> 'closed';
    PERFORM lagproof.fence_large_objects(updated.mode);

    IF updated.mode = 'open' THEN
        PERFORM lagproof.restore_locked_sequences() WHERE previous_mode = 'closed';
        PERFORM lagproof.start_widened_sequences();
        PERFORM lagproof.resume_sequences();
    END IF;
    -- Writes without an epoch wait for publish_epoch, except after an abort, which leaves the rows as they were.
    IF updated.mode = 'open' AND previous_mode <> 'closed' THEN
        PERFORM setval('lagproof.open_time', 0, false), setval('lagproof.unstamped_window', 0, false);
        PERFORM lagproof.record_confirmed_run() WHERE previous_mode = 'replica';
    END IF;

    IF updated.mode = 'closed' THEN
        marker_kind := 'final';
    ELSIF updated.mode = 'replica' THEN
        -- The rows of a superseded primary stop being a prefix of the log at this commit.
        IF updated.phase <> 'committed' THEN
            PERFORM lagproof.invalidate_reads();
        END IF;
        -- A superseded primary has no known position: generation 0 makes the log demand a resync.
        -- The decision can arrive at any time, so the copy's staleness is unknown until it applies a transaction.
        UPDATE lagproof.position SET
            state = CASE updated.phase WHEN 'committed' THEN 'streaming' ELSE 'resync_required' END,
            position = CASE updated.phase WHEN 'committed' THEN updated.final_position END,
            previous_position = applied_position, applied_position = updated.final_position,
            generation = updated.generation, epoch = updated.epoch, is_checkpoint = false, commit_time = NULL;
    ELSIF previous_mode = 'closed' THEN
        marker_kind := 'abort';
    ELSIF previous_mode = 'replica' THEN
        marker_kind := 'epoch_start';
        -- A resync that began after phase 'ready' has changed no row, because the source stayed closed.
        -- Only a promotion names a later generation, whose start equals the position at which the copy became ready.
        UPDATE lagproof.position SET
            state = 'primary', position = NULL, previous_position = applied_position, applied_position = updated.final_position,
            generation = updated.generation, epoch = updated.epoch, is_checkpoint = false
        WHERE (state = 'streaming' AND applied_position = updated.final_position AND generation = updated.generation)
            OR state = 'resync_required' OR (state = 'streaming' AND generation < updated.generation);
        IF NOT FOUND THEN
            RAISE 'this copy is not streaming at final position % of generation %', updated.final_position, updated.generation;
        END IF;
    END IF;

    IF marker_kind IS NOT NULL THEN
        PERFORM lagproof.emit_marker(format('cutover-%s-%s', updated.attempt, marker_kind), marker_kind, json_build_object(
            'attempt', updated.attempt, 'epoch', updated.epoch, 'generation', updated.generation, 'final_position', updated.final_position)::text);
    END IF;
    IF updated.mode = 'closed' THEN
        PERFORM setval('lagproof.accepted_epoch', -1), lagproof.define_fence_mode('closed');
    ELSIF updated.mode = 'open' AND previous_mode <> 'replica' THEN
        PERFORM setval('lagproof.accepted_epoch', updated.epoch);
    END IF;
END $$;

-- has_open_time reports whether the time of the opening is recorded, and is not ahead of the clock.
CREATE OR REPLACE FUNCTION lagproof.has_open_time()
RETURNS boolean LANGUAGE sql
RETURN (pg_catalog.pg_sequence_last_value('lagproof.open_time')
    OPERATOR(pg_catalog.<=) lagproof.convert_to_microseconds(pg_catalog.clock_timestamp())) IS TRUE;

-- publish_epoch makes a fence whose row is open accept its epoch, and later transactions without one. setval takes
-- effect before this transaction waits for the disk or the standby. Every client's commit follows the row's commit in
-- the WAL, so no acknowledged write survives without it.
CREATE OR REPLACE FUNCTION lagproof.publish_epoch()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    open_epoch bigint := (SELECT epoch FROM lagproof.fence WHERE mode = 'open');
BEGIN
    IF open_epoch IS NULL THEN
        RETURN;
    END IF;
    -- Another value is the result of a setval by a member of pg_write_all_data.
    IF lagproof.has_open_time() AND pg_sequence_last_value('lagproof.accepted_epoch') = open_epoch THEN
        RETURN;
    END IF;
    SET LOCAL synchronous_commit = on;
    SELECT epoch INTO open_epoch FROM lagproof.fence WHERE mode = 'open' FOR UPDATE;
    IF NOT FOUND OR pg_sequence_last_value('lagproof.revoked_epoch') = open_epoch THEN
        RETURN;
    END IF;
    PERFORM setval('lagproof.accepted_epoch', open_epoch);
    -- If the clock was set back, a transaction that began on the replica has a later timestamp. Once none has, a later
    -- call lowers the time.
    IF NOT lagproof.has_open_time() THEN
        PERFORM pg_stat_clear_snapshot();
        PERFORM setval('lagproof.open_time', lagproof.convert_to_microseconds(greatest(clock_timestamp(), max(pg_stat_get_backend_xact_start(id)))))
        FROM pg_stat_get_backend_idset() AS id
        WHERE pg_stat_get_backend_dbid(id) = (SELECT oid FROM pg_database WHERE datname = current_database());
    END IF;
END $$;

-- force_decision lets the operator end an attempt on this copy while no node runs; see docs/cutover.md.
-- As in the nodes' sessions, the application's event triggers do not fire, because the fence would refuse their writes.
CREATE OR REPLACE FUNCTION lagproof.force_decision(attempt bigint, decision text)
RETURNS lagproof.fence LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    updated lagproof.fence;
BEGIN
    SELECT * INTO updated FROM lagproof.fence FOR UPDATE;
    IF updated.attempt = attempt AND decision = 'committed' AND updated.phase IN ('ready', 'voted') THEN
        updated.mode := CASE updated.phase WHEN 'ready' THEN 'open' ELSE 'replica' END;
        updated.epoch := updated.epoch + 1;
        updated.phase := 'committed';
    ELSIF updated.attempt = attempt AND decision = 'aborted' AND updated.phase IN ('ready', 'closed', 'voted') THEN
        updated.mode := CASE updated.phase WHEN 'ready' THEN 'replica' ELSE 'open' END;
        updated.phase := 'forced';
    ELSIF updated.attempt = attempt AND decision = 'committed' AND updated.phase = 'committed' AND updated.mode = 'open'
        AND pg_sequence_last_value('lagproof.accepted_epoch') = 0 THEN
        NULL; -- The node stopped between set_fence and publish_epoch.
    ELSE
        RAISE 'attempt % cannot be % here: this copy is in phase "%" of attempt %', attempt, decision, updated.phase, updated.attempt;
    END IF;
    PERFORM set_config('lagproof.agent', 'on', true);
    PERFORM set_config('session_replication_role', 'replica', true) WHERE has_parameter_privilege('session_replication_role', 'SET');
    PERFORM lagproof.set_fence(updated);
    PERFORM lagproof.publish_epoch();
    RETURN updated;
END $$;
REVOKE ALL ON FUNCTION lagproof.invalidate_reads, lagproof.set_fence, lagproof.publish_epoch, lagproof.force_decision FROM PUBLIC;
