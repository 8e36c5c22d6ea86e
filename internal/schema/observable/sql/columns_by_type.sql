-- The columns whose type contains one of the types in $1, or whose default calls one of the functions in $2.
-- A column of a partition counts as that of its parent.
WITH RECURSIVE matching_type (type_oid) AS (
    SELECT unnest($1::text[]::regtype[])::oid
    UNION
    SELECT container_oid FROM matching_type JOIN (
        SELECT oid, CASE typbasetype WHEN 0 THEN typelem ELSE typbasetype END FROM pg_type WHERE typbasetype <> 0 OR typelem <> 0
        UNION ALL
        SELECT rngtypid, rngsubtype FROM pg_range
        UNION ALL
        SELECT reltype, atttypid FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid WHERE relkind = 'c' AND attnum > 0
    ) AS containment (container_oid, part_oid) ON part_oid = type_oid
), matching_default AS (
    -- pg_get_expr would lock the table.
    SELECT adrelid, adnum FROM pg_attrdef
    WHERE adbin::text ~ (
        SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' FROM pg_proc
        WHERE proname = ANY ($2::name[]))
)
SELECT nspname, relname, attname
FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relkind IN ('r', 'p') AND NOT relispartition AND attnum > 0 AND NOT attisdropped AND {{user_schema}}
    AND (atttypid IN (TABLE matching_type) OR (attrelid, attnum) IN (TABLE matching_default))
