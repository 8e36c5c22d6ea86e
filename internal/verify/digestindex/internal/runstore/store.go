// Package runstore stores key-value pairs in immutable sorted files, so that a lookup costs about one
// small read however many keys there are. It has no log and no manifest: its owner commits the number
// of each write in a transaction of its own, and passes the last one to Open.
//
// Invariants:
//   - Each run holds the result of a span of consecutive writes, and the spans of the live runs
//     partition the published writes.
//   - A file gets its final name only when it is durable, and replaces the runs within its span.
//
// journal/decisions/digest-index.md compares this with keeping the pairs in Pebble.
package runstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"lagproof.dev/lagproof/internal/platform/pebblestore"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

// Options are the parameters of Open.
type Options struct {
	FileSystem vfs.FS
	Directory  string
	// LastNumber is the last write that the owner has committed, or 0.
	LastNumber uint64
	// PartitionOffset is that of a byte of every key that is evenly distributed and rarely differs between neighbors.
	PartitionOffset int
	// GetKeyFilter is called at the start of a merge, which drops each key for which its result is false.
	GetKeyFilter func() (isNeeded func(key []byte) bool, err error)
	// IsOperand reports whether value supplements the older value of its key instead of replacing it. AppendCombined
	// appends what stands for both. older is empty if there is none.
	IsOperand      func(value []byte) bool
	AppendCombined func(buffer, operand, older []byte) []byte
	// ReportError receives the failure of a merge.
	ReportError func(error)
	Logger      *slog.Logger
}

// Store is a set of runs. It is safe for concurrent use.
type Store struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	merges  sync.WaitGroup

	mutex sync.Mutex
	// runs are oldest first.
	runs         []*Run
	mergeCount   int
	liveKeyCount int64
	spaceLog     rate.Sometimes
}

// Open opens or creates a store, and deletes the files that a crash left behind. It returns
// pebblestore.ErrCorrupt if a committed write is missing.
func Open(options Options) (*Store, error) {
	s := &Store{options: options, spaceLog: rate.Sometimes{Interval: time.Minute}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if err := s.openRuns(options.LastNumber); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Store) openRuns(lastNumber uint64) error {
	if err := statefile.CreateDirectory(s.options.Directory); err != nil {
		return err
	}
	names, err := s.options.FileSystem.List(s.options.Directory)
	if err != nil {
		return err
	}
	spans := map[string]span{}
	for _, name := range names {
		var numbers span
		_, err := fmt.Sscanf(name, fileNameFormat, &numbers.first, &numbers.last)
		if err == nil && name == numbers.getFileName() {
			spans[name] = numbers
		}
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(spans[a].first, spans[b].first), cmp.Compare(spans[b].last, spans[a].last))
	})
	var coveredNumber uint64
	var obsoletePaths []string
	for _, name := range names {
		path := filepath.Join(s.options.Directory, name)
		if spans[name].first != coveredNumber+1 || spans[name].last > lastNumber {
			obsoletePaths = append(obsoletePaths, path)
			continue
		}
		run, err := openRun(s.options.FileSystem, path, spans[name])
		if err != nil {
			return err
		}
		s.runs, coveredNumber = append(s.runs, run), run.last
	}
	if coveredNumber != lastNumber {
		return fmt.Errorf("%w: directory %s lacks write %d of %d",
			pebblestore.ErrCorrupt, s.options.Directory, coveredNumber+1, lastNumber)
	}
	return s.removeFiles(obsoletePaths)
}

// removeFiles first makes the names of the files that replace them durable.
func (s *Store) removeFiles(paths []string) error {
	if err := statefile.SyncDirectory(s.options.Directory); err != nil {
		return err
	}
	var err error
	for _, path := range paths {
		err = errors.Join(err, s.options.FileSystem.Remove(path))
	}
	return err
}

// Close ends the merges and closes the files that no snapshot uses. No other call may be running.
func (s *Store) Close() {
	s.cancel()
	s.merges.Wait()
	releaseRuns(s.runs)
	s.runs = nil
}

// GetUsage returns the bytes of disk that the live runs use, and those of memory that they can use.
func (s *Store) GetUsage() (diskSize, memorySize int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range s.runs {
		diskSize, memorySize = diskSize+run.size, memorySize+run.getMemorySize()
	}
	return diskSize, memorySize
}

// WriteRun durably stores pairCount pairs, with distinct keys in ascending order, as the write that
// follows the last published one. An empty value is a deletion. The caller passes the result to Publish
// once it has committed number, and otherwise to Discard.
func (s *Store) WriteRun(number uint64, pairCount int, getPair func(index int) (key, value []byte)) (*Run, error) {
	return s.createRun(span{number, number}, int64(pairCount), func(writer *runWriter) (err error) {
		for index := 0; index < pairCount && err == nil; index++ {
			err = writer.addPair(getPair(index))
		}
		return err
	})
}

// Publish makes run part of later snapshots. liveKeyCount estimates the keys that a merge of all runs would keep.
func (s *Store) Publish(run *Run, liveKeyCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runs, s.liveKeyCount = append(s.runs, run), liveKeyCount
	s.startMergeLocked()
}

// Discard closes run. The next Open decides whether its file stays.
func (s *Store) Discard(run *Run) { run.release() }
