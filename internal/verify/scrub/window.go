package scrub

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// A chunk is merged only after the feed has passed a marker that follows its snapshot. So that the scrub's rate does not
// depend on that latency, the chunks that wait for it are bounded only by their memory, and one snapshot and marker
// serve the chunks that a connection reads in half of it, up to maxSnapshotDuration.
const (
	// Chunk sizes include TOAST. A background chunk is small, because its merge delays the feed.
	foregroundChunkSize = 4 << 20
	backgroundChunkSize = 1 << 20
	// A chunk has at most maxChunkRowCount rows, each of which takes about 200 bytes of memory until it is merged. It
	// occupies at least minChunkRowCount rows of the window.
	minChunkRowCount = 2_000
	maxChunkRowCount = 20_000
	// heapPageSize is the usual one. It only sizes and paces chunks.
	heapPageSize = 8192
	// initialRowsPerPage is that of a table of a few numbers.
	initialRowsPerPage = 128
	// windowRowsPerWorker is the window's size for each of scrub.workers. One snapshot takes at most half of that.
	windowRowsPerWorker = 6 * maxChunkRowCount
	// maxSnapshotDuration is the age at which a snapshot takes no further chunk. DDL waits for its lock that long.
	maxSnapshotDuration = 100 * time.Millisecond
	// backgroundReaderCount is the number of connections of the continuous scrub.
	backgroundReaderCount = 3
)

// window bounds the chunks of all tables that are being read or wait for their marker.
type window struct {
	rows *semaphore.Weighted
	// A snapshot occupies an element of one of these while it is open.
	foregroundReaders, backgroundReaders chan struct{}
	// markerLatency is the time.Duration of the last wait for a marker.
	markerLatency atomic.Int64
}

func newWindow(workerCount int) *window {
	return &window{
		rows:              semaphore.NewWeighted(int64(workerCount) * windowRowsPerWorker),
		foregroundReaders: make(chan struct{}, workerCount), backgroundReaders: make(chan struct{}, backgroundReaderCount),
	}
}

func (w *window) getSnapshotDuration() time.Duration {
	return min(time.Duration(w.markerLatency.Load())/2, maxSnapshotDuration)
}

// pageChunk is a range of tuples with the estimates of its size.
type pageChunk struct {
	tuples              snapshot.Range
	byteCount, rowCount int64
	// releaseClaim must be called for an admitted chunk once it is merged or abandoned.
	releaseClaim func()
}

// splitPages yields the chunks of pendingTuples, which are of pass.
func (s *tableScrubber) splitPages(pass digestindex.Pass, pendingTuples snapshot.RangeSet) iter.Seq[pageChunk] {
	chunkSize, pageSize := int64(foregroundChunkSize), max(1, pass.SizeBytes/int64(max(1, pass.PageCount)))
	if s.isBackground {
		chunkSize = backgroundChunkSize
	} else if pass.ReadsKeysOnly {
		pageSize = heapPageSize
	}
	return func(yield func(pageChunk) bool) {
		for _, pending := range pendingTuples {
			for pending.Start < pending.End {
				pages, rowsPerPage := digestindex.NewPageRange(pending), cmp.Or(s.rowsPerPage.Load(), initialRowsPerPage)
				pageCount := min(max(1, min(chunkSize/pageSize, maxChunkRowCount/rowsPerPage)), int64(pages.End-pages.Start))
				pages.End = pages.Start + uint32(pageCount)
				chunk := pageChunk{
					tuples:    snapshot.Range{Start: pending.Start, End: min(pending.End, pages.GetTuples().End)},
					byteCount: pageCount * pageSize, rowCount: max(pageCount*rowsPerPage, minChunkRowCount),
				}
				if !yield(chunk) {
					return
				}
				pending.Start = chunk.tuples.End
			}
		}
	}
}

// admitChunk waits for the rate and the window, and claims next if isShared. It returns false if next must not be read.
func (s *tableScrubber) admitChunk(ctx context.Context, next *pageChunk, isShared bool) bool {
	if s.waitForRate(ctx, next.byteCount, s.isBackground) != nil || s.window.rows.Acquire(ctx, next.rowCount) != nil {
		return false
	}
	if next.releaseClaim = func() {}; isShared {
		next.releaseClaim = s.share.claimForScrub(s.table.ID, next.tuples)
	}
	if next.releaseClaim == nil {
		s.window.rows.Release(next.rowCount)
	}
	return next.releaseClaim != nil
}

// readPendingPages gives each chunk to an open snapshot that is idle, or else to a new one. It omits the
// pages that it leaves to an initial copy.
func (s *tableScrubber) readPendingPages(ctx context.Context, table digestindex.Table) error {
	defer stage.Enter(ctx, stage.WaitOutput)()
	readers := s.window.foregroundReaders
	if s.isBackground {
		readers = s.window.backgroundReaders
	}
	group, groupContext := errgroup.WithContext(ctx)
	queue := make(chan pageChunk)
	for chunk := range s.splitPages(table.Pass, s.share.listScrubTuples(table)) {
		if !s.admitChunk(groupContext, &chunk, isShareable(table)) {
			break
		}
		select {
		case queue <- chunk:
			continue
		default:
		}
		select {
		case queue <- chunk:
		case readers <- struct{}{}:
			shared := &sharedScan{
				tableScrubber: s, queue: queue, chunks: []pageChunk{chunk}, rowCount: chunk.rowCount,
				releaseReader: sync.OnceFunc(func() { <-readers }),
			}
			group.Go(func() error { return shared.run(groupContext) })
		case <-groupContext.Done():
			s.window.rows.Release(chunk.rowCount)
			chunk.releaseClaim()
		}
	}
	close(queue)
	return errors.Join(group.Wait(), ctx.Err())
}

// sharedScan reads several chunks in one snapshot.
type sharedScan struct {
	*tableScrubber
	queue         <-chan pageChunk
	releaseReader func()
	// chunks have not been merged, and results has the rows of the first of them.
	chunks  []pageChunk
	results []pageRows
	// rowCount is what all chunks, merged or not, occupy of the window.
	rowCount int64
	// isRetry is true once the index has rejected a snapshot that was read. Each later one has a single chunk, because
	// the cause can be the number of changes during it.
	isRetry bool
}

// pageRows is the result of scanReader.readPages.
type pageRows struct {
	chunk           *digestindex.Chunk
	unreadableCount int
}

func (s *sharedScan) run(ctx context.Context) (err error) {
	ctx, worker := stage.StartWorker(ctx, stage.Scrub)
	defer worker.Stop()
	defer s.releaseReader()
	defer func() {
		s.window.rows.Release(s.rowCount)
		for _, abandoned := range s.chunks {
			abandoned.releaseClaim()
		}
	}()
	// A pause may have begun while the chunk waited for a connection.
	err = s.service.governor.WaitForPauseEnd(ctx)
	for len(s.chunks) > 0 && err == nil {
		err = s.runScan(ctx, func(reader *scanReader) error { return s.readChunks(ctx, reader) }, s.mergeChunks)
	}
	return err
}

func (s *sharedScan) readChunks(ctx context.Context, reader *scanReader) error {
	defer s.releaseReader()
	defer func() { s.isRetry = true }()
	s.results = nil
	deadline := time.Now().Add(s.window.getSnapshotDuration())
	for hasChunk := true; hasChunk; hasChunk = !s.isRetry && s.receiveChunk(ctx, deadline) {
		tuples := s.chunks[len(s.results)].tuples
		chunk, unreadableCount, err := reader.readPages(ctx, tuples, s.rowsPerPage.Load())
		if err != nil {
			return err
		}
		pages := digestindex.NewPageRange(tuples)
		s.rowsPerPage.Store(int64(chunk.GetRowCount())/int64(pages.End-pages.Start) + 1)
		s.results = append(s.results, pageRows{chunk, unreadableCount})
	}
	return nil
}

// receiveChunk appends a chunk of the queue to s.chunks, if the snapshot has room and one arrives before deadline.
func (s *sharedScan) receiveChunk(ctx context.Context, deadline time.Time) bool {
	if s.rowCount+maxChunkRowCount > windowRowsPerWorker/2 || time.Now().After(deadline) {
		return false
	}
	defer stage.Enter(ctx, stage.WaitInput)()
	select {
	case chunk, isOpen := <-s.queue:
		if isOpen {
			s.chunks, s.rowCount = append(s.chunks, chunk), s.rowCount+chunk.rowCount
		}
		return isOpen
	case <-time.After(time.Until(deadline)):
		return false
	}
}

func (s *sharedScan) mergeChunks(scan *digestindex.Scan) error {
	for ; len(s.results) > 0; s.chunks, s.results = s.chunks[1:], s.results[1:] {
		if err := scan.MergeTuples(s.results[0].chunk, s.chunks[0].tuples, s.results[0].unreadableCount); err != nil {
			return err
		}
		s.chunks[0].releaseClaim()
	}
	return nil
}
