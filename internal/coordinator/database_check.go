package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"lagproof.dev/lagproof/internal/platform/version"
)

var errDatabaseCorrupt = errors.New("the etcd database is corrupt")

// checkDatabase requires that the bbolt file of the stopped etcd in directory has all of its pages, and intact values.
// etcd maps that file into memory unchecked, so a damaged one would end the whole node, or be served.
func checkDatabase(directory string) error {
	path := datadir.ToBackendFileName(directory)
	err := checkDatabaseFile(directory, path)
	_, isIOError := errors.AsType[syscall.Errno](err)
	if err == nil || isIOError || errors.Is(err, bbolterrors.ErrTimeout) || errors.Is(err, version.ErrOtherFormat) {
		return err
	}
	return fmt.Errorf("%w: %s: %w", errDatabaseCorrupt, path, err)
}

// hasSnapshot reports whether the raft log in directory has a snapshot record. Without one, etcd rebuilds a missing
// database from the log; with one, it panics.
func hasSnapshot(directory string) bool {
	snapshots, _ := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(directory)) // readLogEnd reports the error.
	return len(snapshots) > 0 && snapshots[len(snapshots)-1].GetIndex() > 0
}

// checkDatabaseFile returns a panic as an error, because that is how bbolt reports a damaged page.
func checkDatabaseFile(directory, path string) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a page is damaged: %v", cause)
		}
	}()
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size() == 0) {
		if hasSnapshot(directory) {
			return errors.New("the file is missing or empty, and the raft log begins at a snapshot")
		}
		return nil
	} else if err != nil {
		return err
	}
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer func() { _ = database.Close() }()
	return database.View(func(transaction *bbolt.Tx) error {
		if info.Size() < transaction.Size() {
			return fmt.Errorf("the file has %d bytes; expected at least %d", info.Size(), transaction.Size())
		}
		latestEntries := map[string]*mvccpb.KeyValue{}
		err := transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			// The bucket of etcd's keys is in the order of revisions.
			return bucket.ForEach(func(_, value []byte) error {
				if !bytes.Equal(name, schema.Key.Name()) {
					return nil
				}
				entry := &mvccpb.KeyValue{}
				err := proto.Unmarshal(value, entry)
				latestEntries[string(entry.Key)] = entry
				return err
			})
		})
		return cmp.Or(err, checkEntries(latestEntries))
	})
}

// checkEntries verifies the checksums of the topology and the records. entries has the latest value of each key.
func checkEntries(entries map[string]*mvccpb.KeyValue) error {
	for key, entry := range entries {
		switch recordKey, isChecksum := strings.CutPrefix(key, checksumPrefix); {
		case isChecksum && string(entry.Value) != computeChecksum(entries[recordKey].GetValue()):
			return fmt.Errorf("key %q fails its checksum", recordKey)
		case key == stateKey:
			state, err := decodeState([]*mvccpb.KeyValue{entry})
			if err != nil {
				return err
			}
			if revision := entries[revisionKey].GetValue(); string(revision) != formatRevision(state.Revision) {
				return fmt.Errorf("the stored revision is %q; expected %d", revision, state.Revision)
			}
		}
	}
	return nil
}
