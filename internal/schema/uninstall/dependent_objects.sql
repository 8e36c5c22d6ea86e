-- Returns the application's objects outside schema lagproof that DROP SCHEMA lagproof CASCADE would drop directly.
WITH member (catalog_oid, object_oid) AS (
    SELECT tableoid, oid FROM pg_class WHERE relnamespace = 'lagproof'::regnamespace
    UNION ALL SELECT tableoid, oid FROM pg_proc WHERE pronamespace = 'lagproof'::regnamespace
    UNION ALL SELECT tableoid, oid FROM pg_type WHERE typnamespace = 'lagproof'::regnamespace
    UNION SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid, deptype) = ('pg_namespace'::regclass, 'lagproof'::regnamespace, 'n')
), dependent AS MATERIALIZED (
    -- A view depends on objects through its rule.
    SELECT DISTINCT CASE WHEN ev_class IS NULL THEN classid ELSE 'pg_class'::regclass END AS classid, coalesce(ev_class, objid) AS objid, objsubid
    FROM pg_depend JOIN member ON (refclassid, refobjid) = (catalog_oid, object_oid)
    LEFT JOIN pg_rewrite ON classid = pg_rewrite.tableoid AND objid = pg_rewrite.oid AND rulename = '_RETURN'
    WHERE deptype = 'n' AND (classid, objid) NOT IN (
        SELECT tableoid, oid FROM pg_trigger WHERE tgname IN ('lagproof_fence', 'lagproof_encoding', 'lagproof_owner')
        UNION ALL SELECT tableoid, oid FROM pg_event_trigger WHERE evtname ~ '^[!~]?lagproof_')
    -- A range type is dropped with its constructor function.
    UNION SELECT refclassid, refobjid, refobjsubid
    FROM pg_depend JOIN member ON (classid, objid) = (catalog_oid, object_oid) WHERE deptype = 'i'
)
SELECT object.type || ' ' || object.identity
FROM dependent, pg_identify_object(classid, objid, objsubid) AS object, pg_identify_object_as_address(classid, objid, objsubid) AS address
-- The address of a trigger, rule, policy or default begins with the schema of its table.
WHERE object.identity IS NOT NULL AND coalesce(object.schema, address.object_names[1]) !~ '^(lagproof|pg_temp(_[0-9]+)?)$'
