-- Returns for each table a value that changes whenever its fingerprint does, or NULL if only the fingerprint can tell.
, type_version AS MATERIALIZED (
    SELECT type_oid, hashtextextended((type_oid::regtype, definitions, type_versions)::text, 0) AS version FROM type_definition
), migrated AS MATERIALIZED (
    SELECT pg_class.oid, hashtextextended(concat_ws(' ', pg_class.xmin, relfilenode, nspname), 0) AS version
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE relkind = 'r' AND relpersistence = 'p' AND {{user_schema}}
), part (table_oid, version) AS (
    SELECT oid, version FROM migrated
    UNION ALL
    SELECT attrelid, CASE WHEN attgenerated = '' AND atttypid NOT IN (TABLE name_type)
        THEN hashtextextended(pg_attribute.xmin::text, coalesce(version, 1)) END
    FROM pg_attribute LEFT JOIN type_version ON type_oid = atttypid WHERE attnum > 0
    UNION ALL SELECT indrelid, hashtextextended(xmin::text, 2) FROM pg_index WHERE indisunique
    UNION ALL SELECT conrelid, hashtextextended(xmin::text, 3) FROM pg_constraint WHERE NOT convalidated
    UNION ALL SELECT tgrelid, hashtextextended(xmin::text, 4) FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT inhrelid, hashtextextended(concat_ws(' ', xmin, inhparent::regclass), 5) FROM pg_inherits
    UNION ALL SELECT prrelid, hashtextextended(concat_ws(' ', member.xmin, publication.xmin), 6)
        FROM pg_publication_rel AS member JOIN pg_publication AS publication ON publication.oid = prpubid
)
SELECT table_oid, CASE WHEN count(version) = count(*) THEN sum(version)::text END FROM part
WHERE table_oid IN (SELECT oid FROM migrated) GROUP BY table_oid
