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
), inherited_column AS MATERIALIZED (
    SELECT inhrelid, relispartition, child.attidentity <> '' AS is_identity, parent.attnotnull AND NOT child.attnotnull AS lacks_not_null,
        child.attgenerated <> parent.attgenerated AS differs_in_generation
    FROM pg_inherits JOIN user_relation ON oid = inhrelid
    JOIN pg_attribute AS child ON child.attrelid = inhrelid AND child.attnum > 0 AND NOT child.attisdropped
    JOIN pg_attribute AS parent ON parent.attrelid = inhparent AND parent.attname = child.attname
    WHERE $1 AND relkind IN ('r', 'p', 'f')
), removed_feature (name, is_available, relation_oids) AS (
    SELECT name, current_setting('server_version_num')::integer < removal_version, relation_oids FROM (VALUES
        ('unlogged partitioning', 180000, ARRAY(SELECT oid FROM user_relation WHERE relkind = 'p' AND relpersistence = 'u')),
        ('a nullable column under a parent''s NOT NULL', 180000, ARRAY(SELECT inhrelid FROM inherited_column WHERE lacks_not_null)),
        ('a partition''s own identity column', 170000, ARRAY(SELECT inhrelid FROM inherited_column WHERE relispartition AND is_identity)),
        ('a column that is generated in only one of parent and child', 160000, ARRAY(SELECT inhrelid FROM inherited_column WHERE differs_in_generation))
    ) AS feature (name, removal_version, relation_oids)
)
SELECT json_build_object(
    'available', ARRAY(
        SELECT name FROM built_in WHERE NOT $1
        UNION SELECT 'setting ' || lower(name) FROM pg_settings WHERE NOT $1
        UNION SELECT name FROM removed_feature WHERE is_available),
    'used', (SELECT json_object_agg(name, object) FROM (
        SELECT name, min(object) FROM (
            SELECT name, object FROM reference JOIN built_in USING (kind, oid)
            WHERE CASE kind WHEN 'funcid' THEN true ELSE pg_get_viewdef(view_oid) ~ ('\m' || column_name || '\M') END
            UNION ALL
            SELECT 'setting ' || lower(option_name), 'function ' || oid::regprocedure FROM user_function, pg_options_to_table(proconfig)
            -- pg_settings omits the parameters that the role may not read, and a few that can be set, such as role.
            WHERE option_name IN (SELECT name FROM pg_settings WHERE context = 'user' AND name !~ '\.')
            UNION ALL
            SELECT name, relation_oid::regclass::text FROM removed_feature, unnest(relation_oids) AS relation_oid WHERE is_available
        ) AS use (name, object) WHERE $1 GROUP BY name) AS first_use (name, object)),
    'keyword_names', ARRAY(
        SELECT name FROM (
            SELECT nspname FROM user_schema UNION SELECT relname FROM user_relation UNION SELECT proname FROM user_function
            UNION SELECT attname FROM pg_attribute WHERE attrelid IN (SELECT oid FROM user_relation)
        ) AS object (name) WHERE $1 AND name ~ '^({{later_keywords}})$' AND quote_ident(name) = name ORDER BY 1),
    'keywords', ARRAY(SELECT word FROM pg_get_keywords() WHERE catcode <> 'U' AND word ~ '^({{later_keywords}})$'),
    'extension_versions', (SELECT json_object_agg(extname, extversion) FROM pg_extension),
    'available_extension_versions', ARRAY(SELECT name || ' ' || version FROM pg_available_extension_versions WHERE NOT $1))
