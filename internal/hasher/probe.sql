-- The last column changes whenever a catalog row that a fingerprint depends on is written.
-- OIDs below 16384 belong to built-in objects.
WITH relation AS MATERIALIZED (
    SELECT oid, xmin AS xid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'c') AND relpersistence <> 't'
)
SELECT pg_current_snapshot()::text, pg_current_wal_insert_lsn() - '0/0', age(pg_snapshot_xmax(pg_current_snapshot())::xid),
    pg_postmaster_start_time(), (SELECT oid FROM pg_database WHERE datname = current_database()),
    left(pg_walfile_name(pg_current_wal_lsn()), 8), count(*)::text || ':' || sum(xid::text::int8)::text FROM (
    SELECT xid FROM relation
    UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT oid FROM relation)) AND attnum > 0
    UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY (ARRAY(SELECT oid FROM relation)) AND indisunique
    UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typelem = 0
    UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid = ANY (ARRAY(SELECT oid FROM relation))
    UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
    UNION ALL SELECT xmin FROM pg_enum
    UNION ALL SELECT xmin FROM pg_namespace
    UNION ALL SELECT xmin FROM pg_inherits
    UNION ALL SELECT xmin FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT xmin FROM pg_publication
    UNION ALL SELECT xmin FROM pg_publication_rel
) AS catalog_row
