// Package upstream connects the gateway to the PostgreSQL servers of one copy, and follows their failovers.
//
// Each Copy has one monitor connection, with lagproof's own role, to the primary with the latest timeline.
// Everything about a server is checked there. A client connection is used only if it reports the same
// postmaster start time, since an address may lead to several servers, and if the monitor connection
// answers afterwards, since crash recovery retains that time.
package upstream

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
)

// monitorTimeout bounds each query of the monitor connection, and so the detection of an unresponsive server.
const monitorTimeout = 4 * time.Second

// monitor is a monitor connection and what is known about its server.
type monitor struct {
	connection *pgx.Conn
	run        serverRun
	// tlsConfig is nil for a plaintext connection.
	tlsConfig *tls.Config
	// identity caches postgres.ReadIdentity once it equals Copy.identity.
	identity postgres.Identity
	// acceptedEpoch is the latest epoch for which the server was seen to be the primary.
	acceptedEpoch uint64
	// latestEpoch is the highest epoch that any reachable node knew when connection was opened.
	latestEpoch uint64
	// hasCommitted is set once a synchronous commit has succeeded on connection.
	hasCommitted bool
	// isConfirmed caches a success of checkConfirmation, whose latest query ended at unconfirmedAt.
	isConfirmed   bool
	unconfirmedAt time.Time
	// fenceOID caches the OID of lagproof.fence for checkInstalled. It is 0 if that is missing or must be read again.
	fenceOID    uint32
	resyncCount control.ResyncCountReader
	// checkedAt is when the last successful check started.
	checkedAt time.Time
}

// observed is a query result and the time at which the query started.
type observed[T any] struct {
	value     T
	startedAt time.Time
}

// Copy is one shard at one site. It connects on demand.
type Copy struct {
	dsn    string
	config *pgx.ConnConfig
	hosts  []*host
	dial   rpc.DialFunc
	// identity is what lagproof.identity must hold while isMigrationRunning.
	identity           postgres.Identity
	isMigrationRunning func() bool
	findLatestEpoch    func(context.Context) uint64

	// monitorLock has capacity 1. It guards monitor, which is nil while disconnected, and the writes of fenceOID,
	// which is the latest nonzero monitor.fenceOID of monitoredRun.
	monitorLock chan struct{}
	monitor     *monitor
	fenceOID    atomic.Uint32
	// promotionSeenAt is when the monitor last moved to a promoted standby. monitorLock guards it.
	promotionSeenAt time.Time
	// monitoredRun is the server of the latest monitor, and interruptMonitor cancels the latest operation under
	// monitorLock.
	monitoredRun     atomic.Pointer[serverRun]
	interruptMonitor atomic.Pointer[context.CancelFunc]
	loginSlots       *semaphore.Weighted
	probeMutex       sync.Mutex

	progress        atomic.Pointer[Progress]
	types           sharedRead[*Types]
	settingNames    sharedRead[[]string]
	functionEffects sharedRead[*FunctionEffects]
	lockHolders     sharedRead[[]uint32]
	roles           roleRead[Role]
	accessRules     roleRead[[][]accessRule]
	loadedRules     atomic.Pointer[loadedRules]
	flushes         flushPoller
	catalogLease    atomic.Pointer[CatalogLease]
	// libraryVersion belongs to HoldCatalogLease.
	libraryVersion uint64
	resyncs        resyncCounter
	// Only the queries of writeConnection can wait for the synchronous standby.
	readConnection, writeConnection sideConnection

	mutex sync.Mutex
	// connections includes those that are still logging in. Each value closes its connection.
	connections map[*Connection]func()
	latestRuns  map[*host]serverRun
	lastError   error
}

// NewCopy returns the copy at dsn, which may list several hosts. It performs no I/O.
func NewCopy(
	dsn string, dial rpc.DialFunc, identity postgres.Identity, isMigrationRunning func() bool,
	findLatestEpoch func(context.Context) uint64,
) (*Copy, error) {
	config, err := postgres.ParseConfig(postgres.Database{DSN: dsn}, "gateway")
	if err != nil {
		return nil, err
	}
	result := &Copy{
		dsn: dsn, config: config, hosts: splitHosts(config, dial), dial: dial, identity: identity,
		isMigrationRunning: isMigrationRunning, findLatestEpoch: findLatestEpoch,
		monitorLock: make(chan struct{}, 1), loginSlots: semaphore.NewWeighted(maxConcurrentLogins),
		connections: map[*Connection]func(){}, latestRuns: map[*host]serverRun{},
	}
	result.progress.Store(&Progress{})
	return result, nil
}

// GetRole returns the role of the copy's connection string.
func (c *Copy) GetRole() string { return c.config.User }

// GetLastError returns the error of the latest use of the monitor connection.
func (c *Copy) GetLastError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastError
}

// IsInUse reports whether the copy has client connections, or an error that a Check could clear.
func (c *Copy) IsInUse() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.connections) > 0 || c.lastError != nil
}

// HasConnections reports whether the copy has client connections.
func (c *Copy) HasConnections() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.connections) > 0
}

// Check confirms that the server responds. If another host has become the primary, it closes the client
// connections to the previous one.
func (c *Copy) Check(ctx context.Context) error {
	requestedAt := time.Now()
	return c.useMonitor(ctx, func(ctx context.Context, current *monitor) error {
		return current.checkSince(ctx, requestedAt)
	})
}

// checkSince makes one round trip unless one started after requestedAt, so concurrent callers share it.
func (m *monitor) checkSince(ctx context.Context, requestedAt time.Time) error {
	if m.checkedAt.After(requestedAt) {
		return nil
	}
	startedAt := time.Now()
	// lagproof may have been uninstalled.
	m.fenceOID = 0
	if _, err := m.checkInstalled(ctx); err != nil {
		return fmt.Errorf("check server %s: %w", m.run.host.address, err)
	}
	m.checkedAt = startedAt
	return nil
}

// RunQueries calls run with the monitor connection. run must be safe to repeat.
func (c *Copy) RunQueries(ctx context.Context, run func(context.Context, *pgx.Conn) error) error {
	return c.useMonitor(ctx, func(ctx context.Context, current *monitor) error { return run(ctx, current.connection) })
}

// Close closes the monitor connection and every client connection.
func (c *Copy) Close() {
	// A side connection can wait for monitorLock.
	c.readConnection.close()
	c.writeConnection.close()
	c.monitorLock <- struct{}{}
	defer func() { <-c.monitorLock }()
	if c.monitor != nil {
		postgres.Close(c.monitor.connection)
		c.monitor = nil
	}
	c.closeProbes()
	c.closeConnections(func(serverRun) bool { return true })
}

// useMonitor calls use with a connected monitor, and once more if an old connection turns out to be broken.
func (c *Copy) useMonitor(ctx context.Context, use func(context.Context, *monitor) error) error {
	select {
	case c.monitorLock <- struct{}{}:
		defer func() { <-c.monitorLock }()
	case <-ctx.Done():
		return errors.Join(ctx.Err(), c.GetLastError())
	}
	wasConnected := c.monitor != nil
	err := c.tryMonitorLocked(ctx, use)
	if wasConnected && c.monitor == nil {
		err = c.tryMonitorLocked(ctx, use)
	}
	return c.recordError(err)
}

func (c *Copy) recordError(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastError = err
	return err
}

func (c *Copy) tryMonitorLocked(ctx context.Context, use func(context.Context, *monitor) error) (err error) {
	if c.monitor != nil && c.checkNotSuperseded(c.monitor.run) != nil {
		postgres.Close(c.monitor.connection)
		c.monitor = nil
	}
	if c.monitor == nil {
		if c.monitor, err = c.findPrimary(ctx); err != nil {
			return err
		}
		if previous := c.monitoredRun.Swap(&c.monitor.run); previous != nil && *previous != c.monitor.run {
			c.fenceOID.Store(0)
			if c.monitor.run.supersedes(*previous) {
				c.promotionSeenAt = time.Now()
			}
		}
		c.closeConnections(func(run serverRun) bool { return run != c.monitor.run })
		c.monitor.latestEpoch = c.findLatestEpoch(context.WithoutCancel(ctx))
	}
	// Cancelling a query would close the connection that every client shares.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), monitorTimeout)
	defer cancel()
	c.interruptMonitor.Store(&cancel)
	err = use(ctx, c.monitor)
	if current := c.monitor.fenceOID; current != 0 {
		if known := c.fenceOID.Load(); known != 0 && known != current {
			// A restore with --clean replaces the database under its sessions, and creates the fence's triggers last.
			c.closeConnections(func(serverRun) bool { return true })
			postgres.Close(c.monitor.connection)
			err = fmt.Errorf("server %s: schema lagproof was dropped and created again", c.monitor.run.host.address)
		}
		c.fenceOID.Store(current)
	}
	if c.monitor.connection.IsClosed() {
		c.monitor = nil
	}
	return err
}

func (c *Copy) closeConnections(isObsolete func(serverRun) bool) {
	c.mutex.Lock()
	connections := maps.Clone(c.connections)
	c.mutex.Unlock()
	maps.DeleteFunc(connections, func(connection *Connection, _ func()) bool { return !isObsolete(connection.run) })
	// A client that reacts to the first close must not receive another of these connections.
	for connection := range connections {
		connection.isObsolete.Store(true)
	}
	for _, closeConnection := range connections {
		closeConnection()
	}
	c.readConnection.interruptUse(isObsolete)
}
