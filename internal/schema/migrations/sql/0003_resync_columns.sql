-- attributes has the storage format of each column at the start of the resync, and computed_columns the columns whose values a
-- missed statement has computed differently than on the primary. Both name a column "TABLE_OID.ATTNUM".
-- rekeyed_tables have had a key column converted with USING.
ALTER TABLE lagproof.resync_start ADD attributes jsonb, ADD computed_columns text[] NOT NULL DEFAULT '{}',
    ADD rekeyed_tables oid[] NOT NULL DEFAULT '{}';
