package apply

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// speculationPollInterval is below the lock timeout of a batch.
	speculationPollInterval = 200 * time.Millisecond
	// minSpeculationIdleTimeout grows to the time that the speculation has taken so far. An open transaction keeps the
	// server from removing dead rows and WAL.
	minSpeculationIdleTimeout = time.Minute
	// stalledLogTimeout is several checkpoint intervals.
	stalledLogTimeout = 3 * time.Second
	// rollbackTimeout allows for the statement that is still running when a session is closed.
	rollbackTimeout = 30 * time.Second
)

// checkSpeculationSQL finds a backend that waits for the transaction of backend $1, and a slot that is near its limit.
// It ignores the creation of a temporary slot, which has a timeout. Unless $2, it also ignores a concurrent index build,
// which waits for a virtual transaction ID and blocks no write.
const checkSpeculationSQL = `
	SELECT (SELECT min(pid) FROM pg_locks
			WHERE NOT granted AND locktype NOT IN ('extend', 'page', 'frozenid') AND (locktype <> 'virtualxid' OR $2)
				AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE temporary AND active_pid = pid)
				AND $1 = ANY (pg_blocking_pids(pid))),
		(SELECT min(slot_name::text) FROM pg_replication_slots
			WHERE slot_type = 'logical' AND safe_wal_size < pg_size_bytes(current_setting('max_slot_wal_keep_size')) / 4)`

// monitorTransaction returns the reason for a rollback, or the error of ctx.
func (s *speculation) monitorTransaction(ctx context.Context) error {
	set, pid, startTime := &s.pipeline.speculations, s.session.conn.PgConn().PID(), time.Now()
	lastPosition, _ := set.committedPosition.Get()
	for lastCommitTime := startTime; host.Sleep(ctx, speculationPollInterval) == nil; {
		if position, _ := set.committedPosition.Get(); position != lastPosition {
			lastPosition, lastCommitTime = position, time.Now()
		}
		var waitingPID *int
		var slotName *string
		isLogStalled := time.Since(lastCommitTime) > stalledLogTimeout
		switch err := set.monitorPool.QueryRow(ctx, checkSpeculationSQL, pid, isLogStalled).Scan(&waitingPID, &slotName); {
		case err != nil:
			return fmt.Errorf("check for backends that wait for the transaction: %w", err)
		case waitingPID != nil:
			return fmt.Errorf("backend %d waits for one of its locks", *waitingPID)
		case slotName != nil:
			return fmt.Errorf("slot %s is near max_slot_wal_keep_size", *slotName)
		case s.isIdle():
			return errors.New("the transaction has stayed open without further changes")
		}
	}
	return ctx.Err()
}

// waitForRollback waits until the backend of the closed session has ended its transaction. Otherwise the next
// speculation of the same transaction would wait for its row locks, and reach the lock timeout.
func (s *speculation) waitForRollback(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rollbackTimeout)
	defer cancel()
	for isOpen := true; isOpen; {
		err := s.pipeline.speculations.monitorPool.QueryRow(ctx,
			"SELECT EXISTS (SELECT FROM pg_stat_get_activity($1) WHERE backend_xid IS NOT NULL)",
			s.session.conn.PgConn().PID()).Scan(&isOpen)
		if err != nil || isOpen && host.Sleep(ctx, speculationPollInterval) != nil {
			return
		}
	}
}

func (s *speculation) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.chunks) > 0 && time.Since(s.lastTime) > max(minSpeculationIdleTimeout, s.lastTime.Sub(s.startTime))
}
