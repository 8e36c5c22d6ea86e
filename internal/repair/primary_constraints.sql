-- Returns the constraints of the table with OID $1 that triggers enforce, as conditions on a row with the alias "stored".
-- The columns are the fields of the Go type constraint. No condition reads another table.
WITH RECURSIVE base_type (oid, base_oid) AS (
    SELECT atttypid, atttypid FROM pg_attribute WHERE attrelid = $1
    UNION
    SELECT base_type.oid, typbasetype FROM base_type JOIN pg_type ON pg_type.oid = base_oid WHERE typtype = 'd'
), own_column AS (
    SELECT attnum, jsonb_build_object('name', attname, 'sql_type', format_type(base_oid, -1)) AS definition
    FROM pg_attribute JOIN base_type ON base_type.oid = atttypid JOIN pg_type ON pg_type.oid = base_oid
    WHERE attrelid = $1 AND typtype <> 'd'
), operator_name AS NOT MATERIALIZED (
    SELECT pg_operator.oid, format('OPERATOR(%I.%s)', nspname, oprname) AS name
    FROM pg_operator JOIN pg_namespace ON pg_namespace.oid = oprnamespace
), relation_name AS NOT MATERIALIZED (
    SELECT pg_class.oid, format('%s%I.%I', CASE WHEN relkind <> 'p' THEN 'ONLY ' END, nspname, relname) AS name
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
), foreign_key AS (
    SELECT conname, conrelid, confrelid, conkey, confkey, parts.*,
        -- A constraint is repeated for each partition on either side.
        (SELECT conrelid FROM pg_constraint AS parent WHERE parent.oid = own.conparentid) AS parent_relid,
        (SELECT confrelid FROM pg_constraint AS parent WHERE parent.oid = own.conparentid) AS parent_frelid
    FROM pg_constraint AS own, LATERAL (
        SELECT string_agg(format('stored.%I IS NOT NULL', child.attname), ' AND ') AS is_not_null,
            string_agg(format('other.%I%s %s stored.%I', parent.attname, collate_clause, name, child.attname), ' AND ') AS parent_match,
            string_agg(format('stored.%I%s %s other.%I', parent.attname, collate_clause, name, child.attname), ' AND ') AS child_match,
            string_agg(format('other.%I %s stored.%1$I', parent.attname, (SELECT name FROM operator_name WHERE oid = parent_operator)),
                ' AND ') AS self_match
        FROM unnest(conkey, confkey, conpfeqop, conppeqop) AS part (child_number, parent_number, operator_oid, parent_operator)
        JOIN pg_attribute AS child ON (child.attrelid, child.attnum) = (conrelid, child_number)
        JOIN pg_attribute AS parent ON (parent.attrelid, parent.attnum) = (confrelid, parent_number)
        JOIN operator_name ON operator_name.oid = operator_oid,
        concat(' COLLATE ' || nullif(parent.attcollation, 0)::regcollation::text) AS collate_clause
    ) AS parts
    WHERE contype = 'f' AND convalidated AND $1 IN (conrelid, confrelid)
)
SELECT conname::text, is_not_null, false, (SELECT jsonb_agg(definition) FROM own_column WHERE attnum = ANY (conkey)),
    confrelid, parent_match
FROM foreign_key WHERE conrelid = $1 AND parent_relid IS DISTINCT FROM $1
UNION ALL
SELECT conname::text, self_match, true, (SELECT jsonb_agg(definition) FROM own_column WHERE attnum = ANY (confkey)),
    conrelid, child_match
FROM foreign_key WHERE confrelid = $1 AND parent_frelid IS DISTINCT FROM $1
UNION ALL
-- The unqualified columns of an index expression belong to the innermost row.
SELECT conname::text, format('EXISTS (SELECT FROM (SELECT %s WHERE %s) AS own WHERE EXISTS (SELECT FROM %s AS other WHERE '
    'other.ctid <> stored.ctid AND %2$s AND %4$s))', own_values, coalesce(pg_get_expr(indpred, indrelid), 'true'), relation_name.name, conflict),
    false, '[]', 0, ''
FROM pg_constraint JOIN pg_index ON indexrelid = conindid JOIN relation_name ON relation_name.oid = conrelid, LATERAL (
    SELECT string_agg(format('(%s) AS lagproof_%s', expression, number), ', ') AS own_values,
        string_agg(format('((%s) %s own.lagproof_%s', expression, name, number) ||
            CASE WHEN indnullsnotdistinct THEN format(' OR num_nulls(%s, own.lagproof_%s) = 2)', expression, number) ELSE ')' END, ' AND ') AS conflict
    FROM generate_series(1, indnkeyatts) AS number, pg_get_indexdef(indexrelid, number, false) AS expression, operator_name
    WHERE operator_name.oid = coalesce(conexclop[number], (
        SELECT amopopr FROM pg_opclass JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
        WHERE pg_opclass.oid = indclass[number - 1]))
) AS parts
WHERE conrelid = $1 AND condeferrable AND contype IN ('p', 'u', 'x')
