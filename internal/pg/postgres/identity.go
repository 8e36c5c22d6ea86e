package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// ErrOtherCopy reports a database that belongs to another migration, shard or site.
var ErrOtherCopy = errors.New("the database is another copy")

// ErrRestoreIncomplete reports a copy whose dump is still being restored.
var ErrRestoreIncomplete = errors.New("the restore of this database's dump is incomplete")

// SchemaOnlyRestoreRemedy completes each error about a table of schema lagproof that lacks its only row.
const SchemaOnlyRestoreRemedy = "if a restore has ended without the rows, as with --schema-only, create the database again, " +
	"and restore the whole dump or, on a replica, leave it empty"

// restoreIncompleteSQL returns a row for such a copy. A dump has the identity and the position before the application's
// rows, and the fence's triggers and the publication after them, except in a parallel pg_restore. Only a dump changes
// the OID of a sequence. Release fe3df62 lacks that one, but only a dump creates and fills lagproof.identity in separate
// transactions.
const restoreIncompleteSQL = `
	SELECT FROM to_regclass('lagproof.confirmed_oid') AS sequence_oid
	WHERE CASE WHEN pg_sequence_last_value(sequence_oid) IS DISTINCT FROM sequence_oid::int8 OR sequence_oid IS NULL AND NOT EXISTS (
		SELECT FROM lagproof.identity JOIN pg_attribute ON attrelid = identity.tableoid AND pg_attribute.xmin = identity.xmin
	) THEN
		NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass('lagproof.marker') AND tgname = 'lagproof_fence')
		OR NOT EXISTS (
			SELECT FROM pg_publication JOIN pg_publication_rel ON prpubid = pg_publication.oid
			WHERE pubname = 'lagproof' AND prrelid = to_regclass('lagproof.marker'))
		OR ` + isRestoreConnectedSQL + ` END`

const isRestoreConnectedSQL = `
	EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore')`

// identityPendingSQL returns a row if a restore has yet to load lagproof.identity, given that it has no row. A restore
// of only the schema loads no table.
const identityPendingSQL = `
	SELECT FROM pg_class AS identity WHERE oid = to_regclass('lagproof.identity')
		AND CASE WHEN ` + isRestoreConnectedSQL + ` THEN true ELSE EXISTS (
			SELECT FROM pg_class
			WHERE CASE WHEN relnamespace = identity.relnamespace AND relkind = 'r' THEN pg_relation_size(oid) > 0 END) END`

// Identity distinguishes one copy from every other database. It is empty for a database that has none.
type Identity string

// NewIdentity returns the identity of the copy of shard at site. Its text is a stored format: lagproof.identity
// holds it, and the names of the replication slots are derived from it.
func NewIdentity(migrationID, shard, site string) Identity {
	return Identity(fmt.Sprintf("shard %s at site %s of migration %s", shard, site, migrationID))
}

// Database is the destination of a connection.
type Database struct {
	// DSN may list several hosts.
	DSN string
	// ExpectedIdentity, unless it is empty, makes a connection fail with ErrOtherCopy if lagproof.identity exists
	// and has another value.
	ExpectedIdentity Identity
	// Prepare, unless it is nil, runs on each new connection other than a replication connection. Its error fails the
	// connection.
	Prepare func(context.Context, *pgconn.PgConn) error
	// OnConnect, unless it is nil, receives each new connection to the copy. standbyAddress is that of ConnectToStandby,
	// or empty.
	OnConnect func(connection *pgconn.PgConn, standbyAddress string)
	// MinConnectTimeout is for a caller that already has a connection, which tells it if the server stops responding.
	MinConnectTimeout time.Duration
	// OnNotice, unless it is nil, receives the notices of each connection.
	OnNotice pgconn.NoticeHandler
}

// ReadIdentity returns the value of lagproof.identity, or "" if the database has none.
func ReadIdentity(ctx context.Context, connection *pgconn.PgConn) (Identity, error) {
	// A replication connection supports only the simple query protocol.
	results, err := connection.Exec(ctx, "SELECT WHERE to_regclass('lagproof.identity') IS NOT NULL").ReadAll()
	if err == nil && results[0].CommandTag.RowsAffected() > 0 {
		results, err = connection.Exec(ctx, "SELECT copy FROM lagproof.identity").ReadAll()
		if err == nil && len(results[0].Rows) > 0 {
			return Identity(results[0].Rows[0][0]), nil
		}
	}
	if err != nil {
		return "", fmt.Errorf("read lagproof.identity: %w", err)
	}
	return "", nil
}

// ReadUsableIdentity is ReadIdentity, but returns ErrRestoreIncomplete while the copy expected can lack rows, its
// identity or its fence.
func ReadUsableIdentity(ctx context.Context, connection *pgconn.PgConn, expected Identity) (Identity, error) {
	identity, err := ReadIdentity(ctx, connection)
	sql, remedy := restoreIncompleteSQL, "wait until pg_restore has ended, and the triggers and publication lagproof exist"
	if err == nil && identity == "" {
		sql, remedy = identityPendingSQL, "lagproof.identity is empty; "+SchemaOnlyRestoreRemedy
	} else if err != nil || identity != expected {
		return identity, err
	}
	results, err := connection.Exec(ctx, sql).ReadAll()
	if err != nil {
		return "", fmt.Errorf("look for an incomplete restore: %w", err)
	} else if results[0].CommandTag.RowsAffected() > 0 {
		return "", fmt.Errorf("%w; %s", ErrRestoreIncomplete, remedy)
	}
	return identity, nil
}

// checkIdentity accepts any database if expected is empty.
func checkIdentity(ctx context.Context, connection *pgconn.PgConn, expected Identity) error {
	if expected == "" {
		return nil
	}
	identity, err := ReadUsableIdentity(ctx, connection, expected)
	switch {
	case GetSQLState(err) == pgerrcode.InsufficientPrivilege:
		return fmt.Errorf("%w, or another role installed it: %w", ErrOtherCopy, err)
	case err != nil || identity == "" || identity == expected:
		return err
	}
	return fmt.Errorf("%w: it is %s, not %s", ErrOtherCopy, identity, expected)
}
