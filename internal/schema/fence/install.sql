CREATE OR REPLACE FUNCTION lagproof.convert_to_microseconds(moment timestamptz)
RETURNS bigint LANGUAGE sql STABLE RETURN (extract(epoch FROM moment) OPERATOR(pg_catalog.*) 1000000)::bigint;

-- skips_standby reports whether the session's commit would not wait for a configured synchronous standby.
CREATE OR REPLACE FUNCTION lagproof.skips_standby()
RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) ANY ('{off,local}')
    AND pg_catalog.current_setting('synchronous_standby_names') OPERATOR(pg_catalog.<>) '';

-- needs_standby_check reports whether a client's commit must wait for a configured synchronous standby.
CREATE OR REPLACE FUNCTION lagproof.needs_standby_check()
RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.current_setting('synchronous_standby_names') OPERATOR(pg_catalog.<>) ''
    AND (pg_catalog.current_setting('lagproof.agent', true) OPERATOR(pg_catalog.=) 'on') IS NOT TRUE;

-- define_commit_guard makes lagproof.guards_direct_commits() return is_enabled.
CREATE OR REPLACE FUNCTION lagproof.define_commit_guard(is_enabled boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION lagproof.guards_direct_commits() RETURNS boolean LANGUAGE sql STABLE RETURN %s', is_enabled::text);
END $$;
REVOKE ALL ON FUNCTION lagproof.define_commit_guard FROM PUBLIC;
DO $$ BEGIN
    PERFORM FROM lagproof.fence FOR UPDATE;
    IF pg_catalog.to_regproc('lagproof.guards_direct_commits') IS NULL THEN
        PERFORM lagproof.define_commit_guard(false);
    END IF;
    -- An upgrade drops each function that it has not defined again.
    PERFORM lagproof.define_commit_guard(lagproof.guards_direct_commits());
END $$;

-- needs_commit_guard reports whether the fence must notice that this session lowers synchronous_commit after its last write.
-- Every gateway defines lagproof.write_position at each login, and one that guards its own commits also lagproof.reports_writes.
CREATE OR REPLACE FUNCTION lagproof.needs_commit_guard()
RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.current_setting('lagproof.reports_writes', true) IS NULL
    AND (lagproof.guards_direct_commits() OR pg_catalog.current_setting('lagproof.write_position', true) IS NOT NULL);

-- check_epoch raises SQLSTATE 25006 unless the session may write.
CREATE OR REPLACE FUNCTION lagproof.check_epoch()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    accepted_epoch bigint := lagproof.get_accepted_epoch();
    stamp text := nullif(current_setting('lagproof.epoch', true), '');
    open_time bigint;
    write_time double precision;
    unix_time bigint;
    unstamped_window bigint;
BEGIN
    -- current_user is the role that installed the fence. session_user comes last, because it fails for a dropped role.
    IF accepted_epoch >= 0 AND (current_setting('lagproof.agent', true) = 'on') IS TRUE AND session_user = current_user THEN
        RETURN;
    END IF;
    -- A write to a closed fence would follow the final marker and never reach the new primary.
    IF accepted_epoch >= 0 AND stamp IS NULL AND current_setting('lagproof.bypass_fence', true) IN ('on', 'true') THEN
        IF (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
            PERFORM setval('lagproof.bypass_run', lagproof.get_run_id())
            WHERE pg_sequence_last_value('lagproof.bypass_run') IS DISTINCT FROM lagproof.get_run_id();
            RETURN;
        END IF;
    END IF;
    IF accepted_epoch > 0 AND coalesce(accepted_epoch::text = stamp, true) THEN
        PERFORM lagproof.wait_for_confirmation();
        accepted_epoch := lagproof.get_accepted_epoch();
    END IF;
    -- Nothing could detect the loss of a commit that the standby lacks. A direct client can have an epoch too.
    PERFORM set_config('synchronous_commit', 'on', true) WHERE lagproof.skips_standby();
    IF accepted_epoch > 0 AND stamp = accepted_epoch::text THEN
        RETURN;
    END IF;
    IF stamp IS NULL AND accepted_epoch > 0 THEN
        -- An older transaction may have read rows that this copy then lacked.
        open_time := pg_sequence_last_value('lagproof.open_time');
        IF lagproof.convert_to_microseconds(transaction_timestamp()) > open_time THEN
            write_time := date_part('epoch', clock_timestamp());
            unix_time := round(write_time);
            unstamped_window := (unix_time << 32) | round(open_time / 1e6)::bigint;
            IF pg_sequence_last_value('lagproof.unstamped_window') IS DISTINCT FROM unstamped_window THEN
                -- Bit 31 is set if the rounded second's first such write came in its first 10 ms, as it does at hundreds a second.
                PERFORM setval('lagproof.unstamped_write', (unix_time << 32) | ((write_time - unix_time < -0.49)::integer::bigint << 31) | pg_backend_pid()),
                    setval('lagproof.unstamped_window', unstamped_window);
            END IF;
            RETURN;
        END IF;
        RAISE read_only_sql_transaction USING
            MESSAGE = 'lagproof fence refused a write with no epoch: its transaction began before this database became the primary',
            HINT = 'Retry the transaction.';
    END IF;
    RAISE read_only_sql_transaction USING
        MESSAGE = format('lagproof fence refused a write with %s: %s', coalesce('epoch ' || stamp, 'no epoch'), CASE
            WHEN accepted_epoch > 0 THEN 'this primary accepts only epoch ' || accepted_epoch::text
            WHEN (SELECT mode FROM lagproof.fence) = 'held' THEN 'this primary lacks logged transactions; see lagproof status'
            WHEN accepted_epoch = 0 THEN 'this database is a replica'
            ELSE 'this database is closed for a cutover' END),
        HINT = 'Connect through a lagproof gateway, or to the current primary; lagproof status shows both.';
END $$;
REVOKE ALL ON FUNCTION lagproof.check_epoch FROM PUBLIC;

-- check_fence raises SQLSTATE 25006 unless the session may write. After a revocation, the transaction cannot commit.
CREATE OR REPLACE FUNCTION lagproof.check_fence()
RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    PERFORM lagproof.check_epoch();
    PERFORM lagproof.report_write() WHERE lagproof.needs_write_report();
    IF NOT lagproof.can_terminate_session() AND NOT pg_catalog.current_setting('transaction_read_only')::boolean THEN
        PERFORM lagproof.queue_commit_check();
    END IF;
END $$;

-- check_fence_in_plan is declared IMMUTABLE, so that a Bind message runs it. Its caller must not reuse the plan.
CREATE OR REPLACE FUNCTION lagproof.check_fence_in_plan()
RETURNS void LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS $$
BEGIN
    PERFORM lagproof.check_fence();
END $$;

-- admit_write decides each write statement that the trigger's shortcut does not admit. It is check_fence with cheaper tests
-- for the applier of a replica and for an open primary. Every name is qualified, because a SET clause would invalidate the
-- session's search path cache on each call. It returns NULL.
CREATE OR REPLACE FUNCTION lagproof.admit_write()
RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
BEGIN
    IF pg_catalog.current_setting('lagproof.agent', true) OPERATOR(pg_catalog.=) 'on' THEN
        IF (pg_catalog.pg_sequence_last_value('lagproof.accepted_epoch') OPERATOR(pg_catalog.=) 0)
            AND (lagproof.get_fence_mode() OPERATOR(pg_catalog.<>) 'closed') AND (session_user OPERATOR(pg_catalog.=) current_user) THEN
            RETURN NULL;
        END IF;
    END IF;
    RETURN coalesce(CASE WHEN CASE
        -- In byte order this excludes the empty string, 0 and negative numbers.
        WHEN pg_catalog.current_setting('lagproof.epoch', true) OPERATOR(pg_catalog.~>=~) '1' THEN
            pg_catalog.current_setting('lagproof.epoch') OPERATOR(pg_catalog.=)
                pg_catalog.pg_sequence_last_value('lagproof.accepted_epoch')::pg_catalog.text
        WHEN pg_catalog.current_setting('lagproof.epoch', true) OPERATOR(pg_catalog.<>) '' THEN false
        -- check_fence, which costs more than a one-row UPDATE, has already recorded an unstamped write in this second.
        -- The exclusive or then leaves the second in which the fence opened; in any other second it is at least 2^32.
        ELSE (pg_catalog.pg_sequence_last_value('lagproof.accepted_epoch') OPERATOR(pg_catalog.>) 0)
            AND (pg_catalog.pg_sequence_last_value('lagproof.unstamped_window') OPERATOR(pg_catalog.#)
                (pg_catalog.date_part('epoch', pg_catalog.clock_timestamp())::pg_catalog.int8 OPERATOR(pg_catalog.<<) 32))
                OPERATOR(pg_catalog.<) pg_catalog.date_part('epoch', pg_catalog.now())::pg_catalog.int8
    END AND pg_catalog.pg_sequence_last_value('lagproof.confirmed_run') OPERATOR(pg_catalog.=) lagproof.get_run_id()
        AND lagproof.get_fence_mode() OPERATOR(pg_catalog.=) 'open' AND NOT lagproof.skips_standby()
    THEN CASE WHEN NOT lagproof.can_terminate_session() THEN lagproof.queue_commit_check() END
    ELSE CASE WHEN lagproof.check_fence() IS NULL THEN NULL::boolean END END,
    CASE WHEN lagproof.needs_commit_guard() AND lagproof.needs_standby_check() THEN lagproof.queue_standby_check() END,
    CASE WHEN lagproof.needs_write_report() THEN lagproof.report_write() END);
END $$;

-- fence_table takes no lock on a table that is already fenced.
CREATE OR REPLACE FUNCTION lagproof.fence_table(table_oid regclass)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (
        SELECT FROM pg_trigger
        WHERE tgrelid = table_oid AND tgname = 'lagproof_fence' AND tgenabled = 'A' AND tgfoid = 'lagproof.enforce_fence'::regproc
    ) THEN
        EXECUTE format('CREATE OR REPLACE TRIGGER lagproof_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s '
            'FOR EACH STATEMENT EXECUTE FUNCTION lagproof.enforce_fence()', table_oid);
        EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER lagproof_fence', table_oid);
    END IF;
END $$;

-- wait_for_epoch returns true as soon as the fence is open at expected_epoch and has recorded the
-- decision of decided_attempt, after which no delayed close of that attempt has an effect. After
-- timeout_ms it returns whether the fence is open at expected_epoch. It needs READ COMMITTED.
CREATE OR REPLACE FUNCTION lagproof.wait_for_epoch(expected_epoch bigint, timeout_ms bigint, decided_attempt bigint DEFAULT 0)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    FOR elapsed_ms IN 0..timeout_ms LOOP
        -- Reading the sequence would wait for a close in progress, so timeout_ms = 0 reads only the row.
        IF (SELECT mode = 'open' AND epoch = expected_epoch AND (attempt >= decided_attempt OR elapsed_ms = timeout_ms) FROM lagproof.fence) THEN
            IF timeout_ms = 0 THEN
                RETURN true;
            ELSIF pg_sequence_last_value('lagproof.accepted_epoch') = expected_epoch THEN
                RETURN true;
            END IF;
        END IF;
        EXIT WHEN elapsed_ms = timeout_ms;
        PERFORM pg_sleep(0.001);
    END LOOP;
    RETURN false;
END $$;

-- warm_trigger makes the session load what the fence's trigger needs. It changes no row.
CREATE OR REPLACE FUNCTION lagproof.warm_trigger()
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM lagproof.marker WHERE false;
EXCEPTION WHEN read_only_sql_transaction THEN
END $$;

-- warm_session plans the session's prepared statements without executing them, which fills its catalog
-- caches. Every name is qualified, because another search_path would invalidate the statements.
CREATE OR REPLACE FUNCTION lagproof.warm_session()
RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET lock_timeout = '100ms' AS $$
DECLARE
    prepared record;
BEGIN
    PERFORM lagproof.warm_trigger();
    FOR prepared IN SELECT name, pg_catalog.cardinality(parameter_types) AS parameter_count FROM pg_catalog.pg_prepared_statements LOOP
        BEGIN
            EXECUTE pg_catalog.format('EXPLAIN EXECUTE %I%s', prepared.name, CASE prepared.parameter_count WHEN 0 THEN ''
                ELSE pg_catalog.format('(NULL%s)', pg_catalog.repeat(', NULL', prepared.parameter_count OPERATOR(pg_catalog.-) 1)) END);
        EXCEPTION WHEN OTHERS THEN
        END;
    END LOOP;
END $$;
GRANT EXECUTE ON FUNCTION lagproof.check_fence, lagproof.fence_table, lagproof.wait_for_epoch,
    lagproof.warm_trigger, lagproof.warm_session, lagproof.check_fence_in_plan TO PUBLIC;
