// Package upgrade gives an installed copy this release's schema lagproof, without a lock on the application's tables.
package upgrade

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/migrations"
	"lagproof.dev/lagproof/internal/schema/tablelock"
)

// upgradeTimeout bounds one attempt, which does not end with the timeout of the connection that started it.
const upgradeTimeout = 30 * time.Second

//go:embed upgrade_prepare.sql
var upgradePrepareSQL string

// Upgrader inspects every new connection of an agent, so that no service uses an outdated schema lagproof, not
// even after a failover to a standby that lacks the upgrade.
type Upgrader struct {
	environment *host.Environment
	// installedVersion is the schema version that the latest connection found.
	installedVersion atomic.Int64

	// mutex guards the fields below, which space the attempts that make the application wait for a lock.
	mutex     sync.Mutex
	lastError error
	retryTime time.Time
}

// New makes every later connection of environment upgrade an outdated schema lagproof first.
func New(environment *host.Environment) *Upgrader {
	u := &Upgrader{environment: environment}
	environment.PrepareConnection = u.upgradeIfOutdated
	return u
}

// GetInstalledVersion returns the schema version that the latest connection found, or 0 if it found none.
func (u *Upgrader) GetInstalledVersion() int { return int(u.installedVersion.Load()) }

func (u *Upgrader) upgradeIfOutdated(ctx context.Context, connection *pgconn.PgConn) error {
	if isOutdated, err := u.checkOutdated(ctx, connection); !isOutdated {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if time.Now().Before(u.retryTime) {
		return u.lastError
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), upgradeTimeout)
	defer cancel()
	if err := u.upgradeSchema(ctx, connection); err != nil {
		u.lastError = fmt.Errorf("upgrade schema lagproof: %w", err)
		u.retryTime = time.Now().Add(tablelock.RetryDelayFactor * u.environment.Config.Schema.LockTimeout)
		return u.lastError
	}
	_, err := u.checkOutdated(ctx, connection)
	return err
}

func (u *Upgrader) checkOutdated(ctx context.Context, connection *pgconn.PgConn) (bool, error) {
	installation, err := migrations.Load(ctx, connection)
	if err != nil {
		return false, err
	}
	u.installedVersion.Store(int64(installation.GetVersion()))
	return installation.NeedsUpgrade(install.GetDefinitionsDigest(dialect.GetVersion(connection))), nil
}

func (u *Upgrader) upgradeSchema(ctx context.Context, connection *pgconn.PgConn) error {
	if _, err := u.runIfOutdated(ctx, connection, install.UpgradeGateSQL+upgradePrepareSQL); err != nil {
		return err
	}
	version := dialect.GetVersion(connection)
	hasRun, err := u.runIfOutdated(ctx, connection, version.Adapt(install.GetUpgradeSQL())+migrations.BuildRecordSQL(install.GetDefinitionsDigest(version)))
	if hasRun {
		u.environment.Logger.Info("upgraded schema lagproof", "previous_version", u.installedVersion.Load())
	}
	return err
}

// runIfOutdated runs script in a transaction that excludes other upgrades and new DDL statements, but no read or
// write. It leaves the transaction open after an error, upon which the connection is closed.
func (u *Upgrader) runIfOutdated(
	ctx context.Context, connection *pgconn.PgConn, script string,
) (hasRun bool, err error) {
	// An upgrade that a failover loses is repeated, so it does not wait for a standby.
	err = connection.Exec(ctx, fmt.Sprintf(`BEGIN; SET LOCAL synchronous_commit = local; SET LOCAL lock_timeout = '%dms';
		LOCK TABLE lagproof.format IN EXCLUSIVE MODE`, max(
		u.environment.Config.Schema.LockTimeout.Milliseconds(), 1,
	))).Close()
	if err != nil {
		return false, err
	}
	if isOutdated, err := u.checkOutdated(ctx, connection); !isOutdated {
		return false, errors.Join(err, connection.Exec(ctx, "ROLLBACK").Close())
	}
	err = connection.Exec(ctx, script+"COMMIT").Close()
	return err == nil, err
}
