-- The durable state of an initial copy, on its target. The tables are dropped when the copy ends. This script also runs
-- whenever a copy resumes, and then upgrades the state of an earlier release.

-- has_gap is true if the copy skipped positions that the log could not supply, or read a table without a key in two snapshots.
CREATE TABLE IF NOT EXISTS lagproof.copy_state AS SELECT false AS has_gap;

-- One row for each loaded range [chunk_index, end_tuple) of tuple IDs, written in the range's own transaction. Adjacent ranges
-- are merged later. The rows of a table collapse into one with is_settled once the log has passed all of their snapshots.
CREATE TABLE IF NOT EXISTS lagproof.copy_chunk (
    table_oid oid,
    chunk_index bigint,
    row_count bigint NOT NULL,
    source_snapshot text NOT NULL,
    table_signature text NOT NULL,
    is_settled boolean NOT NULL DEFAULT false,
    PRIMARY KEY (table_oid, chunk_index)
);
-- The tuple IDs are those of the primary's source_file, which had none from table_end on. Releases up to 63c854af loaded ranges
-- of keys; their rows get no source_file, so the table's ranges are read again and its stored rows are kept.
DO $block$ BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'lagproof.copy_chunk'::regclass AND attname = 'source_file') THEN
        ALTER TABLE lagproof.copy_chunk ADD end_tuple bigint NOT NULL DEFAULT 0, ADD table_end bigint, ADD source_file text NOT NULL DEFAULT '';
    END IF;
END $block$;

-- Keys whose update found no row. The update may have moved that row into a range that had been read. For a table without
-- a key, these are the rows that the log deleted while it loaded.
CREATE TABLE IF NOT EXISTS lagproof.copy_missing (
    table_oid oid,
    id bigint GENERATED ALWAYS AS IDENTITY,
    row_keys bytea[] NOT NULL,
    PRIMARY KEY (table_oid, id)
);

-- The keys whose rows may hold a TOAST value of another row, or be missing. A key leaves the queue
-- once it has been read again and the log has passed that read.
CREATE TABLE IF NOT EXISTS lagproof.copy_queue (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    table_oid oid NOT NULL,
    row_key bytea NOT NULL,
    is_read boolean NOT NULL DEFAULT false
);
CREATE UNIQUE INDEX IF NOT EXISTS copy_queue_table_oid_sha256_idx ON lagproof.copy_queue (table_oid, sha256(row_key));

-- Undoes the default privileges that the schema transfer has restored. These tables hold keys of the application's rows.
DO $block$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT DISTINCT format('REVOKE ALL ON %s FROM %s', oid::regclass, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM pg_class, aclexplode(relacl)
        WHERE relnamespace = 'lagproof'::regnamespace AND grantee <> relowner
          AND relname IN ('copy_state', 'copy_chunk', 'copy_queue', 'copy_queue_id_seq', 'copy_missing', 'copy_missing_id_seq')
    LOOP
        EXECUTE statement;
    END LOOP;
END $block$;
