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
