package statefile

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadFreeBytes returns the space that new files in directory can take. It is 0 if the file system has no free inode.
func ReadFreeBytes(directory string) (uint64, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(directory, &statistics); err != nil {
		return 0, fmt.Errorf("read the free space of %s: %w", directory, err)
	}
	if statistics.Files > 0 && statistics.Ffree == 0 {
		return 0, nil
	}
	return statistics.Bavail * uint64(statistics.Bsize), nil
}
