-- Describes the stored generated columns of table $1: an expression for their stored text, one for the
-- text that their definitions compute, and the columns that those read. There is no row without such a column.
SELECT 'ROW(' || string_agg(quote_ident(attname), ', ' ORDER BY attname) || ')::text',
    'ROW(' || string_agg(format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod)), ', ' ORDER BY attname) || ')::text',
    ARRAY(SELECT attname::text FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
          WHERE refclassid = 'pg_class'::regclass AND refobjid = $1
            -- Before PostgreSQL 15, the column has the dependencies of its expression.
            AND (classid = 'pg_attrdef'::regclass AND deptype = 'n' OR classid = refclassid AND objid = refobjid AND objsubid > 0))
FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE attrelid = $1 AND attgenerated = 's' AND NOT attisdropped
HAVING count(*) > 0
