-- A restored dump has other OIDs, so lagproof.relink_replica_identities finds its tables by name. A regclass would
-- instead fail the restore of a dump that excludes the table.
ALTER TABLE lagproof.replica_identity
    ADD table_name text,
    -- The table's fence trigger when table_name was written, which shows whether table_oid is of this database.
    ADD trigger_oid oid;
