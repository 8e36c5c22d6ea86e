package upstream

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/gateway/coalesce"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/pg/postgres"
	platformhost "lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	// StandbyLeaseDuration is how long an empty synchronous_standby_names, or a standby that has caught up, is trusted.
	StandbyLeaseDuration = time.Second
	// maxFlushPollInterval bounds the delay between two polls for one caller, which grows with its wait.
	maxFlushPollInterval = 50 * time.Millisecond
	// captureSQL returns the fields of captureState. Every copy has 16 publications.
	captureSQL = `SELECT coalesce(to_regclass('lagproof.fence')::oid, 0),
		(SELECT count(*) >= 16 FROM pg_publication WHERE pubname ~ '` + control.PublicationPattern + `'),
		EXISTS (SELECT FROM pg_get_replication_slots() JOIN pg_database ON pg_database.oid = datoid
			WHERE datname = current_database() AND starts_with(slot_name, '` + control.SlotPrefix + `'))`
	// forceFlushSQL makes its transaction flush every earlier asynchronous commit, without a wait for the standby.
	forceFlushSQL = `SELECT set_config('synchronous_commit', 'local', true), ` + emitMessageSQL + `
		WHERE pg_current_wal_flush_lsn() < pg_current_wal_insert_lsn() AND current_setting('synchronous_standby_names') <> ''`
)

// ErrUnpublished reports that a commit may reach no log.
var ErrUnpublished = errors.New("the database lacks lagproof's publications, as during a restore with --clean")

// captureState shows whether a commit reaches the log. A restore with --clean drops the publications before the tables,
// and keeps the slots. An uninstallation drops the slots first.
type captureState struct {
	fenceOID                 uint32
	hasPublications, hasSlot bool
}

// flushPoll is one read of the WAL locations of a server and its synchronous standbys. It is immutable once returned.
type flushPoll struct {
	run                       serverRun
	startedAt                 time.Time
	flushedLSN, replicatedLSN change.LSN
	hasStandby                bool
	capture                   captureState
}

// flushPoller shares each flushPoll among the sessions that requested it before it started.
type flushPoller struct {
	// A request of polls is true if forceFlushSQL must precede the poll.
	polls coalesce.Group[bool, *flushPoll]
	// lease is a poll whose flushedLSN the standbys have reached, or nil.
	lease atomic.Pointer[flushPoll]
}

// IsMigrationRunning reports whether the commits of the connection must reach the log.
func (c *Connection) IsMigrationRunning() bool { return c.source.isMigrationRunning() }

// ConfirmCommits waits until the synchronous standbys hold every commit that the connection's server had flushed at
// the call, and with mustFlush also the asynchronous ones. During a migration, it fails if a restore is replacing the
// database.
func (c *Connection) ConfirmCommits(ctx context.Context, mustFlush bool) error {
	return c.source.confirmCommits(ctx, c.run, mustFlush, c.IsObsolete)
}

// RenewStandbyLease is ConfirmCommits for the monitored server.
func (c *Copy) RenewStandbyLease(ctx context.Context) error {
	run := c.monitoredRun.Load()
	if run == nil {
		return errOtherServer
	}
	ctx, cancel := context.WithTimeout(ctx, StandbyLeaseDuration)
	defer cancel()
	return c.confirmCommits(ctx, *run, false, func() bool { return *c.monitoredRun.Load() != *run })
}

func (c *Copy) confirmCommits(ctx context.Context, run serverRun, mustFlush bool, isObsolete func() bool) error {
	var first *flushPoll
	isUnpublished := false
	for startTime := time.Now(); ; {
		poll, err := c.pollLocations(ctx, run, mustFlush && first == nil)
		delay := maxFlushPollInterval
		if err == nil {
			// The monitor marks the earlier connections as obsolete before it stores another OID.
			if known := c.fenceOID.Load(); known != 0 && poll.capture.fenceOID != 0 &&
				(known != poll.capture.fenceOID || isObsolete()) {
				return errOtherServer
			}
			// The gateway may learn a little later that the migration has ended.
			isUnpublished = (isUnpublished || poll.capture.hasSlot) && !poll.capture.hasPublications && c.isMigrationRunning()
			if first = cmp.Or(first, poll); poll.replicatedLSN >= first.flushedLSN && !isUnpublished {
				c.flushes.extendLease(first)
				return nil
			}
			delay = min(delay, time.Since(startTime)/8)
		}
		if errors.Is(err, errOtherServer) || isObsolete() {
			return errOtherServer
		}
		if sleepErr := platformhost.Sleep(ctx, delay); sleepErr != nil && isUnpublished {
			return ErrUnpublished
		} else if sleepErr != nil {
			return errors.Join(sleepErr, err)
		}
	}
}

func (p *flushPoller) extendLease(confirmed *flushPoll) {
	if current := p.lease.Load(); current == nil || current.startedAt.Before(confirmed.startedAt) {
		p.lease.CompareAndSwap(current, confirmed)
	}
}

// pollLocations returns a poll of run that starts after the call.
func (c *Copy) pollLocations(ctx context.Context, run serverRun, mustFlush bool) (*flushPoll, error) {
	for {
		poll, err := c.flushes.polls.Run(ctx, mustFlush, func(ctx context.Context, requests []bool) (*flushPoll, error) {
			poll := &flushPoll{run: run, startedAt: time.Now()}
			err := c.readConnection.runQueries(ctx, c, run, func(ctx context.Context, connection *pgx.Conn) error {
				return poll.readLocations(ctx, connection, slices.Contains(requests, true))
			})
			// A standby that has disconnected may have been promoted.
			if lease := c.flushes.lease.Load(); err == nil && poll.hasStandby && lease != nil &&
				(poll.replicatedLSN == 0 || !lease.hasStandby) {
				c.flushes.lease.Store(nil)
			}
			return poll, err
		})
		// After a failover, the shared poll may have gone to another server.
		if poll == nil || poll.run == run {
			return poll, err
		}
	}
}

func (p *flushPoll) readLocations(ctx context.Context, connection *pgx.Conn, mustFlush bool) error {
	var standbys control.Standbys
	var batch pgx.Batch
	if mustFlush {
		batch.Queue("BEGIN")
		batch.Queue(forceFlushSQL)
		batch.Queue("COMMIT")
	}
	control.QueueStandbys(&batch, &standbys)
	batch.Queue(captureSQL).QueryRow(func(row pgx.Row) error {
		return row.Scan(&p.capture.fenceOID, &p.capture.hasPublications, &p.capture.hasSlot)
	})
	err := connection.SendBatch(ctx, &batch).Close()
	if err != nil {
		if connection.PgConn().TxStatus() != wire.StatusIdle {
			postgres.Close(connection)
		}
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
