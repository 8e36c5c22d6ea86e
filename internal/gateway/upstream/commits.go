package upstream

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

// waitEventTimeout bounds the delay that IsWaitingForStandby adds to a cancel request.
const waitEventTimeout = time.Second

// commitConfirmer proves that the synchronous standby holds the earlier commits of a server.
type commitConfirmer struct {
	// confirmation yields the run whose commits were confirmed.
	confirmation sharedRead[serverRun]
	connection   sideConnection
	// doubt is set while the server may show a commit that its standby lacks.
	doubt atomic.Pointer[serverRun]
}

// ReportUnconfirmedCommit records that a commit on the connection's server may have stopped waiting for the standby.
func (c *Connection) ReportUnconfirmedCommit() { c.source.commits.doubt.Store(new(c.run)) }

// HasUnconfirmedCommit is true from ReportUnconfirmedCommit on any connection to the server until ConfirmCommits
// succeeds.
func (c *Connection) HasUnconfirmedCommit() bool {
	doubt := c.source.commits.doubt.Load()
	return doubt != nil && *doubt == c.run
}

// ConfirmCommits waits until the synchronous standby holds every commit of the connection's server.
func (c *Connection) ConfirmCommits(ctx context.Context) error {
	confirmer, requestedAt := &c.source.commits, time.Now()
	run, err := confirmer.confirmation.getSince(requestedAt, func(serverRun) (serverRun, error) {
		doubt := confirmer.doubt.Load()
		err := confirmer.connection.runQueries(ctx, c.source, c.run, func(ctx context.Context, connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, synchronousCommitSQL)
			return err
		})
		if err == nil && doubt != nil && *doubt == c.run {
			confirmer.doubt.CompareAndSwap(doubt, nil)
		}
		return c.run, err
	})
	if err == nil && run != c.run {
		return errOtherServer
	}
	return err
}

// RunWrites is RunQueries for statements whose commit can wait for the synchronous standby. On the monitor connection,
// that wait would stop the checks of the fence, and so every session.
func (c *Copy) RunWrites(ctx context.Context, write func(context.Context, *pgx.Conn) error) error {
	if err := c.Check(ctx); err != nil {
		return err
	}
	return c.commits.connection.runQueries(ctx, c, *c.monitoredRun.Load(), write)
}

// IsWaitingForStandby reports whether the connection's backend is known to wait for the synchronous standby.
func (c *Connection) IsWaitingForStandby(ctx context.Context) (isWaiting bool) {
	ctx, cancel := context.WithTimeout(ctx, waitEventTimeout)
	defer cancel()
	err := c.source.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(
			ctx, "SELECT EXISTS (SELECT FROM pg_stat_get_activity($1) WHERE wait_event = 'SyncRep')", c.Key.ProcessID,
		).Scan(&isWaiting)
	})
	return err == nil && isWaiting
}
