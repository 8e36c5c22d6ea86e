-- Returns a Features value as JSON. PostgreSQL records no dependency on a built-in function or catalog, so those are
-- found in the stored parse trees.
WITH user_schema AS (
    SELECT oid, nspname FROM pg_namespace WHERE {{user_schema}}
), user_relation AS (
    SELECT * FROM pg_class WHERE relnamespace IN (SELECT oid FROM user_schema)
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = pg_class.tableoid AND objid = oid AND deptype = 'e')
), user_function AS (
    SELECT * FROM pg_proc WHERE pronamespace IN (SELECT oid FROM user_schema)
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = pg_proc.tableoid AND objid = oid AND deptype = 'e')
), parse_tree (object, view_oid, tree) AS (
    SELECT ev_class::regclass::text, CASE rulename WHEN '_RETURN' THEN ev_class END, ev_action::text
    FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM user_relation)
    UNION ALL SELECT adrelid::regclass::text, NULL, adbin::text FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM user_relation)
    UNION ALL SELECT 'function ' || oid::regprocedure, NULL, prosqlbody::text FROM user_function
), reference (object, view_oid, kind, oid) AS MATERIALIZED (
    SELECT DISTINCT object, view_oid, fields[1], fields[2]::oid FROM parse_tree, regexp_matches(tree, ':(funcid|relid) (\d+)', 'g') AS fields
), built_in (kind, oid, column_name, name) AS MATERIALIZED (
    SELECT 'funcid', oid, NULL::name, 'function ' || proname FROM pg_proc WHERE oid < 16384
    UNION ALL
    SELECT 'relid', attrelid, attname, format('column %s.%s', attrelid::regclass, attname)
    FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE oid < 16384 AND relkind IN ('r', 'v') AND attnum > 0
)
SELECT json_build_object(
    'available', ARRAY(
        SELECT name FROM built_in WHERE NOT $1
        UNION SELECT 'setting ' || lower(name) FROM pg_settings WHERE NOT $1
        UNION SELECT 'unlogged partitioning' WHERE current_setting('server_version_num')::integer < 180000),
    'used', (SELECT json_object_agg(name, object) FROM (
        SELECT name, min(object) FROM (
            SELECT name, object FROM reference JOIN built_in USING (kind, oid)
            WHERE CASE kind WHEN 'funcid' THEN true ELSE pg_get_viewdef(view_oid) ~ ('\m' || column_name || '\M') END
            UNION ALL
            SELECT 'setting ' || lower(option_name), 'function ' || oid::regprocedure FROM user_function, pg_options_to_table(proconfig)
            -- pg_settings omits the parameters that the role may not read, and a few that can be set, such as role.
            WHERE option_name IN (SELECT name FROM pg_settings WHERE context = 'user' AND name !~ '\.')
            UNION ALL
            SELECT 'unlogged partitioning', oid::regclass::text FROM user_relation WHERE relkind = 'p' AND relpersistence = 'u'
        ) AS use (name, object) WHERE $1 GROUP BY name) AS first_use (name, object)),
    'keyword_names', ARRAY(
        SELECT name FROM (
            SELECT nspname FROM user_schema UNION SELECT relname FROM user_relation UNION SELECT proname FROM user_function
            UNION SELECT attname FROM pg_attribute WHERE attrelid IN (SELECT oid FROM user_relation)
        ) AS object (name) WHERE $1 AND name ~ '^({{later_keywords}})$' AND quote_ident(name) = name ORDER BY 1),
    'keywords', ARRAY(SELECT word FROM pg_get_keywords() WHERE catcode <> 'U' AND word ~ '^({{later_keywords}})$'),
    'extension_versions', (SELECT json_object_agg(extname, extversion) FROM pg_extension),
    'available_extension_versions', ARRAY(SELECT name || ' ' || version FROM pg_available_extension_versions WHERE NOT $1))
