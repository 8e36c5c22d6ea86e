package upstream

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/scram"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

// Role says how a client that names a role is authenticated.
type Role struct {
	// CanLogIn is false for a role that is missing, expired, NOLOGIN or without CONNECT.
	CanLogIn bool
	// Verifier is nil if the role has no SCRAM password, or if lagproof's role cannot read pg_authid.
	Verifier *scram.Verifier
}

// Progress is an observation of lagproof.position.
type Progress struct {
	// PositionRow is the zero value before the migration has started.
	control.PositionRow
	// ResyncCount was read before PositionRow.
	ResyncCount int64
	// ObservedAt is when the query started.
	ObservedAt time.Time
	// AdvancedAt is when AppliedPosition was first observed.
	AdvancedAt time.Time
	// IsLocked is true if the applier holds or awaits the table's lock. PositionRow is then the previous one.
	IsLocked bool
	// MayBeBackup is true for a primary that is unconfirmed, or fenced because it may lack logged transactions.
	MayBeBackup bool
	run         serverRun
}

// IsDescribedBy reports whether progress was observed on the connection's server.
func (c *Connection) IsDescribedBy(progress *Progress) bool { return progress.run == c.run }

// checkInstalled keeps queries of the missing schema lagproof, and their errors, out of the server's log.
func (m *monitor) checkInstalled(ctx context.Context) (isInstalled bool, err error) {
	if m.fenceOID == 0 {
		err = m.connection.QueryRow(ctx, "SELECT coalesce(to_regclass('lagproof.fence')::oid, 0)").Scan(&m.fenceOID)
	}
	return m.fenceOID != 0, err
}

// IsInstalled reports whether the copy has lagproof's fence, as of a time after the call.
func (c *Copy) IsInstalled(ctx context.Context) (isInstalled bool, err error) {
	requestedAt := time.Now()
	err = c.useMonitor(ctx, func(ctx context.Context, current *monitor) error {
		err := current.checkSince(ctx, requestedAt)
		isInstalled = err == nil && current.fenceOID != 0
		return err
	})
	return isInstalled, err
}

// LookUpRole returns the role as of a time after the call. Concurrent calls share their queries.
func (c *Copy) LookUpRole(ctx context.Context, name string) (Role, error) {
	role, err := c.roles.readForRole(ctx, name, func(ctx context.Context, names []string) (roles map[string]Role, err error) {
		err = c.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) (err error) {
			roles, err = readRoles(ctx, connection, names)
			return err
		})
		return roles, err
	})
	if err != nil && !pgerrcode.IsDataException(postgres.GetSQLState(err)) {
		return Role{}, fmt.Errorf("look up role: %w", err)
	}
	return role, nil
}

// readRoles omits the roles that cannot log in.
func readRoles(ctx context.Context, connection *pgx.Conn, names []string) (map[string]Role, error) {
	var isPasswordReadable bool
	err := connection.QueryRow(ctx, "SELECT has_column_privilege('pg_authid', 'rolpassword', 'SELECT')").Scan(&isPasswordReadable)
	if err != nil {
		return nil, err
	}
	passwordSQL := "''"
	if isPasswordReadable {
		passwordSQL = "(SELECT coalesce(rolpassword, '') FROM pg_authid WHERE rolname = name::name)"
	}
	var name, password string
	roles := map[string]Role{}
	rows, _ := connection.Query(ctx, "SELECT name, "+passwordSQL+` FROM unnest($1::text[]) AS name JOIN pg_roles ON rolname = name::name
		WHERE rolcanlogin AND coalesce(rolvaliduntil > now(), true) AND has_database_privilege(oid, current_database(), 'CONNECT')`, names)
	_, err = pgx.ForEachRow(rows, []any{&name, &password}, func() error {
		role := Role{CanLogIn: true}
		if verifier, err := scram.ParseVerifier(password); err == nil {
			role.Verifier = &verifier
		}
		roles[name] = role
		return nil
	})
	return roles, err
}

// readPosition waits only briefly for a lock, because every login and every read endpoint shares the connection.
func (m *monitor) readPosition(ctx context.Context) (row control.PositionRow, err error) {
	options := pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL lock_timeout = '100ms'"}
	err = pgx.BeginTxFunc(ctx, m.connection, options, func(transaction pgx.Tx) (err error) {
		row, err = control.ReadPosition(ctx, transaction)
		return err
	})
	return row, err
}

// mayBeBackup also reads the mode, because checkConfirmation caches a success and the fence can be held later.
func (m *monitor) mayBeBackup(ctx context.Context) (isHeld bool, err error) {
	if err := m.checkConfirmation(ctx); errors.Is(err, control.ErrUnconfirmed) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	err = m.connection.QueryRow(ctx, "SELECT mode = 'held' FROM lagproof.fence").Scan(&isHeld)
	if postgres.GetSQLState(err) == pgerrcode.UndefinedTable {
		return false, nil // An uninstallation has dropped the schema since the read of the position.
	}
	return isHeld, err
}

// GetProgress returns the latest observation.
func (c *Copy) GetProgress() *Progress { return c.progress.Load() }

// IsCurrent reports whether progress is an observation of the monitored server that started at or after oldest.
func (c *Copy) IsCurrent(progress *Progress, oldest time.Time) bool {
	monitored := c.monitoredRun.Load()
	return monitored != nil && progress.run == *monitored && !progress.ObservedAt.Before(oldest)
}

// ReadProgress returns an observation of the monitored server that started at or after oldest.
func (c *Copy) ReadProgress(ctx context.Context, oldest time.Time) (*Progress, error) {
	if latest := c.progress.Load(); c.IsCurrent(latest, oldest) {
		return latest, nil
	}
	err := c.useMonitor(ctx, func(ctx context.Context, current *monitor) error {
		previous, now := c.progress.Load(), time.Now()
		if c.IsCurrent(previous, oldest) {
			return nil
		}
		next := &Progress{ObservedAt: now, AdvancedAt: now, run: current.run}
		isInstalled, err := current.checkInstalled(ctx)
		if isInstalled {
			next.ResyncCount, err = current.resyncCount.ReadCount(ctx, current.connection)
		}
		if isInstalled && err == nil {
			next.PositionRow, err = current.readPosition(ctx)
		}
		if err == nil && next.State == control.StatePrimary {
			next.MayBeBackup, err = current.mayBeBackup(ctx)
		}
		if postgres.GetSQLState(err) == pgerrcode.LockNotAvailable {
			next.PositionRow, next.IsLocked, err = previous.PositionRow, true, nil
		}
		if err != nil && !errors.Is(err, control.ErrNotInstalled) {
			return err
		}
		if next.State == previous.State && next.AppliedPosition == previous.AppliedPosition {
			next.AdvancedAt = previous.AdvancedAt
		}
		c.progress.Store(next)
		return nil
	})
	return c.progress.Load(), err
}
