-- A target must hold none of the application's objects. Extensions and their schemas may be created in advance.
SELECT 'error', '', 'database ' || quote_ident(current_database()),
    format('is not empty: it has %s objects, such as %s', count(*), array_to_string((array_agg(name ORDER BY name))[:5], ', ')),
    'Use an empty database, in which lagproof creates the schema. If this one holds a copy of the source, use --adopt.'
FROM (
    SELECT tableoid, oid, relnamespace, oid::regclass::text FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
    UNION ALL SELECT tableoid, oid, pronamespace, oid::regprocedure::text FROM pg_proc
    UNION ALL SELECT tableoid, oid, typnamespace, oid::regtype::text FROM pg_type WHERE typtype IN ('d', 'e', 'r')
    UNION ALL (SELECT tableoid, oid, (SELECT min(oid) FROM pg_namespace WHERE {{user_schema}}), concat('large object ', oid) FROM pg_largeobject_metadata LIMIT 1000)
    UNION ALL SELECT tableoid, oid, oid, 'schema ' || oid::regnamespace FROM pg_namespace
    WHERE nspname <> 'public' AND oid NOT IN (SELECT extnamespace FROM pg_extension)
) AS object (catalog_oid, object_oid, schema_oid, name)
JOIN pg_namespace ON pg_namespace.oid = schema_oid
WHERE {{user_schema}} AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog_oid AND objid = object_oid AND deptype = 'e')
HAVING count(*) > 0
