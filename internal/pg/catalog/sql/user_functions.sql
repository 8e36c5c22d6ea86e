-- Pairs each relation with the functions, other than those in C, that the server can call directly when it plans a
-- statement on it, writes one of its rows, or refreshes it. Defaults and triggers do not count: lagproof runs neither.
WITH RECURSIVE part (relation_oid, catalog_oid, object_oid) AS (
    SELECT relation_oid::oid, 'pg_class'::regclass::oid, unnest(relation_oid::oid || ARRAY(SELECT pg_partition_ancestors(relation_oid)::oid))
    FROM ({{relations}}) AS start (relation_oid)
    UNION
    SELECT relation_oid, contained.* FROM part, LATERAL (
        SELECT refclassid, refobjid FROM pg_depend WHERE classid = catalog_oid AND objid = object_oid
            AND (refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)
                OR (classid, refclassid) = ('pg_rewrite'::regclass, 'pg_class'::regclass))
        UNION ALL
        SELECT * FROM (
            SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = object_oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
            UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = object_oid AND contype = 'c'
            UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = object_oid
            UNION ALL SELECT tableoid, oid FROM pg_rewrite WHERE ev_class = object_oid AND ev_type = '1'
            UNION ALL SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = object_oid
                AND (SELECT attgenerated <> '' FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum)
        ) AS of_relation WHERE catalog_oid = 'pg_class'::regclass
        UNION ALL
        SELECT * FROM (
            -- The array hides an estimate of thousands of rows, for which each run would allocate a hash table of megabytes.
            SELECT 'pg_constraint'::regclass::oid, unnest(ARRAY(SELECT oid FROM pg_constraint WHERE conrelid = 0 AND contypid = object_oid))
            UNION ALL SELECT 'pg_class'::regclass, typrelid FROM pg_type WHERE oid = object_oid AND typrelid <> 0
        ) AS of_type WHERE catalog_oid = 'pg_type'::regclass
    ) AS contained
)
SELECT relation_oid, object_oid AS function_oid FROM part
WHERE catalog_oid = 'pg_proc'::regclass
  AND (SELECT lanname NOT IN ('c', 'internal') FROM pg_proc JOIN pg_language ON pg_language.oid = prolang WHERE pg_proc.oid = object_oid)
