-- The columns whose type contains a transaction ID or a snapshot, or whose default is the current transaction's ID.
-- A column of a partition counts as that of its parent.
WITH RECURSIVE id_type (type_oid) AS (
    SELECT unnest('{xid,xid8,pg_snapshot,txid_snapshot}'::regtype[])::oid
    UNION
    SELECT container_oid FROM id_type JOIN (
        SELECT oid, CASE typbasetype WHEN 0 THEN typelem ELSE typbasetype END FROM pg_type WHERE typbasetype <> 0 OR typelem <> 0
        UNION ALL
        SELECT rngtypid, rngsubtype FROM pg_range
        UNION ALL
        SELECT reltype, atttypid FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid WHERE relkind = 'c' AND attnum > 0
    ) AS containment (container_oid, part_oid) ON part_oid = type_oid
), id_default AS (
    -- pg_get_expr would lock the table.
    SELECT adrelid, adnum FROM pg_attrdef
    WHERE adbin::text ~ (
        SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' FROM pg_proc
        WHERE proname IN ('txid_current', 'txid_current_if_assigned', 'txid_current_snapshot',
            'pg_current_xact_id', 'pg_current_xact_id_if_assigned', 'pg_current_snapshot'))
)
SELECT nspname, relname, attname
FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relkind IN ('r', 'p') AND NOT relispartition AND attnum > 0 AND NOT attisdropped AND {{user_schema}}
    AND (atttypid IN (TABLE id_type) OR (attrelid, attnum) IN (TABLE id_default))
