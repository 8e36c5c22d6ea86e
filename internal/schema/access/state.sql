-- Returns an access value as JSON. {{password}} is the expression of a role's password.
WITH RECURSIVE this_database AS (
    SELECT tableoid, * FROM pg_database WHERE datname = current_database()
), role_dependency (role_oid, database_oid) AS (
    -- Each large object has a row, so those are searched once for each role, and not read.
    SELECT dependency.* FROM (SELECT oid FROM pg_database UNION ALL SELECT 0) AS database, LATERAL (
        SELECT refobjid, CASE classid WHEN 'pg_database'::regclass THEN objid ELSE dbid END FROM (
            SELECT * FROM pg_shdepend WHERE dbid = database.oid AND classid < 'pg_largeobject'::regclass
            UNION ALL SELECT * FROM pg_shdepend WHERE dbid = database.oid AND classid > 'pg_largeobject'::regclass OFFSET 0
        ) AS other WHERE refclassid = 'pg_authid'::regclass
        UNION ALL
        SELECT oid, database.oid FROM pg_roles
        WHERE (SELECT min(objid) FROM pg_shdepend WHERE dbid = database.oid AND classid = 'pg_largeobject'::regclass) IS NOT NULL AND (
            SELECT true FROM pg_shdepend
            WHERE refclassid = 'pg_authid'::regclass AND refobjid BETWEEN pg_roles.oid AND pg_roles.oid AND dbid::int8 = database.oid::int8
            ORDER BY refobjid LIMIT 1)
    ) AS dependency
), privileged_role (role_oid) AS (
    SELECT role_oid FROM role_dependency JOIN this_database ON oid = database_oid
    UNION SELECT unnest('{pg_read_all_data,pg_write_all_data}'::regrole[])
    UNION SELECT relowner FROM pg_class WHERE oid >= 16384 AND relkind = 'r'
    UNION SELECT member FROM privileged_role JOIN pg_auth_members ON roleid = role_oid
), shared_role (role_oid) AS (
    SELECT role_oid FROM role_dependency, this_database WHERE database_oid NOT IN (0, oid)
    UNION SELECT oid FROM pg_roles WHERE rolsuper OR rolreplication
    UNION SELECT member FROM shared_role JOIN pg_auth_members ON roleid = role_oid
), restored AS (
    SELECT digests, record FROM lagproof.restored_access WHERE restore_id = pg_sequence_last_value('lagproof.restore_id')
), setting AS (
    SELECT setrole = 0 AND setdatabase = 0 AS is_global, json_build_object(
        'role', pg_get_userbyid(nullif(setrole, 0)), 'is_in_database', setdatabase <> 0, 'name', option_name, 'value', option_value,
        'is_harmless', category ~ '^(Query Tuning|Resource Usage|Reporting and Logging|Statistics)' OR setrole = 0 AND name !~ '\.') AS entry
    FROM this_database, pg_db_role_setting, pg_options_to_table(setconfig) LEFT JOIN pg_settings ON name = option_name
    WHERE setdatabase IN (0, oid) AND NOT {{is_own_setting}} ORDER BY setrole, setdatabase, option_name
)
SELECT json_build_object(
    'database', datname, 'session_role', current_user, 'is_superuser', is_superuser,
    'has_passwords', has_table_privilege('pg_authid', 'SELECT'), 'is_restored', EXISTS (SELECT FROM lagproof.schema_restore),
    -- A sequence ignores the query's snapshot, so the fence was open after every visible change.
    'open_epoch', greatest(pg_sequence_last_value('lagproof.accepted_epoch'), 0),
    'is_closed', pg_sequence_last_value('lagproof.accepted_epoch') < 0,
    'is_unconfirmed', pg_sequence_last_value('lagproof.confirmed_run') IS DISTINCT FROM lagproof.get_run_id(),
    'role_names', (SELECT json_object_agg(oid, rolname) FROM pg_roles WHERE rolname !~ '^pg_'),
    'restore_id', pg_sequence_last_value('lagproof.restore_id'),
    'restored_digests', (SELECT digests FROM restored), 'restored_record', (SELECT record FROM restored),
    'server_version', current_setting('server_version_num')::integer,
    'database_owner', pg_get_userbyid(datdba), 'connection_limit', nullif(datconnlimit, -1),
    'database_grants', ARRAY(
        SELECT json_build_object(
            'grantee', CASE grantee WHEN 0 THEN 'PUBLIC' ELSE '"' || replace(pg_get_userbyid(grantee), '"', '""') || '"' END,
            'privilege', privilege_type, 'is_grantable', bool_or(is_grantable))
        FROM aclexplode(coalesce(datacl, acldefault('d', datdba))) GROUP BY grantee, privilege_type ORDER BY grantee, privilege_type),
    'settings', ARRAY(SELECT entry FROM setting WHERE NOT is_global),
    'global_settings', ARRAY(SELECT entry FROM setting WHERE is_global),
    'server_grants', ARRAY(
        SELECT json_build_object('grantee', 'public', 'privilege', privilege_type, 'subject', parname)
        FROM (SELECT DISTINCT privilege_type, parname FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee = 0 ORDER BY 1, 2) AS granted
        UNION ALL
        SELECT json_build_object('grantee', member_name, 'subject', group_name, 'has_options', has_options)
        FROM (
            SELECT member_name, group_name,
                bool_or(admin_option OR options @> '{"inherit_option": false}' OR options @> '{"set_option": false}') AS has_options
            FROM pg_auth_members, to_jsonb(pg_auth_members) AS options, pg_get_userbyid(member) AS member_name, pg_get_userbyid(roleid) AS group_name
            WHERE member_name ~ '^pg_' AND roleid IN (TABLE privileged_role) GROUP BY 1, 2 ORDER BY 1, 2) AS granted),
    'is_only_database', NOT EXISTS (SELECT FROM pg_database WHERE NOT datistemplate AND datname NOT IN ('postgres', current_database())),
    'roles', ARRAY(
        SELECT json_build_object(
            'name', rolname,
            'origin', CASE WHEN is_copied THEN 'copied' WHEN NOT is_copied THEN 'preexisting' END,
            'login_options', concat(CASE WHEN NOT rolcanlogin THEN 'NO' END, 'LOGIN CONNECTION LIMIT ', rolconnlimit,
                ' VALID UNTIL ' || quote_literal(nullif(rolvaliduntil, 'infinity')::text)),
            'options', concat(
                CASE WHEN NOT rolinherit THEN 'NO' END, 'INHERIT ', CASE WHEN NOT rolcreaterole THEN 'NO' END, 'CREATEROLE ',
                CASE WHEN NOT rolcreatedb THEN 'NO' END, 'CREATEDB ', CASE WHEN NOT rolsuper THEN 'NO' END, 'SUPERUSER ',
                CASE WHEN NOT rolreplication THEN 'NO' END, 'REPLICATION ', CASE WHEN NOT rolbypassrls THEN 'NO' END, 'BYPASSRLS'),
            'is_superuser', rolsuper,
            'is_shared', oid IN (TABLE shared_role),
            'is_joined', NOT is_superuser AND pg_has_role(oid, 'MEMBER'),
            'password', {{password}},
            'parameter_privileges', ARRAY(
                SELECT DISTINCT concat(privilege_type, ' ON PARAMETER "', replace(parname, '"', '""'), '"')
                FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee = pg_roles.oid AND NOT rolsuper ORDER BY 1),
            'memberships', ARRAY(
                SELECT json_build_object('group', pg_get_userbyid(roleid), 'is_admin', bool_or(admin_option),
                    'affects_database', roleid IN (TABLE privileged_role)
                        AND bool_or(NOT options @> '{"inherit_option": false, "set_option": false}'),
                    'options', 'INHERIT ' || max(options ->> 'inherit_option') || ', SET ' || max(options ->> 'set_option'))
                FROM pg_auth_members, to_jsonb(pg_auth_members) AS options WHERE member = pg_roles.oid GROUP BY roleid ORDER BY roleid))
        FROM pg_roles LEFT JOIN lagproof.role_origin ON role_name = rolname
        WHERE rolname !~ '^pg_' ORDER BY rolname))
FROM this_database, CAST(current_setting('is_superuser') AS boolean) AS is_superuser
