package apply_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

// slowWrites makes each statement that updates table item take duration longer.
func (g *target) slowWrites(duration time.Duration) {
	pgtest.Exec(g.t, g.options.Database.DSN, fmt.Sprintf(`
		CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(%f); RETURN NULL; END';
		CREATE TRIGGER delay AFTER UPDATE ON item EXECUTE FUNCTION delay(); ALTER TABLE item ENABLE ALWAYS TRIGGER delay`,
		duration.Seconds()))
}

func TestSlowApplierPassesOnlyOptionalCheckpoints(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	target.options.Config.Connections = 2
	pgtest.Exec(t, target.options.Database.DSN, "INSERT INTO item VALUES (1, '')")
	target.slowWrites(60 * time.Millisecond)
	var sealedPositions, requiredPositions []change.Position
	target.options.OnCommit = func(commit apply.Commit) {
		if commit.Row.IsCheckpoint {
			sealedPositions = append(sealedPositions, commit.Row.AppliedPosition)
		}
	}
	const checkpointCount = 49
	var transactions [][]change.Change
	for second := range int64(checkpointCount) {
		marker := control.NewPeriodicCheckpoint(time.Unix(second-1, 0), time.Unix(second, 0))
		transactions = append(transactions, []change.Change{updateItem("1", fmt.Sprint("s", second))},
			[]change.Change{{Operation: change.OperationInsert, Marker: &marker}})
		if !control.IsOptionalCheckpoint(&marker) {
			requiredPositions = append(requiredPositions, change.Position(len(transactions)))
		}
	}
	require.NoError(t, target.applyTransactions(0, transactions...))
	require.Equal(t, "1s48", target.readItems())
	require.Len(t, requiredPositions, 7)
	require.Subset(t, sealedPositions, requiredPositions)
	require.Less(t, len(sealedPositions), checkpointCount/2)
}

func TestBatchesGrowDuringABacklog(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	target.options.Config.BatchSize, target.options.Config.Connections = 10, 1
	var largestSize change.Position
	target.options.OnCommit = func(commit apply.Commit) {
		largestSize = max(largestSize, commit.Row.AppliedPosition-commit.Row.PreviousPosition)
	}
	pgtest.Exec(t, target.options.Database.DSN, "INSERT INTO item VALUES (1, '')")
	target.slowWrites(2 * time.Millisecond)
	var transactions [][]change.Change
	for index := range 20_000 {
		transactions = append(transactions, []change.Change{updateItem("1", fmt.Sprint("n", index))})
	}
	require.NoError(t, target.applyTransactions(0, transactions...))
	require.Equal(t, "1n19999", target.readItems())
	require.EqualValues(t, 120, largestSize)
}

func TestPositionTableIsCompactedAfterAnOldSnapshot(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	dsn := target.options.Database.DSN
	reader := pgtest.Connect(t, dsn)
	_, err := reader.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	require.NoError(t, err)
	const pageCountSQL = "SELECT pg_relation_size('lagproof.position') / 8192"
	require.NoError(t, apply.Run(t.Context(), target.options, func(_ context.Context, pipeline *apply.Pipeline) error {
		const commitCount = 1200
		for position := range change.Position(commitCount) {
			id := fmt.Sprint(position)
			require.NoError(t, pipeline.Append(&change.Transaction{StartPosition: position, Changes: []change.Change{insertItem(id, id)}}))
			require.NoError(t, pipeline.Drain())
		}
		require.Greater(t, pgtest.QueryValue[int](t, dsn, pageCountSQL), 10)
		_, err := reader.Exec(t.Context(), "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		require.NoError(t, err)
		require.Eventually(t, func() bool { return pgtest.QueryValue[int](t, dsn, pageCountSQL) == 1 }, time.Minute, 100*time.Millisecond)
		var position int
		require.NoError(t, reader.QueryRow(t.Context(), "SELECT position FROM lagproof.position").Scan(&position))
		require.Equal(t, commitCount, position, "a snapshot from before the compaction keeps its position")
		return nil
	}))
}

// The index's function delays each lookup, as a disk would.
func TestSlowLookupsAreReadAheadOnHalfOfTheFreeConnections(t *testing.T) {
	t.Parallel()
	target := newTargetOn(t, pgtest.Start(t, pgtest.WithSetting("max_connections", "30")))
	dsn := target.options.Database.DSN
	pgtest.Exec(t, dsn, `
		CREATE FUNCTION delay(float8) RETURNS void LANGUAGE internal IMMUTABLE STRICT AS 'pg_sleep';
		CREATE INDEX ON item ((delay(0.001 + 0 * id)::text || name))`)
	observer, locker := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	_, err := locker.Exec(t.Context(), "BEGIN; SELECT FROM lagproof.position FOR UPDATE")
	require.NoError(t, err)
	var changes []change.Change
	for index := range 3000 {
		changes = append(changes, insertItem(fmt.Sprint(index), fmt.Sprint(index)))
	}
	result := make(chan error, 1)
	go func() { result <- target.applyTransactions(0, changes) }()
	var readerCount int
	countReaders := func() int {
		require.NoError(t, observer.QueryRow(t.Context(),
			"SELECT greatest($1, count(*)) FROM pg_stat_activity WHERE application_name = 'lagproof apply read-ahead'",
			readerCount).Scan(&readerCount))
		return readerCount
	}
	require.Eventually(t, func() bool { return countReaders() >= 8 }, time.Minute, time.Millisecond)
	require.NoError(t, locker.Close(t.Context()))
	for len(result) == 0 {
		require.LessOrEqual(t, countReaders(), 13)
		time.Sleep(10 * time.Millisecond)
	}
	require.NoError(t, <-result)
	require.Equal(t, apply.RowCounts{Written: 3000}, target.counts)
}

func TestReaderIsEndedOnlyIfItsSnapshotMakesTheApplierFallBehind(t *testing.T) {
	t.Parallel()
	for name, hasHotRows := range map[string]bool{"hot rows": true, "inserts": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			target := newTarget(t)
			dsn := target.options.Database.DSN
			target.options.Config.BatchSize, target.options.Config.MaxLockWait = 1, 100*time.Millisecond
			target.options.Config.Connections = 2
			// A page holds few versions of these rows.
			pgtest.Exec(t, dsn, `DROP INDEX item_lower_idx; ALTER TABLE item ALTER name SET STORAGE PLAIN;
				INSERT INTO item VALUES (0)`)
			reader := pgtest.Connect(t, dsn)
			_, err := reader.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
			require.NoError(t, err)
			var isEnded atomic.Bool
			target.options.OnBlocked = func(message string) { isEnded.Store(strings.HasSuffix(message, "its session was ended")) }
			var commitCount atomic.Int64
			target.options.OnCommit = func(apply.Commit) { commitCount.Add(1) }
			require.NoError(t, apply.Run(t.Context(), target.options, func(_ context.Context, pipeline *apply.Pipeline) error {
				// The applier looks for an old snapshot every two seconds.
				endTime := time.Now().Add(time.Minute)
				for position := change.Position(0); !isEnded.Load() && time.Now().Before(endTime); position++ {
					next := insertItem(fmt.Sprint(position+1), "")
					if hasHotRows {
						next = updateItem("0", strings.Repeat("x", 1500))
					} else if commitCount.Load() < 1000 {
						endTime = time.Now().Add(5 * time.Second)
					}
					require.NoError(t, pipeline.Append(&change.Transaction{StartPosition: position, Changes: []change.Change{next}}))
				}
				return pipeline.Drain()
			}))
			require.Equal(t, hasHotRows, isEnded.Load())
			_, err = reader.Exec(t.Context(), "SELECT 1")
			require.Equal(t, hasHotRows, err != nil)
		})
	}
}
