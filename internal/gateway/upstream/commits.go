package upstream

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	platformhost "lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	// waitEventTimeout bounds the delay that ReadActivity adds to a cancel request.
	waitEventTimeout = time.Second
	// flushPollMaxAge is how long an empty synchronous_standby_names, or a standby that has caught up, is trusted.
	flushPollMaxAge = time.Second
	// maxFlushPollInterval bounds the delay between two polls for one caller, which grows with its wait.
	maxFlushPollInterval = 50 * time.Millisecond
	// captureSQL returns the fields of captureState. Every copy has 16 publications.
	captureSQL = `SELECT coalesce(to_regclass('lagproof.fence')::oid, 0),
		(SELECT count(*) >= 16 FROM pg_publication WHERE pubname ~ '` + control.PublicationPattern + `'),
		EXISTS (SELECT FROM pg_get_replication_slots() JOIN pg_database ON pg_database.oid = datoid
			WHERE datname = current_database() AND starts_with(slot_name, '` + control.SlotPrefix + `'))`
)

// ErrUnpublished reports that a commit may reach no log.
var ErrUnpublished = errors.New("the database lacks lagproof's publications, as during a restore with --clean")

// captureState shows whether a commit reaches the log. A restore with --clean drops the publications before the tables,
// and keeps the slots. An uninstallation drops the slots first.
type captureState struct {
	fenceOID                 uint32
	hasPublications, hasSlot bool
}

// flushPoll is one read of the WAL locations of a server and its synchronous standbys. It is immutable once done is
// closed.
type flushPoll struct {
	run  serverRun
	done chan struct{}

	startedAt                 time.Time
	flushedLSN, replicatedLSN change.LSN
	hasStandby                bool
	capture                   captureState
	err                       error
}

// flushPoller shares each flushPoll among the sessions that requested it before it started.
type flushPoller struct {
	// runningMutex is held during a poll.
	runningMutex sync.Mutex
	latest       atomic.Pointer[flushPoll]
	// confirmed is a poll whose flushedLSN the standbys have reached.
	confirmed atomic.Pointer[flushPoll]

	mutex sync.Mutex
	// pending has not started, or is nil.
	pending *flushPoll
}

// HasNoSynchronousStandby reports whether the connection's server is known to commit without a standby.
func (c *Connection) HasNoSynchronousStandby() bool {
	poll := c.source.flushes.latest.Load()
	return poll.isRecent(c.run) && poll.err == nil && !poll.hasStandby
}

// IsMigrationRunning reports whether the commits of the connection must reach the log.
func (c *Connection) IsMigrationRunning() bool { return c.source.isMigrationRunning() }

// HasRecentConfirmation reports whether a recent call of ConfirmCommits has succeeded for the connection's server.
func (c *Connection) HasRecentConfirmation() bool {
	return c.source.flushes.confirmed.Load().isRecent(c.run)
}

func (p *flushPoll) isRecent(run serverRun) bool {
	return p != nil && p.run == run && time.Since(p.startedAt) < flushPollMaxAge
}

// ConfirmCommits waits until the synchronous standbys hold every commit that the connection's server had flushed at
// the call. During a migration, it fails if a restore is replacing the database.
func (c *Connection) ConfirmCommits(ctx context.Context) error {
	var first *flushPoll
	isUnpublished := false
	getCause := func(err error) error {
		if isUnpublished {
			return ErrUnpublished
		}
		return err
	}
	for startTime := time.Now(); ; {
		poll := c.requestFlushPoll(context.WithoutCancel(ctx))
		select {
		case <-poll.done:
		case <-ctx.Done():
			return getCause(ctx.Err())
		}
		delay := maxFlushPollInterval
		if poll.err == nil {
			// The monitor marks the earlier connections as obsolete before it stores another OID.
			if known := c.source.fenceOID.Load(); known != 0 && poll.capture.fenceOID != 0 &&
				(known != poll.capture.fenceOID || c.IsObsolete()) {
				return errOtherServer
			}
			// The gateway may learn a little later that the migration has ended.
			isUnpublished = (isUnpublished || poll.capture.hasSlot) && !poll.capture.hasPublications && c.IsMigrationRunning()
			if first = cmp.Or(first, poll); poll.replicatedLSN >= first.flushedLSN && !isUnpublished {
				c.source.flushes.confirmed.Store(first)
				return nil
			}
			delay = min(delay, time.Since(startTime)/8)
		}
		if errors.Is(poll.err, errOtherServer) || c.IsObsolete() {
			return errOtherServer
		}
		if err := platformhost.Sleep(ctx, delay); err != nil {
			return getCause(errors.Join(err, poll.err))
		}
	}
}

// requestFlushPoll returns a poll of the connection's server that starts after the call.
func (c *Connection) requestFlushPoll(ctx context.Context) *flushPoll {
	poller := &c.source.flushes
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	if poller.pending != nil && poller.pending.run == c.run {
		return poller.pending
	}
	poll := &flushPoll{run: c.run, done: make(chan struct{})}
	poller.pending = poll
	go func() {
		poller.runningMutex.Lock()
		defer poller.runningMutex.Unlock()
		poller.mutex.Lock()
		if poller.pending == poll {
			poller.pending = nil
		}
		poller.mutex.Unlock()
		poll.startedAt = time.Now()
		poll.err = c.source.readConnection.runQueries(ctx, c.source, poll.run, poll.readLocations)
		poller.latest.Store(poll)
		close(poll.done)
	}()
	return poll
}

func (p *flushPoll) readLocations(ctx context.Context, connection *pgx.Conn) error {
	var standbys control.Standbys
	var batch pgx.Batch
	control.QueueStandbys(&batch, &standbys)
	batch.Queue(captureSQL).QueryRow(func(row pgx.Row) error {
		return row.Scan(&p.capture.fenceOID, &p.capture.hasPublications, &p.capture.hasSlot)
	})
	err := connection.SendBatch(ctx, &batch).Close()
	if err != nil {
		return err
	}
	p.flushedLSN, p.hasStandby = standbys.GetFlushedLSN(), standbys.GetRequiredCount() > 0
	if p.replicatedLSN, err = standbys.GetReplicatedLSN(); err != nil {
		// lagproof's role needs pg_read_all_stats only from the start of the migration on.
		_, err = connection.Exec(ctx, synchronousCommitSQL)
		p.replicatedLSN = p.flushedLSN
	}
	return err
}

// RunWrites is RunQueries for statements whose commit can wait for the synchronous standby. On the monitor connection,
// that wait would stop the checks of the fence, and so every session.
func (c *Copy) RunWrites(ctx context.Context, write func(context.Context, *pgx.Conn) error) error {
	if err := c.Check(ctx); err != nil {
		return err
	}
	return c.writeConnection.runQueries(ctx, c, *c.monitoredRun.Load(), write)
}

// Activity is what a backend is known to do.
type Activity struct {
	IsWaitingForStandby bool
	// IsExecuting is set if it has worked on one message for some time, and so would not discard a cancel request.
	IsExecuting bool
}

// ReadActivity returns the zero value if the activity of the connection's backend is unknown.
func (c *Connection) ReadActivity(ctx context.Context) (activity Activity) {
	ctx, cancel := context.WithTimeout(ctx, waitEventTimeout)
	defer cancel()
	if c.source.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, `
			SELECT count(*) FILTER (WHERE wait_event = 'SyncRep') > 0, count(*) FILTER (WHERE state = 'active'
				AND wait_event IS DISTINCT FROM 'ClientRead' AND state_change < clock_timestamp() - interval '20ms') > 0
			FROM pg_stat_get_activity($1)`, c.Key.ProcessID).Scan(&activity.IsWaitingForStandby, &activity.IsExecuting)
	}) != nil {
		return Activity{}
	}
	return activity
}
