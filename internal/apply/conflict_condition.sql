-- For the unique or exclusion index $2 of table $1, returns two SQL fragments: the condition that a row
-- conflicts with the single row of a relation "candidate", and the select list of the generated columns.
SELECT
    concat_ws(' AND ',
        (SELECT string_agg(
            format('((%1$s)%2$s OPERATOR(%3$s.%4$s) (SELECT %1$s FROM candidate)%5$s)',
                expression,
                ' COLLATE ' || nullif(indcollation[key_index], 0)::regcollation,
                oprnamespace::regnamespace, oprname,
                CASE WHEN indnullsnotdistinct THEN format(' OR (%1$s) IS NULL AND (SELECT %1$s FROM candidate) IS NULL', expression) END),
            ' AND ')
         FROM generate_series(0, indnkeyatts - 1) AS key_index,
             pg_get_indexdef(indexrelid, key_index + 1, false) AS expression,
             pg_operator
         WHERE pg_operator.oid = coalesce(
             (SELECT conexclop[key_index + 1] FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype = 'x'),
             -- Strategy 3 of a B-tree operator class is equality.
             (SELECT amopopr FROM pg_opclass JOIN pg_amop
                  ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
              WHERE pg_opclass.oid = indclass[key_index]))),
        '(' || predicate || ') AND (SELECT ' || predicate || ' FROM candidate)'),
    (SELECT coalesce(string_agg(format(', %s AS %I', {{generated_value}}, attname), ''), '')
     FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
     WHERE attrelid = indrelid AND attgenerated <> '')
FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid, pg_get_expr(indpred, indrelid) AS predicate
WHERE indrelid = $1::text::regclass AND relname = $2 AND (indisunique OR indisexclusion)
