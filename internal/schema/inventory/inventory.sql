-- Returns each object's name, its properties, and its definition as the argument of lagproof.normalize_definition.
-- Objects of extensions and objects that a partition inherits are omitted, because their names and
-- definitions depend on the version of the extension or the server.
WITH user_schema AS (
    SELECT tableoid, * FROM pg_namespace WHERE {{user_schema}}
), extension_member AS (
    SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
), user_relation AS (
    SELECT * FROM pg_class
    WHERE relnamespace IN (SELECT oid FROM user_schema) AND relkind NOT IN ('i', 'I') AND (tableoid, oid) NOT IN (TABLE extension_member)
      AND ('pg_type'::regclass, reltype) NOT IN (TABLE extension_member)
), user_type AS (
    SELECT * FROM pg_type
    WHERE typnamespace IN (SELECT oid FROM user_schema) AND (tableoid, oid) NOT IN (TABLE extension_member)
      AND (typtype IN ('d', 'e', 'r') OR typrelid IN (SELECT oid FROM user_relation WHERE relkind = 'c'))
), object (name, properties, owner, acl, definition) AS (
    -- pg_dump sets no owner for a schema that an extension creates. inventory_details.sql has the owner of schema public.
    SELECT 'schema ' || oid::regnamespace,
        CASE WHEN nspname <> 'public' AND (tableoid, oid) NOT IN (TABLE extension_member) THEN 'owner=' || nspowner::regrole END, nspowner, nspacl, NULL
    FROM user_schema
    UNION ALL
    SELECT concat('default privileges of ', defaclrole::regrole, ' on ',
            CASE defaclobjtype WHEN 'r' THEN 'tables' WHEN 'S' THEN 'sequences' WHEN 'f' THEN 'functions' WHEN 'T' THEN 'types' WHEN 'n' THEN 'schemas'
                ELSE 'large objects' END, ' in ' || nullif(defaclnamespace, 0)::regnamespace),
        NULL, defaclrole, defaclacl, NULL
    FROM pg_default_acl WHERE defaclnamespace = 0 OR defaclnamespace IN (SELECT oid FROM user_schema)
    UNION ALL
    SELECT format('event trigger %I', evtname), format('event=%s tags=%s enabled=%s function=%s', evtevent, evttags, evtenabled, evtfoid::regproc), NULL, NULL, NULL
    FROM pg_event_trigger
    WHERE (SELECT pronamespace FROM pg_proc WHERE oid = evtfoid) IN (SELECT oid FROM user_schema) AND (tableoid, oid) NOT IN (TABLE extension_member)
    UNION ALL
    SELECT 'extension ' || extname, NULL, NULL, NULL, NULL FROM pg_extension
    UNION ALL
    SELECT 'relation ' || oid::regclass,
        concat_ws(' ', format('kind=%s owner=%s populated=%s row_security=%s/%s', relkind, relowner::regrole, relispopulated, relrowsecurity, relforcerowsecurity),
            CASE relkind WHEN 'v' THEN 'options=' || ARRAY(SELECT unnest(reloptions) COLLATE "C" ORDER BY 1)::text END,
            (SELECT format('type=%s increment=%s min=%s max=%s cycle=%s', seqtypid::regtype, seqincrement, seqmin, seqmax, seqcycle)
             FROM lagproof.sequence_definition WHERE seqrelid = oid)),
        relowner, relacl, CASE WHEN relkind IN ('v', 'm') THEN rtrim(pg_get_viewdef(oid), ';') END
    FROM user_relation
    UNION ALL
    -- Verification compares the names and types of a table's columns, so one without other properties is omitted.
    -- Collations 100 and 950 are the defaults of text and name.
    SELECT format('column %s.%I', attrelid::regclass, attname),
        concat_ws(' ', CASE WHEN attnotnull THEN 'not_null' END, 'generated=' || nullif(attgenerated::text, ''),
            CASE WHEN attidentity <> '' AND NOT relispartition THEN 'identity=' || attidentity::text END,
            CASE WHEN has_collation THEN 'collation=' || attcollation::regcollation END),
        relowner, attacl,
        -- Given a table, pg_get_expr takes time quadratic in its column count. Only a generation expression needs it.
        'SELECT ' || (SELECT pg_get_expr(adbin, CASE attgenerated WHEN '' THEN 0 ELSE adrelid END) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)
            || ' FROM ' || attrelid::regclass
    FROM pg_attribute JOIN user_relation ON user_relation.oid = attrelid JOIN pg_type ON pg_type.oid = atttypid,
        LATERAL (SELECT attcollation NOT IN (0, 100, 950) OR attcollation <> typcollation) AS column_state (has_collation)
    WHERE attnum > 0 AND NOT attisdropped AND relkind <> 'S'
      AND (attnotnull OR atthasdef OR attacl <> '{}' OR relkind IN ('r', 'p', 'f', 'c') AND has_collation)
    UNION ALL
    SELECT 'index ' || indexrelid::regclass,
        format('unique=%s nulls_equal=%s method=%s order=%s operator_classes=%s collations=%s', indisunique, indnullsnotdistinct, amname, indoption,
            ARRAY(SELECT (SELECT opcname FROM pg_opclass WHERE oid = class_oid) FROM unnest(indclass) AS class_oid),
            indcollation::oid[]::regcollation[]),
        NULL, NULL,
        concat('SELECT ', (SELECT string_agg(format('%s AS c%s', pg_get_indexdef(indexrelid, key_number, false), key_number), ', ')
            FROM generate_series(1, indnatts) AS key_number), ' FROM ', indrelid::regclass, ' WHERE ' || pg_get_expr(indpred, indrelid))
    FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
    WHERE indisvalid AND indrelid IN (SELECT oid FROM user_relation)
    UNION ALL
    SELECT format('constraint %I on %s', conname, conrelid::regclass),
        CASE contype WHEN 'c' THEN format('type=c no_inherit=%s', connoinherit) WHEN 't' THEN 'type=t'
            WHEN 'x' THEN format('type=x operators=%s deferred=%s/%s', conexclop::regoperator[], condeferrable, condeferred)
            ELSE pg_get_constraintdef(oid) END,
        NULL, NULL, 'SELECT ' || pg_get_expr(conbin, conrelid) || ' FROM ' || conrelid::regclass
    FROM pg_constraint WHERE contype <> 'n' AND conparentid = 0 AND (contype <> 'c' OR coninhcount = 0) AND conrelid IN (SELECT oid FROM user_relation)
    UNION ALL
    SELECT format('constraint %I on domain %s', conname, contypid::regtype), NULL, NULL, NULL,
        format('SELECT %s FROM (SELECT NULL::%s AS value) AS input', pg_get_expr(conbin, 0), format_type(typbasetype, typtypmod))
    FROM pg_constraint JOIN user_type ON user_type.oid = contypid WHERE contype = 'c'
    UNION ALL
    SELECT 'type ' || oid::regtype, concat_ws(' ', 'owner=' || typowner::regrole, CASE typtype
            WHEN 'e' THEN 'labels=' || ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = user_type.oid ORDER BY enumsortorder)::text
            WHEN 'd' THEN format('base=%s not_null=%s', format_type(typbasetype, typtypmod), typnotnull) END),
        typowner, coalesce(typacl, acldefault('T', typowner)), 'SELECT ' || pg_get_expr(typdefaultbin, 0)
    FROM user_type
    UNION ALL
    SELECT format('trigger %I on %s', tgname, tgrelid::regclass),
        format('enabled=%s type=%s columns=%s function=%s arguments=%s deferred=%s/%s tables=%s/%s', tgenabled, tgtype,
            ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = tgrelid AND attnum = ANY (tgattr) ORDER BY 1),
            tgfoid::regprocedure, left(md5(textsend(encode(tgargs, 'escape'))), 12), tgdeferrable, tginitdeferred, tgoldtable, tgnewtable),
        NULL, NULL,
        CASE WHEN tgqual IS NOT NULL AND tgparentid = 0 THEN format('SELECT %s FROM %s AS old, %2$s AS new',
            substring(pg_get_triggerdef(oid) FROM ' FOR EACH \w+ WHEN (\(.*\)) EXECUTE FUNCTION '), tgrelid::regclass) END
    FROM pg_trigger WHERE NOT tgisinternal AND tgname <> 'lagproof_encoding' AND tgrelid IN (SELECT oid FROM user_relation)
    UNION ALL
    SELECT format('policy %I on %s', polname, polrelid::regclass),
        format('command=%s permissive=%s roles=%s', polcmd, polpermissive, ARRAY(SELECT unnest(polroles)::regrole::text COLLATE "C" ORDER BY 1)), NULL, NULL,
        format('SELECT %s AS is_visible, %s AS is_writable FROM %s',
            coalesce(pg_get_expr(polqual, polrelid), 'NULL'), coalesce(pg_get_expr(polwithcheck, polrelid), 'NULL'), polrelid::regclass)
    FROM pg_policy WHERE polrelid IN (SELECT oid FROM user_relation)
    UNION ALL
    SELECT format('rule %I on %s', rulename, ev_class::regclass), format('enabled=%s', ev_enabled), NULL, NULL, pg_get_ruledef(oid)
    FROM pg_rewrite WHERE rulename <> '_RETURN' AND ev_class IN (SELECT oid FROM user_relation)
    UNION ALL
    SELECT 'function ' || oid::regprocedure,
        format('source=%s settings=%s owner=%s security_definer=%s volatility=%s strict=%s returns=%s', left(md5(textsend(prosrc)), 12),
            left(md5(textsend(ARRAY(
                SELECT unnest(proconfig) COLLATE "C" EXCEPT SELECT setting FROM lagproof.pinned_function WHERE function_oid = oid ORDER BY 1)::text)), 12),
            proowner::regrole, prosecdef, provolatile, proisstrict, pg_get_function_result(oid)),
        proowner, coalesce(proacl, acldefault('f', proowner)),
        CASE WHEN prosqlbody IS NOT NULL THEN lagproof.describe_function(oid) WHEN proargdefaults IS NOT NULL THEN format('SELECT ROW(%s)::text', pg_get_expr(proargdefaults, 0)) END
    FROM pg_proc WHERE pronamespace IN (SELECT oid FROM user_schema) AND (tableoid, oid) NOT IN (TABLE extension_member)
      -- The server creates the constructors of a range type, with an owner that depends on its version.
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = pg_proc.tableoid AND objid = pg_proc.oid AND deptype = 'i')
)
-- MAINTAIN exists from PostgreSQL 17 on.
SELECT replace(name, '"', ''), replace(concat_ws(' ', nullif(properties, ''), CASE WHEN acl <> '{}' THEN 'grants=' || nullif(ARRAY(
    SELECT DISTINCT concat(CASE grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(grantee) END, ':', privilege_type, CASE WHEN is_grantable THEN '*' END) COLLATE "C"
    FROM aclexplode(acl) WHERE grantee <> owner AND privilege_type <> 'MAINTAIN' ORDER BY 1), '{}')::text END), '"', ''),
    coalesce(definition, '')
FROM object
