package backfill

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

const (
	// toastLoaderCount saturates the index of one TOAST relation.
	toastLoaderCount = 2
	// minToastLaneSize is the size from which a table that is mostly TOAST has a lane of its own.
	minToastLaneSize = 16 << 20
	// densityDecay is the weight that the earlier chunks keep when another one updates the bytes for each tuple ID.
	densityDecay = 0.75
	// minBytesPerTupleID limits the pages of a chunk, and so the duration of its snapshot, where they are empty.
	minBytesPerTupleID = 4
)

// lane is a sequence of tables that share two windows and a number of loaders. A lane whose limit is its loaders, or the donor's
// work on its rows, leaves the rest of the link to the next.
type lane struct {
	// window holds each chunk from the start of its transfer to its commit.
	window window
	// readWindow holds the chunks of transferState.proposalWindow, and follows their readHeader.RowsDuration.
	readWindow               window
	loaderLimit, loaderCount int
	// isOrdered is true if the chunks must be loaded in physical order.
	isOrdered bool
	// tables may have an unclaimed range.
	tables []*tableLoad
}

// tableLoad is one unsettled table during one round. Only its atomic fields are shared between goroutines.
type tableLoad struct {
	*tableState
	lane   *lane
	layout [sha256.Size]byte
	// claimed holds the ranges that are loaded or in flight, and chunks the latter.
	claimed snapshot.RangeSet
	chunks  []*chunk
	// estimatedEnd is the latest size of the table that the primary has reported.
	estimatedEnd snapshot.TupleID
	// sampledBytes for each sampledTuples is the density of the recent chunks.
	sampledBytes, sampledTuples float64
	// unmergedCount is the number of rows that this round has added to lagproof.copy_chunk since it last merged them.
	unmergedCount int
	// unfrozenBytes have been loaded since the last vacuum was queued.
	unfrozenBytes int64
	// stagedChunkCount is positive while chunks are likely to hold stored keys.
	stagedChunkCount atomic.Int32

	// needsExport is true for a table without a key that exceeds one chunk. The functions are set with exported.
	needsExport                bool
	exported                   *exportedSnapshot
	releaseExport, unpinExport func()

	// awaitedNumber is the gate.passedNumber from which the log has passed the snapshots of all reads so far.
	awaitedNumber int
	// lastMissingID is the last row of lagproof.copy_missing that a task has taken. fetchCount tasks are running.
	lastMissingID int64
	fetchCount    int
	// hasUnawaitedFetch is true if a task has read the primary since awaitedNumber was set.
	hasUnawaitedFetch atomic.Bool
	// failure is the donor's first error for this table. It ends the round for this table only.
	failure error
}

func newTableLoad(table *tableState, request readRequest, settings config.Copy) *tableLoad {
	load := &tableLoad{
		tableState: table, layout: request.getLayout(), claimed: slices.Clone(table.loaded),
		estimatedEnd: snapshot.TupleID(table.source.PageCount) * snapshot.TupleIDsPerPage,
		needsExport:  !table.hasKey() && (len(table.loaded) > 0 || table.source.SizeBytes > min(int64(settings.ChunkSize), minResponseLimit)),
	}
	load.sampledTuples = float64(snapshot.TupleIDsPerPage)
	load.sampledBytes = float64(table.source.SizeBytes) / float64(max(table.source.PageCount, 1))
	return load
}

func (t sourceTable) isMostlyTOAST() bool { return t.SizeBytes > max(2*t.HeapBytes, minToastLaneSize) }

// getRank puts narrow rows before TOAST, whose read-back makes the hasher's walsender read every row that loads meanwhile.
func (t sourceTable) getRank() int {
	if t.isMostlyTOAST() {
		return 1
	}
	return 0
}

// assignLanes puts the tables with the most index entries to build first, so that those builds overlap the other loads.
func assignLanes(tables []*tableLoad, settings config.Copy, windowSize int64) []*lane {
	slices.SortFunc(tables, func(left, right *tableLoad) int {
		return cmp.Or(cmp.Compare(right.source.SecondaryIndexCount*right.source.HeapBytes,
			left.source.SecondaryIndexCount*left.source.HeapBytes), cmp.Compare(left.source.getRank(), right.source.getRank()),
			left.definition.Name.Compare(right.definition.Name))
	})
	newLane := func(loaderLimit int, isOrdered bool) *lane {
		initial := newWindow(settings, windowSize)
		return &lane{window: initial, readWindow: initial, loaderLimit: loaderLimit, isOrdered: isOrdered}
	}
	shared := newLane(settings.Workers, false)
	var lanes []*lane
	for _, table := range tables {
		switch source := table.source; {
		case source.NeedsOrder && source.SizeBytes > getMinChunkSize(settings):
			table.lane = newLane(1, true)
		case source.isMostlyTOAST():
			table.lane = newLane(toastLoaderCount, false)
		default:
			table.lane = shared
		}
		if len(table.lane.tables) == 0 {
			lanes = append(lanes, table.lane)
		}
		table.lane.tables = append(table.lane.tables, table)
	}
	if len(lanes) > 1 {
		shared.loaderLimit = max(settings.Workers-toastLoaderCount, 1)
	}
	return lanes
}

// findUnclaimedTable returns the first table of the lane that has an unclaimed range, or nil. A round that is ending
// still completes the tables whose snapshot is open.
func (l *lane) findUnclaimedTable(isEnding bool) *tableLoad {
	for ; len(l.tables) > 0; l.tables = l.tables[1:] {
		table := l.tables[0]
		_, hasGap := table.claimed.FindFirstGap(table.end)
		if hasGap && table.failure == nil && table.getPhase() < tableScanned && (!isEnding || table.exported != nil) {
			return table
		}
	}
	return nil
}

// prioritizeTable makes table the lane's first. A later occurrence of it is skipped once it has no unclaimed range.
func (l *lane) prioritizeTable(table *tableLoad) {
	if len(l.tables) == 0 || l.tables[0] != table {
		l.tables = slices.Insert(l.tables, 0, table)
	}
}

// chooseRange returns the first unclaimed range that should hold about chunkBytes, and the bytes that it should hold.
func (t *tableLoad) chooseRange(chunkBytes int64) (tuples snapshot.Range, expectedBytes int64) {
	tuples, _ = t.claimed.FindFirstGap(t.end)
	density := max(t.sampledBytes/t.sampledTuples, minBytesPerTupleID)
	length := max(snapshot.TupleID(float64(chunkBytes)/density), 1)
	end := tuples.Start + length
	if length >= snapshot.TupleIDsPerPage {
		end -= end % snapshot.TupleIDsPerPage
	}
	// The last range also covers the pages that have been added since the estimate.
	if end < t.estimatedEnd && (t.hasKey() || t.needsExport) {
		tuples.End = min(tuples.End, end)
	}
	return tuples, int64(density * float64(t.countEstimatedTuples(tuples)))
}

func (t *tableLoad) countEstimatedTuples(tuples snapshot.Range) snapshot.TupleID {
	return max(min(tuples.End, t.estimatedEnd)-tuples.Start, 1)
}

// recordSize updates the density with the response to the read of received.
func (t *tableLoad) recordSize(received *chunk) {
	t.estimatedEnd = received.response.header.TableEnd
	tupleCount := float64(t.countEstimatedTuples(received.Range))
	if received.response.header.IsTooLarge {
		t.needsExport = !t.hasKey()
		t.sampledBytes, t.sampledTuples = float64(readRequest{ExpectedBytes: received.ExpectedBytes}.getResponseLimit()), tupleCount/2
		return
	}
	t.sampledBytes = densityDecay*t.sampledBytes + float64(received.response.byteCount)
	t.sampledTuples = densityDecay*t.sampledTuples + tupleCount
}
