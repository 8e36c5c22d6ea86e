
-- The trigger function lagproof.enforce_fence has two definitions. The default one calls admit_write, which reads the
-- fence's sequences and holds the lock for which a close waits. The shortcut has the state of an open fence as constants,
-- and admits the common writes without either. It refuses no write itself, so removing it is always safe. A fence stops
-- being open in these steps (journal/decisions/fence-shortcut.md; package cutover/protocol has their model):
--   1. disable_shortcut commits. A backend sees that at the latest when it next locks a table.
--   2. drain_shortcut_writers waits for the transactions that had already locked one.
--   3. set_fence takes the lock of admit_write.
-- The function's comment holds the shortcut's constants. They change only under the lock of the row of lagproof.fence.

-- read_planned_setting returns the value that a setting had when the calling expression was planned.
CREATE OR REPLACE FUNCTION lagproof.read_planned_setting(setting_name text)
RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN pg_catalog.current_setting(setting_name, true);
END $$;

-- allows_shortcut is evaluated once for each plan. It is false in another run of the server, and for a session whose
-- commits need a deferred check.
CREATE OR REPLACE FUNCTION lagproof.allows_shortcut(run_id bigint)
RETURNS boolean LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS $$
BEGIN
    RETURN run_id OPERATOR(pg_catalog.=) lagproof.get_run_id() AND lagproof.can_terminate_session() AND NOT lagproof.needs_commit_guard();
END $$;

-- get_process_group divides the backends into 256 groups. It is evaluated once for each plan.
CREATE OR REPLACE FUNCTION lagproof.get_process_group(process_id integer DEFAULT NULL)
RETURNS integer LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN coalesce(process_id, pg_catalog.pg_backend_pid()) OPERATOR(pg_catalog.%) 256;
END $$;

-- admit_by_shortcut is the shortcut for any settings. It admits a write without an epoch if its transaction began after
-- open_time, which is NULL if that write must be recorded. It returns NULL.
CREATE OR REPLACE FUNCTION lagproof.admit_by_shortcut(epoch text, open_time timestamptz)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF (CASE WHEN pg_catalog.current_setting('lagproof.epoch', true) OPERATOR(pg_catalog.<>) ''
        THEN pg_catalog.current_setting('lagproof.epoch') OPERATOR(pg_catalog.=) epoch ELSE pg_catalog.now() OPERATOR(pg_catalog.>) open_time END
        AND (pg_catalog.current_setting('lagproof.agent', true) OPERATOR(pg_catalog.=) 'on') IS NOT TRUE) IS NOT TRUE
    THEN
        RETURN lagproof.admit_write();
    END IF;
    RETURN coalesce(
        CASE WHEN lagproof.skips_standby() AND pg_catalog.set_config('synchronous_commit', 'on', true) IS NULL THEN false END,
        CASE WHEN lagproof.needs_write_report() THEN lagproof.report_write() END);
END $$;

-- build_shortcut_body returns the trigger's body for the constants in shortcut. PostgreSQL initializes an expression in
-- each transaction, at about half a microsecond for each call, so the planner reduces this one to the tests that the session
-- needed at its first write. The body runs as the client and under its search_path, so every name is qualified.
-- A session plans each expression of a trigger function once for each table, and visits all its plans at every
-- catalog invalidation, so there must be only one (journal/measurements/source-cost.md).
CREATE OR REPLACE FUNCTION lagproof.build_shortcut_body(shortcut jsonb)
RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
    SELECT format($body$
BEGIN
    RETURN CASE WHEN NOT lagproof.allows_shortcut(%1$L) THEN lagproof.admit_write()
    WHEN CASE WHEN lagproof.read_planned_setting('lagproof.epoch') IS NULL
            THEN lagproof.get_process_group() OPERATOR(pg_catalog.<>) %3$L AND pg_catalog.current_setting('lagproof.epoch', true) IS NULL
                AND (%5$L OR pg_catalog.now() OPERATOR(pg_catalog.>) %4$L)
            ELSE pg_catalog.current_setting('lagproof.epoch') OPERATOR(pg_catalog.=) %2$L END
        AND CASE WHEN lagproof.read_planned_setting('synchronous_commit') OPERATOR(pg_catalog.=) ANY ('{off,local}')
            THEN pg_catalog.current_setting('synchronous_standby_names') OPERATOR(pg_catalog.=) ''
            ELSE pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) lagproof.read_planned_setting('synchronous_commit') END
        AND (lagproof.read_planned_setting('lagproof.reports_writes') IS NULL OR lagproof.is_evident_write()) THEN NULL
    ELSE lagproof.admit_by_shortcut(%2$L, CASE WHEN lagproof.get_process_group() OPERATOR(pg_catalog.<>) %3$L THEN %4$L::pg_catalog.timestamptz END) END;
END $body$,
        shortcut ->> 'run_id', shortcut ->> 'epoch', shortcut ->> 'recording_group',
        to_json('epoch'::timestamptz + (shortcut ->> 'open_time' || ' microseconds')::interval) #>> '{}', shortcut ->> 'open_time' = '0')
$function$;

-- get_shortcut returns the shortcut's constants, or NULL if the trigger has its default definition.
CREATE OR REPLACE FUNCTION lagproof.get_shortcut()
RETURNS jsonb LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT obj_description(to_regproc('lagproof.enforce_fence'), 'pg_proc')::jsonb
$$;

-- define_trigger_function installs shortcut, or the default definition if it is NULL.
CREATE OR REPLACE FUNCTION lagproof.define_trigger_function(shortcut jsonb)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- The sessions outside the recording group may have written without an epoch until now.
    PERFORM setval('lagproof.unstamped_write',
        (date_part('epoch', clock_timestamp())::bigint << 32) | (pg_sequence_last_value('lagproof.unstamped_write') & 2147483647))
    WHERE (lagproof.get_shortcut() ->> 'recording_group' IS NOT NULL) AND (lagproof.get_shortcut() ->> 'run_id')::bigint = lagproof.get_run_id();
    EXECUTE format('CREATE OR REPLACE FUNCTION lagproof.enforce_fence() RETURNS trigger LANGUAGE plpgsql STABLE %s AS %L',
        CASE WHEN shortcut IS NULL THEN 'SECURITY DEFINER' END,
        CASE WHEN shortcut IS NULL THEN 'BEGIN RETURN lagproof.admit_write(); END' ELSE lagproof.build_shortcut_body(shortcut) END);
    EXECUTE format('COMMENT ON FUNCTION lagproof.enforce_fence IS %L', shortcut);
END $$;

-- choose_recording_group returns the group of backends whose writes without an epoch go through admit_write, which
-- records them, or NULL if those of all backends do. One group suffices while it records a write in every second.
CREATE OR REPLACE FUNCTION lagproof.choose_recording_group(current_group integer)
RETURNS integer LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(current_group, CASE WHEN sample & 2147483648 <> 0 THEN lagproof.get_process_group((sample & 2147483647)::integer) END)
    FROM pg_sequence_last_value('lagproof.unstamped_write') AS sample
    WHERE date_part('epoch', clock_timestamp())::bigint - (sample >> 32) BETWEEN 0 AND 1
$$;

-- compute_shortcut returns the constants of the shortcut that the fence allows now, or NULL.
CREATE OR REPLACE FUNCTION lagproof.compute_shortcut()
RETURNS jsonb LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT jsonb_build_object('run_id', lagproof.get_run_id(), 'epoch', epoch, 'open_time', pg_sequence_last_value('lagproof.open_time'),
        'recording_group', lagproof.choose_recording_group((lagproof.get_shortcut() ->> 'recording_group')::integer),
        -- These only make the sessions evaluate allows_shortcut again when its result may have changed.
        'guards_direct_commits', lagproof.guards_direct_commits(),
        'unsignalable_roles', (SELECT sum(hashoid(oid)) FROM pg_roles WHERE rolcanlogin AND NOT lagproof.can_terminate_role(oid)))
    FROM lagproof.fence
    WHERE CASE WHEN mode = 'open' THEN pg_sequence_last_value('lagproof.accepted_epoch') = epoch END
        AND pg_sequence_last_value('lagproof.revoked_epoch') IS DISTINCT FROM epoch
        AND pg_sequence_last_value('lagproof.confirmed_run') = lagproof.get_run_id() AND lagproof.has_open_time()
        -- Unlike the default definition, the shortcut calls functions as the client.
        AND has_schema_privilege('public', 'lagproof', 'USAGE') AND has_function_privilege('public', 'lagproof.admit_write()', 'EXECUTE')
$$;

-- refresh_shortcut installs the shortcut that the fence allows, or removes it. It writes only a change, and skips a fence
-- in transition. It needs READ COMMITTED.
CREATE OR REPLACE FUNCTION lagproof.refresh_shortcut(guards_direct_commits boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF lagproof.compute_shortcut() IS NOT DISTINCT FROM lagproof.get_shortcut() AND guards_direct_commits = lagproof.guards_direct_commits() THEN
        RETURN;
    END IF;
    PERFORM FROM lagproof.fence FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        SET LOCAL synchronous_commit = local;
        PERFORM lagproof.define_commit_guard(guards_direct_commits) WHERE guards_direct_commits <> lagproof.guards_direct_commits();
        PERFORM lagproof.define_trigger_function(lagproof.compute_shortcut());
    END IF;
END $$;

-- disable_shortcut needs a transaction of its own. That commit waits for no disk: whatever depends on it follows it in
-- the WAL, and a shortcut is void on a promoted standby.
CREATE OR REPLACE FUNCTION lagproof.disable_shortcut()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SET LOCAL synchronous_commit = off;
    PERFORM FROM lagproof.fence FOR UPDATE;
    PERFORM lagproof.define_trigger_function(NULL) WHERE lagproof.get_shortcut() IS NOT NULL;
END $$;

-- require_no_shortcut raises SQLSTATE LP002 unless every backend that locks a table from now on runs the default definition.
-- The caller has locked the row of lagproof.fence.
CREATE OR REPLACE FUNCTION lagproof.require_no_shortcut()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF lagproof.get_shortcut() IS NOT NULL THEN
        RAISE USING ERRCODE = 'LP002', MESSAGE = 'the trigger of the fence has a shortcut',
            HINT = 'Run SELECT lagproof.disable_shortcut() in a transaction of its own first.';
    END IF;
    -- A commit is visible before its invalidation messages are sent, but holds the lock of this statement until then.
    COMMENT ON FUNCTION lagproof.enforce_fence IS NULL;
END $$;

-- list_shortcut_writers returns the other transactions that can write a fenced table without holding the lock of
-- admit_write. A prepared one keeps its virtual ID and has no pid. One that still waits for its table will see the new definition.
CREATE OR REPLACE FUNCTION lagproof.list_shortcut_writers()
RETURNS TABLE (virtualtransaction text, pid integer) LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    WITH writer AS MATERIALIZED (
        SELECT virtualtransaction, max(pid) AS pid, array_agg(relation) AS relation_oids FROM pg_locks
        WHERE locktype = 'relation' AND granted AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
            AND pid IS DISTINCT FROM pg_backend_pid() AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        GROUP BY virtualtransaction HAVING NOT bool_or(relation = 'lagproof.accepted_epoch'::regclass))
    SELECT virtualtransaction, pid FROM writer
    WHERE EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (relation_oids) AND tgfoid = to_regproc('lagproof.enforce_fence') OFFSET 0)
$$;

-- drain_shortcut_writers waits for the transactions that may have used the shortcut, and delays no other. The wait counts
-- against the transaction's lock_timeout.
CREATE OR REPLACE FUNCTION lagproof.drain_shortcut_writers()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    lock_timeout interval := nullif(current_setting('lock_timeout'), '0');
    start_time timestamptz := clock_timestamp();
    transaction_ids text[] := ARRAY(SELECT virtualtransaction FROM lagproof.list_shortcut_writers());
    process_ids integer[];
BEGIN
    WHILE transaction_ids <> '{}' LOOP
        -- Each read of pg_locks visits every backend, so a long wait polls less often.
        PERFORM pg_sleep(least(0.001 + date_part('epoch', clock_timestamp() - start_time) / 10, 0.02));
        SELECT array_agg(virtualtransaction), array_agg(coalesce(pid, 0)) INTO transaction_ids, process_ids
        FROM lagproof.list_shortcut_writers() WHERE virtualtransaction = ANY (transaction_ids);
        IF transaction_ids IS NOT NULL AND clock_timestamp() >= start_time + lock_timeout THEN
            RAISE lock_not_available USING MESSAGE = format(
                'lock timeout: the transactions of the backends %s (0 is a prepared transaction) have locked a table for writing', process_ids);
        END IF;
    END LOOP;
    PERFORM set_config('lock_timeout', greatest(round(date_part('epoch', start_time + lock_timeout - clock_timestamp()) * 1000), 1)::text, true)
    WHERE lock_timeout IS NOT NULL;
END $$;
REVOKE ALL ON FUNCTION lagproof.define_trigger_function, lagproof.refresh_shortcut, lagproof.disable_shortcut,
    lagproof.require_no_shortcut, lagproof.drain_shortcut_writers FROM PUBLIC;
GRANT EXECUTE ON FUNCTION lagproof.read_planned_setting, lagproof.allows_shortcut, lagproof.get_process_group, lagproof.admit_write,
    lagproof.admit_by_shortcut, lagproof.skips_standby, lagproof.is_evident_write, lagproof.needs_write_report, lagproof.report_write TO PUBLIC;
