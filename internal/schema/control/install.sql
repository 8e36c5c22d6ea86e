-- The row is deleted by its ctid. Any other scan would take a predicate lock, on which SERIALIZABLE transactions with DDL conflict.
CREATE OR REPLACE FUNCTION lagproof.emit_marker(marker_token text, marker_kind text, marker_payload text)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    inserted_ctid pg_catalog.tid;
BEGIN
    INSERT INTO lagproof.marker VALUES (marker_token, marker_kind, marker_payload) RETURNING ctid INTO inserted_ctid;
    DELETE FROM lagproof.marker WHERE ctid OPERATOR(pg_catalog.=) inserted_ctid;
END $$;
REVOKE ALL ON FUNCTION lagproof.emit_marker FROM PUBLIC;

-- Binds amcheck's bt_index_check(index, heapallindexed) without the extension, which the application would see. A standby
-- cannot create a temporary function. Only a superuser may do this, and only if the server has the library.
DO $block$ BEGIN
    IF pg_catalog.current_setting('is_superuser')::boolean THEN
        CREATE OR REPLACE FUNCTION lagproof.check_btree(regclass, boolean)
        RETURNS void LANGUAGE C STRICT AS '$libdir/amcheck', 'bt_index_check';
        REVOKE ALL ON FUNCTION lagproof.check_btree FROM PUBLIC;
    END IF;
EXCEPTION WHEN undefined_file THEN
END $block$;

-- Binds the functions that warm a cache. A new C function waits for the gateways' leases, so a cutover must create none.
DO $block$ BEGIN
    IF pg_catalog.current_setting('is_superuser')::boolean THEN
        CREATE OR REPLACE FUNCTION lagproof.list_buffers() RETURNS SETOF record LANGUAGE C AS '$libdir/pg_buffercache', 'pg_buffercache_pages';
        CREATE OR REPLACE FUNCTION lagproof.read_into_buffers(regclass, text, text, bigint, bigint)
        RETURNS bigint LANGUAGE C AS '$libdir/pg_prewarm', 'pg_prewarm';
        REVOKE ALL ON FUNCTION lagproof.list_buffers, lagproof.read_into_buffers FROM PUBLIC;
    END IF;
EXCEPTION WHEN undefined_file THEN
END $block$;

-- invalidate_reads makes gateways refuse the reads that they admitted before this transaction commits. Each transaction
-- that takes a readable copy to state 'resync_required' must call it.
CREATE OR REPLACE FUNCTION lagproof.invalidate_reads()
RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE lagproof.resync_count SET value = value + 1
$$;

-- Withholds the public position of a streaming copy that has deviated from the log, by a row or by a failed statement.
CREATE OR REPLACE FUNCTION lagproof.withhold_position()
RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF OLD.state <> 'streaming' THEN
        -- The copy has just matched the primary, or was the primary.
        DELETE FROM lagproof.deviation;
    END IF;
    IF EXISTS (SELECT FROM lagproof.deviation) OR EXISTS (
        SELECT FROM lagproof.ddl_failure WHERE NOT EXISTS (SELECT FROM lagproof.discarded_ddl WHERE token = (payload ->> 'token')::uuid)
    ) THEN
        NEW.position := NULL;
        PERFORM lagproof.invalidate_reads() WHERE OLD.position IS NOT NULL;
    END IF;
    RETURN NEW;
END $$;
DO $block$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = 'lagproof.position'::regclass AND tgname = 'withhold_position') THEN
        CREATE TRIGGER withhold_position BEFORE UPDATE ON lagproof.position FOR EACH ROW WHEN (NEW.position IS NOT NULL)
        EXECUTE FUNCTION lagproof.withhold_position();
        ALTER TABLE lagproof.position ENABLE ALWAYS TRIGGER withhold_position;
    END IF;
END $block$;

-- set_replication_role sets session_replication_role until the end of the transaction. A managed service may let lagproof's
-- role do that only with a SET statement, and not with set_config or the SET clause of a function.
CREATE OR REPLACE FUNCTION lagproof.set_replication_role(role_name text)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('session_replication_role') OPERATOR(pg_catalog.<>) role_name THEN
        EXECUTE pg_catalog.format('SET LOCAL session_replication_role = %L', role_name);
    END IF;
END $$;
