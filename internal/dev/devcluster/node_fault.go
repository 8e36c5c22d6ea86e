package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// Values of Fault.Only.
const (
	onlyProcess  = "process"
	onlyDatabase = "database"
)

const snapshotSuffix = ".snapshot"

func (c *cluster) injectNodeFault(ctx context.Context, fault Fault) error {
	name := fault.Operands[0]
	target := c.findNode(name)
	needsPrimary := slices.Contains([]string{"failover", "recreate", "reload"}, fault.Kind)
	switch {
	case target == nil:
		return rpc.Errorf(rpc.CodeInvalid, "unknown node %q; lagproof dev status lists the nodes", name)
	case target.database == nil && (fault.Only == onlyDatabase || needsPrimary):
		return rpc.Errorf(rpc.CodeInvalid, "node %s has no PostgreSQL server", name)
	case target.hostsStandby && needsPrimary:
		return rpc.Errorf(rpc.CodeInvalid, "node %s hosts a standby; the fault %s applies to node %s",
			name, fault.Kind, target.database.name)
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if fault.Kind == "restart" {
		return target.restartProcess(ctx, cmp.Or(fault.Binary, target.executablePath))
	}
	if target.database != nil && fault.Only != onlyProcess {
		if fault.Only == "" && (fault.Kind == "kill" || fault.Kind == "wipe") {
			// The process must not outlive its server, as it does not when their machine fails.
			target.killProcess()
		}
		if err := c.injectDatabaseFault(ctx, target, fault.Kind); err != nil {
			return err
		}
	}
	if fault.Only == onlyDatabase {
		return nil
	}
	return target.injectProcessFault(ctx, fault.Kind, c.disks)
}

func (n *node) injectProcessFault(ctx context.Context, kind string, disks tmpfsDisks) error {
	child := n.process.Load()
	switch kind {
	case "kill":
		n.killProcess()
	case "pause":
		child.Pause()
	case "resume":
		child.Resume()
	case "start":
		child.Resume()
		return startWithFreeSpace(disks, n.config.DataDirectory, func() error { return n.startProcess(ctx) })
	case "fill":
		return disks.fill(ctx, n.config.DataDirectory)
	case "wipe":
		return n.discardDisk()
	case "snapshot":
		child.Pause()
		defer child.Resume()
		return replaceDirectory(ctx, n.config.DataDirectory+snapshotSuffix, n.config.DataDirectory)
	case "rewind":
		return restoreSnapshot(ctx, n.config.DataDirectory, n.discardDisk)
	}
	return nil
}

// discardDisk kills the process and empties its data directory.
func (n *node) discardDisk() error {
	n.killProcess()
	return pgserver.EmptyDirectory(n.config.DataDirectory)
}

func (c *cluster) injectDatabaseFault(ctx context.Context, target *node, kind string) error {
	database := target.database
	database.mutex.Lock()
	defer database.mutex.Unlock()
	server := target.getServer()
	directory := server.Config().DataDirectory
	// An HA manager never starts one server of a pair from an old disk, so a pair has no snapshots.
	isSingleServer := database.getStandby() == nil
	switch {
	case kind == "kill":
		server.Kill()
	case kind == "pause":
		server.Pause()
	case kind == "resume":
		server.Resume()
	case kind == "start":
		server.Resume()
		return startWithFreeSpace(c.disks, directory, func() error {
			start := database.startPrimary
			if target.hostsStandby {
				start = database.startStandby
			}
			if err := start(ctx); err != nil {
				return err
			}
			return server.WaitUntil(ctx, "true")
		})
	case kind == "fill":
		return c.disks.fill(ctx, directory)
	case kind == "recreate", kind == "reload":
		if err := database.discardDisk(ctx, server); err != nil {
			return err
		}
		return c.createPrimary(ctx, database, kind == "reload")
	case kind == "wipe" && target.hostsStandby:
		server.Kill()
		return server.Wipe()
	case kind == "wipe":
		return database.discardDisk(ctx, server)
	case kind == "failover":
		return errors.Join(database.failOver(ctx), c.writeEndpoints())
	case kind == "snapshot" && isSingleServer:
		server.Pause()
		defer server.Resume()
		return replaceDirectory(ctx, directory+snapshotSuffix, directory)
	case kind == "rewind" && isSingleServer:
		return restoreSnapshot(ctx, directory, func() error { return database.discardDisk(ctx, server) })
	}
	return nil
}

// startWithFreeSpace frees directory and calls start. A program whose disk was full may be about to exit, so it is
// started a second time if that fails.
func startWithFreeSpace(disks tmpfsDisks, directory string, start func() error) error {
	wasFull, err := disks.free(directory)
	if err != nil {
		return err
	}
	if err = start(); err != nil && wasFull {
		return start()
	}
	return err
}

// restoreSnapshot calls discardDisk and replaces directory with its snapshot.
func restoreSnapshot(ctx context.Context, directory string, discardDisk func() error) error {
	if _, err := os.Stat(directory + snapshotSuffix); err != nil {
		return rpc.Errorf(rpc.CodeRefused, "run the fault snapshot before rewind: %v", err)
	}
	if err := discardDisk(); err != nil {
		return err
	}
	return replaceDirectory(ctx, directory, directory+snapshotSuffix)
}

func replaceDirectory(ctx context.Context, destination, source string) error {
	if err := pgserver.EmptyDirectory(destination); err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, "cp", "-aT", source, destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", source, err, output)
	}
	return nil
}
