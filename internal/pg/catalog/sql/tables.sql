, text_cast_target (type_oid, source_oid) AS (
    SELECT casttarget, castsource FROM pg_cast
    WHERE (castsource = 'text'::regtype OR castsource = 'bpchar'::regtype AND casttarget >= 16384) AND castmethod = 'f' AND oid >= 16384
    UNION
    -- The array hides an estimate in proportion to pg_type, for which each run would allocate a hash table.
    SELECT unnest(ARRAY(SELECT oid FROM pg_type WHERE typbasetype = type_oid)), source_oid FROM text_cast_target
), selected_table AS MATERIALIZED (
    SELECT oid, nspname, relname, key_index_oid, relreplident, reltuples, relpages, reltoastrelid FROM user_table WHERE relkind = 'r' AND {{table_filter}}
)
SELECT nspname, relname, user_table.oid,
    (SELECT coalesce(json_agg(json_build_object(
            'name', attname,
            'sql_type', format_type(atttypid, atttypmod),
            'type_oid', atttypid::bigint,
            'is_variable_length', attlen = -1,
            'is_not_null', attnotnull,
            'is_generated', attgenerated <> '',
            'is_identity_always', attidentity = 'a',
            'has_text_cast', (atttypid, 'text'::regtype::oid) IN (TABLE text_cast_target),
            'has_character_cast', (atttypid, 'bpchar'::regtype::oid) IN (TABLE text_cast_target),
            -- Collation 100 is the default.
            'overrides_collation', attcollation <> 0 AND EXISTS (
                WITH RECURSIVE column_type (type_oid) AS (
                    SELECT atttypid UNION ALL SELECT typbasetype FROM column_type JOIN pg_type ON oid = type_oid WHERE typtype = 'd')
                SELECT FROM column_type WHERE (SELECT typcollation FROM pg_type WHERE oid = type_oid) NOT IN (100, attcollation)),
            'xml_paths', CASE WHEN atttypid >= 16384 OR atttypid IN ('xml'::regtype, 'xml[]'::regtype) THEN (
                WITH RECURSIVE part (type_oid, path) AS (
                    SELECT atttypid, '$'
                    UNION ALL
                    SELECT contained.oid, path || step FROM part JOIN pg_type ON pg_type.oid = type_oid, LATERAL (
                        VALUES (typbasetype, ''), (typelem, '.0')
                        UNION ALL
                        SELECT field.atttypid, concat('.', row_number() OVER (ORDER BY field.attnum)) FROM pg_attribute AS field
                        WHERE field.attrelid = typrelid AND field.attnum > 0 AND NOT field.attisdropped
                    ) AS contained (oid, step)
                    WHERE contained.oid <> 0)
                SELECT string_agg(path, ' ' ORDER BY path) FROM part WHERE type_oid = 'xml'::regtype) END,
            'operator_schema', CASE WHEN attnum = ANY (key_attnums) THEN (
                SELECT operator_schema.nspname
                FROM pg_opclass
                JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = opcintype AND amoprighttype = opcintype AND amopstrategy = 3
                JOIN pg_operator ON pg_operator.oid = amopopr
                JOIN pg_namespace AS operator_schema ON operator_schema.oid = oprnamespace
                WHERE pg_opclass.oid = key_index.indclass[array_position(key_attnums, attnum) - 1]) END
        ) ORDER BY attnum), '[]')
     FROM pg_attribute WHERE attrelid = user_table.oid AND attnum > 0 AND NOT attisdropped),
    ARRAY(SELECT attname::text FROM pg_attribute
          WHERE attrelid = user_table.oid AND attnum = ANY (key_attnums) ORDER BY array_position(key_attnums, attnum)),
    relreplident = 'f',
    -- An operator class that is not built in can define its own equality.
    coalesce(16384 > ALL (key_index.indclass), true) AND NOT EXISTS (
        WITH RECURSIVE key_type (type_oid, modifier, collation_oid) AS (
            SELECT atttypid, atttypmod, attcollation FROM pg_attribute WHERE attrelid = user_table.oid AND attnum = ANY (key_attnums)
            UNION ALL
            SELECT typbasetype, typtypmod, collation_oid FROM key_type JOIN pg_type ON oid = type_oid WHERE typtype = 'd')
        SELECT FROM key_type
        WHERE NOT (SELECT collisdeterministic FROM pg_collation WHERE oid = collation_oid) OR NOT (
            type_oid = ANY ('{int2,int4,int8,oid,bool,uuid,bytea,text,varchar,date,time,timestamp,timestamptz}'::regtype[])
            OR type_oid = ANY ('{numeric,bpchar}'::regtype[]) AND modifier >= 0
            OR (SELECT typtype IN ('d', 'e') FROM pg_type WHERE oid = type_oid))),
    (SELECT coalesce(json_agg(json_build_object(
            'name', (SELECT relname FROM pg_class WHERE oid = indexrelid),
            'columns', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1])
                             ORDER BY array_position(indkey[:], attnum)),
            'is_simple', NOT indisexclusion AND indexprs IS NULL AND indpred IS NULL
        ) ORDER BY indexrelid), '[]')
     FROM pg_index
     WHERE indrelid = user_table.oid AND (indisunique OR indisexclusion) AND indisready AND indexrelid IS DISTINCT FROM key_index_oid),
    (SELECT coalesce(bool_or(indexprs IS NOT NULL OR EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey) AND attstorage IN ('x', 'm'))), false)
     FROM pg_index WHERE indrelid = user_table.oid),
    greatest(reltuples, 0)::bigint,
    (relpages::bigint + coalesce((SELECT toast.relpages FROM pg_class AS toast WHERE toast.oid = user_table.reltoastrelid), 0))
        * current_setting('block_size')::bigint,
    relpages::bigint,
    user_table.oid IN (SELECT relation_oid FROM ({{table_functions}}) AS called)
FROM selected_table AS user_table
LEFT JOIN (SELECT indexrelid AS oid, indclass, indkey[:indnkeyatts - 1] AS key_attnums FROM pg_index) AS key_index ON key_index.oid = key_index_oid
ORDER BY nspname, relname
