package devcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"lagproof.dev/lagproof/internal/dev/pgserver"
)

// ListLostDisks returns the PostgreSQL data directories that faults have taken from the agent nodeName of the cluster
// in directory, oldest first. Only a cluster with Options.ShouldRecordHistory keeps them. Each needs crash recovery.
func ListLostDisks(directory, nodeName string) []string {
	var paths []string
	for {
		path := getLostDiskPath(directory, nodeName, len(paths))
		if _, err := os.Stat(path); err != nil {
			return paths
		}
		paths = append(paths, path)
	}
}

func getLostDiskPath(directory, nodeName string, index int) string {
	return filepath.Join(directory, dataDirectoryName, fmt.Sprintf("%s.lost-%d", nodeName, index+1))
}

// discardDisk kills server, which is or was the primary, and empties its data directory. A cluster that records its
// history keeps the files, because the server's last commits may be on no other disk.
func (d *database) discardDisk(ctx context.Context, server *pgserver.Server) error {
	server.Kill()
	if !d.options.ShouldRecordHistory || !server.IsInitialized() {
		return server.Wipe()
	}
	directory := d.options.Directory
	return server.MoveData(ctx, getLostDiskPath(directory, d.name, len(ListLostDisks(directory, d.name))))
}
