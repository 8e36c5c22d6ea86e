-- For each B-tree index of table $1 whose entries can be computed from stored columns: whether it is that of the key, the columns
-- that it reads, the select list of an entry, a condition that holds for no row but leads to the leaf of "entry", and the predicate.
SELECT CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END, column_names, select_list, condition,
    coalesce(pg_get_expr(indpred, indrelid), 'true')
FROM pg_index JOIN pg_class AS heap ON heap.oid = indrelid, concat(indexprs, indpred) AS expression_trees, LATERAL (
    SELECT array_agg(attname::text) AS column_names, bool_or(attgenerated <> '') AS has_generated_column FROM pg_attribute
    WHERE attrelid = indrelid AND attnum > 0
      AND (attnum = ANY (indkey[:indnkeyatts - 1]) OR expression_trees LIKE '%:varattno ' || attnum || ' %')
) AS inputs, LATERAL (
    SELECT string_agg(format('%s AS k%s', key, key_index), ', ') AS select_list,
        string_agg(format(CASE WHEN key_index < indnkeyatts - 1 THEN '%1$s %3$s entry.k%2$s' ELSE '%1$s %4$s entry.k%2$s AND %1$s %5$s entry.k%2$s' END,
            key, key_index, operators[3], operators[5], operators[2]), ' AND ') AS condition
    FROM generate_series(0, indnkeyatts - 1) AS key_index, concat('((', pg_get_indexdef(indexrelid, key_index + 1, false), ')',
        ' COLLATE ' || nullif(indcollation[key_index], 0)::regcollation, ')') AS key, LATERAL (
        SELECT array_agg(format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) ORDER BY amopstrategy) AS operators
        FROM pg_opclass JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
        JOIN pg_operator ON pg_operator.oid = amopopr WHERE pg_opclass.oid = indclass[key_index]) AS described
) AS keys
WHERE indrelid = $1 AND indisvalid AND NOT has_generated_column AND expression_trees NOT LIKE '%:varattno 0 %'
  AND (SELECT amname FROM pg_class JOIN pg_am ON pg_am.oid = relam WHERE pg_class.oid = indexrelid) = 'btree'
