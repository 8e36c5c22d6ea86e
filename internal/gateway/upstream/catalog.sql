-- Returns the rows of sqlscan.Definition. Object IDs below 16384 are built in. Nothing here locks a user's table.
-- The code 'EXECUTE unknown' stands for any SQL, and 'LOAD $$$$' for state in a library's memory.
WITH user_function AS (
    SELECT p.*, lanname, coalesce(extname, '') AS extension
    FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace JOIN pg_language l ON l.oid = p.prolang
    LEFT JOIN (pg_depend d JOIN pg_extension e ON e.oid = d.refobjid AND d.deptype = 'e') ON (d.classid, d.objid) = ('pg_proc'::regclass, p.oid)
    WHERE p.oid >= 16384 AND n.nspname <> 'lagproof'
), relation_part (catalog, object, relation, tree) AS (
    SELECT 'pg_trigger'::regclass, oid, tgrelid, tgqual::text FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT 'pg_rewrite'::regclass, oid, ev_class, concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT 'pg_policy'::regclass, oid, polrelid, concat(polqual, polwithcheck) FROM pg_policy
    UNION ALL SELECT 'pg_attrdef'::regclass, oid, adrelid, adbin::text FROM pg_attrdef
    UNION ALL SELECT 'pg_constraint'::regclass, oid, conrelid, conbin::text FROM pg_constraint WHERE contype = 'c'
    UNION ALL SELECT 'pg_class'::regclass, indexrelid, indrelid, NULL FROM pg_index WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
), dependent (catalog, object, name, tree) AS (
    -- The empty name stands for every statement: no token reveals the use of a domain, an operator or a cast.
    SELECT catalog, object, coalesce(relname::text, ''), tree FROM relation_part LEFT JOIN pg_class ON pg_class.oid = relation
    UNION ALL SELECT 'pg_type'::regclass, oid, '', typdefaultbin::text FROM pg_type WHERE typdefaultbin IS NOT NULL AND oid >= 16384
    UNION ALL SELECT 'pg_operator'::regclass, oid, '', NULL FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT 'pg_cast'::regclass, oid, '', NULL FROM pg_cast WHERE oid >= 16384
    UNION ALL SELECT 'pg_proc'::regclass, oid, proname, concat(proargdefaults, prosqlbody) FROM user_function
    UNION ALL SELECT 'pg_event_trigger'::regclass, oid, command, NULL
    FROM pg_event_trigger, unnest('{create,alter,drop,grant,revoke}'::text[]) AS command
)
SELECT proname::text, CASE
    WHEN lanname IN ('sql', 'plpgsql') THEN prosrc
    WHEN lanname NOT IN ('c', 'internal') THEN
        CASE WHEN prosrc ~ '\m(GD|_SHARED)\M' THEN 'LOAD $$$$;' WHEN provolatile <> 'i' THEN 'EXECUTE unknown;' ELSE '' END::text || prosrc
    WHEN extension IN ('pg_variables', 'session_variable', 'set_user') AND provolatile <> 'i' THEN 'LOAD $$$$'
    -- A function with side effects must be volatile. The exceptions are volatile for another reason, or cannot be called from SQL.
    WHEN provolatile = 'v' AND prorettype <> ALL ('{uuid,internal,language_handler,fdw_handler,index_am_handler}'::regtype[])
        AND 'internal'::regtype <> ALL (proargtypes)
        AND extension NOT IN ('pgcrypto', 'moddatetime', 'insert_username', 'autoinc', 'lo', 'tcn', 'pg_stat_statements') THEN 'EXECUTE unknown'
    ELSE '' END, false
FROM user_function
UNION
SELECT name, quote_ident(coalesce(f.proname, c.relname)), catalog = ANY ('{pg_trigger,pg_attrdef,pg_constraint,pg_class}'::regclass[])
FROM dependent
JOIN pg_depend d ON (d.classid, d.objid) = (catalog, object)
LEFT JOIN user_function f ON (d.refclassid, d.refobjid) = ('pg_proc'::regclass, f.oid)
LEFT JOIN pg_class c ON (d.refclassid, d.refobjid) = ('pg_class'::regclass, c.oid) AND d.deptype = 'n'
    AND catalog IN ('pg_rewrite'::regclass, 'pg_policy'::regclass, 'pg_proc'::regclass)
WHERE coalesce(f.proname, c.relname) <> name
UNION
-- pg_depend omits built-in functions, and deparsing would take locks. A stored expression lists the bytes
-- of a constant first argument after its 4-byte length.
SELECT name, format('%I(%s, unknown, unknown)', proname, coalesce(quote_literal((
    SELECT string_agg(chr(byte::int & 255), '' ORDER BY index)
    FROM string_to_table(split_part(split_part(call, '[ ', 2), ' ]', 1), ' ') WITH ORDINALITY AS bytes (byte, index)
    WHERE index > 4 AND byte <> '0' AND split_part(call, '{', 2) LIKE 'CONST :consttype 25 %[ %')), 'unknown')), false
FROM dependent, string_to_table(tree, ':funcid ') AS call
JOIN pg_proc ON oid::text = split_part(call, ' ', 1) AND oid < 16384
WHERE proname ~ '^(set_config|current_setting|setseed|currval|lastval|pg_(try_)?advisory_(un)?lock|query_to_xml)'
UNION
-- A statement also reaches the children of a table, and the tables whose foreign keys have an action.
SELECT parent.relname::text, quote_ident(child.relname), is_action
FROM (
    SELECT inhparent, inhrelid, false FROM pg_inherits
    UNION SELECT confrelid, conrelid, true FROM pg_constraint WHERE confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('c', 'n', 'd')
) AS edge (parent_oid, child_oid, is_action)
JOIN pg_class parent ON parent.oid = parent_oid AND parent.relkind NOT IN ('i', 'I') JOIN pg_class child ON child.oid = child_oid
