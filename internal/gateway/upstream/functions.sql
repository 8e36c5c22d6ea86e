-- Returns each name with its sqlscan.Function. Object IDs below 16384 are built in.
SELECT name, sum(version)::bigint, bool_or(is_replaceable) FROM (
    SELECT proname::text, CASE WHEN p.oid >= 16384 THEN p.xmin::text::bigint ELSE 0 END, p.oid >= 16384 AND nspname <> 'lagproof' AND d.objid IS NULL
    FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    LEFT JOIN pg_depend d ON (d.classid, d.objid, d.deptype) = ('pg_proc'::regclass, p.oid, 'e')
    UNION ALL
    -- Any other unreserved keyword is more likely to name a new function.
    SELECT word, 0, false FROM pg_get_keywords() WHERE catcode <> 'U'
        OR word = ANY ('{by,conflict,copy,cube,explain,filter,insert,key,materialized,operator,over,rollup,set,sets,varying,zone}')
) AS callable (name, version, is_replaceable)
GROUP BY name
