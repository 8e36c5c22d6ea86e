package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// ErrOtherCopy reports a database that belongs to another migration, shard or site.
var ErrOtherCopy = errors.New("the database is another copy")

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

// checkIdentity accepts any database if expected is empty.
func checkIdentity(ctx context.Context, connection *pgconn.PgConn, expected Identity) error {
	if expected == "" {
		return nil
	}
	identity, err := ReadIdentity(ctx, connection)
	switch {
	case GetSQLState(err) == pgerrcode.InsufficientPrivilege:
		return fmt.Errorf("%w, or another role installed it: %w", ErrOtherCopy, err)
	case err != nil || identity == "" || identity == expected:
		return err
	}
	return fmt.Errorf("%w: it is %s, not %s", ErrOtherCopy, identity, expected)
}
