-- Prints the statement that makes pg_partman on another server maintain this database's partitioned tables. It copies the
-- columns that versions 4 and 5 share. The psql variable partition_type is native for version 4 and range for version 5.
SELECT format('INSERT INTO partman.part_config (%1$s) SELECT %1$s FROM jsonb_populate_recordset(NULL::partman.part_config, %2$L) ON CONFLICT DO NOTHING;',
    'parent_table, control, partition_type, partition_interval, premake, epoch, datetime_string, template_table, constraint_cols, '
    'automatic_maintenance, infinite_time_partitions, retention, retention_schema, retention_keep_table, retention_keep_index, '
    'inherit_privileges, jobmon',
    jsonb_agg(to_jsonb(part_config) || jsonb_build_object('partition_type', :'partition_type')))
FROM partman.part_config WHERE partition_type IN ('native', 'range');
