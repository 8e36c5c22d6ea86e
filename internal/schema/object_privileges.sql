-- Returns the owners, grants, default privileges and policy roles of the application's objects, as objectPrivilege rows.
-- $1 includes MAINTAIN, which exists from PostgreSQL 17 on.
WITH user_schema AS (
    SELECT tableoid, * FROM pg_namespace WHERE {{user_schema}}
), object AS (
    SELECT catalog_oid, object_oid, owner_oid, acl, identity,
        CASE type WHEN 'statistics object' THEN 'STATISTICS' ELSE upper(replace(type, '-', ' ')) END AS kind
    FROM (
        SELECT tableoid, oid, oid, nspowner, nspacl FROM user_schema
        UNION ALL SELECT tableoid, oid, relnamespace, relowner, relacl FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
        UNION ALL SELECT tableoid, oid, pronamespace, proowner, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc
        UNION ALL SELECT tableoid, oid, typnamespace, typowner, coalesce(typacl, acldefault('T', typowner)) FROM pg_type
        UNION ALL SELECT tableoid, oid, collnamespace, collowner, NULL FROM pg_collation
        UNION ALL SELECT tableoid, oid, connamespace, conowner, NULL FROM pg_conversion
        UNION ALL SELECT tableoid, oid, oprnamespace, oprowner, NULL FROM pg_operator
        UNION ALL SELECT tableoid, oid, opcnamespace, opcowner, NULL FROM pg_opclass
        UNION ALL SELECT tableoid, oid, opfnamespace, opfowner, NULL FROM pg_opfamily
        UNION ALL SELECT tableoid, oid, stxnamespace, stxowner, NULL FROM pg_statistic_ext
        UNION ALL SELECT tableoid, oid, cfgnamespace, cfgowner, NULL FROM pg_ts_config
        UNION ALL SELECT tableoid, oid, dictnamespace, dictowner, NULL FROM pg_ts_dict
        UNION ALL SELECT tableoid, oid, NULL, srvowner, srvacl FROM pg_foreign_server
        UNION ALL SELECT tableoid, oid, NULL, fdwowner, fdwacl FROM pg_foreign_data_wrapper
    ) AS owned (catalog_oid, object_oid, schema_oid, owner_oid, acl), pg_identify_object(catalog_oid, object_oid, 0)
    WHERE (schema_oid IS NULL OR schema_oid IN (SELECT oid FROM user_schema)) AND identity IS NOT NULL AND NOT EXISTS (
        -- An identity column's sequence has its own grants.
        SELECT FROM pg_depend WHERE (classid, objid) = (catalog_oid, object_oid) AND (deptype = 'e' OR deptype = 'i' AND classid <> 'pg_class'::regclass))
), privilege (object_name, prefix, column_list, target, privilege_type, grantee, is_grantable, is_revoked, role_oid) AS (
    SELECT kind || ' ' || identity, NULL, column_list,
        CASE WHEN kind IN ('VIEW', 'MATERIALIZED VIEW', 'FOREIGN TABLE') THEN 'TABLE' WHEN kind = 'AGGREGATE' THEN 'FUNCTION'
            WHEN kind = 'SERVER' THEN 'FOREIGN SERVER' ELSE kind END || ' ' || identity,
        privilege_type, grantee, is_grantable, false, NULL
    FROM object, LATERAL (
        SELECT NULL, acl
        UNION ALL
        SELECT format(' (%I)', attname), attacl FROM pg_attribute
        WHERE catalog_oid = 'pg_class'::regclass AND attrelid = object_oid AND NOT attisdropped
    ) AS part (column_list, part_acl), aclexplode(nullif(part_acl, '{}'))
    WHERE grantee <> owner_oid
    UNION ALL
    SELECT 'DEFAULT PRIVILEGES',
        concat('ALTER DEFAULT PRIVILEGES FOR ROLE ', defaclrole::regrole, ' IN SCHEMA ' || nullif(defaclnamespace, 0)::regnamespace::text, ' '), NULL,
        CASE defaclobjtype WHEN 'r' THEN 'TABLES' WHEN 'S' THEN 'SEQUENCES' WHEN 'f' THEN 'FUNCTIONS' WHEN 'T' THEN 'TYPES' WHEN 'n' THEN 'SCHEMAS'
            ELSE 'LARGE OBJECTS' END,
        privilege_type, grantee, is_grantable, stored.grantor IS NULL, defaclrole
    FROM pg_default_acl, LATERAL aclexplode(nullif(defaclacl, '{}')) AS stored
        FULL JOIN aclexplode(CASE defaclnamespace WHEN 0 THEN acldefault(translate(defaclobjtype::text, 'S', 's')::"char", defaclrole) END) AS built_in
        USING (privilege_type, grantee, is_grantable)
    WHERE num_nulls(stored.grantor, built_in.grantor) = 1 AND (defaclnamespace = 0 OR defaclnamespace IN (SELECT oid FROM user_schema))
)
-- pg_dump sets no owner for schema public.
SELECT kind || ' ' || identity, true, ARRAY[pg_get_userbyid(owner_oid)::text], format('ALTER %s %s OWNER TO %s', kind, identity, owner_oid::regrole), ''
FROM object WHERE (catalog_oid, object_oid) IS DISTINCT FROM ('pg_namespace'::regclass::oid, to_regnamespace('public')::oid)
UNION
SELECT object_name, false, ARRAY(SELECT rolname::text FROM pg_roles WHERE oid IN (grantee, role_oid) ORDER BY 1),
    CASE WHEN is_revoked THEN revoke_sql ELSE grant_sql END, CASE WHEN is_revoked THEN grant_sql ELSE revoke_sql END
FROM privilege, concat(privilege_type, column_list, ' ON ', target) AS clause,
    coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') AS grantee_name,
    concat(prefix, 'GRANT ', clause, ' TO ', grantee_name, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END) AS grant_sql,
    concat(prefix, 'REVOKE ', clause, ' FROM ', grantee_name, ' CASCADE') AS revoke_sql
WHERE $1 OR privilege_type <> 'MAINTAIN'
UNION
SELECT policy_name, false, ARRAY(SELECT rolname::text FROM pg_roles WHERE oid = ANY (polroles) ORDER BY 1),
    format('ALTER %s TO %s', policy_name, coalesce((
        SELECT string_agg(quote_ident(rolname), ', ' ORDER BY rolname) FROM pg_roles WHERE oid = ANY (polroles)), 'PUBLIC')), ''
FROM pg_policy JOIN object ON (catalog_oid, object_oid) = ('pg_class'::regclass, polrelid), format('POLICY %I ON %s', polname, identity) AS policy_name
