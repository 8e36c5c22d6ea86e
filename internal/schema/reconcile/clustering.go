package reconcile

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/access"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

// ReceivedClusteringEndpoint, on a replica's agent, returns an element of the argument of RestoreClustering.
const ReceivedClusteringEndpoint rpc.Endpoint[rpc.Empty, ReceivedClustering] = "/schema/received-clustering"

const clusteredIndexesEndpoint rpc.Endpoint[rpc.Empty, []string] = "/schema/clustered-indexes"

// ReceivedClustering lists the clustered indexes of a replica at AppliedPosition.
type ReceivedClustering struct {
	IndexNames      []string        `json:"index_names"`
	AppliedPosition change.Position `json:"applied_position"`
	// SynchronizedPosition had been applied before the replica last adopted the primary's clustered indexes.
	SynchronizedPosition change.Position `json:"synchronized_position"`
}

const clusteredIndexesSQL = `
	SELECT indexrelid, indrelid FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE indisclustered AND ` + catalog.UserSchemaCondition

// clusteringStatementsSQL returns the statements after which exactly the indexes in $1 are marked as clustered.
const clusteringStatementsSQL = `
	WITH expected AS (SELECT pg_index.* FROM unnest($1::text[]) AS name JOIN pg_index ON indexrelid = to_regclass(name))
	SELECT format('ALTER TABLE ONLY %s CLUSTER ON %I', indrelid::regclass, relname) FROM expected JOIN pg_class ON oid = indexrelid WHERE NOT indisclustered
	UNION ALL
	SELECT format('ALTER TABLE ONLY %s SET WITHOUT CLUSTER', indrelid::regclass) FROM (` + clusteredIndexesSQL +
	`) AS marked
	WHERE indrelid NOT IN (SELECT indrelid FROM expected)`

// clusteringLockTimeout is short because a busy table is tried again by the next call.
const clusteringLockTimeout = time.Millisecond

func listClusteredIndexes(ctx context.Context, connection *pgx.Conn) ([]string, error) {
	rows, _ := connection.Query(ctx, "SELECT indexrelid::regclass::text FROM ("+clusteredIndexesSQL+") AS marked")
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// exportClusteredIndexes refuses while the primary may be a backup that has yet to be rolled forward.
func exportClusteredIndexes(ctx context.Context, connection *pgx.Conn) ([]string, error) {
	const mayBeBackupSQL = `
		SELECT pg_sequence_last_value('lagproof.confirmed_run') IS DISTINCT FROM lagproof.get_run_id()
			OR coalesce(pg_sequence_last_value('lagproof.accepted_epoch'), 0) = 0`
	var mayBeBackup bool
	if err := connection.QueryRow(ctx, mayBeBackupSQL).Scan(&mayBeBackup); err != nil {
		return nil, fmt.Errorf("read the state of the fence: %w", err)
	} else if mayBeBackup {
		return nil, rpc.Errorf(rpc.CodeRefused, "%v", access.ErrPrimaryFenced)
	}
	return listClusteredIndexes(ctx, connection)
}

// SynchronizeClustering adopts the primary's clustered indexes. CLUSTER ... USING sets one without firing an event
// trigger.
func (r *Reconciler) SynchronizeClustering(ctx context.Context, connection *pgx.Conn) error {
	position, err := control.ReadPosition(ctx, connection)
	if err != nil {
		return err
	}
	indexNames, err := agent.CallPrimary(ctx, r.environment, clusteredIndexesEndpoint, rpc.Empty{})
	if rpc.GetCode(err) == rpc.CodeRefused {
		return nil
	} else if err != nil {
		return err
	}
	isComplete, err := setClusteredIndexes(ctx, connection, indexNames, clusteringLockTimeout)
	if isComplete {
		r.clusteringPosition.Update(func(stored *change.Position) { *stored = position.AppliedPosition })
	}
	return err
}

func (r *Reconciler) loadReceivedClustering(ctx context.Context, connection *pgx.Conn) (ReceivedClustering, error) {
	var received ReceivedClustering
	received.SynchronizedPosition, _ = r.clusteringPosition.Get()
	position, err := control.ReadPosition(ctx, connection)
	if err != nil || position.State != control.StateStreaming {
		return received, err
	}
	received.AppliedPosition = position.AppliedPosition
	received.IndexNames, err = listClusteredIndexes(ctx, connection)
	return received, err
}

// RestoreClustering gives a primary that was rolled forward from position fork to end the clustered indexes of a
// replica. That replica must be at end, and must have adopted them after fork, so that they are later than the backup's.
func RestoreClustering(
	ctx context.Context, connection *pgx.Conn, replicas []ReceivedClustering, fork, end change.Position,
) error {
	// This exceeds the default deadlock_timeout, after which autovacuum releases its lock.
	const lockTimeout = 2 * time.Second
	latest := ReceivedClustering{SynchronizedPosition: fork}
	for _, replica := range replicas {
		if replica.AppliedPosition == end && replica.SynchronizedPosition > latest.SynchronizedPosition {
			latest = replica
		}
	}
	if latest.SynchronizedPosition == fork {
		return nil
	}
	_, err := setClusteredIndexes(ctx, connection, latest.IndexNames, lockTimeout)
	return err
}

// setClusteredIndexes reports whether the server has accepted every statement.
func setClusteredIndexes(
	ctx context.Context, connection *pgx.Conn, indexNames []string, lockTimeout time.Duration,
) (isComplete bool, err error) {
	rows, _ := connection.Query(ctx, clusteringStatementsSQL, indexNames)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return false, fmt.Errorf("compare the clustered indexes: %w", err)
	}
	isComplete = true
	for _, statement := range statements {
		err := pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{
			BeginQuery: agent.FormatBeginSQL(lockTimeout),
		}, func(transaction pgx.Tx) error {
			_, err := transaction.Exec(ctx, statement)
			return err
		})
		// The mark affects no query, so the server's refusal blocks nothing.
		if err != nil && postgres.GetSQLState(err) == "" {
			return false, err
		}
		isComplete = isComplete && err == nil
	}
	return isComplete, nil
}
