-- The durable state of an initial copy, on its target. The tables are dropped when the copy ends.

-- has_gap is true if the copy skipped positions that the log could not supply.
CREATE TABLE lagproof.copy_state AS SELECT false AS has_gap;

-- One row for each loaded chunk, written in the chunk's own transaction. The rows of a table collapse
-- into one with is_settled once the log has passed all of their snapshots.
CREATE TABLE lagproof.copy_chunk (
    table_oid oid,
    chunk_index bigint,
    after_key text[],
    through_key text[],
    row_count bigint NOT NULL,
    source_snapshot text NOT NULL,
    table_signature text NOT NULL,
    is_settled boolean NOT NULL DEFAULT false,
    PRIMARY KEY (table_oid, chunk_index)
);

-- The keys whose rows may hold a TOAST value of another row, or be missing. A key leaves the queue
-- once it has been read again and the log has passed that read.
CREATE TABLE lagproof.copy_queue (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    table_oid oid NOT NULL,
    row_key bytea NOT NULL,
    is_read boolean NOT NULL DEFAULT false
);
CREATE UNIQUE INDEX ON lagproof.copy_queue (table_oid, sha256(row_key));

-- Undoes the default privileges that the schema transfer has restored. These tables hold keys of the application's rows.
DO $block$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT DISTINCT format('REVOKE ALL ON %s FROM %s', oid::regclass, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM pg_class, aclexplode(relacl)
        WHERE relnamespace = 'lagproof'::regnamespace AND grantee <> relowner
          AND relname IN ('copy_state', 'copy_chunk', 'copy_queue', 'copy_queue_id_seq')
    LOOP
        EXECUTE statement;
    END LOOP;
END $block$;
