package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

// blockerTimeout is how long a client can delay a transition that has been decided.
const blockerTimeout = 500 * time.Millisecond

// terminateBlockersSQL returns the backends that keep backend $1 from locking a sequence; 0 is a prepared transaction.
const terminateBlockersSQL = `
	SELECT blockers, lagproof.terminate_sessions(array_remove(blockers, 0))::text FROM (SELECT ARRAY(
		SELECT blocker FROM unnest(pg_blocking_pids($1)) AS blocker
		WHERE EXISTS (
				SELECT FROM pg_locks JOIN pg_sequence ON seqrelid = relation WHERE pid = $1 AND NOT granted)
			AND blocker NOT IN (
				SELECT pid FROM pg_stat_activity WHERE usename = session_user AND application_name = $2)
	) AS blockers OFFSET 0) AS found`

// RunDespiteBlockers runs operation, which uses session. Whenever that has waited for blockerTimeout, it terminates the
// sessions that hold the sequence which it needs. PostgreSQL cannot restore the range of a sequence without its lock,
// which even a read of pg_sequences keeps until its transaction ends. It returns the process IDs of those sessions.
func RunDespiteBlockers(
	ctx context.Context, database postgres.Database, session *pgx.Conn, operation func() error,
) (blockerIDs []int32, err error) {
	watchContext, cancel := context.WithCancel(ctx)
	processID, applicationName := session.PgConn().PID(), session.PgConn().ParameterStatus("application_name")
	var watchError error
	var group sync.WaitGroup
	group.Go(func() {
		if host.Sleep(watchContext, blockerTimeout) != nil {
			return
		}
		// The sessions of a pool may all be waiting behind session.
		var monitor *pgx.Conn
		if monitor, watchError = postgres.Connect(watchContext, database, "fence locks"); watchError != nil {
			return
		}
		defer postgres.Close(monitor)
		for watchError == nil {
			var latestIDs []int32
			// The result is needed also if it ends the operation.
			watchError = monitor.QueryRow(ctx, terminateBlockersSQL, processID, applicationName).Scan(&latestIDs, nil)
			blockerIDs = append(blockerIDs, latestIDs...)
			if host.Sleep(watchContext, blockerTimeout/5) != nil {
				return
			}
		}
	})
	err = operation()
	cancel()
	group.Wait()
	slices.Sort(blockerIDs)
	blockerIDs = slices.Compact(blockerIDs)
	if err != nil && len(blockerIDs) > 0 {
		err = errors.Join(fmt.Errorf("%w; end the transactions of the backends %v (0 is a prepared transaction), "+
			"which lagproof's role could not terminate", err, blockerIDs), watchError)
	}
	return blockerIDs, err
}
