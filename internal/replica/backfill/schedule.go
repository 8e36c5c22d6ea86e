package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// minChunkSize is the size below which a table is not split for the sake of parallelism.
	minChunkSize = 1 << 20
	// keysPerRead is the number of queued keys that are read again in one snapshot.
	keysPerRead = 128
)

var errRoundEnded = errors.New("the round has ended")

// tableLoad is one table during one round.
type tableLoad struct {
	*tableState
	source sourceTable
	// exported is the zero value unless all reads of the round share a snapshot.
	exported exportedSnapshot
	// hasLoggedRows is set once a chunk has collided with a row that came from the log.
	hasLoggedRows atomic.Bool
	// failure is the donor's first error for this table. It ends the round for this table only.
	failure atomic.Pointer[error]
}

// task is a unit of work for a worker's connection to the target.
type task func(ctx context.Context, conn *pgx.Conn) error

// pairTables matches the target's tables with the primary's, in name order.
func pairTables(state copyState, sources []sourceTable) []*tableLoad {
	sourceByName := map[change.TableName]sourceTable{}
	for _, source := range sources {
		sourceByName[source.Name] = source
	}
	var tables []*tableLoad
	for _, table := range state {
		tables = append(tables, &tableLoad{tableState: table, source: sourceByName[table.definition.Name]})
	}
	slices.SortFunc(tables, func(left, right *tableLoad) int {
		return left.definition.Name.Compare(right.definition.Name)
	})
	return tables
}

// isolateFailure records an error that the donor returned, so that a table under frequent DDL does not
// hold up the others. It returns any other error.
func (t *tableLoad) isolateFailure(err error) error {
	if rpc.GetCode(err) == "" {
		return err
	}
	t.failure.CompareAndSwap(nil, &err)
	return nil
}

func (t *tableLoad) newReadRequest() readRequest {
	return readRequest{Table: t.definition, Version: t.source.Version, SnapshotName: t.exported.Name}
}

func (t *tableLoad) getFailure() error {
	if failure := t.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// loadTables loads missing chunks and queued keys until none is left, copy.round_duration has passed or the operator
// pauses.
func (c *Copier) loadTables(ctx context.Context, tables []*tableLoad) error {
	group, ctx := errgroup.WithContext(ctx)
	tasks := make(chan task)
	for range c.env.Config.Copy.Workers {
		group.Go(func() error { return c.runWorker(ctx, tasks) })
	}
	group.Go(func() error {
		defer close(tasks)
		schedule := &scheduler{
			Copier: c, tasks: tasks, deadline: chooseDeadline(time.Now(), c.env.Config.Copy.RoundDuration),
		}
		for _, table := range tables {
			if err := table.isolateFailure(schedule.scheduleTable(ctx, table)); errors.Is(err, errRoundEnded) {
				return nil
			} else if err != nil {
				return err
			}
		}
		c.source.endSchedule()
		return nil
	})
	err := group.Wait()
	for _, table := range tables {
		err = cmp.Or(err, table.getFailure())
	}
	return err
}

// chooseDeadline ends a round on a multiple of roundDuration, so that targets that share reads apply the log
// at the same time instead of waiting for each other in turn. The result uses the monotonic clock.
func chooseDeadline(now time.Time, roundDuration time.Duration) time.Time {
	return now.Add(now.Add(roundDuration).Round(roundDuration).Sub(now))
}

func (c *Copier) runWorker(ctx context.Context, tasks <-chan task) error {
	next, isOpen := <-tasks
	if !isOpen {
		return nil
	}
	conn, err := apply.Connect(ctx, c.env.GetDatabase(), "copy")
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	// A chunk and its record are lost together, and any later durable commit flushes both.
	if _, err := conn.Exec(ctx, "SET synchronous_commit = off;"+postgres.BulkWriteSettingsSQL); err != nil {
		return err
	}
	for ; isOpen; next, isOpen = <-tasks {
		if err := next(ctx, conn); err != nil {
			return err
		}
	}
	return nil
}

// scheduler produces the tasks of one round.
type scheduler struct {
	*Copier
	tasks          chan<- task
	deadline       time.Time
	submittedCount int
}

// admitTask returns an error if no further task of table may start in this round.
func (s *scheduler) admitTask(table *tableLoad) error {
	if err := table.getFailure(); err != nil {
		return err
	}
	if s.controls.isPaused() || s.submittedCount >= s.env.Config.Copy.Workers && time.Now().After(s.deadline) {
		return errRoundEnded
	}
	s.submittedCount++
	return nil
}

func (s *scheduler) submitChunk(ctx context.Context, table *tableLoad, next chunk) error {
	if err := s.admitTask(table); err != nil {
		return err
	}
	return s.submitAdmittedChunk(ctx, table, next, func() {})
}

func (s *scheduler) submitAdmittedChunk(ctx context.Context, table *tableLoad, next chunk, onEnd func()) error {
	id := chunkID{Table: table.definition.Name, Index: next.index}
	s.source.beginChunk(id)
	return s.submitTask(ctx, table, func(ctx context.Context, conn *pgx.Conn) error {
		defer onEnd()
		defer s.source.endChunk(id)
		return s.loadChunk(ctx, conn, table, next)
	})
}

func (s *scheduler) submitTask(ctx context.Context, table *tableLoad, next task) error {
	return host.SendValue(ctx, s.tasks, func(ctx context.Context, conn *pgx.Conn) error {
		return table.isolateFailure(next(ctx, conn))
	})
}

func (s *scheduler) scheduleTable(ctx context.Context, table *tableLoad) error {
	if table.source.Version == "" {
		return rpc.Errorf(rpc.CodeRefused, "table %s of this copy did not exist on the primary at the last barrier",
			table.definition.Name)
	}
	if table.isConsolidated() {
		return s.scheduleQueuedKeys(ctx, table)
	}
	if !table.hasKey() && table.source.SizeBytes > int64(s.env.Config.Copy.ChunkSize) {
		return s.schedulePageRanges(ctx, table)
	}
	missing := table.findMissingChunks()
	rest := missing[len(missing)-1]
	rowCount := s.chooseChunkRowCount(table)
	// A gap below a loaded chunk is small, and has no spare indexes.
	isSplittable := rowCount > 0 && !slices.ContainsFunc(table.chunks, func(loaded loadedChunk) bool {
		return loaded.index > rest.index
	})
	for index, next := range missing {
		if isSplittable && index == len(missing)-1 {
			return s.scheduleInChunks(ctx, table, rest, rowCount)
		}
		if err := s.submitChunk(ctx, table, next); err != nil {
			return err
		}
	}
	return nil
}

// scheduleInChunks splits rest as the copy advances. It loads the empty range after the last row first: rows
// that are appended later then come through the log only, and the copy never chases them.
func (s *scheduler) scheduleInChunks(ctx context.Context, table *tableLoad, rest chunk, rowCount int) error {
	for {
		ranges, err := s.source.planChunks(ctx, planRequest{
			Table: table.definition, Version: table.source.Version, Range: rest.keyRange, RowCount: rowCount,
		})
		if err != nil {
			return err
		}
		for _, keyRange := range ranges {
			next := chunk{index: rest.index, keyRange: keyRange}
			switch {
			case !slices.Equal(keyRange.After, rest.keyRange.After):
				next.index, rest.keyRange.Through = tailChunkIndex, keyRange.After
			case slices.Equal(keyRange.Through, rest.keyRange.Through):
				return s.submitChunk(ctx, table, next)
			default:
				rest.index, rest.keyRange.After = rest.index+1, keyRange.Through
			}
			if err := s.submitChunk(ctx, table, next); err != nil {
				return err
			}
		}
	}
}

// schedulePageRanges loads a table without a key in one snapshot, and so ignores the end of the round.
func (s *scheduler) schedulePageRanges(ctx context.Context, table *tableLoad) error {
	exportID := chunkID{Table: table.definition.Name, Index: exportChunkIndex}
	s.source.beginChunk(exportID)
	defer s.source.endChunk(exportID)
	return s.runInExportedSnapshot(ctx, table, func(exported exportedSnapshot) error {
		chunkCount := exported.SizeBytes/int64(s.env.Config.Copy.ChunkSize) + 1
		chunkPageCount := exported.PageCount/chunkCount + 1
		var endedCount host.Watched[int64]
		onEnd := func() { endedCount.Update(func(count *int64) { *count++ }) }
		var next chunk
		for hasMore := true; hasMore && table.getFailure() == nil; next.index++ {
			next.keyRange = snapshot.Range{After: next.keyRange.Through}
			endPage := (next.index + 1) * chunkPageCount
			if hasMore = endPage < exported.PageCount; hasMore {
				next.keyRange.Through = snapshot.Key{fmt.Sprintf("(%d,0)", endPage)}
			}
			if err := s.submitAdmittedChunk(ctx, table, next, onEnd); err != nil {
				return err
			}
		}
		_, err := endedCount.WaitUntil(ctx, func(count int64) bool { return count == next.index })
		return err
	})
}

// chooseChunkRowCount returns 0 for a table that is read as one chunk.
func (s *scheduler) chooseChunkRowCount(table *tableLoad) int {
	settings := s.env.Config.Copy
	chunkSize := table.source.SizeBytes / int64(2*settings.Workers)
	if rate := s.controls.getRate(); rate > 0 {
		// A throttled chunk holds its snapshot for longer.
		chunkSize = min(chunkSize, rate)
	}
	chunkSize = min(max(chunkSize, minChunkSize), int64(settings.ChunkSize))
	if !table.hasKey() || table.source.SizeBytes <= chunkSize {
		return 0
	}
	return max(int(float64(table.source.EstimatedRowCount)*float64(chunkSize)/float64(table.source.SizeBytes)), 1)
}

func (s *scheduler) scheduleQueuedKeys(ctx context.Context, table *tableLoad) error {
	for lastID := int64(0); ; {
		var ids []int64
		var keys []change.Tuple
		err := s.conn.QueryRow(ctx, `
			SELECT array_agg(id), array_agg(row_key) FROM (
				SELECT id, row_key FROM lagproof.copy_queue WHERE table_oid = $1 AND id > $2 ORDER BY id LIMIT $3) AS queued`,
			table.definition.OID, lastID, keysPerRead).Scan(&ids, &keys)
		if err != nil {
			return fmt.Errorf("read lagproof.copy_queue: %w", err)
		}
		if len(ids) == 0 {
			return nil
		}
		if err := s.admitTask(table); err != nil {
			return err
		}
		lastID = slices.Max(ids)
		if err := s.submitTask(ctx, table, func(ctx context.Context, conn *pgx.Conn) error {
			return s.reloadKeys(ctx, conn, table, ids, keys)
		}); err != nil {
			return err
		}
	}
}
