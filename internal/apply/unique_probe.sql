-- For each table of $1 with an index that can refuse a row at once: the expression of each index's fingerprint, the
-- stored columns that those read, and the select list of the generated ones. A replica checks no deferrable constraint.
WITH checked_index AS MATERIALIZED (
    SELECT *, concat(indexprs, indpred) AS expression_trees, rank() OVER (PARTITION BY indrelid ORDER BY indexrelid) AS ordinal
    FROM pg_index
    WHERE indrelid = ANY ($1) AND (indisunique OR indisexclusion) AND indimmediate AND indisready AND indexrelid IN (
        SELECT oid FROM pg_class JOIN unnest($1::oid[], $2::text[]) AS listed (table_oid, index_name)
            ON (relname, relnamespace) = (index_name::name, (SELECT relnamespace FROM pg_class WHERE oid = table_oid)))
      -- An expression on the whole row cannot be evaluated for a new row.
      AND concat(indexprs, indpred) NOT LIKE '%:varattno 0 %'
), fingerprint AS (
    SELECT indrelid, ordinal, format(
        'CASE WHEN %s THEN pg_catalog.hash_record_extended(ROW(%s), %s) OPERATOR(pg_catalog.&) -268435456 OPERATOR(pg_catalog.|) (%s) ELSE 0 END',
        concat_ws(' AND ', coalesce('(' || pg_get_expr(indpred, indrelid) || ')', 'true'),
            CASE WHEN NOT indnullsnotdistinct THEN 'pg_catalog.num_nulls(' || all_keys || ') OPERATOR(pg_catalog.=) 0' END),
        coalesce(equal_keys, '1'), ordinal,
        coalesce('pg_catalog.hash_record_extended(ROW(' || other_keys || '), 0) OPERATOR(pg_catalog.&) 268435455', '1')) AS expression
    FROM checked_index, LATERAL (
        SELECT string_agg(key, ', ') AS all_keys,
            string_agg(hashed_key, ', ') FILTER (WHERE is_equality) AS equal_keys,
            string_agg(hashed_key, ', ') FILTER (WHERE NOT is_equality) AS other_keys
        FROM generate_series(0, indnkeyatts - 1) AS key_index, pg_get_indexdef(indexrelid, key_index + 1, false) AS key, LATERAL (
            SELECT CASE WHEN EXISTS (
                    SELECT FROM pg_opclass AS key_class JOIN pg_opclass AS hash_class USING (opcintype)
                    WHERE key_class.oid = indclass[key_index] AND hash_class.opcdefault
                      AND hash_class.opcmethod = (SELECT oid FROM pg_am WHERE amname = 'hash')
                      AND (opcintype = 'anyenum'::regtype OR (SELECT typtype <> 'p' FROM pg_type WHERE oid = opcintype))
                      AND EXISTS (SELECT FROM pg_amproc WHERE (amprocfamily, amproclefttype, amprocnum) = (hash_class.opcfamily, opcintype, 2)))
                THEN concat('(', key, ')', ' COLLATE ' || nullif(indcollation[key_index], 0)::regcollation)
                ELSE format('pg_catalog.format(''%%s'', %s) COLLATE pg_catalog."C"', key) END AS hashed_key,
                NOT indisexclusion OR EXISTS (
                    SELECT FROM pg_constraint JOIN pg_operator ON pg_operator.oid = conexclop[key_index + 1]
                    WHERE conrelid = indrelid AND conindid = indexrelid AND oprname = '=') AS is_equality) AS described
    ) AS keys
), index_column AS (
    SELECT DISTINCT indrelid, attnum, attname, attgenerated <> '' AS is_generated
    FROM checked_index JOIN pg_attribute ON attrelid = indrelid
    WHERE attnum > 0 AND (attnum = ANY (indkey[:indnkeyatts - 1]) OR expression_trees LIKE '%:varattno ' || attnum || ' %')
), generated_column AS (
    SELECT indrelid, attname, adbin, {{generated_value}} AS expression
    FROM (SELECT indrelid, attnum FROM index_column WHERE is_generated) AS generated (indrelid, column_number)
    JOIN pg_attribute ON (attrelid, attnum) = (indrelid, column_number) JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
), input_column AS (
    SELECT indrelid, attname FROM index_column WHERE NOT is_generated
    UNION
    SELECT indrelid, pg_attribute.attname
    FROM generated_column JOIN pg_attribute ON attrelid = indrelid AND adbin::text LIKE '%:varattno ' || attnum || ' %' AND attnum > 0
)
SELECT indrelid, expressions, names, coalesce(select_list, '')
FROM (SELECT indrelid, array_agg(expression ORDER BY ordinal) AS expressions FROM fingerprint GROUP BY 1) AS fingerprints
JOIN (SELECT indrelid, array_agg(attname::text) AS names FROM input_column GROUP BY 1) AS inputs USING (indrelid)
LEFT JOIN (
    SELECT indrelid, string_agg(format(', %s AS %I', expression, attname), '') AS select_list FROM generated_column GROUP BY 1
) AS generated USING (indrelid)
