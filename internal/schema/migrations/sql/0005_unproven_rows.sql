-- Each row describes rows of lagproof.quarantine, with IDs from first_id to last_id, that left one table without a proof that the
-- application wrote them. It outlives their deletion, so that only an acceptance ends the condition.
CREATE TABLE lagproof.unproven_rows (
    table_schema text,
    table_name text,
    first_id bigint,
    last_id bigint NOT NULL,
    row_count bigint NOT NULL,
    created_at timestamptz NOT NULL DEFAULT clock_timestamp(),
    PRIMARY KEY (table_schema, table_name, first_id)
);

-- last_quarantine_id precedes the rows that the resync saves. It is NULL if an earlier release began the resync.
-- reloaded_oids are the tables whose rows a statement has removed since.
ALTER TABLE lagproof.resync_start ADD last_quarantine_id bigint, ADD reloaded_oids oid[] NOT NULL DEFAULT '{}';
UPDATE lagproof.resync_start SET reloaded_oids = ARRAY(SELECT jsonb_object_keys(cleared_row_counts)::oid);
ALTER TABLE lagproof.resync_start
    DROP row_counts, DROP attributes, DROP computed_columns, DROP converted_columns, DROP cleared_row_counts;
