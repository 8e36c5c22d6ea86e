
-- define_fence_mode makes lagproof.get_fence_mode() return mode. The fence requires that value besides its sequence,
-- which setval changes outside any transaction, and for any member of pg_write_all_data. A function's definition is
-- transactional, current in every snapshot, inlined into the trigger, and replaced without a lock that a client can hold.
CREATE OR REPLACE FUNCTION lagproof.define_fence_mode(mode text)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION lagproof.get_fence_mode() RETURNS text LANGUAGE sql STABLE RETURN %L::pg_catalog.text', mode);
END $$;

-- get_accepted_epoch returns the epoch of an open fence, -1 if it is closed or revoked, and otherwise 0.
CREATE OR REPLACE FUNCTION lagproof.get_accepted_epoch()
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    -- This read waits for a close in progress, so the next statement sees the mode that it has set.
    sequence_value bigint := pg_catalog.pg_sequence_last_value('lagproof.accepted_epoch');
    mode text := lagproof.get_fence_mode();
BEGIN
    RETURN CASE WHEN mode OPERATOR(pg_catalog.=) 'open' THEN sequence_value WHEN mode OPERATOR(pg_catalog.=) 'closed' THEN -1 ELSE 0 END;
END $$;

-- read_login_role returns the OID that pg_terminate_backend checks. session_user differs after SET SESSION AUTHORIZATION,
-- and fails for a dropped role. The read copies every backend's status, so lagproof.login_role caches it for the session.
CREATE OR REPLACE FUNCTION lagproof.read_login_role()
RETURNS pg_catalog.text LANGUAGE plpgsql STABLE AS $$
DECLARE
    role_oid pg_catalog.oid := (SELECT usesysid FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid()));
BEGIN
    -- Otherwise the transaction's later queries of pg_stat_activity would return this snapshot.
    PERFORM pg_catalog.pg_stat_clear_snapshot();
    RETURN pg_catalog.set_config('lagproof.login_role', coalesce(role_oid::pg_catalog.text, '0'), false);
END $$;

CREATE OR REPLACE FUNCTION lagproof.get_login_role()
RETURNS pg_catalog.oid LANGUAGE sql STABLE
RETURN CASE WHEN pg_catalog.current_setting('lagproof.login_role', true) OPERATOR(pg_catalog.<>) ''
    THEN pg_catalog.current_setting('lagproof.login_role') ELSE lagproof.read_login_role() END::pg_catalog.oid;

-- can_terminate_role reports whether the current role may signal the sessions of login_role. Only a superuser may update pg_authid.
CREATE OR REPLACE FUNCTION lagproof.can_terminate_role(login_role pg_catalog.oid)
RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.has_table_privilege('pg_catalog.pg_authid'::pg_catalog.regclass, 'UPDATE')
    OR ((pg_catalog.pg_has_role('pg_signal_backend', 'USAGE') OR pg_catalog.pg_has_role(login_role, 'USAGE'))
        AND NOT pg_catalog.has_table_privilege(login_role, 'pg_catalog.pg_authid'::pg_catalog.regclass, 'UPDATE'));

-- can_terminate_session reads the login role only if the current role is no superuser.
CREATE OR REPLACE FUNCTION lagproof.can_terminate_session()
RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.has_table_privilege('pg_catalog.pg_authid'::pg_catalog.regclass, 'UPDATE')
    OR lagproof.can_terminate_role(lagproof.get_login_role());

-- queue_commit_check makes the transaction fail at its commit if the epoch is revoked by then. It returns NULL.
CREATE OR REPLACE FUNCTION lagproof.queue_commit_check()
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('lagproof.has_commit_check', true) OPERATOR(pg_catalog.=) 'on' THEN
        RETURN NULL;
    END IF;
    PERFORM pg_catalog.set_config('lagproof.has_commit_check', 'on', true);
    SET CONSTRAINTS lagproof.check_commit DEFERRED;
    -- A database-wide REINDEX or VACUUM FULL waits for one table at a time, and every writer would queue behind it.
    BEGIN
        LOCK lagproof.commit_check IN ROW EXCLUSIVE MODE NOWAIT;
    EXCEPTION WHEN lock_not_available THEN
        INSERT INTO lagproof.commit_check_spare DEFAULT VALUES;
        RETURN NULL;
    END;
    INSERT INTO lagproof.commit_check DEFAULT VALUES;
    RETURN NULL;
END $$;

-- queue_standby_check makes the commit wait for the standby even if the session lowers synchronous_commit first. Unlike
-- queue_commit_check, it does nothing in a security-restricted operation, which forbids deferred triggers. It returns NULL.
CREATE OR REPLACE FUNCTION lagproof.queue_standby_check()
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('lagproof.has_commit_check', true) OPERATOR(pg_catalog.=) 'on' THEN
        RETURN NULL;
    END IF;
    -- Such an operation forbids CLOSE too. Catching the error of the INSERT would cost a second transaction ID.
    BEGIN
        EXECUTE 'CLOSE "lagproof undefined cursor"';
    EXCEPTION
        WHEN insufficient_privilege THEN RETURN NULL;
        WHEN invalid_cursor_name THEN NULL;
    END;
    RETURN lagproof.queue_commit_check();
END $$;

-- A close waits for every transaction that has written, so such a transaction reads -1 only after a revocation.
-- A scan of the table would make concurrent serializable transactions conflict.
CREATE OR REPLACE FUNCTION lagproof.check_commit()
RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    call_stack pg_catalog.text;
BEGIN
    IF pg_catalog.pg_sequence_last_value('lagproof.accepted_epoch') OPERATOR(pg_catalog.<) 0 THEN
        RAISE read_only_sql_transaction USING
            MESSAGE = 'lagproof fence refused a commit: this database has stopped being the primary',
            HINT = 'Retry the transaction through a lagproof gateway, or on the current primary; lagproof status shows both.';
    END IF;
    IF lagproof.skips_standby() AND lagproof.needs_standby_check() THEN
        PERFORM pg_catalog.set_config('synchronous_commit', 'on', true);
    END IF;
    IF tg_op OPERATOR(pg_catalog.=) 'DELETE' THEN
        PERFORM pg_catalog.set_config('lagproof.has_commit_check', '', true);
        RETURN NULL;
    END IF;
    -- A transaction that became read-only after its write leaves its row behind. It can queue no other check, so
    -- SET CONSTRAINTS must still fail at the DELETE, unless a revocation can terminate the session.
    IF pg_catalog.current_setting('transaction_read_only')::boolean THEN
        GET DIAGNOSTICS call_stack = PG_CONTEXT;
        -- A commit has no caller, or a procedure's COMMIT. The frame of an SQL function does not show its statement.
        IF lagproof.can_terminate_session()
            OR pg_catalog.concat_ws(' ', pg_catalog.current_query(), call_stack) OPERATOR(pg_catalog.!~*) '[[:<:]]CONSTRAINTS[[:>:]].*[[:<:]]IMMEDIATE[[:>:]]'
            AND pg_catalog.split_part(call_stack, pg_catalog.chr(10), 2) OPERATOR(pg_catalog.~) '^$|[[:<:]]COMMIT[[:>:]]' THEN
            RETURN NULL;
        END IF;
    END IF;
    -- RESET ALL may have cleared this setting, and each check at the commit would then queue another.
    PERFORM pg_catalog.set_config('lagproof.has_commit_check', 'on', true);
    -- If SET CONSTRAINTS has fired this trigger, it fires at once for the DELETE too, and the next call queues another check.
    -- At the commit it is still deferred, so that call does nothing.
    IF tg_table_name OPERATOR(pg_catalog.=) 'commit_check' THEN
        DELETE FROM lagproof.commit_check WHERE ctid OPERATOR(pg_catalog.=) NEW.ctid;
    ELSE
        DELETE FROM lagproof.commit_check_spare WHERE ctid OPERATOR(pg_catalog.=) NEW.ctid;
    END IF;
    PERFORM CASE WHEN lagproof.can_terminate_session() THEN lagproof.queue_standby_check() ELSE lagproof.queue_commit_check() END;
    RETURN NULL;
END $$;

-- A materialized view's query can write a table, but PostgreSQL lets it queue no deferred trigger.
CREATE OR REPLACE FUNCTION lagproof.prepare_view_query()
RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT lagproof.can_terminate_session() THEN
        PERFORM lagproof.queue_commit_check();
    END IF;
END $$;
REVOKE ALL ON FUNCTION lagproof.define_fence_mode, lagproof.get_accepted_epoch, lagproof.queue_commit_check,
    lagproof.queue_standby_check FROM PUBLIC;

DO $$
DECLARE
    table_oid pg_catalog.regclass;
BEGIN
    FOREACH table_oid IN ARRAY '{lagproof.commit_check,lagproof.commit_check_spare}'::pg_catalog.regclass[] LOOP
        CONTINUE WHEN EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = table_oid AND tgname = 'check_commit');
        EXECUTE pg_catalog.format('CREATE CONSTRAINT TRIGGER check_commit AFTER INSERT OR DELETE ON %1$s '
            'INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION lagproof.check_commit(); '
            'ALTER TABLE %1$s ENABLE ALWAYS TRIGGER check_commit', table_oid);
    END LOOP;
END $$;
