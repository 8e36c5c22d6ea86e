-- Returns, in the format of inventory_properties.sql, the catalog columns that it and inventory.sql omit. A name that
-- starts with "details of" is absent only if its object is. testdata/catalog_columns.txt classifies every column.
WITH user_schema AS (
    SELECT oid FROM pg_namespace WHERE {{user_schema}}
), user_relation AS (
    SELECT tableoid, * FROM pg_class WHERE relnamespace IN (TABLE user_schema)
), object (catalog_oid, oid, name, properties, acl) AS (
    SELECT tableoid, oid, 'details of function ' || oid::regprocedure,
        concat_ws(' ', format('parameters=(%s) kind=%s language=%s leakproof=%s parallel=%s', pg_get_function_identity_arguments(oid),
                prokind, (SELECT lanname FROM pg_language WHERE oid = prolang), proleakproof, proparallel),
            'library=' || probin, 'transforms=' || protrftypes::regtype[]::text), NULL::aclitem[]
    FROM pg_proc WHERE pronamespace IN (TABLE user_schema)
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = pg_proc.tableoid AND objid = pg_proc.oid AND deptype = 'i')
    UNION ALL
    SELECT tableoid, oid, 'details of sequence ' || oid::regclass,
        format('start=%s cache=%s persistence=%s owned_by=%s', seqstart, seqcache, relpersistence, (
            SELECT min(attrelid::regclass || '.' || attname) FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
            WHERE classid = user_relation.tableoid AND objid = user_relation.oid AND refclassid = classid AND deptype IN ('a', 'i'))), NULL
    FROM user_relation JOIN lagproof.sequence_definition ON seqrelid = oid
    UNION ALL
    SELECT tableoid, oid, 'persistence of ' || oid::regclass, 'unlogged', NULL FROM user_relation WHERE relkind = 'r' AND relpersistence = 'u'
    UNION ALL
    SELECT tableoid, oid, 'row type of ' || oid::regclass, reloftype::regtype::text, NULL FROM user_relation WHERE reloftype <> 0
    UNION ALL
    -- A provider can give schema public an owner that lagproof's role cannot change.
    SELECT tableoid, oid, 'owner of schema public', 'owner=' || nspowner::regrole, NULL FROM pg_namespace
    WHERE nspname = 'public' AND oid IN (TABLE user_schema) AND nspowner <> 'pg_database_owner'::regrole
    UNION ALL
    -- Such a grant matters once the owner has revoked its own privilege on the table.
    SELECT user_relation.tableoid, oid, format('owner privileges on %s.%s', oid::regclass, attname),
        string_agg(DISTINCT privilege_type, ', ' ORDER BY privilege_type), NULL
    FROM user_relation JOIN pg_attribute ON attrelid = oid, aclexplode(attacl)
    WHERE attacl <> '{}' AND NOT attisdropped AND grantee = relowner GROUP BY user_relation.tableoid, oid, attname
    UNION ALL
    SELECT tableoid, oid, concat('details of default privileges of ', defaclrole::regrole, ' on ', defaclobjtype,
        ' in ' || nullif(defaclnamespace, 0)::regnamespace), NULL, defaclacl
    FROM pg_default_acl WHERE defaclnamespace = 0 OR defaclnamespace IN (TABLE user_schema)
    UNION ALL
    -- These options exist from PostgreSQL 18 on.
    SELECT user_relation.tableoid, conrelid, format('options of constraint %s on %s', conname, conrelid::regclass), options, NULL
    FROM user_relation JOIN pg_constraint ON conrelid = user_relation.oid, concat_ws(' ',
        CASE WHEN contype = 'c' AND NOT convalidated THEN CASE WHEN to_jsonb(pg_constraint) @> '{"conenforced": false}' THEN 'NOT ENFORCED' END END,
        CASE WHEN contype = 'n' AND NOT convalidated THEN 'NOT VALID' END,
        CASE WHEN contype = 'n' AND connoinherit THEN 'NO INHERIT' END) AS options
    WHERE options <> '' AND coninhcount = 0
    UNION ALL
    SELECT tableoid, oid, 'details of domain ' || oid::regtype,
        format('collation=%s not_valid=%s', typcollation::regcollation,
            ARRAY(SELECT conname FROM pg_constraint WHERE contypid = pg_type.oid AND NOT convalidated ORDER BY 1)), NULL
    FROM pg_type WHERE typtype = 'd' AND typnamespace IN (TABLE user_schema)
    UNION ALL
    -- A range type from PostgreSQL 13 gets a multirange type with the default name on a newer copy.
    SELECT pg_type.tableoid, oid, 'details of range type ' || oid::regtype, 'multirange=' || coalesce(rngmultitypid::regtype::text,
        format('%s.%I', typnamespace::regnamespace,
            CASE WHEN typname ~ 'range' THEN regexp_replace(typname, 'range', 'multirange') ELSE left(typname, 52) || '_multirange' END::name)), NULL
    FROM pg_range JOIN pg_type ON oid = rngtypid WHERE typnamespace IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, 'base type ' || oid::regtype,
        format('owner=%s functions=%s length=%s by_value=%s category=%s preferred=%s delimiter=%s element=%s collation=%s default=%L',
            typowner::regrole, ARRAY[typinput, typoutput, typreceive, typsend, typmodin, typmodout, typsubscript], typlen, typbyval,
            typcategory, typispreferred, typdelim, typelem::regtype, typcollation::regcollation, typdefault),
        coalesce(typacl, acldefault('T', typowner))
    FROM pg_type WHERE typtype = 'b' AND typnamespace IN (TABLE user_schema) AND typarray <> 0
    UNION ALL
    SELECT pg_proc.tableoid, oid, 'details of aggregate ' || oid::regprocedure,
        format('kind=%s direct_arguments=%s serialization=%s/%s moving_state=%s final=%s moving_final=%s', aggkind, aggnumdirectargs,
            aggserialfn, aggdeserialfn, aggmtranstype::regtype, CASE WHEN aggfinalfn <> 0 THEN concat(aggfinalextra, aggfinalmodify) END,
            CASE WHEN aggmfinalfn <> 0 THEN concat(aggmfinalextra, aggmfinalmodify) END), NULL
    FROM pg_aggregate JOIN pg_proc ON oid = aggfnoid WHERE pronamespace IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, 'details of operator family ' || (pg_identify_object(tableoid, oid, 0)).identity, concat('owner=', opfowner::regrole, ' members=', ARRAY(
        SELECT concat(amopopr::regoperator, ' orders by ', (SELECT opfname FROM pg_opfamily WHERE oid = amopsortfamily)) COLLATE "C"
        FROM pg_amop WHERE amopfamily = pg_opfamily.oid AND amoppurpose = 'o'
        UNION SELECT concat_ws(' ', amprocnum, amproclefttype::regtype, amprocrighttype::regtype, amproc) FROM pg_amproc WHERE amprocfamily = pg_opfamily.oid
        UNION SELECT concat_ws(' ', opcnamespace::regnamespace, opcname, opcowner::regrole, opcintype::regtype, opckeytype::regtype)
        FROM pg_opclass WHERE opcfamily = pg_opfamily.oid ORDER BY 1)), NULL
    FROM pg_opfamily WHERE opfnamespace IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, concat_ws(' ', 'details of', type, identity), 'owner=' || owner_oid::regrole, NULL
    FROM (
        SELECT tableoid, oid, collnamespace, collowner FROM pg_collation
        UNION ALL SELECT tableoid, oid, connamespace, conowner FROM pg_conversion
        UNION ALL SELECT tableoid, oid, oprnamespace, oprowner FROM pg_operator WHERE oprcode <> 0
        UNION ALL SELECT tableoid, oid, cfgnamespace, cfgowner FROM pg_ts_config
        UNION ALL SELECT tableoid, oid, dictnamespace, dictowner FROM pg_ts_dict
    ) AS owned (tableoid, oid, schema_oid, owner_oid), pg_identify_object(tableoid, oid, 0)
    WHERE schema_oid IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, 'details of foreign server ' || srvname, format('type=%L version=%L', srvtype, srvversion),
        coalesce(srvacl, acldefault('S', srvowner))
    FROM pg_foreign_server
    UNION ALL
    -- The owner of a wrapper or a language is one of the server's own superusers.
    SELECT tableoid, oid, 'details of foreign data wrapper ' || fdwname, 'validator=' || fdwvalidator::regproc,
        ARRAY(SELECT entry FROM unnest(fdwacl) AS entry WHERE NOT acldefault('F', fdwowner) @> entry)
    FROM pg_foreign_data_wrapper
    UNION ALL
    SELECT 0, 0, 'details of language ' || lanname, NULL,
        ARRAY(SELECT makeaclitem(grantee, grantor, privilege_type, is_grantable)
              FROM aclexplode(coalesce(lanacl, acldefault('l', lanowner))) WHERE grantee <> lanowner)
    FROM pg_language WHERE lanpltrusted
    UNION ALL
    SELECT tableoid, oid, 'language ' || lanname,
        format('trusted=%s functions=%s', lanpltrusted, ARRAY[lanplcallfoid, laninline, lanvalidator]::regproc[]), NULL
    FROM pg_language WHERE lanispl
    UNION ALL
    SELECT tableoid, oid, 'access method ' || amname, format('type=%s handler=%s', amtype, amhandler), NULL FROM pg_am WHERE oid >= 16384
    UNION ALL
    SELECT tableoid, oid, format('transform of %s for %s', trftype::regtype, (SELECT lanname FROM pg_language WHERE oid = trflang)),
        format('functions=%s/%s', trffromsql, trftosql), NULL
    FROM pg_transform
    UNION ALL
    SELECT tableoid, oid, format('text search parser %s.%s', prsnamespace::regnamespace, prsname),
        ARRAY[prsstart, prstoken, prsend, prsheadline, prslextype]::text, NULL
    FROM pg_ts_parser WHERE prsnamespace IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, format('text search template %s.%s', tmplnamespace::regnamespace, tmplname), ARRAY[tmplinit, tmpllexize]::text, NULL
    FROM pg_ts_template WHERE tmplnamespace IN (TABLE user_schema)
    UNION ALL
    -- A label can hold a masking rule or an access class. The copies' databases can have different names.
    SELECT classoid, objoid, concat_ws(' ', 'security label of', provider, 'on', type, CASE WHEN type <> 'database' THEN identity END), label, NULL
    FROM (
        SELECT classoid, objoid, objsubid, provider, label FROM pg_seclabel
        UNION ALL SELECT classoid, objoid, 0, provider, label FROM pg_shseclabel
        WHERE classoid = 'pg_authid'::regclass
            OR classoid = 'pg_database'::regclass AND objoid = (SELECT oid FROM pg_database WHERE datname = current_database())
    ) AS labelled, pg_identify_object(classoid, objoid, objsubid)
    WHERE schema IS NULL OR to_regnamespace(schema) IN (TABLE user_schema)
)
-- MAINTAIN exists from PostgreSQL 17 on.
SELECT replace(name, '"', ''), regexp_replace(concat_ws(' ', properties, CASE WHEN acl = '{}' THEN 'grants={}' WHEN acl IS NOT NULL THEN 'grants=' || ARRAY(
    SELECT DISTINCT concat(CASE grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(grantee) END, ':', privilege_type, CASE WHEN is_grantable THEN '*' END) COLLATE "C"
    FROM aclexplode(acl) WHERE privilege_type <> 'MAINTAIN' ORDER BY 1)::text END), '\\?"', '', 'g')
FROM object WHERE (catalog_oid, oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
