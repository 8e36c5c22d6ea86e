-- Returns the name and properties of each object whose difference an operator can accept, or $1 if they are hidden.
-- Options can hold
-- passwords, so only their digest is returned.
WITH user_schema AS (
    SELECT oid FROM pg_namespace WHERE {{user_schema}}
), extension_member AS (
    SELECT classid, objid, refobjid FROM pg_depend WHERE deptype = 'e'
), user_relation AS (
    SELECT tableoid, * FROM pg_class WHERE relnamespace IN (TABLE user_schema) AND relkind IN ('r', 'p', 'f', 'c')
), object (catalog_oid, oid, name, properties, options) AS (
    SELECT tableoid, oid, 'extension ' || extname, format('version=%s schema=%s', extversion, extnamespace::regnamespace),
        -- pg_dump omits a later CREATE OR REPLACE of an extension's function.
        ARRAY(SELECT prosrc FROM pg_proc JOIN extension_member ON classid = pg_proc.tableoid AND objid = pg_proc.oid
              WHERE refobjid = pg_extension.oid AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal')))
    FROM pg_extension
    UNION ALL
    SELECT user_relation.tableoid, oid, 'detachment of ' || oid::regclass, 'pending from ' || inhparent::regclass, NULL
    FROM user_relation JOIN pg_inherits ON inhrelid = oid WHERE inhdetachpending
    UNION ALL
    -- Verification compares the parents and the bound of a table that stores rows.
    SELECT tableoid, oid, 'partitioning of ' || oid::regclass, concat_ws(' ', 'key=' || pg_get_partkeydef(oid), 'parents=' ||
        ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = oid ORDER BY inhseqno)::text, pg_get_expr(relpartbound, 0)), NULL
    FROM user_relation WHERE relkind IN ('p', 'f')
    UNION ALL
    -- pg_dump puts inherited columns first, which changes the result of SELECT *.
    SELECT tableoid, oid, 'columns of ' || oid::regclass, ARRAY(
        SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute
        WHERE attrelid = oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)::text, NULL
    FROM user_relation
    WHERE (relkind <> 'r' OR NOT relispartition AND oid IN (SELECT inhrelid FROM pg_inherits))
      AND ('pg_type'::regclass, reltype) NOT IN (SELECT classid, objid FROM extension_member)
    UNION ALL
    -- Verification compares the columns of a table that stores rows by name, but SELECT *, COPY and INSERT use their order.
    SELECT tableoid, oid, 'column order of ' || oid::regclass,
        ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)::text, NULL
    FROM user_relation WHERE relkind = 'r' AND (relispartition OR oid NOT IN (SELECT inhrelid FROM pg_inherits))
    UNION ALL
    -- pg_dump enables every trigger of a foreign key or a deferrable constraint.
    SELECT user_relation.tableoid, tgrelid, 'constraint triggers of ' || tgrelid::regclass,
        string_agg(state, ', ' ORDER BY state COLLATE "C"), NULL
    FROM user_relation JOIN pg_trigger ON tgrelid = user_relation.oid,
        concat_ws(' ', tgfoid::regproc, nullif(tgconstrrelid, 0)::regclass,
            CASE tgenabled WHEN 'D' THEN 'disabled' WHEN 'R' THEN 'replica' ELSE 'always' END) AS state
    WHERE tgisinternal AND tgenabled <> 'O' GROUP BY user_relation.tableoid, tgrelid
    UNION ALL
    -- pg_dump omits what the application has added to the table of an extension.
    SELECT 0, 0, 'extension table ' || oid::regclass,
        format('row_security=%s/%s objects=%s', relrowsecurity, relforcerowsecurity, parts.names), parts.definitions
    FROM user_relation, LATERAL (
        SELECT array_agg(name ORDER BY name COLLATE "C"), array_agg(concat_ws(' ', name, definition)) FROM (
            SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = user_relation.oid AND contype <> 'n'
            UNION ALL
            SELECT relname, pg_get_indexdef(indexrelid) FROM pg_index JOIN pg_class ON oid = indexrelid
            WHERE indrelid = user_relation.oid AND indisunique AND indisvalid AND NOT indisprimary
            UNION ALL
            SELECT tgname, concat(tgenabled, pg_get_triggerdef(oid)) FROM pg_trigger
            WHERE tgrelid = user_relation.oid AND NOT tgisinternal AND tgname NOT IN ('lagproof_fence', 'lagproof_encoding')
            UNION ALL
            SELECT polname, concat_ws(' ', polcmd, polpermissive, ARRAY(SELECT unnest(polroles)::regrole::text COLLATE "C" ORDER BY 1),
                'using ' || pg_get_expr(polqual, polrelid), 'check ' || pg_get_expr(polwithcheck, polrelid))
            FROM pg_policy WHERE polrelid = user_relation.oid
            UNION ALL
            SELECT rulename, concat(ev_enabled, pg_get_ruledef(oid)) FROM pg_rewrite WHERE ev_class = user_relation.oid
            UNION ALL
            SELECT attname, concat_ws(' ', attnotnull, pg_get_expr(adbin, adrelid))
            FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
            WHERE attrelid = user_relation.oid AND attnum > 0 AND (attnotnull OR atthasdef) AND NOT attisdropped
        ) AS part (name, definition)
    ) AS parts (names, definitions)
    WHERE relkind IN ('r', 'p') AND (tableoid, oid) IN (SELECT classid, objid FROM extension_member)
    UNION ALL
    -- An owner can revoke its own privileges, as for an append-only table. MAINTAIN exists from PostgreSQL 17 on.
    SELECT catalog_oid, oid, 'owner privileges on ' || name, 'without ' || string_agg(privilege_type, ', ' ORDER BY privilege_type), NULL
    FROM (
        SELECT tableoid, oid, oid::regclass::text, CASE relkind WHEN 'S' THEN 's' ELSE 'r' END, relowner, relacl
        FROM pg_class WHERE relnamespace IN (TABLE user_schema)
        UNION ALL SELECT tableoid, oid, oid::regprocedure::text, 'f', proowner, proacl FROM pg_proc WHERE pronamespace IN (TABLE user_schema)
        UNION ALL SELECT tableoid, oid, 'type ' || oid::regtype, 'T', typowner, typacl FROM pg_type WHERE typnamespace IN (TABLE user_schema)
        UNION ALL SELECT tableoid, oid, 'schema ' || oid::regnamespace, 'n', nspowner, nspacl FROM pg_namespace WHERE oid IN (TABLE user_schema)
    ) AS owned (catalog_oid, oid, name, kind, owner_oid, acl), aclexplode(acldefault(kind::"char", owner_oid))
    WHERE acl IS NOT NULL AND grantee = owner_oid AND privilege_type <> 'MAINTAIN'
      AND (acl = '{}' OR NOT acl @> makeaclitem(owner_oid, owner_oid, privilege_type, false))
    GROUP BY catalog_oid, oid, name
    UNION ALL
    -- pg_dump omits schema pg_catalog.
    SELECT tableoid, oid, 'system function ' || oid::regprocedure, 'returns=' || pg_get_function_result(oid), ARRAY[prosrc]
    FROM pg_proc WHERE oid >= 16384 AND pronamespace = 'pg_catalog'::regnamespace
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = pg_proc.tableoid AND objid = oid AND deptype = 'i')
    UNION ALL
    -- A target leaves a check NOT VALID if its rows violate it, and then refuses each update of those rows.
    SELECT user_relation.tableoid, conrelid, format('validation of %s on %s', conname, conrelid::regclass), 'NOT VALID', NULL
    FROM user_relation JOIN pg_constraint ON conrelid = user_relation.oid
    WHERE contype = 'c' AND NOT convalidated AND coninhcount = 0
    UNION ALL
    -- Such an index refuses duplicates, and pg_dump omits it.
    SELECT user_relation.tableoid, oid, 'invalid unique index ' || indexrelid::regclass, 'ready', NULL
    FROM user_relation JOIN pg_index ON indrelid = oid WHERE relkind = 'r' AND indisunique AND indisready AND NOT indisvalid
    UNION ALL
    SELECT tableoid, oid, 'operator ' || oid::regoperator, format('function=%s commutator=%s negator=%s hashes=%s merges=%s',
        oprcode::oid::regprocedure, oprcom::regoperator, oprnegate::regoperator, oprcanhash, oprcanmerge), NULL
    FROM pg_operator WHERE oprnamespace IN (TABLE user_schema) AND oprcode <> 0
    UNION ALL
    SELECT tableoid, oid, format('cast from %s to %s', castsource::regtype, casttarget::regtype),
        format('function=%s context=%s method=%s', castfunc::regprocedure, castcontext, castmethod), NULL
    FROM pg_cast WHERE oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = pg_cast.tableoid AND objid = oid AND deptype = 'i')
    UNION ALL
    SELECT 'pg_proc'::regclass, aggfnoid, 'aggregate ' || aggfnoid::oid::regprocedure,
        format('functions=%s state=%s initial=%L/%L order=%s',
            ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn]::oid[]::regprocedure[],
            aggtranstype::regtype, agginitval, aggminitval, aggsortop::regoperator), NULL
    FROM pg_aggregate JOIN pg_proc ON oid = aggfnoid WHERE pronamespace IN (TABLE user_schema)
    UNION ALL
    SELECT pg_type.tableoid, oid, 'range type ' || oid::regtype,
        format('subtype=%s collation=%s operator_class=%s canonical=%s', rngsubtype::regtype, rngcollation::regcollation,
            (SELECT opcname FROM pg_opclass WHERE oid = rngsubopc), rngcanonical), NULL
    FROM pg_range JOIN pg_type ON oid = rngtypid WHERE typnamespace IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, format('operator family %s.%s using %s', opfnamespace::regnamespace, opfname, (SELECT amname FROM pg_am WHERE oid = opfmethod)),
        ARRAY(SELECT concat(amopstrategy, ' ', amopopr::regoperator) COLLATE "C" FROM pg_amop WHERE amopfamily = pg_opfamily.oid
              UNION SELECT concat(amprocnum, ' ', amproc::oid::regprocedure) FROM pg_amproc WHERE amprocfamily = pg_opfamily.oid
              UNION SELECT concat(opcname, ' ', opcdefault) FROM pg_opclass WHERE opcfamily = pg_opfamily.oid ORDER BY 1)::text, NULL
    FROM pg_opfamily WHERE opfnamespace IN (TABLE user_schema)
    UNION ALL
    -- The name of the column that holds an ICU locale, and its spelling, depend on the server's version.
    SELECT pg_collation.tableoid, oid, format('collation %s.%s', collnamespace::regnamespace, collname),
        format('provider=%s deterministic=%s locale=%s', collprovider, collisdeterministic, concat_ws('/', collcollate, collctype,
            lower(translate(coalesce(entry ->> 'colliculocale', entry ->> 'colllocale'), '_', '-')), entry ->> 'collicurules')), NULL
    FROM pg_collation, to_jsonb(pg_collation) AS entry WHERE collnamespace IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, format('conversion %s.%s', connamespace::regnamespace, conname),
        format('encodings=%s/%s function=%s default=%s', conforencoding, contoencoding, conproc, condefault), NULL
    FROM pg_conversion WHERE connamespace IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, format('text search configuration %s.%s', cfgnamespace::regnamespace, cfgname),
        'parser=' || (SELECT prsname FROM pg_ts_parser WHERE oid = cfgparser),
        ARRAY(SELECT concat_ws(' ', maptokentype, mapseqno, mapdict::regdictionary) FROM pg_ts_config_map WHERE mapcfg = oid)
    FROM pg_ts_config WHERE cfgnamespace IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, format('text search dictionary %s.%s', dictnamespace::regnamespace, dictname),
        concat('template=', (SELECT tmplname FROM pg_ts_template WHERE oid = dicttemplate), ' ', dictinitoption), NULL
    FROM pg_ts_dict WHERE dictnamespace IN (TABLE user_schema)
    UNION ALL
    SELECT tableoid, oid, 'foreign data wrapper ' || fdwname, 'handler=' || fdwhandler::regproc, fdwoptions FROM pg_foreign_data_wrapper
    UNION ALL
    SELECT tableoid, oid, 'foreign server ' || srvname,
        format('owner=%s wrapper=%s', srvowner::regrole, (SELECT fdwname FROM pg_foreign_data_wrapper WHERE oid = srvfdw)), srvoptions
    FROM pg_foreign_server
    UNION ALL
    -- These are the conditions under which the view shows the options, also to pg_dump.
    SELECT 0, 0, format('user mapping of %s on %s', usename, srvname), CASE
            WHEN current_setting('is_superuser')::boolean OR CASE umuser
                WHEN 0 THEN pg_has_role((SELECT srvowner FROM pg_foreign_server WHERE oid = srvid), 'USAGE')
                ELSE usename = current_user AND has_server_privilege(srvid, 'USAGE') END
            THEN 'present' ELSE $1 END, umoptions
    FROM pg_user_mappings
    UNION ALL
    SELECT user_relation.tableoid, oid, 'foreign table ' || oid::regclass, 'server=' || (SELECT srvname FROM pg_foreign_server WHERE oid = ftserver),
        ftoptions || ARRAY(SELECT attname || ' ' || unnest(attfdwoptions) FROM pg_attribute WHERE attrelid = oid AND NOT attisdropped)
    FROM user_relation JOIN pg_foreign_table ON ftrelid = oid
)
SELECT replace(name, '"', ''), concat(regexp_replace(properties, '\\?"', '', 'g'), (
    SELECT ' contents=' || left(md5(textsend(string_agg(option, E'\n' ORDER BY option COLLATE "C"))), 12) FROM unnest(options) AS option))
FROM object WHERE (catalog_oid, oid) NOT IN (SELECT classid, objid FROM extension_member)
