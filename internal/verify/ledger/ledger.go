// Package ledger stores what the verifier of one shard has found, in a Pebble database: the record of
// each checkpoint, the rows that differ now, and every mismatch and incident. Its memory use does not
// depend on the number of rows.
//
// A key is one prefix byte followed by an identifier, and a value is CBOR. Writes are
// durable after Sync.
package ledger

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/pebblestore"
	"lagproof.dev/lagproof/internal/platform/version"
)

const (
	formatVersion = 2
	// cacheSize leaves room for blocks: Pebble subtracts its memtables, which take the whole of its default cache.
	cacheSize = 64 << 20
	// Each flush overlaps most files, so Pebble's default of 4 MiB makes a large incident rewrite them often.
	memTableSize = 16 << 20
)

// Key prefixes.
const (
	prefixCursor        = 'c'
	prefixDivergedRow   = 'd'
	prefixFormat        = 'f'
	prefixImport        = 'h'
	prefixIncident      = 'i'
	prefixMismatch      = 'm'
	prefixEnded         = 'e'
	prefixDivergedTable = 'r'
	prefixLastID        = 's'
	prefixTableNames    = 't'
	prefixVerdict       = 'v'
)

// errStopScan ends a scan without an error.
var errStopScan = errors.New("stop the scan")

// Ledger is safe for concurrent use.
type Ledger struct {
	database  *pebble.DB
	directory string
	ctx       context.Context
	cancel    context.CancelCauseFunc
	// verdictMutex serializes the updates of verdict records.
	verdictMutex sync.Mutex
	// rowMutex serializes the updates of diverged rows, mismatches and incidents, and guards summary.
	rowMutex sync.Mutex
	summary  rowSummary
	counts   atomic.Pointer[Counts]
}

// Open opens or creates the ledger in directory. It deletes a corrupt ledger, so that the next call succeeds.
// The returned context ends with ctx, or when the ledger turns out to be corrupt.
func Open(ctx context.Context, directory string, logger *slog.Logger) (_ *Ledger, _ context.Context, err error) {
	ledger := &Ledger{directory: directory}
	ledger.ctx, ledger.cancel = context.WithCancelCause(ctx)
	options := pebblestore.NewOptions(ctx, directory, logger, ledger.cancel)
	options.CacheSize, options.MemTableSize = cacheSize, memTableSize
	// Most lookups are for a key that has just begun to differ, and is therefore absent.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	if ledger.database, err = pebblestore.Open(directory, options); err == nil {
		err = ledger.checkFormat()
	}
	if err == nil {
		err = ledger.loadSummary()
	}
	if err != nil {
		ledger.cancel(err)
		return nil, nil, cmp.Or(ledger.Close(), fmt.Errorf("open the ledger in %s: %w", directory, err))
	}
	return ledger, ledger.ctx, nil
}

func (l *Ledger) checkFormat() error {
	storedVersion, isFound, err := getValue[int](l.database, []byte{prefixFormat})
	switch {
	case err != nil:
		return err
	case !isFound:
		return setValue(l.database, []byte{prefixFormat}, formatVersion)
	case storedVersion != formatVersion:
		return version.NewFormatError("the ledger", storedVersion, formatVersion)
	default:
		return nil
	}
}

// Sync makes every earlier write durable.
func (l *Ledger) Sync() error {
	return l.database.LogData(nil, pebble.Sync)
}

// Close closes the database, and deletes it if it is corrupt. No other call may be running.
func (l *Ledger) Close() (err error) {
	if l.database != nil {
		err = l.database.Close()
	}
	l.cancel(nil)
	if cause := context.Cause(l.ctx); errors.Is(cause, pebblestore.ErrCorrupt) {
		return errors.Join(fmt.Errorf("the ledger in %s is discarded, with its history: %w", l.directory, cause),
			os.RemoveAll(l.directory))
	}
	return err
}

func encodeKey(prefix byte, identifier uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, identifier)
}

func getValue[T any](reader pebble.Reader, key []byte) (value T, isFound bool, err error) {
	data, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return value, false, nil
	}
	if err != nil {
		return value, false, err
	}
	err = codec.Unmarshal(data, &value)
	return value, true, errors.Join(err, closer.Close())
}

func setValue(writer pebble.Writer, key []byte, value any) error {
	data, err := codec.Marshal(value)
	if err != nil {
		return err
	}
	return writer.Set(key, data, pebble.NoSync)
}

// scanValues visits the keys in [start, end) until visit returns an error or errStopScan. The key is valid during the
// call.
func scanValues[T any](reader pebble.Reader, start, end []byte, visit func(key []byte, value T) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value T
		if err = codec.Unmarshal(iterator.Value(), &value); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return errors.Join(err, iterator.Close())
}
