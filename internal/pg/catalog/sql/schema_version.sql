-- Returns a value that changes with the definition of any permanent object. It locks no table of the application.
-- Transaction IDs are only hashed, so their wraparound has no effect.
WITH user_schema AS (
    SELECT oid, xmin FROM pg_namespace WHERE {{user_schema}}
), other_relation AS (
    SELECT oid FROM pg_class WHERE relnamespace NOT IN (SELECT oid FROM user_schema)
), row_version (transaction_id) AS (
    SELECT xmin FROM user_schema
    UNION ALL SELECT xmin FROM pg_attribute WHERE attnum > 0 AND attrelid NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_index WHERE indrelid NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_rewrite WHERE ev_class NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_policy WHERE polrelid NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_constraint WHERE connamespace IN (SELECT oid FROM user_schema)
    UNION ALL SELECT xmin FROM pg_type WHERE typnamespace IN (SELECT oid FROM user_schema)
    UNION ALL SELECT xmin FROM pg_proc WHERE pronamespace IN (SELECT oid FROM user_schema)
    UNION ALL SELECT xmin FROM pg_collation WHERE collnamespace IN (SELECT oid FROM user_schema)
    UNION ALL SELECT xmin FROM pg_operator WHERE oprnamespace IN (SELECT oid FROM user_schema)
    UNION ALL SELECT xmin FROM pg_opclass WHERE opcnamespace IN (SELECT oid FROM user_schema)
    UNION ALL SELECT xmin FROM pg_depend WHERE refclassid = 'pg_extension'::regclass
    UNION ALL SELECT xmin FROM pg_enum
    UNION ALL SELECT xmin FROM pg_default_acl
    UNION ALL SELECT xmin FROM pg_event_trigger
    UNION ALL SELECT xmin FROM pg_extension
    UNION ALL SELECT xmin FROM pg_inherits WHERE inhrelid NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_partitioned_table WHERE partrelid NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_foreign_table WHERE ftrelid NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_foreign_server
    UNION ALL SELECT xmin FROM pg_foreign_data_wrapper
    UNION ALL SELECT xmin FROM pg_cast
    UNION ALL SELECT xmin FROM pg_aggregate
    UNION ALL SELECT xmin FROM pg_amop
    UNION ALL SELECT xmin FROM pg_amproc
    UNION ALL SELECT xmin FROM pg_conversion
    UNION ALL SELECT xmin FROM pg_language
    UNION ALL SELECT xmin FROM pg_transform
    UNION ALL SELECT xmin FROM pg_ts_config
    UNION ALL SELECT xmin FROM pg_ts_config_map
    UNION ALL SELECT xmin FROM pg_ts_dict
    UNION ALL SELECT xmin FROM pg_ts_parser
    UNION ALL SELECT xmin FROM pg_ts_template
    UNION ALL SELECT xmin FROM pg_opfamily
    UNION ALL SELECT xmin FROM pg_am
    UNION ALL SELECT xmin FROM pg_seclabel WHERE classoid <> 'pg_class'::regclass OR objoid NOT IN (TABLE other_relation)
    UNION ALL SELECT xmin FROM pg_shseclabel
    UNION ALL SELECT pg_depend.xmin FROM pg_depend JOIN pg_sequence ON seqrelid = objid
    WHERE classid = 'pg_class'::regclass AND refclassid = classid AND objid NOT IN (TABLE other_relation)
)
SELECT concat_ws(' ',
    (SELECT sum(hashtext(transaction_id::text)) FROM row_version),
    -- TRUNCATE writes a new version of a row of pg_class, so its values count instead.
    (SELECT sum(hashtext(ROW(oid, relname, relnamespace, relowner, relacl, relpersistence, relispopulated,
        relrowsecurity, relforcerowsecurity, reloptions, reloftype)::text))
     FROM pg_class WHERE relnamespace IN (SELECT oid FROM user_schema)),
    -- The fence writes new versions of the rows of pg_sequence.
    (SELECT sum(hashtext(definition::text)) FROM lagproof.sequence_definition AS definition WHERE seqrelid NOT IN (TABLE other_relation)),
    (SELECT sum(hashtext(mapping::text)) FROM pg_user_mappings AS mapping),
    (SELECT sum(hashtext(ROW(oid, rolname)::text)) FROM pg_roles))
