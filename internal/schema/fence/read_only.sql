
-- set_read_only makes the database's new sessions read-only, or undoes that. Clients choose among hosts by this setting; it
-- enforces nothing. The spellings YeS and nO tell lagproof's values from the application's, which it never replaces.
-- Superusers, who may bypass the fence, are exempt. Only a superuser can exempt them, so no other role sets it. It writes only a change.
CREATE OR REPLACE FUNCTION lagproof.set_read_only(is_read_only boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement text;
BEGIN
    -- This is the only query of a call in the pause.
    IF NOT is_read_only AND NOT EXISTS (SELECT FROM pg_db_role_setting, pg_options_to_table(setconfig) WHERE {{is_own_setting}}) THEN
        RETURN;
    END IF;
    FOR statement IN
        WITH this_database AS (
            SELECT oid, datname FROM pg_database WHERE datname = current_database() AND pg_has_role(datdba, 'USAGE')
        ), stored AS (
            SELECT setrole, {{is_own_setting}} AS is_own FROM this_database, pg_db_role_setting, pg_options_to_table(setconfig)
            WHERE (setdatabase = oid OR setdatabase = 0 AND setrole <> 0) AND option_name = 'default_transaction_read_only'
        ), required AS (
            SELECT setrole FROM (
                SELECT 0::oid UNION
                SELECT oid FROM pg_roles WHERE rolsuper AND rolcanlogin
            ) AS role (setrole)
            WHERE is_read_only AND current_setting('is_superuser')::boolean AND NOT EXISTS (SELECT FROM stored WHERE NOT is_own AND stored.setrole IN (0, role.setrole))
        )
        SELECT concat('ALTER ', 'ROLE ' || nullif(setrole, 0)::regrole || ' IN ', 'DATABASE ', quote_ident(datname), CASE
            WHEN required IS NULL THEN ' RESET default_transaction_read_only'
            ELSE format(' SET default_transaction_read_only = %L', CASE setrole WHEN 0 THEN 'YeS' ELSE 'nO' END) END)
        FROM this_database, required FULL JOIN (SELECT setrole FROM stored WHERE is_own) AS own USING (setrole)
        WHERE required IS NULL OR own IS NULL
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- keep_replica_read_only skips a fence in transition, and a copy that is about to open or to lose its fence.
CREATE OR REPLACE FUNCTION lagproof.keep_replica_read_only(decided_attempt bigint)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM lagproof.fence WHERE mode = 'replica') OR NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'lagproof') THEN
        RETURN;
    END IF;
    PERFORM lagproof.set_read_only(true);
    -- Only a change has a transaction ID, and needs the lock that orders it with set_fence.
    IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
        PERFORM FROM lagproof.fence WHERE mode = 'replica' AND (phase <> 'ready' OR attempt <= decided_attempt) FOR UPDATE SKIP LOCKED;
        IF NOT FOUND THEN
            RAISE no_data_found;
        END IF;
    END IF;
EXCEPTION WHEN no_data_found THEN
END $$;
REVOKE ALL ON FUNCTION lagproof.set_read_only, lagproof.keep_replica_read_only FROM PUBLIC;
