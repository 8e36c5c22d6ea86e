package upstream

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

// Without a check after each commit, the gateway must know that no restore has dropped lagproof's publications, and that no
// deferred trigger can undo its guard. Without one at each change of client, it must know that no library was created.
// During a migration it holds locks that such a change must wait for. Two connections
// take them in turn, so that no transaction lasts long. A waiting change makes the next renewal fail, which ends the lease
// before it releases the locks.

const (
	// CatalogRenewalInterval also bounds how long a conflicting statement waits for the lease's locks.
	CatalogRenewalInterval = 500 * time.Millisecond
	// catalogLeaseDuration is well below the idle timeout of lockCatalogSQL, after which the server releases the locks.
	catalogLeaseDuration = 2 * time.Second
	// lockCatalogSQL returns whether it has the advisory lock, which lagproof.wait_for_gateway_leases takes too. A restore
	// with --clean drops lagproof.report_write before it creates anything.
	lockCatalogSQL = `BEGIN ISOLATION LEVEL READ COMMITTED;
		SET LOCAL lock_timeout = '10ms'; SET LOCAL idle_in_transaction_session_timeout = '5s';
		SELECT count(pg_get_object_address('publication', ARRAY[pubname::text], '{}')) FROM pg_publication
			WHERE pubname ~ '` + control.PublicationPattern + `';
		SELECT pg_get_object_address('function', '{lagproof,report_write}', '{}') WHERE to_regproc('lagproof.report_write') IS NOT NULL;
		SELECT pg_try_advisory_xact_lock_shared(1818322800, 1735680867) AND to_regproc('lagproof.report_write') IS NOT NULL`
	// readCatalogSQL returns the fields of CatalogLease.
	readCatalogSQL = `SELECT (SELECT bool_and(has_function_privilege('public', oid, 'EXECUTE')) FROM pg_proc WHERE oid < 16384
			AND proname IN ('set_config', 'current_setting', 'pg_logical_emit_message', 'pg_current_xact_id_if_assigned', 'pg_cursor')),
		EXISTS (SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE tgconstraint > 0 AND tgdeferrable
			AND tgfoid >= 16384 AND pronamespace IS DISTINCT FROM to_regnamespace('lagproof')),
		EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'lagproof_gateway_leases' AND evtenabled = 'A')`
)

// CatalogLease describes a database whose commits reach the log and whose fence reports writes, or one without a
// migration. It is immutable.
type CatalogLease struct {
	// AllowsGuard is set if every role may call the functions that make a commit wait for the standby.
	AllowsGuard bool
	// HasDeferredTriggers is set if a function of the application can run during a commit.
	HasDeferredTriggers bool
	// LibraryVersion changes before a new C function can run. It is 0 if no lock ensures that.
	LibraryVersion uint64

	run       serverRun
	startedAt time.Time
}

// Leases is what the gateway knows about a connection's server without a query.
type Leases struct {
	// Catalog is nil without a valid lease.
	Catalog *CatalogLease
	// HasStandbyLease is set if ConfirmCommits has succeeded within StandbyLeaseDuration. HasNoStandby is set if that was
	// because synchronous_standby_names is empty.
	HasStandbyLease, HasNoStandby bool
}

// GetLeases returns the leases that are valid now.
func (c *Connection) GetLeases() (leases Leases) {
	now := time.Now()
	if poll := c.source.flushes.lease.Load(); poll != nil && poll.run == c.run && now.Sub(poll.startedAt) < StandbyLeaseDuration {
		leases.HasStandbyLease, leases.HasNoStandby = true, !poll.hasStandby
	}
	if lease := c.source.catalogLease.Load(); lease != nil && lease.run == c.run && !c.IsObsolete() &&
		now.Sub(lease.startedAt) < catalogLeaseDuration {
		leases.Catalog = lease
	}
	return leases
}

// HoldCatalogLease renews the lease on the monitored server until that changes, a query fails or isNeeded returns false.
func (c *Copy) HoldCatalogLease(ctx context.Context, isNeeded func() bool) error {
	var connections [2]*pgx.Conn
	defer func() {
		c.catalogLease.Store(nil)
		for _, connection := range connections {
			if connection != nil {
				postgres.Close(connection)
			}
		}
	}()
	run := c.monitoredRun.Load()
	for index := 0; run != nil && *c.monitoredRun.Load() == *run && ctx.Err() == nil && isNeeded() && c.needsCatalogLease(); {
		lease, err := c.renewCatalogLease(ctx, *run, &connections[index])
		if err != nil {
			return err
		}
		if c.catalogLease.Store(lease); lease == nil {
			if err := cmp.Or(endTransaction(ctx, connections[0]), endTransaction(ctx, connections[1])); err != nil {
				return err
			}
		}
		// This read ends early if the server ends the connection, and with it the locks.
		holder := connections[index]
		waitContext, cancel := context.WithTimeout(ctx, CatalogRenewalInterval)
		err = holder.PgConn().WaitForNotification(waitContext)
		if cancel(); holder.IsClosed() {
			return err
		}
		if holder.PgConn().TxStatus() != wire.StatusIdle {
			index = 1 - index
		}
	}
	return nil
}

func (c *Copy) needsCatalogLease() bool {
	poll := c.flushes.lease.Load()
	return poll != nil && poll.hasStandby || c.isMigrationRunning()
}

// renewCatalogLease returns nil if the database does not qualify. It opens *connection if that is nil.
func (c *Copy) renewCatalogLease(ctx context.Context, run serverRun, connection **pgx.Conn) (_ *CatalogLease, err error) {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	if *connection == nil {
		if *connection, err = pgx.ConnectConfig(ctx, run.host.config); err != nil {
			return nil, err
		}
		if actual, err := run.host.readServerRun(ctx, *connection); err != nil || actual != run {
			return nil, cmp.Or(err, errOtherServer)
		}
	}
	// The simple protocol leaves no portal, whose snapshot would delay VACUUM.
	sql, isMigration := readCatalogSQL, c.isMigrationRunning()
	if isMigration {
		sql = lockCatalogSQL + ";" + captureSQL + ";" + sql
	}
	if (*connection).PgConn().TxStatus() != wire.StatusIdle {
		sql = "ROLLBACK;" + sql
	}
	lease := &CatalogLease{run: run, startedAt: time.Now()}
	results, err := (*connection).PgConn().Exec(ctx, sql).ReadAll()
	if err != nil {
		return nil, err
	}
	// isTrue reads a column of the result that has that distance from the last one.
	isTrue := func(distance, column int) bool {
		return string(results[len(results)-1-distance].Rows[0][column]) == "t"
	}
	lease.AllowsGuard, lease.HasDeferredTriggers = isTrue(0, 0), isTrue(0, 1)
	if isMigration {
		fenceOID := string(results[len(results)-2].Rows[0][0])
		hasPublications, hasSlot, hasLocks := isTrue(1, 1), isTrue(1, 2), isTrue(2, 0)
		if !hasLocks || hasSlot && !hasPublications || fenceOID != strconv.FormatUint(uint64(c.fenceOID.Load()), 10) {
			return nil, nil
		}
		if hasEventTrigger := isTrue(0, 2); hasEventTrigger {
			lease.LibraryVersion = c.findLibraryVersion()
		}
	}
	return lease, nil
}

// findLibraryVersion keeps the version of the current lease if its locks have lasted until the renewal had its own.
func (c *Copy) findLibraryVersion() uint64 {
	if current := c.catalogLease.Load(); current == nil || current.LibraryVersion == 0 ||
		time.Since(current.startedAt) >= catalogLeaseDuration {
		c.libraryVersion++
	}
	return c.libraryVersion
}

// endTransaction accepts a nil connection.
func endTransaction(ctx context.Context, connection *pgx.Conn) error {
	if connection == nil || connection.PgConn().TxStatus() == wire.StatusIdle {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	return connection.PgConn().Exec(ctx, "ROLLBACK").Close()
}
