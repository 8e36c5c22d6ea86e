-- The parts of objects that pg_dump has no entry for: a key, the key that a copy must have for the part to be missing
-- rather than included in a missing object, and the statement that adds the part.
WITH user_schema AS (
    SELECT oid FROM pg_namespace WHERE {{user_schema}}
), user_column AS (
    SELECT pg_attribute.*, attrelid::regclass AS relation, pg_get_expr(adbin, adrelid) AS expression
    FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE relkind IN ('r', 'p') AND relnamespace IN (TABLE user_schema) AND attnum > 0 AND NOT attisdropped AND attislocal AND NOT relispartition
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = pg_class.tableoid AND objid = pg_class.oid AND deptype = 'e')
)
SELECT DISTINCT 'table ' || relation, '', '', 0::float8 AS part_index FROM user_column
UNION ALL
-- The rows that are older than the column get the value that they have on the primary, which a later default may not give.
SELECT format('column %s.%I', relation, attname), 'table ' || relation,
    format('ALTER TABLE %s ADD %I %s%s', relation, attname, format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation)
    || CASE attgenerated WHEN 's' THEN format(' GENERATED ALWAYS AS (%s) STORED', expression) WHEN 'v' THEN format(' GENERATED ALWAYS AS (%s)', expression)
    ELSE concat(' DEFAULT ' || (
            SELECT quote_literal((stored.attmissingval::text::text[])[1]) FROM pg_attribute AS stored
            WHERE stored.attrelid IN (SELECT relation UNION SELECT relid FROM pg_partition_tree(relation))
              AND stored.attname = user_column.attname AND stored.atthasmissing LIMIT 1),
        format('; ALTER TABLE %s ALTER %I %s', relation, attname, coalesce('SET DEFAULT ' || expression, 'DROP DEFAULT'))) END, attnum
FROM user_column
UNION ALL
SELECT format('NOT NULL of %s.%I', relation, attname), 'table ' || relation, format('ALTER TABLE %s ALTER %I SET NOT NULL', relation, attname), attnum + 0.5
FROM user_column WHERE attnotnull
UNION ALL
SELECT 'type ' || oid::regtype, '', '', 0 FROM pg_type WHERE typtype = 'e' AND typnamespace IN (TABLE user_schema)
UNION ALL
SELECT format('label %L of %s', enumlabel, enumtypid::regtype), 'type ' || enumtypid::regtype,
    format('ALTER TYPE %s ADD VALUE %L %s', enumtypid::regtype, enumlabel, coalesce(
        'AFTER ' || quote_literal(lag(enumlabel) OVER labels), 'BEFORE ' || quote_literal(lead(enumlabel) OVER labels))), enumsortorder
FROM pg_enum JOIN pg_type ON pg_type.oid = enumtypid WHERE typnamespace IN (TABLE user_schema)
WINDOW labels AS (PARTITION BY enumtypid ORDER BY enumsortorder)
ORDER BY part_index
