package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

// A speculation writes a large transaction while that is still open on the primary, in an open transaction of a session
// of its own. These rules make it equal to writing the transaction at its place in the log:
//
//   - A chunk is written only after every transaction that committed before its changes were made. Any later one that
//     writes the same row or unique value had to wait for the large transaction on the primary, and so follows it.
//   - Each change must find its row and violate no constraint. A speculation never quarantines or skips a row.
//   - It is rolled back as soon as another backend waits for one of its locks, so it cannot stall the log.
//   - It commits only as the exclusive transaction of a logged transaction that begins with exactly the same changes.

// beginSpeculationSQL has a lock timeout because a backend that waits for a lock does not notice a closed connection.
var beginSpeculationSQL = "BEGIN; SET LOCAL lock_timeout = '1s';" + useLookupPlansSQL

var (
	// errAdopted ends the input of a speculation whose transaction the pipeline continues.
	errAdopted        = errors.New("the log has reached the transaction")
	errPreviewRemoved = errors.New("the transaction, or a part of it, was rolled back, or capture has restarted")
)

// Preview predicts the first changes of a transaction that the log may have later.
type Preview interface {
	GetXID() change.XID
	// ReadChunk waits for the chunk at index. The transactions through position after precede its changes.
	ReadChunk(ctx context.Context, index int) (after change.Position, changes []change.Change, err error)
	// Removed is closed once the preview is of no further use.
	Removed() <-chan struct{}
	// Abandon is called if another attempt at the preview would probably fail too.
	Abandon()
}

// speculation is the state of one call of Pipeline.Speculate.
type speculation struct {
	pipeline *Pipeline
	preview  Preview
	// endInput stops the reading of chunks. The write in progress continues.
	endInput context.CancelCauseFunc
	// finished is closed once the next fields are final. After a nil err, the pipeline owns the session.
	finished chan struct{}
	err      error
	session  *session
	counts   RowCounts

	// readCount chunks of the preview have been read, and isExhausted is set if no other can be written.
	readCount   int
	isExhausted bool
	converter   converter
	tableCache  tableCache
	background  backgroundWrite

	mutex sync.Mutex
	// chunks describes the chunks whose write has started. None is added once isAdopted is set.
	chunks              []writtenChunk
	isAdopted           bool
	startTime, lastTime time.Time // of the first and last of those writes
}

// Speculate writes preview ahead of the log. It returns nil once the pipeline has taken over, and otherwise the reason
// why it has rolled back, which never affects the result of the log. Unlike the other methods, it may be called from any
// goroutine. It must return before the feed function of Run does.
func (p *Pipeline) Speculate(ctx context.Context, preview Preview) (err error) {
	if p.options.Start.State != control.StateStreaming {
		return fmt.Errorf("the copy is in state %q", p.options.Start.State)
	}
	writeCtx, rollBack := context.WithCancelCause(ctx)
	inputCtx, endInput := context.WithCancelCause(writeCtx)
	var workers sync.WaitGroup
	s := &speculation{
		pipeline: p, preview: preview, endInput: endInput, finished: make(chan struct{}),
		converter: converter{mappings: map[*change.Relation]*columnMapping{}},
		tableCache: tableCache{
			tables: map[change.TableName]*table{}, totalCount: p.speculations.tableCount, hasAllIndexes: true,
			requiresPglz: p.speculations.requiresPglz,
		},
	}
	workers.Go(func() {
		select {
		case <-preview.Removed():
			rollBack(errPreviewRemoved)
		case <-writeCtx.Done():
		}
	})
	if err = s.waitForTurn(inputCtx); err == nil {
		defer p.speculations.removeSpeculation(s)
		err = s.writeChunks(inputCtx, writeCtx, workers.Go, rollBack)
	}
	if !errors.Is(context.Cause(inputCtx), errAdopted) || !errors.Is(err, context.Canceled) {
		rollBack(err)
	}
	if err = cmp.Or(s.background.waitForWrite(), context.Cause(writeCtx)); err != nil {
		rollBack(err)
		err = context.Cause(writeCtx)
	}
	rollBack(nil)
	workers.Wait()
	if err != nil && s.session != nil {
		postgres.Close(s.session.conn)
	}
	if err != nil && ctx.Err() == nil {
		preview.Abandon()
	}
	s.err = err
	close(s.finished)
	if err != nil && s.session != nil {
		s.waitForRollback(ctx)
	}
	return err
}

// waitForTurn keeps a speculation that cannot begin yet from taking the turn of an earlier one.
func (s *speculation) waitForTurn(ctx context.Context) error {
	after, _, err := s.preview.ReadChunk(ctx, 0)
	if err == nil {
		err = s.pipeline.speculations.waitForPosition(ctx, after)
	}
	if err != nil {
		return err
	}
	return s.pipeline.speculations.addSpeculation(ctx, s)
}

// readChanges joins the next chunks of the preview to the size of a batch, because each statement on a table without a
// key scans it. It stops before the first change that needsLogOrder, and from then on only waits for the end of ctx.
func (s *speculation) readChanges(ctx context.Context) (after change.Position, changes []change.Change, err error) {
	limits := s.pipeline.options.Config
	for byteCount := 0; !s.isExhausted && len(changes) < limits.BatchSize && byteCount < int(limits.BatchBytes); s.readCount++ {
		var chunk []change.Change
		if after, chunk, err = s.preview.ReadChunk(ctx, s.readCount); err != nil {
			return 0, nil, err
		}
		if index := slices.IndexFunc(chunk, needsLogOrder); index >= 0 {
			chunk, s.isExhausted = chunk[:index], true
		}
		for index := range chunk {
			byteCount += chunk[index].GetSize()
		}
		changes = append(changes, chunk...)
	}
	if len(changes) == 0 {
		<-ctx.Done()
		err = ctx.Err()
	}
	return after, changes, err
}

// writeChunks returns only with an error, which is that of inputCtx after an adoption.
func (s *speculation) writeChunks(
	inputCtx, writeCtx context.Context, startGoroutine func(func()), rollBack context.CancelCauseFunc,
) error {
	for {
		after, changes, err := s.readChanges(inputCtx)
		if err != nil {
			return err
		}
		if err := s.pipeline.speculations.waitForPosition(inputCtx, after); err != nil {
			return err
		}
		if s.session == nil {
			if err := s.beginTransaction(writeCtx); err != nil {
				return err
			}
			startGoroutine(func() { rollBack(s.monitorTransaction(writeCtx)) })
		}
		write, err := s.prepareWrite(writeCtx, changes)
		if err != nil {
			return err
		}
		described := describeChunk(changes)
		if err := s.background.waitForWrite(); err != nil {
			return err
		}
		if !s.addChunk(described) {
			return context.Canceled
		}
		_ = s.background.startWrite(startGoroutine, func() error { // No write precedes this one.
			err := write()
			if err != nil {
				rollBack(err)
			}
			return err
		})
	}
}

// needsLogOrder reports whether a change takes locks that every other transaction needs, or is not logged as it is.
func needsLogOrder(next change.Change) bool {
	return next.Marker != nil || next.Operation == change.OperationTruncate || control.IsPositionChange(next)
}

func (s *speculation) beginTransaction(ctx context.Context) (err error) {
	if s.session, err = s.pipeline.openSession(); err != nil {
		return err
	}
	return s.session.executeSQL(ctx, beginSpeculationSQL)
}

// prepareWrite does the work on changes that needs no session.
func (s *speculation) prepareWrite(ctx context.Context, changes []change.Change) (write func() error, err error) {
	converted := &changeSet{changes: make([]rowChange, 0, len(changes))}
	for index := range changes {
		next := &changes[index]
		mapping := s.converter.mappings[next.Relation]
		if mapping == nil {
			if mapping, err = s.mapRelation(ctx, next.Relation); err != nil {
				return nil, err
			}
		}
		if mapping.keyError != nil && next.Operation != change.OperationInsert {
			return nil, mapping.keyError
		}
		s.converter.convertChange(s.preview.GetXID(), mapping, next, converted)
	}
	stopReading := s.pipeline.readAhead.start(converted)
	var statements []*statement
	if planned := newPlan(converted, insertStrict, nil); !slices.ContainsFunc(planned.tables, (*tablePlan).canReleaseValues) {
		planned.assignStages()
		statements = planned.buildStatements(0, 0)
	}
	return func() (err error) {
		defer stopReading()
		if statements == nil {
			if statements, err = s.session.planAlone(ctx, converted, insertStrict); err != nil {
				return err
			}
		}
		counts, err := s.session.executeStatements(ctx, statements)
		if s.counts.Add(counts); err == nil && counts.Missing > 0 {
			err = fmt.Errorf("%d updates or deletes found no row", counts.Missing)
		}
		return err
	}, nil
}

// mapRelation can cache a definition, because the transaction has locked its table on the primary.
func (s *speculation) mapRelation(ctx context.Context, relation *change.Relation) (*columnMapping, error) {
	if s.tableCache.tables[relation.Name] == nil {
		if err := s.background.waitForWrite(); err != nil {
			return nil, err
		}
		if err := s.tableCache.loadTable(ctx, s.session.conn, relation.Name); err != nil {
			return nil, err
		}
	}
	return s.converter.getMapping(relation, s.tableCache.tables[relation.Name])
}

// addChunk returns false if the chunk must not be written.
func (s *speculation) addChunk(added writtenChunk) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isAdopted {
		s.chunks, s.lastTime = append(s.chunks, added), time.Now()
		s.startTime = cmp.Or(s.startTime, s.lastTime)
	}
	return !s.isAdopted
}
