package postgres

import "strings"

// TimelineSQL is an expression for the current timeline of a primary.
const TimelineSQL = "('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int"

// PostgreSQL 18.0 to 18.6 crash in pgoutput if a new slot discards an aborted transaction with subtransactions to free
// memory. With debug_logical_replication_streaming the slot writes each change to disk and discards none.
const decodingWorkaroundSQL = `SELECT count(set_config('debug_logical_replication_streaming', 'immediate', true))
	WHERE current_setting('server_version_num')::int BETWEEN 180000 AND 180006`

// SlotSessionSQL prepares a replication session for CREATE_REPLICATION_SLOT.
var SlotSessionSQL = strings.Replace(decodingWorkaroundSQL, "true", "false", 1)

// FormatSlotCreation returns a query that creates a slot and returns its location. moreArguments is empty or starts
// with a comma.
func FormatSlotCreation(nameSQL, moreArguments string) string {
	return FormatPluginSlotCreation(nameSQL, "'pgoutput'", moreArguments)
}

// FormatPluginSlotCreation is FormatSlotCreation for any output plugin.
func FormatPluginSlotCreation(nameSQL, pluginSQL, moreArguments string) string {
	return `SELECT (pg_create_logical_replication_slot(` + nameSQL + `, ` + pluginSQL + moreArguments +
		`)).lsn - '0/0' FROM (` + decodingWorkaroundSQL + `) AS workaround`
}
