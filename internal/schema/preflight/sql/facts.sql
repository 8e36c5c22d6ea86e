SELECT json_build_object(
    'major_version', current_setting('server_version_num')::integer / 10000,
    'encoding', getdatabaseencoding(),
    'is_installed', EXISTS (SELECT FROM pg_tables WHERE schemaname = 'lagproof' AND tablename = 'format'),
    'is_standby', pg_is_in_recovery(),
    'instance', concat_ws(' ', pg_postmaster_start_time(), pg_database.oid, current_setting('port')),
    'can_create_roles', (SELECT rolsuper OR rolcreaterole FROM pg_roles WHERE rolname = current_user),
    'roles', ARRAY(SELECT rolname FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1),
    -- pg_shdepend omits the bootstrap superuser.
    'owner_roles', ARRAY(
        SELECT rolname FROM pg_roles WHERE rolname !~ '^pg_' AND oid IN (
            SELECT refobjid FROM pg_shdepend
            WHERE dbid = pg_database.oid AND deptype = 'o' AND classid NOT IN ('pg_extension'::regclass, 'pg_publication'::regclass)
            UNION
            SELECT defaclrole FROM pg_default_acl
            UNION
            SELECT DISTINCT lomowner FROM pg_largeobject_metadata
            UNION
            SELECT owner_oid FROM (
                SELECT tableoid, oid, relnamespace, relowner FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'S')
                UNION ALL SELECT tableoid, oid, pronamespace, proowner FROM pg_proc
                UNION ALL SELECT tableoid, oid, typnamespace, typowner FROM pg_type WHERE typtype IN ('d', 'e', 'r')
                UNION ALL SELECT tableoid, oid, oid, nspowner FROM pg_namespace
                    -- That is the default before PostgreSQL 15, and the restore succeeds without it.
                    WHERE (nspname, nspowner) <> ('public', 10)
            ) AS object (catalog_oid, object_oid, schema_oid, owner_oid) JOIN pg_namespace ON pg_namespace.oid = schema_oid
            WHERE {{user_schema}} AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog_oid AND objid = object_oid AND deptype IN ('e', 'i')))
        ORDER BY 1),
    'usable_roles', ARRAY(SELECT rolname FROM pg_roles WHERE pg_has_role(oid, 'USAGE')),
    'login_roles', ARRAY(SELECT rolname FROM pg_roles WHERE rolcanlogin AND NOT rolsuper AND NOT rolreplication AND rolname <> current_user ORDER BY 1),
    'superusers', ARRAY(SELECT rolname FROM pg_roles WHERE rolsuper AND rolname <> current_user ORDER BY 1),
    'is_superuser', current_setting('is_superuser')::boolean,
    'superuser_objects', ARRAY(
        SELECT 'extension ' || extname FROM pg_extension JOIN pg_available_extension_versions ON (name, version) = (extname, extversion)
        WHERE superuser AND NOT trusted
        UNION ALL
        SELECT pg_describe_object(catalog_oid, object_oid, 0) FROM (
            SELECT tableoid, oid FROM pg_event_trigger WHERE evtname !~ '^[!~]?lagproof_'
            UNION ALL SELECT tableoid, oid FROM pg_proc
                WHERE (proleakproof OR prolang IN (SELECT oid FROM pg_language WHERE NOT lanpltrusted) AND prokind <> 'a')
                  AND pronamespace IN (SELECT oid FROM pg_namespace WHERE {{user_schema}})
            UNION ALL SELECT tableoid, oid FROM pg_foreign_data_wrapper
            UNION ALL SELECT tableoid, oid FROM pg_opclass
            UNION ALL SELECT tableoid, oid FROM pg_am
        ) AS object (catalog_oid, object_oid)
        WHERE object_oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog_oid AND objid = object_oid AND deptype IN ('e', 'i'))
        ORDER BY 1),
    'extension_schemas', (SELECT json_object_agg(extname, extnamespace::regnamespace) FROM pg_extension),
    'available_extensions', ARRAY(SELECT name FROM pg_available_extensions),
    'used_collations', ARRAY(
        SELECT DISTINCT collname FROM pg_collation JOIN pg_depend ON refclassid = pg_collation.tableoid AND refobjid = pg_collation.oid
        WHERE collnamespace = 'pg_catalog'::regnamespace ORDER BY 1),
    'available_collations', ARRAY(SELECT collname FROM pg_collation WHERE collencoding IN (-1, encoding)),
    'relation_count', (SELECT count(*) FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'),
    'lock_capacity', current_setting('max_locks_per_transaction')::integer
        * (current_setting('max_connections')::integer + current_setting('max_prepared_transactions')::integer))
FROM pg_database WHERE datname = current_database()
