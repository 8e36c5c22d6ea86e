// Package postdata creates what a copy gets after its rows: indexes, constraints, materialized views and statistics.
package postdata

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

// sequenceLockTimeout bounds the wait of Finish for a client's transaction that has used a sequence.
const sequenceLockTimeout = 10 * time.Second

// task is one statement of Finish.
type task struct {
	// Description identifies the statement in an error.
	Description string
	SQL         string
}

const (
	// deferredTasksQuery takes whether to select stage 1, whose statements are independent. The
	// largest tables come first, so that no long build starts last.
	deferredTasksQuery = `
		SELECT format('create %s (row %s of lagproof.deferred_statement)', object_name, id), format('SELECT lagproof.run_deferred_statement(%s)', id)
		FROM lagproof.deferred_statement JOIN pg_class ON oid = root_oid
		WHERE (stage = 1) = $1 ORDER BY stage, pg_relation_size(root_oid) DESC, id`

	// analyzeTasksQuery takes the OIDs to omit. ANALYZE of a partitioned table covers its partitions.
	analyzeTasksQuery = `
		SELECT format('analyze %s', oid::regclass), format('ANALYZE %s', oid::regclass)
		FROM pg_class
		WHERE NOT relispartition AND (relkind = 'm' OR oid IN (SELECT table_oid FROM lagproof.list_table_states()))
		  AND oid NOT IN (SELECT unnest($1::oid[]))
		ORDER BY pg_relation_size(oid) DESC`
)

// Finish stops the sequences, creates the objects that dump.Restore deferred, refreshes the materialized views and
// analyzes the tables other than analyzedOIDs. The copy's rows must be consistent at one position, and nothing else may
// write meanwhile. After an interruption it continues with the statements that are left.
func Finish(ctx context.Context, environment *host.Environment, analyzedOIDs ...uint32) error {
	return agent.WithConnection(ctx, environment, func(connection *pgx.Conn) error {
		if isFinished, err := IsFinished(ctx, connection); err != nil || isFinished {
			return err
		}
		stopOptions := fence.ReplicaStopOptions{MaxAttempt: math.MaxInt64, LockTimeout: sequenceLockTimeout}
		if err := fence.StopReplicaSequences(ctx, connection, stopOptions); err != nil {
			return err
		}
		if _, err := connection.Exec(ctx, "SELECT lagproof.drop_unfinished_indexes(), lagproof.reconcile_pins(pins_all => true)"); err != nil {
			return fmt.Errorf("set the search_path of functions for the index builds: %w", err)
		}
		workerCount := environment.Config.Schema.IndexWorkers
		if err := runTaskQuery(ctx, environment, connection, workerCount, deferredTasksQuery, true); err != nil {
			return err
		}
		if err := runTaskQuery(ctx, environment, connection, 1, deferredTasksQuery, false); err != nil {
			return err
		}
		// A constraint that was added during the copy can have failed on the incomplete rows.
		_, err := connection.Exec(ctx, `DELETE FROM lagproof.deferred_statement;
			UPDATE lagproof.schema_restore SET is_loading = false; SELECT lagproof.retry_failed_ddl();
			SELECT lagproof.reconcile_pins(pins_all => true), lagproof.mark_populated_views()`)
		if err != nil {
			return fmt.Errorf("retry the DDL that failed during the copy: %w", err)
		}
		if err := RefreshStaleViews(ctx, environment.Logger, connection); err != nil {
			return err
		}
		if err := runTaskQuery(ctx, environment, connection, workerCount, analyzeTasksQuery, analyzedOIDs); err != nil {
			return err
		}
		_, err = connection.Exec(
			ctx,
			"SELECT lagproof.reconcile_pins(pins_all => false); UPDATE lagproof.schema_restore SET is_finished = true",
		)
		return err
	})
}

// IsFinished is also true on the original source, which had no restore.
func IsFinished(ctx context.Context, connection *pgx.Conn) (isFinished bool, err error) {
	err = connection.QueryRow(
		ctx, "SELECT NOT EXISTS (SELECT FROM lagproof.schema_restore WHERE NOT is_finished)",
	).Scan(&isFinished)
	return isFinished, err
}

// runTaskQuery runs the tasks that query returns, in order, on up to workerCount new connections.
func runTaskQuery(
	ctx context.Context, environment *host.Environment, connection *pgx.Conn, workerCount int, query string,
	arguments ...any,
) error {
	rows, _ := connection.Query(ctx, query, arguments...)
	tasks, err := pgx.CollectRows(rows, pgx.RowToStructByPos[task])
	if err != nil {
		return fmt.Errorf("list the statements that complete the schema: %w", err)
	}
	queue := make(chan task, len(tasks))
	for _, task := range tasks {
		queue <- task
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for range min(workerCount, len(tasks)) {
		group.Go(func() error { return runTasks(ctx, environment, queue) })
	}
	return group.Wait()
}

func runTasks(ctx context.Context, environment *host.Environment, queue <-chan task) error {
	return agent.WithConnection(ctx, environment, func(connection *pgx.Conn) error {
		if err := ConfigureBuildSession(ctx, environment, connection); err != nil {
			return err
		}
		for task := range queue {
			if _, err := connection.Exec(ctx, task.SQL); err != nil {
				return fmt.Errorf("%s: %w", task.Description, postgres.RedactError(err))
			}
		}
		return nil
	})
}

// ConfigureBuildSession prepares connection for index builds. Finish ends with a synchronous commit, which makes its
// commits durable too.
func ConfigureBuildSession(ctx context.Context, environment *host.Environment, connection *pgx.Conn) error {
	_, err := connection.Exec(ctx, fmt.Sprintf(`SET maintenance_work_mem = '%dB'; SET synchronous_commit = off;
		SET client_connection_check_interval = '1s'; %s`,
		environment.Config.Schema.IndexMemory, postgres.BulkWriteSettingsSQL), dialect.Adapter)
	if err != nil {
		return fmt.Errorf("apply schema.index_memory: %w", err)
	}
	return nil
}

// UnfinishedCopyBlocker describes a copy for which IsFinished is false.
const UnfinishedCopyBlocker = "the initial copy, its index builds or ANALYZE have not finished"
