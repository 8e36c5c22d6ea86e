-- The relations of the first release. An installation by that release has them without a record of this migration.

-- A marker is inserted and deleted in one transaction: only its WAL record matters.
CREATE TABLE IF NOT EXISTS lagproof.marker (
    token text PRIMARY KEY,
    kind text NOT NULL,
    payload text NOT NULL
) WITH (vacuum_truncate = false);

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

-- lagproof.accepted_epoch holds the epoch of an open fence, 0 on a replica or held primary and -1 while closed.
-- A sequence read ignores snapshots and holds ROW EXCLUSIVE until the transaction ends.
CREATE SEQUENCE IF NOT EXISTS lagproof.accepted_epoch MINVALUE -1;

-- lagproof.unstamped_write has a value only on the original source, which accepts unstamped writes:
-- the Unix time of the latest one in the high 32 bits and its backend PID in the low 32 bits.
CREATE SEQUENCE IF NOT EXISTS lagproof.unstamped_write MINVALUE -9223372036854775808;

CREATE TABLE IF NOT EXISTS lagproof.fence (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    mode text NOT NULL CHECK (mode IN ('open', 'closed', 'replica', 'held')),
    epoch bigint NOT NULL CHECK (epoch > 0 OR mode = 'replica'),
    attempt bigint NOT NULL DEFAULT 0,
    phase text NOT NULL DEFAULT '',
    final_position bigint NOT NULL DEFAULT 0,
    generation bigint NOT NULL DEFAULT 0
) WITH (vacuum_truncate = false);
GRANT SELECT ON lagproof.fence TO PUBLIC;

CREATE TABLE IF NOT EXISTS lagproof.excluded_table (qualified_name text PRIMARY KEY);

-- currval of this sequence is a session variable that, unlike a setting, survives a ROLLBACK inside
-- the query string. Its high 32 bits identify the query string and its low 31 bits hold the offset.
-- It is logged because an unlogged sequence was unreadable on a promoted PostgreSQL 15 standby.
CREATE SEQUENCE IF NOT EXISTS lagproof.statement_cursor MINVALUE 0;

CREATE TABLE IF NOT EXISTS lagproof.pinned_function (
    function_oid oid PRIMARY KEY,
    -- The element of pg_proc.proconfig, which the application can have replaced since.
    setting text NOT NULL
);

-- The materialized views of a replica that may have been computed from missing or wrong rows. Each row blocks cutover.
CREATE TABLE IF NOT EXISTS lagproof.stale_view (
    view_oid oid NOT NULL,
    refresh_after timestamptz NOT NULL DEFAULT now(),
    has_failed boolean NOT NULL DEFAULT false
);

-- The replica identities that lagproof changed, so that uninstall can restore them.
CREATE TABLE IF NOT EXISTS lagproof.replica_identity (
    table_oid oid PRIMARY KEY,
    original_clause text NOT NULL,
    installed_identity "char" NOT NULL
);

-- Statements of stage 1 build one index each and can run in parallel. The other stages run in
-- (stage, id) order. root_oid is the table, or the root of its partition tree. referenced_root_oid is
-- the same for the table that a foreign key references, and otherwise 0.
CREATE TABLE IF NOT EXISTS lagproof.deferred_statement (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    stage integer NOT NULL,
    root_oid oid NOT NULL,
    referenced_root_oid oid NOT NULL,
    object_name text NOT NULL,
    statement text NOT NULL
);

-- Every captured statement that this copy's schema includes, whether it was run here, replayed
-- here or restored with the schema dump.
CREATE TABLE IF NOT EXISTS lagproof.ddl_history (
    token uuid PRIMARY KEY,
    -- Orders the rows. A sequence would change the result of lastval() in the application's session.
    local_lsn pg_lsn NOT NULL DEFAULT pg_current_wal_insert_lsn(),
    payload jsonb NOT NULL
);

-- The captured statements that failed on this copy. Each row blocks cutover.
CREATE TABLE IF NOT EXISTS lagproof.ddl_failure (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    error text NOT NULL,
    payload jsonb NOT NULL
);

-- The roles that lagproof created on this server (is_copied), and those that existed before the
-- schema was restored, which lagproof never alters.
CREATE TABLE IF NOT EXISTS lagproof.role_origin (
    role_name name PRIMARY KEY,
    is_copied boolean NOT NULL
);

-- How to remove each setting, grant and membership that this copy has adopted from the primary.
CREATE TABLE IF NOT EXISTS lagproof.adopted_access (
    primary_site text NOT NULL,
    undo_statement text NOT NULL
);

-- One row on a target. is_loading is true while the tables hold only part of their rows.
CREATE TABLE IF NOT EXISTS lagproof.schema_restore (
    dump_snapshot text NOT NULL,
    is_loading boolean NOT NULL DEFAULT true,
    is_finished boolean NOT NULL DEFAULT false
);
