package digestindex

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/pebblestore"
	"lagproof.dev/lagproof/internal/verify/digestindex/internal/runstore"
)

const blockCacheSize = 16 << 20

// store owns the run store, which has the rows, and the Pebble database, which has everything else. It
// prevents use after close, which makes Pebble panic.
type store struct {
	db        *pebble.DB
	rows      *runstore.Store
	options   *pebble.Options
	directory string
	ctx       context.Context
	cancel    context.CancelCauseFunc
	users     sync.WaitGroup
	// stopWaitingForSpace makes each write to a full disk fail.
	stopWaitingForSpace context.CancelFunc
	// splitRowCount is the number of rows above which a leaf is split.
	splitRowCount int64
	// commitMutex is held while db and rows are not at the same flush.
	commitMutex sync.Mutex

	mutex     sync.Mutex
	snapshots map[*storeSnapshot]struct{}
}

// storeSnapshot is the result of one flush.
type storeSnapshot struct {
	*pebble.Snapshot
	rows *runstore.Snapshot
}

func (s *storeSnapshot) release() {
	_ = s.Close()
	s.rows.Close()
}

func openStore(directory string, logger *slog.Logger) (*store, error) {
	s := &store{directory: directory, splitRowCount: defaultSplitRowCount, snapshots: map[*storeSnapshot]struct{}{}}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	spaceCtx, stopWaitingForSpace := context.WithCancel(s.ctx)
	s.stopWaitingForSpace = stopWaitingForSpace
	s.options = pebblestore.NewOptions(spaceCtx, directory, logger, s.cancel)
	s.options.CacheSize = blockCacheSize
	s.options.Experimental.EnableColumnarBlocks = func() bool { return false }
	// Digests are incompressible. The other levels inherit these settings.
	s.options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	s.options.EnsureDefaults()
	var err error
	if s.db, err = pebblestore.Open(directory, s.options); err != nil {
		return nil, s.fail(err)
	}
	return s, nil
}

// openRows opens the run store, whose last committed run is runNumber.
func (s *store) openRows(runNumber uint64, logger *slog.Logger) (err error) {
	s.rows, err = runstore.Open(runstore.Options{
		FileSystem: s.options.FS, Directory: filepath.Join(s.directory, "rows"), LastNumber: runNumber,
		PartitionOffset: keyHashOffset, GetKeyFilter: s.getRowFilter, ReportError: func(err error) { _ = s.fail(err) },
		IsOperand: isOperand, AppendCombined: appendCombined, Logger: logger,
	})
	return err
}

// getRowFilter returns a function that rejects the rows of the tables that no checkpoint needs any more.
func (s *store) getRowFilter() (func(rowKey []byte) bool, error) {
	var storedIDs []TableID
	err := scanPrefix(s.db, []byte{prefixDefinition}, func(key, _ []byte) error {
		storedIDs = append(storedIDs, getFinalTableID(key[:keyHashOffset]))
		return nil
	})
	return func(rowKey []byte) bool {
		_, isStored := slices.BinarySearch(storedIDs, getFinalTableID(rowKey[:keyHashOffset]))
		return isStored
	}, err
}

// use calls access unless the store is closed or has failed. close waits for access to return.
func (s *store) use(access func() error) error {
	s.mutex.Lock()
	if s.ctx.Err() != nil {
		s.mutex.Unlock()
		return context.Cause(s.ctx)
	}
	s.users.Add(1)
	s.mutex.Unlock()
	defer s.users.Done()
	return access()
}

// fail stops the store if err, an error of Pebble or of a decoder, is not nil. It returns the classified error.
func (s *store) fail(err error) error {
	if err != nil {
		err = classifyError(err)
		s.cancel(err)
	}
	return err
}

func classifyError(err error) error {
	if !errors.Is(err, ErrCorrupt) && (pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist)) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// openSnapshot must be called inside use.
func (s *store) openSnapshot() *storeSnapshot {
	s.commitMutex.Lock()
	snapshot := &storeSnapshot{Snapshot: s.db.NewSnapshot(), rows: s.rows.OpenSnapshot()}
	s.commitMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots[snapshot] = struct{}{}
	return snapshot
}

func (s *store) closeSnapshot(snapshot *storeSnapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isOpen := s.snapshots[snapshot]; isOpen {
		delete(s.snapshots, snapshot)
		snapshot.release()
	}
}

func (s *store) close() error {
	s.mutex.Lock()
	s.cancel(ErrClosed)
	s.mutex.Unlock()
	s.users.Wait()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for snapshot := range s.snapshots {
		snapshot.release()
	}
	clear(s.snapshots)
	if s.rows != nil {
		s.rows.Close()
	}
	return s.db.Close()
}

// getValue passes the value of key to decode, if the key exists.
func getValue(reader pebble.Reader, key []byte, decode func(value []byte) error) (isFound bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, errors.Join(decode(value), closer.Close())
}

func getRecord(reader pebble.Reader, key []byte, record any) (isFound bool, err error) {
	return getValue(reader, key, func(value []byte) error { return decodeRecord(value, record) })
}

// errStopScan ends scanRange without an error.
var errStopScan = errors.New("scan stopped")

// scanRange visits the keys in [lowerBound, upperBound). The slices are valid only during the call.
func scanRange(reader pebble.Reader, lowerBound, upperBound []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	if closeError := iterator.Close(); closeError != nil || errors.Is(err, errStopScan) {
		return closeError
	}
	return err
}

// scanLatest is scanRange for the current rows or, if lowerBound is not a row key, the current Pebble keys.
func (s *store) scanLatest(lowerBound, upperBound []byte, visit func(key, value []byte) error) error {
	if lowerBound[0] != prefixRow {
		return scanRange(s.db, lowerBound, upperBound, visit)
	}
	rows := s.rows.OpenSnapshot()
	defer rows.Close()
	if err := rows.ScanRange(lowerBound, upperBound, visit); !errors.Is(err, errStopScan) {
		return err
	}
	return nil
}

func scanPrefix(reader pebble.Reader, prefix []byte, visit func(key, value []byte) error) error {
	return scanRange(reader, prefix, getPrefixEnd(prefix), visit)
}

func encodeRecord(record any) []byte {
	encoded, err := codec.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode a record of type %T: %v", record, err))
	}
	return encoded
}

func decodeRecord(encoded []byte, record any) error {
	if err := codec.Unmarshal(encoded, record); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}
