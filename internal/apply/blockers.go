package apply

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const blockerPollInterval = time.Second

// listBlockersSQL omits lagproof's own sessions, whose transactions are short or must not be lost.
const listBlockersSQL = `
	SELECT pid, coalesce(state, '') FROM (SELECT DISTINCT unnest(pg_blocking_pids($1))) AS blocker (blocker_pid), pg_stat_get_activity(blocker_pid)
	WHERE NOT (pg_get_userbyid(usesysid) = session_user AND starts_with(application_name, 'lagproof '))`

// blocker is a session that holds a lock which the applier needs.
type blocker struct {
	PID   int
	State string
}

// endBlockers ends the transactions that make the backend applierPID wait for more than config.Apply.MaxLockWait in
// all, as a standby does after max_standby_streaming_delay. It runs until ctx ends.
func (p *Pipeline) endBlockers(ctx context.Context, applierPID uint32) {
	var conn *pgx.Conn
	var waitDuration time.Duration
	cancelledPIDs := map[int]bool{}
	for host.Sleep(ctx, min(blockerPollInterval, p.options.Config.MaxLockWait)) == nil {
		if conn == nil || conn.IsClosed() {
			var err error
			if conn, err = postgres.Connect(ctx, p.options.Database, "apply locks"); err != nil {
				conn = nil
				continue
			}
			defer postgres.Close(conn)
		}
		rows, _ := conn.Query(ctx, listBlockersSQL, applierPID)
		blockers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[blocker])
		if err != nil || len(blockers) == 0 {
			continue
		}
		waitDuration += blockerPollInterval
		message := fmt.Sprintf("a schema change waits for a lock of backend %d, "+
			"whose transaction is ended after %s (apply.max_lock_wait)",
			blockers[0].PID, p.options.Config.MaxLockWait)
		for _, next := range blockers {
			if waitDuration < p.options.Config.MaxLockWait {
				break
			}
			// A cancellation releases nothing if the session is idle, or if it survives in a savepoint.
			function := "pg_terminate_backend"
			if next.State == "active" && !cancelledPIDs[next.PID] {
				function, cancelledPIDs[next.PID] = "pg_cancel_backend", true
			}
			if _, err := conn.Exec(ctx, "SELECT "+function+"($1)", next.PID); err != nil {
				message = fmt.Sprintf("a schema change waits for a lock of backend %d, which lagproof may not end; "+
					"end it, or grant pg_signal_backend to lagproof's role: %v", next.PID, err)
			}
		}
		if p.options.OnBlocked != nil && ctx.Err() == nil {
			p.options.OnBlocked(message)
		}
	}
}
