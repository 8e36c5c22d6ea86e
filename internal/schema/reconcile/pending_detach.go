package reconcile

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

const pendingDetachesEndpoint rpc.Endpoint[rpc.Empty, pendingDetaches] = "/schema/pending-detaches"

// pendingDetaches lists the partitions for which DETACH PARTITION CONCURRENTLY has committed only its first
// transaction.
type pendingDetaches struct {
	PartitionNames []string `json:"partition_names"`
	// StatementCount is the number of captured statements in the same snapshot.
	StatementCount int64 `json:"statement_count"`
}

// missingDetachesSQL returns the parent and the name of each partition in $1 that is attached, if the copy includes $2
// statements.
const missingDetachesSQL = `
	SELECT inhparent::regclass::text, inhrelid::regclass::text FROM unnest($1::text[]) AS name JOIN pg_inherits ON inhrelid = to_regclass(name)
	WHERE NOT inhdetachpending AND (SELECT count(*) FROM ` + ddl.ValidHistorySQL + `) = $2`

func listPendingDetaches(ctx context.Context, connection *pgx.Conn) (pending pendingDetaches, err error) {
	err = connection.QueryRow(ctx, `
		SELECT coalesce(array_agg(inhrelid::regclass::text), '{}'), CASE count(*) WHEN 0 THEN 0 ELSE (SELECT count(*) FROM `+ddl.ValidHistorySQL+`) END
		FROM pg_inherits WHERE inhdetachpending`, dialect.Adapter).Scan(&pending.PartitionNames, &pending.StatementCount)
	return pending, err
}

// SynchronizePendingDetaches adopts the primary's pending detaches. An interrupted DETACH PARTITION CONCURRENTLY
// hides the partition from its parent without firing an event trigger.
func (r *Reconciler) SynchronizePendingDetaches(ctx context.Context, connection *pgx.Conn) error {
	pending, err := agent.CallPrimary(ctx, r.environment, pendingDetachesEndpoint, rpc.Empty{})
	if err != nil {
		return err
	}
	rows, _ := connection.Query(ctx, missingDetachesSQL, dialect.Adapter, pending.PartitionNames, pending.StatementCount)
	missing, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Parent, Partition string }])
	if err != nil {
		return fmt.Errorf("compare the pending detaches: %w", err)
	}
	for _, detach := range missing {
		if err := r.startDetach(ctx, connection, detach.Parent, detach.Partition); err != nil {
			return fmt.Errorf("start to detach partition %s: %w", detach.Partition, err)
		}
	}
	return nil
}

// startDetach runs only the first transaction of DETACH PARTITION CONCURRENTLY. The second one waits for every
// holder of a lock on the parent, and lockHolder keeps one until the statement has timed out. The statement can
// also time out earlier; the comparison then names the partition, and the next call tries again.
func (r *Reconciler) startDetach(ctx context.Context, lockHolder *pgx.Conn, parent, partition string) error {
	const lockTimeout = 200 * time.Millisecond
	return pgx.BeginTxFunc(ctx, lockHolder, pgx.TxOptions{
		BeginQuery: agent.FormatBeginSQL(lockTimeout),
	}, func(transaction pgx.Tx) error {
		if _, err := transaction.Exec(ctx, "LOCK TABLE ONLY "+parent+" IN ACCESS SHARE MODE"); err != nil {
			return err
		}
		return agent.WithConnection(ctx, r.environment, func(connection *pgx.Conn) error {
			if _, err := connection.Exec(ctx, fmt.Sprintf(
				"SET lock_timeout = %d", lockTimeout.Milliseconds(),
			)); err != nil {
				return err
			}
			// Cancellation would end lockHolder's transaction, and could let the detach complete.
			_, err := connection.Exec(context.WithoutCancel(ctx),
				"ALTER TABLE "+parent+" DETACH PARTITION "+partition+" CONCURRENTLY")
			if postgres.GetSQLState(err) == pgerrcode.LockNotAvailable {
				return nil
			}
			return err
		})
	})
}
