SELECT oid, nspname, relname, is_fenced, relkind = 'r' AND NOT is_published,
    CASE relreplident WHEN 'd' THEN 'DEFAULT' WHEN 'f' THEN 'FULL' ELSE coalesce(identity_index_clause, 'NOTHING') END,
    required_identity_clause, has_usable_primary_key,
    -- PostgreSQL 18 rejects UPDATE and DELETE if the replica identity has an unpublished generated column.
    has_full_identity AND 's' = ANY (generation_kinds),
    CASE
        WHEN has_full_identity AND 'v' = ANY (generation_kinds) THEN ARRAY[
            'has a virtual generated column, which PostgreSQL cannot publish, and needs REPLICA IDENTITY FULL',
            'Give the table a primary key and REPLICA IDENTITY DEFAULT, or make the column STORED.']
        WHEN output_only_column IS NOT NULL THEN ARRAY[
            format('has column %I, whose internal type accepts no input', output_only_column), 'Change the column to text.']
        WHEN is_hashed_by_oid THEN ARRAY[
            'is a hash partition on a key that contains an enum, regclass or similar type, whose hash differs between servers, so its rows would belong to another partition',
            'Partition the table by list, or by hash of other columns.']
        WHEN replica_action IS NOT NULL THEN ARRAY[
            format('has %s, which would fire again on every replica', replica_action),
            'Use ALTER TABLE ... ENABLE without ALWAYS or REPLICA.']
        WHEN foreign_ancestor_oid IS NOT NULL THEN ARRAY[
            format('inherits from foreign table %s, through which a write would bypass the fence', foreign_ancestor_oid::regclass),
            'Remove that parent with ALTER TABLE ... NO INHERIT.']
    END,
    unfenced_ancestor_oids
FROM user_table,
-- A write through a parent fires only the parent's statement triggers.
LATERAL (
    WITH RECURSIVE ancestor (ancestor_oid) AS (
        SELECT inhparent FROM pg_inherits WHERE inhrelid = user_table.oid
        UNION
        SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = ancestor_oid)) FROM ancestor)
    SELECT array_agg(ancestor_oid) AS unfenced_ancestor_oids,
        min(ancestor_oid) FILTER (WHERE (SELECT relkind = 'f' FROM pg_class WHERE pg_class.oid = ancestor_oid)) AS foreign_ancestor_oid
    FROM ancestor WHERE (SELECT count(*) FROM pg_trigger WHERE tgrelid = ancestor_oid AND tgname = 'lagproof_fence' AND tgenabled = 'A') = 0
) AS ancestors,
LATERAL (SELECT
    EXISTS (SELECT FROM usable_key WHERE indrelid = user_table.oid AND indisprimary) AS has_usable_primary_key,
    (SELECT format('USING INDEX %I', relname) FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
     WHERE indrelid = user_table.oid AND indisreplident) AS identity_index_clause,
    (SELECT format('USING INDEX %I', relname) FROM usable_key JOIN pg_class ON pg_class.oid = indexrelid
     WHERE indrelid = user_table.oid ORDER BY indnkeyatts, relname LIMIT 1) AS usable_index_clause,
    ARRAY(SELECT attgenerated FROM pg_attribute WHERE attrelid = user_table.oid AND attgenerated <> '') AS generation_kinds,
    (SELECT attname FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
     WHERE attrelid = user_table.oid AND typcategory = 'Z' AND typlen = -1 LIMIT 1) AS output_only_column,
    relkind = 'r' AND relispartition AND EXISTS (
        WITH RECURSIVE key_type (type_oid) AS (
            SELECT unnest(ARRAY[opcintype, (SELECT atttypid FROM pg_attribute WHERE attrelid = partrelid AND attnum = key_attnum)]
                -- The catalog has no type for an expression. If it is a container, every type in its parse tree counts.
                || ARRAY(SELECT (regexp_matches(partexprs::text, 'type(?:id)? ([0-9]+)', 'g'))[1]::oid
                         WHERE key_attnum = 0 AND opcintype = ANY ('{anyarray,record,anyrange,anymultirange}'::regtype[])))
            FROM pg_partitioned_table, unnest(partattrs, partclass) AS key (key_attnum, class_oid) JOIN pg_opclass ON pg_opclass.oid = class_oid
            WHERE partstrat = 'h' AND partrelid = ANY (ARRAY(SELECT pg_partition_ancestors(user_table.oid)))
            UNION
            SELECT unnest((SELECT ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
                           FROM pg_type WHERE oid = type_oid)
                || ARRAY(SELECT rngsubtype FROM pg_range WHERE type_oid IN (rngtypid, rngmultitypid)))
            FROM key_type)
        SELECT FROM key_type
        WHERE (SELECT typtype = 'e' OR oid < 16384 AND typname ~ '^(anyenum$|reg)' FROM pg_type WHERE oid = type_oid)) AS is_hashed_by_oid,
    (SELECT format('trigger %I', tgname) FROM pg_trigger WHERE tgrelid = user_table.oid AND tgenabled IN ('A', 'R') AND tgname NOT IN ('lagproof_fence', 'lagproof_encoding')
       AND tgfoid::regproc::text !~ '^(repack\.)?repack_trigger$'
     UNION ALL
     SELECT format('rule %I', rulename) FROM pg_rewrite WHERE ev_class = user_table.oid AND ev_enabled IN ('A', 'R')
     LIMIT 1) AS replica_action
) AS properties,
LATERAL (SELECT CASE
    WHEN relkind = 'p' OR relreplident = 'f' OR key_index_oid IS NOT NULL THEN NULL
    WHEN has_usable_primary_key THEN 'DEFAULT'
    ELSE coalesce(usable_index_clause, 'FULL')
END AS required_identity_clause OFFSET 0) AS requirement,
LATERAL (SELECT relkind = 'r' AND (relreplident = 'f' OR required_identity_clause IS NOT DISTINCT FROM 'FULL') AS has_full_identity) AS identity
