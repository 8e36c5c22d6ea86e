// Package digestindex stores the row digests and hash trees of one copy, and their history back to
// the oldest checkpoint that has not been released.
//
// Invariants:
//   - Everything that changed between two flushes, the Cursor included, is stored atomically: the
//     rows go to a new run, and one Pebble write commits its number with the rest. The change stream
//     is the redo log of what was still in memory.
//   - A table's root is the sum of its leaves, and a leaf is the sum of its rows.
//   - History is a sequence of segments, each of which ends at a checkpoint or a flush and holds what
//     undoes it. The state at a checkpoint is the stored state without the later segments.
//   - A table whose rows may have changed without row events gets a new TableID and is built again.
//
// The index is recomputable. After a storage error it stops: Context ends, and the owner reopens it.
package digestindex

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/pebblestore"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// Version 4 added operands (blind_write.go), so the files of version 3 are valid as they are.
const formatVersion, oldestFormatVersion = 4, 3

var (
	// ErrClosed is the cause of Context after Close.
	ErrClosed = errors.New("digest index is closed")
	// ErrCorrupt reports an index that must be deleted and built again.
	ErrCorrupt = pebblestore.ErrCorrupt
)

// Feed names the source of a copy's changes.
type Feed string

// Feeds. A new index has neither.
const (
	FeedLog  Feed = "log"
	FeedSlot Feed = "slot"
)

// Cursor is the point of the feed that the index has reached. The index only stores it.
type Cursor struct {
	Feed Feed `json:"Feed"`
	// Transaction is the last complete transaction, in the copy's own WAL.
	Transaction change.Cursor `json:"Transaction"`
	// PartialCount is the number of changes of the next transaction, PartialXID, that the index already contains.
	PartialCount int    `json:"PartialCount"`
	PartialXID   uint32 `json:"PartialXID"`
	// Epoch, Generation and Position locate Transaction in the log.
	Epoch      uint64          `json:"Epoch"`
	Generation uint64          `json:"Generation"`
	Position   change.Position `json:"Position"`
	// IsCheckpoint is true if Transaction ended at a checkpoint, which IsFinal and IsConsistent describe.
	IsCheckpoint bool `json:"IsCheckpoint"`
	IsFinal      bool `json:"IsFinal"`
	IsConsistent bool `json:"IsConsistent"`
}

// state is the stored record that describes the whole index.
type state struct {
	Version int `json:"Version"`
	// SecretDigest detects an index of another migration.
	SecretDigest rowhash.Digest `json:"SecretDigest"`
	Cursor       Cursor         `json:"Cursor"`
	LastTableID  TableID        `json:"LastTableID"`
	// RunNumber is the number of flushes that had rows.
	RunNumber uint64 `json:"RunNumber"`
	// Segment is the number of the open segment.
	Segment          uint64          `json:"Segment"`
	SealedPosition   change.Position `json:"SealedPosition"`
	ReleasedPosition change.Position `json:"ReleasedPosition"`
	// InvisibleXIDs lists the applied transactions that no observed snapshot has included.
	InvisibleXIDs []change.XID `json:"InvisibleXIDs"`
	// Timeline identifies the server whose storage the scrub passes have read.
	Timeline string `json:"Timeline"`
	// HasCatalog is true after the first ReconcileTables.
	HasCatalog bool `json:"HasCatalog"`
	// FollowsLoad is true from MarkLoad to the first checkpoint with all tables.
	FollowsLoad bool `json:"follows_load,omitempty"`
	// StaleXID is the latest transaction that changed the catalog since ReconcileTables, or zero.
	StaleXID change.XID `json:"StaleXID"`
	Horizon  Horizon    `json:"Horizon"`
}

// Index is the digest index of one copy. It is safe for concurrent use. Its methods lock its parts and delegate
// to them; each part uses only those listed before it.
type Index struct {
	store   *store
	factory tableFactory
	// durable is the state of the last completed flush.
	durable host.Watched[state]
	// scrubSignal has capacity 1.
	scrubSignal chan struct{}
	*checkpointLog
	*damageLog

	feedWorker atomic.Pointer[stage.Worker]
	queue      feedQueue
	// minBlindKeyCount is the size of a table from which its first pass writes blindly.
	minBlindKeyCount int64

	// The mutexes are locked in this order, and that of queue last. resolveMutex guards batch, and is needed to change
	// the set of tables or a definition. It is held while the feed's rows are hashed and read.
	resolveMutex sync.Mutex
	batch        feedBatch
	// scanMutex guards nothing; see access.isScan.
	scanMutex sync.Mutex
	// mutex guards the other parts, because a row, its leaf and its undo record change together. It is released for
	// hashing and for reads of the disk.
	mutex sync.Mutex
	// state is that after the resolved changes.
	state   state
	hasher  *rowhash.Hasher
	rows    rowStore
	trees   treeStore
	writer  rowWriter
	catalog catalogTracker
	// flushed is the channel of the previous write set.
	flushed chan struct{}
	// durableCorrectionCount is the sum of TableState.CorrectionCount at the last Seal.
	durableCorrectionCount int64
}

func newIndex(store *store, secret []byte) *Index {
	x := &Index{
		store: store, factory: tableFactory{secret: bindDigestVersion(secret), instanceID: rand.Uint64()},
		checkpointLog: &checkpointLog{store: store}, damageLog: newDamageLog(),
		scrubSignal: make(chan struct{}, 1), hasher: rowhash.NewHasher(), flushed: make(chan struct{}),
		minBlindKeyCount: defaultMinBlindKeyCount,
	}
	close(x.flushed)
	x.rows = rowStore{store: store, cache: newRowCache(), hasBlindWrites: func(rowKey []byte) bool {
		t := x.trees.tables.byID[getFinalTableID(rowKey[:keyHashOffset])]
		return t != nil && t.HasBlindWrites
	}}
	x.trees = treeStore{state: &x.state, tables: newTableSet(), active: newWriteSet()}
	x.writer = rowWriter{rows: &x.rows, trees: &x.trees, damage: x.damageLog, scrubSignal: x.scrubSignal}
	x.catalog = catalogTracker{
		state: &x.state, trees: &x.trees, factory: x.factory,
		signal: make(chan struct{}, 1), scrubSignal: x.scrubSignal,
	}
	x.batch = feedBatch{writer: &operationWriter{rowWriter: &x.writer, hasher: x.hasher}, catalog: &x.catalog}
	return x
}

// Open opens or creates the index in directory. secret keys the row digests.
func Open(directory string, secret []byte, logger *slog.Logger) (*Index, error) {
	store, err := openStore(directory, logger)
	if err != nil {
		return nil, fmt.Errorf("open the digest index: %w", err)
	}
	index := newIndex(store, secret)
	if err := index.loadState(logger); err != nil {
		return nil, errors.Join(fmt.Errorf("load the digest index: %w", classifyError(err)), store.close())
	}
	return index, nil
}

func (x *Index) loadState(logger *slog.Logger) error {
	secretDigest := rowhash.HashBytes(x.factory.secret)
	x.state = state{Version: formatVersion, SecretDigest: secretDigest, Segment: 1}
	if _, err := getRecord(x.store.db, stateKey, &x.state); err != nil {
		return err
	}
	if x.state.Version < oldestFormatVersion || x.state.Version > formatVersion {
		return fmt.Errorf("%w: format version is %d, expected %d to %d",
			ErrCorrupt, x.state.Version, oldestFormatVersion, formatVersion)
	}
	x.state.Version = formatVersion
	x.queue.feedState = feedState{
		cursor: x.state.Cursor, horizon: x.state.Horizon,
		visibility: visibilityTracker{invisibleXIDs: slices.Clone(x.state.InvisibleXIDs)},
	}
	if x.state.SecretDigest != secretDigest {
		return fmt.Errorf("%w: it was built with another digest version, or with the secret of another migration",
			ErrCorrupt)
	}
	x.durable.Update(func(durable *state) { *durable = x.state })
	x.checkpoints.Update(func(list *checkpointList) {
		*list = checkpointList{storedPosition: x.state.SealedPosition, releasedPosition: x.state.ReleasedPosition}
	})
	if err := x.store.openRows(x.state.RunNumber, logger); err != nil {
		return err
	}
	return x.loadTables()
}

// Close discards what has not been flushed and closes the index and its views.
func (x *Index) Close() error {
	return x.store.close()
}

// StopWaitingForSpace makes the index fail on a full disk, where a flush would otherwise wait for free space.
func (x *Index) StopWaitingForSpace() { x.store.stopWaitingForSpace() }

// Context ends when the index is closed or has failed. Its cause is the reason.
func (x *Index) Context() context.Context {
	return x.store.ctx
}

// GetDurableCursor returns the cursor from which the index would resume after a crash, and a
// channel that the next flush closes.
func (x *Index) GetDurableCursor() (Cursor, <-chan struct{}) {
	durable, changed := x.durable.Get()
	return durable.Cursor, changed
}

// GetDiskUsage returns the size of the index's files in bytes.
func (x *Index) GetDiskUsage() (byteCount uint64) {
	_ = x.store.use(func() error {
		rowsSize, _ := x.store.rows.GetUsage()
		byteCount = x.store.db.Metrics().DiskSpaceUsage() + uint64(rowsSize)
		return nil
	})
	return byteCount
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
