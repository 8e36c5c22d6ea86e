package schema

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/migrations"
)

// upgradeTimeout bounds one attempt, which does not end with the timeout of the connection that started it.
const upgradeTimeout = 30 * time.Second

var (
	//go:embed upgrade_gate.sql
	upgradeGateSQL string
	//go:embed upgrade_prepare.sql
	upgradePrepareSQL string
	//go:embed upgrade_begin.sql
	upgradeBeginSQL string
	//go:embed upgrade_end.sql
	upgradeEndSQL string
)

// getUpgradeSQL returns the script that gives an installed copy, in any state, this release's objects.
var getUpgradeSQL = sync.OnceValue(func() string {
	return strings.Join([]string{
		insertOwnObjectNames(upgradeBeginSQL),
		buildDefinitionsSQL(control.StateCopying, 0),
		buildMisplacedObjectsFunctionSQL(),
		completeInstallSQL,
		strings.Replace(upgradeEndSQL, "{{create_triggers}}", ddl.CreateTriggersSQL, 1),
	}, "\n")
})

// getDefinitionsDigest differs between dialects, so that a copy gets the definitions of its new version after pg_upgrade.
func getDefinitionsDigest(version dialect.Version) string {
	return getDigestsByVersion()[min(version, dialect.Native)]
}

var getDigestsByVersion = sync.OnceValue(func() map[dialect.Version]string {
	digests := map[dialect.Version]string{}
	for version := dialect.Oldest; version <= dialect.Native; version++ {
		digests[version] = fmt.Sprintf("%x", sha256.Sum256([]byte(version.Adapt(getUpgradeSQL()))))
	}
	return digests
})

// upgrader inspects every new connection of an agent, so that no service uses an outdated schema lagproof, not
// even after a failover to a standby that lacks the upgrade.
type upgrader struct {
	environment *host.Environment
	// installedVersion is the schema version that the latest connection found.
	installedVersion atomic.Int64

	// mutex guards the fields below, which space the attempts that make the application wait for a lock.
	mutex     sync.Mutex
	lastError error
	retryTime time.Time
}

func (u *upgrader) upgradeIfOutdated(ctx context.Context, connection *pgconn.PgConn) error {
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
		u.retryTime = time.Now().Add(retryDelayFactor * u.environment.Config.Schema.LockTimeout)
		return u.lastError
	}
	_, err := u.checkOutdated(ctx, connection)
	return err
}

func (u *upgrader) checkOutdated(ctx context.Context, connection *pgconn.PgConn) (bool, error) {
	installation, err := migrations.Load(ctx, connection)
	if err != nil {
		return false, err
	}
	u.installedVersion.Store(int64(installation.GetVersion()))
	return installation.NeedsUpgrade(getDefinitionsDigest(dialect.GetVersion(connection))), nil
}

func (u *upgrader) upgradeSchema(ctx context.Context, connection *pgconn.PgConn) error {
	if _, err := u.runIfOutdated(ctx, connection, upgradeGateSQL+upgradePrepareSQL); err != nil {
		return err
	}
	version := dialect.GetVersion(connection)
	hasRun, err := u.runIfOutdated(ctx, connection, version.Adapt(getUpgradeSQL())+migrations.BuildRecordSQL(getDefinitionsDigest(version)))
	if hasRun {
		u.environment.Logger.Info("upgraded schema lagproof", "previous_version", u.installedVersion.Load())
	}
	return err
}

// runIfOutdated runs script in a transaction that excludes other upgrades and new DDL statements, but no read or
// write. It leaves the transaction open after an error, upon which the connection is closed.
func (u *upgrader) runIfOutdated(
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

// GetSchemaVersion returns the version of schema lagproof as of the agent's latest connection, or 0 if it is not
// installed.
func (s *Service) GetSchemaVersion() int { return int(s.upgrader.installedVersion.Load()) }
