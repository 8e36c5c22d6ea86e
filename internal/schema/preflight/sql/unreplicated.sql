-- Data whose changes logical decoding omits.
SELECT 'error', nspname::text, relname::text, 'is unlogged, so its changes are not in the WAL',
    format('Run ALTER TABLE %I.%I SET LOGGED, or list the table in schema.exclude before start to leave it empty on the targets.', nspname, relname)
FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relkind = 'r' AND relpersistence = 'u' AND {{user_schema}}
UNION ALL
SELECT 'error', 'pg_catalog', 'pg_largeobject',
    'holds large objects, whose changes are not decoded' || coalesce((
        SELECT ' (columns that can refer to them: ' || string_agg(format('%s.%I', attrelid::regclass, attname), ', ' ORDER BY attrelid, attnum) || ')'
        FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE relkind = 'r' AND attnum > 0 AND {{user_schema}}
          AND atttypid IN (SELECT oid FROM pg_type WHERE 'oid'::regtype IN (oid, typbasetype))), ''),
    'Move their content to bytea columns and unlink them, or list pg_catalog.pg_largeobject in schema.exclude before start to migrate without them.'
WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
