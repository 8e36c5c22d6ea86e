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
)

var errDatabaseCorrupt = errors.New("the etcd database is corrupt")

// checkDatabase requires that the bbolt file of the stopped etcd in directory has a valid header and all of its pages.
// etcd maps that file into memory unchecked, so a truncated one would end the whole node with SIGBUS.
func checkDatabase(directory string) error {
	path := datadir.ToBackendFileName(directory)
	err := checkDatabaseSize(path)
	_, isIOError := errors.AsType[syscall.Errno](err)
	if err == nil || isIOError || errors.Is(err, bbolterrors.ErrTimeout) {
		return err
	}
	return fmt.Errorf("%w: %s: %w", errDatabaseCorrupt, path, err)
}

// checkDatabaseSize reads only the header, which has a checksum. bbolt can panic on any other damaged page.
func checkDatabaseSize(path string) error {
	info, err := os.Stat(path)
	// etcd replaces a missing or empty file.
	if errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size() == 0) {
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
