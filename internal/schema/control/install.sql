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
