package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/control"
)

// StandbyTimeouts limit the waits after which a chunk is read from the primary instead of a standby.
type StandbyTimeouts struct {
	// Replay is how long a read waits for the standby to reach the primary's position.
	Replay time.Duration
	// Replication is how long its result waits for the synchronous standbys.
	Replication time.Duration
}

// DefaultStandbyTimeouts prefer a wait to a read of the primary. No read starts while earlier ones delay the replay.
var DefaultStandbyTimeouts = StandbyTimeouts{Replay: 3 * time.Second, Replication: time.Second}

const (
	// standbyIdleTimeout is how long a read waits for a standby's next block.
	standbyIdleTimeout = 15 * time.Second
	// A standby is not read for standbyLagDelay after it was behind, and for standbyFailureDelay after any other error.
	standbyLagDelay     = 10 * time.Second
	standbyFailureDelay = time.Minute

	walPositionQuery = `
		SELECT system_identifier, ('x' || left(pg_walfile_name(lsn), 8))::bit(32)::int, lsn::text,
			current_setting('synchronous_commit') = 'remote_apply' OR EXISTS (
				SELECT FROM pg_db_role_setting, unnest(setconfig) AS setting WHERE setting ILIKE 'synchronous_commit=remote_apply')
		FROM pg_control_system(), pg_current_wal_flush_lsn() AS lsn`
	receivedPositionQuery = "SELECT (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint"
	// replayQuery returns no row unless the server streams that timeline, because LSNs of two histories do not compare.
	replayQuery = `
		SELECT pg_last_wal_replay_lsn() >= $3::text::pg_lsn FROM pg_control_system(), pg_stat_wal_receiver
		WHERE system_identifier = $1 AND received_tli = $2 AND status = 'streaming'`
)

var (
	errStandbyLags     = errors.New("its replay, or a synchronous standby, is behind")
	errUsesRemoteApply = errors.New(
		"a read could delay replay, for which synchronous_commit = remote_apply makes commits wait",
	)
	errStandbyIsIdle = fmt.Errorf("it sent nothing for %s", standbyIdleTimeout)
)

// standby is a host of the primary's connection string, which serves chunks whenever it is a current standby.
type standby struct {
	address  string
	pool     *pgxpool.Pool
	primary  postgres.Querier
	logger   *slog.Logger
	timeouts StandbyTimeouts
	// retryTime is nil until a read has failed.
	retryTime atomic.Pointer[time.Time]
}

func newStandbys(
	env *host.Environment, primary postgres.Querier, maxConnections int, timeouts StandbyTimeouts,
) (standbys []*standby, err error) {
	addresses, err := postgres.ListAddresses(env.GetDatabase())
	if err != nil || len(addresses) < 2 || !env.Config.Copy.ReadsStandbys {
		return nil, err
	}
	for _, address := range addresses {
		pool, err := postgres.NewStandbyPool(env.GetStageDatabase(stage.Transfer), address, "copy reader", maxConnections)
		if err != nil {
			return nil, err
		}
		standbys = append(standbys, &standby{
			address: address, pool: pool, primary: primary, logger: env.Logger, timeouts: timeouts,
		})
	}
	return standbys, nil
}

func (s *standby) isUsable() bool {
	retryTime := s.retryTime.Load()
	return retryTime == nil || time.Now().After(*retryTime)
}

// readRows returns the response to request, from a snapshot that includes every transaction that was in the log
// before the call and none that a failover can lose.
func (s *standby) readRows(parent context.Context, request readRequest) (result *response, err error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	watchdog := time.AfterFunc(standbyIdleTimeout, func() { cancel(errStandbyIsIdle) })
	defer watchdog.Stop()
	err = s.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
		startTime := time.Now()
		if err := s.waitForReplay(ctx, conn); err != nil {
			return err
		}
		replayDuration := time.Since(startTime)
		if result, err = readRows(ctx, conn.Conn(), request, nil, func() { watchdog.Reset(standbyIdleTimeout) }); err != nil {
			return err
		}
		// A response that is too large has no rows, and has closed the connection.
		if result.header.WaitDuration += replayDuration; result.header.IsTooLarge {
			return nil
		}
		return s.waitForReplication(ctx, conn)
	})
	if err != nil && parent.Err() == nil && rpc.GetCode(err) != rpc.CodeRefused {
		s.recordFailure(cmp.Or(context.Cause(ctx), err))
	}
	return result, err
}

func (s *standby) recordFailure(err error) {
	delay := standbyFailureDelay
	if errors.Is(err, errStandbyLags) {
		delay = standbyLagDelay
	}
	if s.isUsable() && !errors.Is(err, postgres.ErrNotStandby) {
		s.logger.Info("the initial copy stops reading a standby", "address", s.address, "duration", delay, "error", err)
	}
	s.retryTime.Store(new(time.Now().Add(delay)))
}

// waitForReplay waits for the primary's flush position, because logical decoding reads only flushed WAL. A standby
// whose replay the running reads delay therefore gets no further read.
func (s *standby) waitForReplay(ctx context.Context, conn postgres.Querier) error {
	var systemID, timeline int64
	var lsn string
	var usesRemoteApply bool
	if err := s.primary.QueryRow(ctx, walPositionQuery).Scan(&systemID, &timeline, &lsn, &usesRemoteApply); err != nil {
		return fmt.Errorf("read the primary's WAL position: %w", err)
	}
	if usesRemoteApply {
		return errUsesRemoteApply
	}
	return pollUntilCurrent(ctx, s.timeouts.Replay, func() (hasReplayed bool, err error) {
		err = conn.QueryRow(ctx, replayQuery, systemID, timeline, lsn).Scan(&hasReplayed)
		if errors.Is(err, pgx.ErrNoRows) {
			err = fmt.Errorf("pg_stat_wal_receiver shows no stream of the primary's timeline %d", timeline)
		}
		return hasReplayed, err
	})
}

// waitForReplication waits until the received WAL survives a failover, because this standby can be ahead of the
// synchronous ones.
func (s *standby) waitForReplication(ctx context.Context, conn postgres.Querier) error {
	var receivedLSN uint64
	if err := conn.QueryRow(ctx, receivedPositionQuery).Scan(&receivedLSN); err != nil {
		return fmt.Errorf("read the standby's WAL position: %w", err)
	}
	return pollUntilCurrent(ctx, s.timeouts.Replication, func() (bool, error) {
		standbys, err := control.ReadStandbys(ctx, s.primary)
		if err != nil {
			return false, err
		}
		replicatedLSN, err := standbys.GetReplicatedLSN()
		return replicatedLSN >= change.LSN(receivedLSN), err
	})
}

// pollUntilCurrent returns errStandbyLags unless isCurrent returns true or an error within timeout.
func pollUntilCurrent(ctx context.Context, timeout time.Duration, isCurrent func() (bool, error)) error {
	deadline := time.Now().Add(timeout)
	for interval := minSnapshotPollInterval; time.Now().Before(deadline); interval = min(2*interval, timeout/60) {
		if hasCaughtUp, err := isCurrent(); err != nil || hasCaughtUp {
			return err
		}
		if err := host.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return errStandbyLags
}
