package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

const ownerFormatVersion = 1

// lockDataDirectory prevents two processes from using one data directory. Closing the file releases the lock.
func lockDataDirectory(directory string) (*os.File, error) {
	if err := statefile.CreateDirectory(directory); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, "LOCK"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(
			fmt.Errorf("data directory %s is in use by another process: %w", directory, err), file.Close(),
		)
	}
	return file, nil
}

// claimDataDirectory refuses a directory of another node or migration, whose topology, etcd data and log
// would be taken for this node's. A damaged owner file or a full disk does not stop the node.
func claimDataDirectory(environment *host.Environment) error {
	directory := environment.Node.DataDirectory
	path := filepath.Join(directory, "owner.json")
	expectedOwner := fmt.Sprintf("node %s of migration %s", environment.Node.Name, environment.GetMigrationID())
	var owner string
	isFound, loadError := statefile.Load(path, ownerFormatVersion, &owner)
	if isFound && owner != expectedOwner {
		return fmt.Errorf("data directory %s belongs to %s, not to %s; correct data_directory or secrets_directory, "+
			"or empty the data directory",
			directory, owner, expectedOwner)
	}
	if !isFound {
		if err := errors.Join(loadError, statefile.Save(path, ownerFormatVersion, expectedOwner)); err != nil {
			environment.Logger.Warn("the owner of the data directory is unknown", "error", err)
		}
	}
	return nil
}
