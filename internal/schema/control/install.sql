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
