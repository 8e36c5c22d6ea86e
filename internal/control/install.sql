CREATE SCHEMA IF NOT EXISTS lagproof;
GRANT USAGE ON SCHEMA lagproof TO PUBLIC;

-- A marker is inserted and deleted in one transaction: only its WAL record matters.
CREATE TABLE IF NOT EXISTS lagproof.marker (
    token text PRIMARY KEY,
    kind text NOT NULL,
    payload text NOT NULL
) WITH (vacuum_truncate = false);

CREATE OR REPLACE FUNCTION lagproof.emit_marker(marker_token text, marker_kind text, marker_payload text)
RETURNS void LANGUAGE sql AS $$
    INSERT INTO lagproof.marker VALUES (marker_token, marker_kind, marker_payload);
    DELETE FROM lagproof.marker WHERE token OPERATOR(pg_catalog.=) marker_token;
$$;
REVOKE ALL ON FUNCTION lagproof.emit_marker FROM PUBLIC;

CREATE TABLE IF NOT EXISTS lagproof.position (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    state text NOT NULL,
    position bigint,
    applied_position bigint NOT NULL DEFAULT 0,
    previous_position bigint NOT NULL DEFAULT 0,
    generation bigint NOT NULL DEFAULT 0,
    epoch bigint NOT NULL DEFAULT 0,
    is_checkpoint boolean NOT NULL DEFAULT false,
    commit_time timestamptz,
    CHECK (position IS NOT DISTINCT FROM CASE WHEN state = 'streaming' THEN applied_position END)
) WITH (vacuum_truncate = false);
GRANT SELECT ON lagproof.position TO PUBLIC;

-- The point from which any log store of this site can continue the log, even with an empty disk.
CREATE TABLE IF NOT EXISTS lagproof.log_anchor (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    anchor jsonb NOT NULL
) WITH (vacuum_truncate = false);

-- The column position is the copy's applied position when the row was saved, and row_values maps each column name to
-- its text form or null.
CREATE TABLE IF NOT EXISTS lagproof.quarantine (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    created_at timestamptz NOT NULL DEFAULT now(),
    position bigint NOT NULL,
    table_schema text NOT NULL,
    table_name text NOT NULL,
    reason text NOT NULL,
    row_values json NOT NULL
);

CREATE TABLE IF NOT EXISTS lagproof.format AS SELECT 1 AS version;
