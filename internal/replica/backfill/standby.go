package backfill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// replayTimeout is how long a read waits for a standby to reach the primary's position.
	replayTimeout = 500 * time.Millisecond
	// standbyIdleTimeout is how long a read waits for a standby's next block.
	standbyIdleTimeout = 15 * time.Second
	// A standby is not read for standbyLagDelay after it was behind, and for standbyFailureDelay after any other error.
	standbyLagDelay     = 10 * time.Second
	standbyFailureDelay = time.Minute

	walPositionQuery = `
		SELECT system_identifier, ('x' || left(pg_walfile_name(lsn), 8))::bit(32)::int, lsn::text
		FROM pg_control_system(), pg_current_wal_flush_lsn() AS lsn`
	// replayQuery returns no row unless the server streams that timeline, because LSNs of two histories do not compare.
	replayQuery = `
		SELECT pg_last_wal_replay_lsn() >= $3::text::pg_lsn FROM pg_control_system(), pg_stat_wal_receiver
		WHERE system_identifier = $1 AND received_tli = $2 AND status = 'streaming'`
)

var (
	errStandbyLags   = fmt.Errorf("its replay is more than %s behind", replayTimeout)
	errStandbyIsIdle = fmt.Errorf("it sent nothing for %s", standbyIdleTimeout)
)

// standby is a host of the primary's connection string, which serves chunks whenever it is a current standby.
type standby struct {
	address string
	pool    *pgxpool.Pool
	primary postgres.Querier
	logger  *slog.Logger
	// retryTime is nil until a read has failed.
	retryTime atomic.Pointer[time.Time]
}

func newStandbys(env *host.Environment, primary postgres.Querier, maxConnections int) (standbys []*standby, err error) {
	addresses, err := postgres.ListAddresses(env.GetDatabase())
	if err != nil || len(addresses) < 2 || !env.Config.Copy.ReadsStandbys {
		return nil, err
	}
	for _, address := range addresses {
		pool, err := postgres.NewStandbyPool(env.GetDatabase(), address, "copy reader", maxConnections)
		if err != nil {
			return nil, err
		}
		standbys = append(standbys, &standby{address: address, pool: pool, primary: primary, logger: env.Logger})
	}
	return standbys, nil
}

func (s *standby) isUsable() bool {
	retryTime := s.retryTime.Load()
	return retryTime == nil || time.Now().After(*retryTime)
}

// sendRows serves request from a snapshot that includes every transaction that was in the log before the call.
// After an error, another server can continue the response unless hasSent is true.
func (s *standby) sendRows(parent context.Context, request readRequest, send blockSender) (hasSent bool, err error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	watchdog := time.AfterFunc(standbyIdleTimeout, func() { cancel(errStandbyIsIdle) })
	defer watchdog.Stop()
	var sendErr error
	err = s.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		if err := s.waitForReplay(ctx, conn); err != nil {
			return err
		}
		return sendRows(ctx, conn.Conn(), request, func(block []byte, uncompressedSize int) error {
			watchdog.Stop()
			defer watchdog.Reset(standbyIdleTimeout)
			hasSent, sendErr = true, send(block, uncompressedSize)
			return sendErr
		})
	})
	if err == nil || sendErr != nil || parent.Err() != nil || isRefusal(err) {
		return hasSent, err
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	s.recordFailure(err)
	return hasSent, fmt.Errorf("standby %s: %w", s.address, err)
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
	if err := s.primary.QueryRow(ctx, walPositionQuery).Scan(&systemID, &timeline, &lsn); err != nil {
		return fmt.Errorf("read the primary's WAL position: %w", err)
	}
	deadline := time.Now().Add(replayTimeout)
	for interval := minSnapshotPollInterval; ; interval = min(2*interval, replayTimeout/20) {
		var hasReplayed bool
		switch err := conn.QueryRow(ctx, replayQuery, systemID, timeline, lsn).Scan(&hasReplayed); {
		case errors.Is(err, pgx.ErrNoRows):
			return fmt.Errorf("pg_stat_wal_receiver shows no stream of the primary's timeline %d", timeline)
		case err != nil || hasReplayed:
			return err
		case time.Now().After(deadline):
			return errStandbyLags
		}
		if err := host.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
