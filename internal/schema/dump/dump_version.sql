-- Returns the number of captured statements that can change an existing definition, and the versions of the catalog rows from
-- which the server prints definitions. With $1, it returns only rows that a transaction has updated, deleted or locked.
--
-- A view or function that is only replaced keeps its version. Its body is read in the snapshot, or the log replaces it again.
WITH lasting_schema AS (
    SELECT oid, xmin, xmax, tableoid FROM pg_namespace WHERE nspname !~ '^pg_(toast|temp_)'
), lasting_relation AS (
    SELECT *, xmin, xmax, tableoid FROM pg_class WHERE relnamespace IN (SELECT oid FROM lasting_schema)
), catalog_row (catalog_oid, object_oid, xmax, version) AS (
    SELECT tableoid, oid, xmax, xmin::text FROM lasting_schema
    UNION ALL SELECT tableoid, oid, xmax, CASE relkind WHEN 'v' THEN (relname, relnamespace)::text ELSE xmin::text END FROM lasting_relation
    UNION ALL SELECT tableoid, oid, xmax, (proname, pronamespace, pronargdefaults, proargnames)::text
        FROM pg_proc WHERE pronamespace IN (SELECT oid FROM lasting_schema)
    UNION ALL SELECT tableoid, attrelid, xmax, (attnum, xmin)::text FROM pg_attribute WHERE attrelid IN (SELECT oid FROM lasting_relation)
    UNION ALL SELECT tableoid, indexrelid, xmax, xmin::text FROM pg_index WHERE indrelid IN (SELECT oid FROM lasting_relation)
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM lasting_relation)
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_constraint WHERE connamespace IN (SELECT oid FROM lasting_schema)
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_type WHERE typnamespace IN (SELECT oid FROM lasting_schema)
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_enum
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_operator
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_opclass
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_opfamily
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_am
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_collation
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_ts_config
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_ts_dict
    UNION ALL SELECT tableoid, oid, xmax, xmin::text FROM pg_statistic_ext
)
SELECT (SELECT count(*) FROM lagproof.ddl_history WHERE payload ->> 'tag' ~ '^(ALTER|DROP) ' OR payload ->> 'statement' ~* '\mREPLACE\M'),
    ARRAY(SELECT (catalog_oid, object_oid, version)::text FROM catalog_row WHERE NOT ($1 AND xmax = '0'))
