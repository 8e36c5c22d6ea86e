CREATE OR REPLACE FUNCTION lagproof.emit_marker(marker_token text, marker_kind text, marker_payload text)
RETURNS void LANGUAGE sql AS $$
    INSERT INTO lagproof.marker VALUES (marker_token, marker_kind, marker_payload);
    DELETE FROM lagproof.marker WHERE token OPERATOR(pg_catalog.=) marker_token;
$$;
REVOKE ALL ON FUNCTION lagproof.emit_marker FROM PUBLIC;
