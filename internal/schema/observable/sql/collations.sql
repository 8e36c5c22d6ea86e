-- Returns the Locale of the database and its CollationProviders. Column names differ between versions.
WITH own_database AS (
    SELECT *, to_jsonb(pg_database) AS fields FROM pg_database WHERE datname = current_database()
), used (provider, version) AS (
    SELECT datlocprovider, pg_database_collation_actual_version(oid) FROM own_database
    UNION ALL
    SELECT collprovider, pg_collation_actual_version(oid) FROM pg_collation
    WHERE oid >= 16384 OR oid IN (SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass)
), provider (code, name, version) AS (VALUES
    -- The root locale has the version of the algorithm, and a tailored one also that of the locale data.
    ('i', 'icu', (
        SELECT string_agg(pg_collation_actual_version(oid), '/' ORDER BY collname DESC) FROM pg_collation
        WHERE collname IN ('und-x-icu', 'sv-x-icu') AND collnamespace = 'pg_catalog'::regnamespace)),
    ('c', 'libc', coalesce((SELECT max(version) FROM used WHERE provider = 'c'), (
        SELECT pg_collation_actual_version(oid) FROM pg_collation WHERE collprovider = 'c' AND collversion IS NOT NULL LIMIT 1))),
    ('b', 'builtin', concat('of PostgreSQL ', current_setting('server_version_num')::integer / 10000)))
SELECT
    json_build_object(
        'provider', (SELECT name FROM provider WHERE code = datlocprovider::text), 'collate', datcollate, 'ctype', datctype,
        'name', coalesce(fields ->> 'daticulocale', fields ->> 'datlocale'), 'rules', fields ->> 'daticurules'),
    (SELECT json_object_agg(name, json_build_object(
        'version', coalesce(version, 'unknown'),
        'is_used', EXISTS (SELECT FROM used WHERE used.provider::text = code AND used.version IS NOT NULL)))
     FROM provider)
FROM own_database
