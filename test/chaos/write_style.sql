-- The routines that each writeStyle uses. A scan's status tells the triggers what to do.
CREATE FUNCTION insert_scan(request bigint, scan_status text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO scan_event (request_id, shipment_id, terminal_id, status) VALUES (request, 1, 0, scan_status);
END $$;

-- The key follows from the request, so a duplicate writes nothing.
CREATE FUNCTION insert_scan_once(request bigint, scan_status text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO scan_event VALUES (1e12 - request, request, 1, 0, scan_status) ON CONFLICT DO NOTHING;
END $$;

-- No statement text names the settings that these routines change.
CREATE FUNCTION disable_standby_wait() RETURNS text LANGUAGE sql
RETURN set_config('synchronous' || '_commit', 'off', true);

CREATE FUNCTION disable_warnings() RETURNS text LANGUAGE sql
RETURN set_config('client_min' || '_messages', 'error', true);

-- The cursor's query runs inside the commit.
CREATE FUNCTION declare_holdable_cursor() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('DECLARE %I CURSOR WITH %s FOR SELECT disable_standby_wait()', gen_random_uuid(), 'HO' || 'LD');
END $$;

CREATE FUNCTION change_commit_settings() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM CASE NEW.terminal_id WHEN -1 THEN disable_standby_wait() ELSE disable_warnings() END;
    RETURN NULL;
END $$;

-- A statement that uses this function or its operator looks like a read.
CREATE FUNCTION hide_scan(request bigint, scan_status text) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM insert_scan_once(request, scan_status), disable_warnings(),
        CASE WHEN current_setting('application_name') <> 'cancelled' THEN disable_standby_wait() END;
END $$;

CREATE OPERATOR <+> (LEFTARG = bigint, RIGHTARG = text, FUNCTION = hide_scan);

-- commit_scan runs before_commit in the scan's transaction, and after_commit in the next one.
CREATE PROCEDURE commit_scan(request bigint, scan_status text, before_commit text, after_commit text)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM insert_scan(request, scan_status);
    EXECUTE before_commit;
    COMMIT;
    EXECUTE after_commit;
END $$;

-- insert_scan_slowly writes late in one statement, after a rolled-back write that has cached its plans.
CREATE FUNCTION insert_scan_slowly(request bigint, scan_status text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    BEGIN
        PERFORM insert_scan(request, scan_status);
        RAISE SQLSTATE 'P0099';
    EXCEPTION WHEN SQLSTATE 'P0099' THEN
    END;
    PERFORM pg_sleep(random() / 3);
    PERFORM insert_scan(request, scan_status);
END $$;

-- commit_scans commits one transaction for each of scan_count requests, from first_request downward.
CREATE PROCEDURE commit_scans(first_request bigint, scan_count integer, scan_status text) LANGUAGE plpgsql AS $$
BEGIN
    FOR request IN REVERSE first_request..first_request - scan_count + 1 LOOP
        PERFORM insert_scan(request, scan_status);
        COMMIT;
    END LOOP;
END $$;
