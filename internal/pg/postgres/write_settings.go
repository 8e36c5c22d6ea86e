package postgres

const (
	// BulkWriteSettingsSQL makes a session create WAL files without first filling them with zeros, and compress page
	// images with LZ4, as far as its role may change these settings. It slows a session that waits for its commits,
	// because each flush of a sparse file also writes its metadata; see journal/decisions/pipelined-apply.md.
	// It needs dialect.Adapter.
	BulkWriteSettingsSQL = `
		SELECT set_config(name, value, false)
		FROM (VALUES ('wal_init_zero', 'off'), ('wal_compression', 'lz4')) AS preferred (name, value)
		JOIN pg_settings USING (name) WHERE has_parameter_privilege(name, 'SET') AND (value = 'off' OR value = ANY (enumvals));`

	// UseLZ4SQL makes the transaction compress large values with LZ4, if the server has it.
	UseLZ4SQL = "SELECT set_config(name, 'lz4', true) FROM pg_settings WHERE name = 'default_toast_compression' " +
		"AND 'lz4' = ANY (enumvals)"
	// ResetCompressionSQL undoes UseLZ4SQL.
	ResetCompressionSQL = "SELECT set_config(name, NULL, true) FROM CAST('default_toast_compression' AS text) AS name " +
		"WHERE current_setting(name, true) IS NOT NULL"
)
