package scrub

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// holdSnapshotSQL leaves a transaction open that has a snapshot.
	holdSnapshotSQL = `
		SELECT set_config(name, '0', false) FROM pg_settings
		WHERE name IN ('idle_in_transaction_session_timeout', 'transaction_timeout');
		COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`

	// readSwapStateSQL returns whether backend $1 waits for old snapshots, whether another backend waits for this
	// transaction, whether pg_dump is connected, and the transactions with a snapshot for which $1 may wait next.
	// Unless $2 is NULL, it restricts those.
	readSwapStateSQL = `
		SELECT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE pid = $1 AND phase = 'waiting for old snapshots')
				OR pg_backend_pid() = ANY (pg_blocking_pids($1)),
			EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pid <> $1 AND pg_backend_pid() = ANY (pg_blocking_pids(pid))),
			EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_dump'),
			ARRAY(
				SELECT virtualxid FROM pg_locks JOIN pg_stat_activity USING (pid)
				WHERE virtualxid = virtualtransaction AND datname = current_database() AND backend_xmin IS NOT NULL
					AND pid NOT IN ($1, pg_backend_pid()) AND pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum)
					AND ($2::text[] IS NULL OR virtualxid = ANY ($2)))`
)

// runWithSwapGuard calls rebuild, which runs REINDEX INDEX CONCURRENTLY on s.conn, and delays the swap of the indexes
// while pg_dump is connected. pg_dump lists indexes from its snapshot but reads their definitions from the current
// catalog, so it silently omits or renames an index that was swapped in between. The server delays the swap for each
// snapshot that precedes the rebuild, and the guard holds one.
func (s *indexSession) runWithSwapGuard(ctx context.Context, rebuild func(context.Context) error) error {
	guard, err := pgx.ConnectConfig(ctx, s.conn.Config())
	if err != nil {
		return fmt.Errorf("connect to delay the index swap: %w", err)
	}
	defer postgres.Close(guard)
	if err := guard.PgConn().Exec(ctx, holdSnapshotSQL).Close(); err != nil {
		return fmt.Errorf("take a snapshot to delay the index swap: %w", err)
	}
	backendID := s.conn.PgConn().PID()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := releaseSwapGuard(groupCtx, guard, backendID); err != nil && ctx.Err() == nil {
			return fmt.Errorf("delay the index swap: %w", err)
		}
		return nil
	})
	err = rebuild(groupCtx)
	cancel()
	return cmp.Or(group.Wait(), err)
}

// releaseSwapGuard ends the transaction of guard once nothing else delays the swap by backendID, and no pg_dump is
// connected. It returns errYieldedLock if another backend, such as a concurrent index build, waits for guard.
func releaseSwapGuard(ctx context.Context, guard *pgx.Conn, backendID uint32) error {
	var oldTransactions []string
	for pollTime := time.Now(); waitForNextPoll(ctx, &pollTime) == nil; {
		var isWaiting, isBlocking, hasDump bool
		var transactions []string
		_, err := guard.Exec(ctx, "SELECT pg_stat_clear_snapshot()")
		if err == nil {
			err = guard.QueryRow(ctx, readSwapStateSQL, backendID, oldTransactions).
				Scan(&isWaiting, &isBlocking, &hasDump, &transactions)
		}
		if err != nil {
			return err
		}
		if isBlocking {
			return errYieldedLock
		}
		if !isWaiting {
			continue
		}
		if oldTransactions = append([]string{}, transactions...); len(oldTransactions) == 0 && !hasDump {
			_, err = guard.Exec(ctx, "ROLLBACK")
			return err
		}
	}
	return ctx.Err()
}
