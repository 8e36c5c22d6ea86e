package coordinator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

var errDatabaseCorrupt = errors.New("the etcd database is corrupt")

// checkDatabase requires that the bbolt file of the stopped etcd in directory has a valid header and all of its pages.
// etcd maps that file into memory unchecked, so a truncated one would end the whole node with SIGBUS.
func checkDatabase(directory string) error {
	path := datadir.ToBackendFileName(directory)
	err := checkDatabaseSize(directory, path)
	_, isIOError := errors.AsType[syscall.Errno](err)
	if err == nil || isIOError || errors.Is(err, bbolterrors.ErrTimeout) {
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

// checkDatabaseSize reads only the header, which has a checksum. bbolt can panic on any other damaged page.
func checkDatabaseSize(directory, path string) error {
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
		return nil
	})
}
