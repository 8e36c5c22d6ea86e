-- An index that the log has created and that is still invalid on this copy. root_oid is the root of its table's partition tree,
-- or 0. started_name is the index's name when its last build began, and error is why that build failed. named_columns is the
-- argument of recompress_columns.
CREATE TABLE lagproof.pending_index (
    index_oid oid PRIMARY KEY,
    table_oid oid NOT NULL,
    root_oid oid NOT NULL,
    named_columns jsonb NOT NULL,
    started_name name,
    error text
);
