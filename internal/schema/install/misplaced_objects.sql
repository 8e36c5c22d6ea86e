-- Returns the application's objects in schema lagproof, except tables, types and collations, as ALTER names them.
SELECT concat(CASE WHEN pg_proc.oid IS NOT NULL THEN 'routine' ELSE replace(type, 'statistics object', 'statistics') END, ' ', identity)
FROM pg_depend AS member CROSS JOIN pg_identify_object(classid, objid, 0)
LEFT JOIN pg_proc ON (classid, objid) = (pg_proc.tableoid, pg_proc.oid)
WHERE (refclassid, refobjid, deptype) = ('pg_namespace'::regclass, 'lagproof'::regnamespace, 'n')
    AND type NOT IN ('table', 'type', 'collation')
    AND (coalesce(proname, name) = ANY ({{own_names}}) OR proname ~ '^lagproof_(read|role)_[0-9]') IS NOT TRUE
    -- A column's sequence, a range's constructor and an extension's member move with the object that they belong to.
    AND (type = 'statistics object' OR NOT EXISTS (
        SELECT FROM pg_depend WHERE (classid, objid) = (member.classid, member.objid) AND deptype IN ('a', 'i', 'e')))
