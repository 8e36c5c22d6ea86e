package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// TimelineSQL is an expression for the current timeline of a primary.
const TimelineSQL = "('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int"

// formatDecodingWorkaround returns a query that calls set_config with value and isLocal, which are SQL expressions.
//
// PostgreSQL 18.0 to 18.6 crash in pgoutput if a new slot discards an aborted transaction with subtransactions to free
// memory. With debug_logical_replication_streaming the slot writes each change to disk and discards none.
func formatDecodingWorkaround(value, isLocal string) string {
	return `SELECT count(set_config('debug_logical_replication_streaming', ` + value + `, ` + isLocal + `))
		WHERE current_setting('server_version_num')::int BETWEEN 180000 AND 180006`
}

// FormatSlotCreation returns a query that creates a slot and returns its location. moreArguments is empty or starts
// with a comma.
func FormatSlotCreation(nameSQL, moreArguments string) string {
	return `SELECT (pg_create_logical_replication_slot(` + nameSQL + `, 'pgoutput'` + moreArguments +
		`)).lsn - '0/0' FROM (
		` + formatDecodingWorkaround("'immediate'", "true") + `) AS workaround`
}

// CreateTemporarySlot creates a slot that ends with the replication connection session, and returns its location.
// While it waits for running transactions it holds no snapshot, whereas the SQL function would keep the server from
// pruning dead row versions.
func CreateTemporarySlot(ctx context.Context, session *pgx.Conn, name string) (lsn uint64, err error) {
	if _, err := session.Exec(ctx, formatDecodingWorkaround("'immediate'", "false")); err != nil {
		return 0, err
	}
	var location string
	if err := session.QueryRow(ctx, "CREATE_REPLICATION_SLOT "+QuoteIdentifier(name)+
		" TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')").Scan(nil, &location, nil, nil); err != nil {
		return 0, err
	}
	err = session.QueryRow(ctx, "SELECT $1::pg_lsn - '0/0' FROM ("+formatDecodingWorkaround("NULL", "false")+
		") AS workaround", location).Scan(&lsn)
	return lsn, err
}
