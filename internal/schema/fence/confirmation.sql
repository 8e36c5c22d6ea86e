-- A backup of a former primary has an open fence, and nothing in a database distinguishes a restore from a restart.
-- So after each start of the server, writes without an epoch wait for the agent to compare the fence with the topology.

CREATE OR REPLACE FUNCTION lagproof.get_start_time()
RETURNS bigint LANGUAGE sql STABLE RETURN lagproof.convert_to_microseconds(pg_catalog.pg_postmaster_start_time());

-- wait_for_confirmation raises SQLSTATE 25006 if a later epoch exists. It returns after 5 s without an answer, because
-- the application must survive a restart of its primary while no node runs.
CREATE OR REPLACE FUNCTION lagproof.wait_for_confirmation()
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    start_time bigint := lagproof.get_start_time();
    deadline bigint := pg_sequence_last_value('lagproof.confirmation_deadline');
BEGIN
    -- The deadline is shared and survives a rollback, so statements with a shorter timeout also get past it.
    IF deadline IS NULL OR deadline < start_time THEN
        deadline := setval('lagproof.confirmation_deadline',
            lagproof.convert_to_microseconds(clock_timestamp() + interval '5s'));
    END IF;
    -- The iteration count bounds the wait if the clock is set back.
    FOR iteration IN 1..10000 LOOP
        CASE pg_sequence_last_value('lagproof.confirmed_start')
        WHEN start_time THEN
            RETURN;
        WHEN -start_time THEN
            RAISE read_only_sql_transaction USING
                MESSAGE = 'lagproof fence refused a write with no epoch: this database is a former primary',
                HINT = 'Connect through a lagproof gateway, or to the current primary; lagproof status shows both.';
        ELSE
            EXIT WHEN lagproof.convert_to_microseconds(clock_timestamp()) >= deadline;
            PERFORM pg_sleep(0.005);
        END CASE;
    END LOOP;
END $$;

-- confirm_start answers wait_for_confirmation. It takes no lock that a waiting writer holds.
CREATE OR REPLACE FUNCTION lagproof.confirm_start(latest_epoch bigint)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SET LOCAL synchronous_commit = off;
    PERFORM setval('lagproof.confirmed_start',
        lagproof.get_start_time() * CASE WHEN epoch >= latest_epoch THEN 1 ELSE -1 END)
    FROM lagproof.fence WHERE mode = 'open';
END $$;
REVOKE ALL ON FUNCTION lagproof.wait_for_confirmation, lagproof.confirm_start FROM PUBLIC;
