package upstream

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// sideConnection runs the queries that a client's response waits for. They avoid the monitor connection, for which
// logins and cutovers wait, unless a new connection is refused, for example at a limit or after a change of password.
type sideConnection struct {
	mutex      sync.Mutex
	connection *pgx.Conn
	run        serverRun
	latestUse  atomic.Pointer[connectionUse]
}

// connectionUse is an operation on a server, and the function that cancels it.
type connectionUse struct {
	run    serverRun
	cancel context.CancelFunc
}

// interruptUse keeps a query to a silent former primary from delaying the queries to its successor.
func (s *sideConnection) interruptUse(isObsolete func(serverRun) bool) {
	if use := s.latestUse.Load(); use != nil && isObsolete(use.run) {
		use.cancel()
	}
}

// runQueries calls use with a connection to that run of source's server. use must be safe to repeat.
func (s *sideConnection) runQueries(
	ctx context.Context, source *Copy, run serverRun, use func(context.Context, *pgx.Conn) error,
) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasConnected := s.isConnectedLocked()
	err := s.tryQueriesLocked(context.WithoutCancel(ctx), source, run, use)
	if wasConnected && !s.isConnectedLocked() && !errors.Is(err, context.DeadlineExceeded) {
		err = s.tryQueriesLocked(context.WithoutCancel(ctx), source, run, use)
	}
	if _, isUnopened := errors.AsType[*pgconn.ConnectError](err); !isUnopened || pgconn.Timeout(err) ||
		errors.Is(err, context.Canceled) {
		return err
	}
	return source.useMonitor(ctx, func(ctx context.Context, current *monitor) error {
		if current.run != run {
			return errOtherServer
		}
		return use(ctx, current.connection)
	})
}

func (s *sideConnection) isConnectedLocked() bool {
	return s.connection != nil && !s.connection.IsClosed()
}

func (s *sideConnection) tryQueriesLocked(
	ctx context.Context, source *Copy, expected serverRun, use func(context.Context, *pgx.Conn) error,
) (err error) {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	s.latestUse.Store(&connectionUse{expected, cancel})
	if source.checkNotSuperseded(expected) != nil {
		return errOtherServer
	}
	if s.connection != nil && s.run != expected {
		postgres.Close(s.connection)
	}
	if !s.isConnectedLocked() {
		if s.connection, err = pgx.ConnectConfig(ctx, expected.host.config); err != nil {
			return err
		}
		if s.run, err = expected.host.readServerRun(ctx, s.connection); err != nil || s.run != expected {
			return cmp.Or(err, errOtherServer)
		}
	}
	return use(ctx, s.connection)
}

func (s *sideConnection) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != nil {
		postgres.Close(s.connection)
	}
}
