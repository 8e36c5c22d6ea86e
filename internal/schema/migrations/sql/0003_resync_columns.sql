-- attributes has the storage format of each column at the start of the resync, and computed_columns the columns whose values a
-- missed statement has computed differently than on the primary. converted_columns were converted with USING. Each names a column
-- "TABLE_OID.ATTNUM". redundant_oids are the tables that had the primary's rows when such a statement ran.
-- cleared_row_counts has, by OID, the number of rows of each such table that the copy has emptied.
ALTER TABLE lagproof.resync_start ADD attributes jsonb, ADD computed_columns text[] NOT NULL DEFAULT '{}',
    ADD converted_columns text[] NOT NULL DEFAULT '{}', ADD redundant_oids oid[] NOT NULL DEFAULT '{}',
    ADD cleared_row_counts jsonb NOT NULL DEFAULT '{}';
