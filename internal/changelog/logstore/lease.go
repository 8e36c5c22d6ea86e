package logstore

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// leaseLockKey is the advisory lock of the leader: "lagplog1" in ASCII.
	leaseLockKey      = 0x6c6167706c6f6731
	leasePollInterval = 250 * time.Millisecond
	leasePingInterval = 500 * time.Millisecond
	// leaseTimeout is the idle_session_timeout after which the server releases a silent leader's lock.
	leaseTimeout = "3s"
	queryTimeout = 10 * time.Second
	noTimeout    = time.Duration(math.MaxInt64)
)

// endSilentLeaderSQL does the work of idle_session_timeout on a server that lacks it.
const endSilentLeaderSQL = `
	SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
	WHERE locktype = 'advisory' AND granted AND datname = current_database() AND objsubid = 1
		AND (classid::int8 << 32 | objid::int8) = $1 AND state = 'idle' AND state_change < now() - interval '` + leaseTimeout + `'`

// lease is the session that holds the leader's advisory lock. A statement on it can succeed only
// while the lock is held, so a former leader changes neither the anchor nor the slot.
type lease struct {
	mutex      sync.Mutex
	connection *pgx.Conn
	// observe, unless it is nil, runs at each poll and each ping.
	observe func(context.Context, postgres.Querier)
}

// runWithLease waits for the lease and calls run, whose context ends if the lease is lost.
func runWithLease(ctx context.Context, database postgres.Database, run func(context.Context, *lease) error) error {
	return new(lease).acquireAndRun(ctx, database, run)
}

func (l *lease) acquireAndRun(
	ctx context.Context, database postgres.Database, run func(context.Context, *lease) error,
) error {
	config, err := postgres.ParseConfig(database, "log store")
	if err != nil {
		return err
	}
	config.RuntimeParams["synchronous_commit"] = "local"
	if l.connection, err = pgx.ConnectConfig(ctx, config); err != nil {
		return err
	}
	defer postgres.Close(l.connection)
	if dialect.GetVersion(l.connection.PgConn()).HasSessionTimeouts() {
		if _, err := l.connection.Exec(ctx, "SET idle_session_timeout = '"+leaseTimeout+"'"); err != nil {
			return fmt.Errorf("set the timeout of the log store lease: %w", err)
		}
	}
	if err := l.acquireLock(ctx); err != nil {
		return fmt.Errorf("acquire the log store lease: %w", err)
	}

	group, ctx := errgroup.WithContext(ctx)
	done := make(chan struct{})
	group.Go(func() error { return l.keepAlive(ctx, done) })
	group.Go(func() error {
		defer close(done)
		return run(ctx, l)
	})
	return group.Wait()
}

// acquireLock polls, because a blocked statement would hold a snapshot and so delay VACUUM.
func (l *lease) acquireLock(ctx context.Context) error {
	for {
		var isAcquired bool
		err := l.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) error {
			l.observeServer(ctx)
			if !dialect.GetVersion(l.connection.PgConn()).HasSessionTimeouts() {
				if _, err := querier.Exec(ctx, endSilentLeaderSQL, int64(leaseLockKey)); err != nil {
					return err
				}
			}
			return querier.QueryRow(ctx, "SELECT pg_try_advisory_lock($1)", int64(leaseLockKey)).Scan(&isAcquired)
		})
		if err != nil || isAcquired {
			return err
		}
		if err := host.Sleep(ctx, leasePollInterval); err != nil {
			return err
		}
	}
}

func (l *lease) keepAlive(ctx context.Context, done <-chan struct{}) error {
	for ticks := time.Tick(leasePingInterval); ; {
		select {
		case <-done:
			return nil
		case <-ticks:
		}
		err := l.useConnection(ctx, queryTimeout, func(ctx context.Context, _ postgres.Querier) error {
			l.observeServer(ctx)
			return l.connection.Ping(ctx)
		})
		if err != nil {
			return fmt.Errorf("renew the log store lease: %w", err)
		}
	}
}

func (l *lease) observeServer(ctx context.Context) {
	if l.observe != nil {
		l.observe(ctx, l.connection)
	}
}

// useConnection gives action exclusive use of the session for at most timeout.
func (l *lease) useConnection(
	ctx context.Context, timeout time.Duration, action func(context.Context, postgres.Querier) error,
) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return action(ctx, l.connection)
}
