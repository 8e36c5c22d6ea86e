package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	tmpfsOptions = "size=50%"
	// refillInterval is how long a full disk can use the space that its owner has freed.
	refillInterval = 5 * time.Millisecond
)

// useMountNamespace lets the process mount file systems that end with it, also for an ordinary user.
func useMountNamespace(attributes *syscall.SysProcAttr) {
	if os.Geteuid() == 0 {
		attributes.Unshareflags = syscall.CLONE_NEWNS
		return
	}
	attributes.Cloneflags = syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS
	attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
	attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
}

// tmpfsDisk is a data directory that is a file system of its own.
type tmpfsDisk struct {
	directory string
	mutex     sync.Mutex
	isFull    bool
}

// tmpfsDisks is keyed by directory. It is empty without Options.ShouldUseTmpfs.
type tmpfsDisks map[string]*tmpfsDisk

// mountDisks mounts a tmpfs on the data directory of every node and server.
func (c *cluster) mountDisks() error {
	var directories []string
	for _, node := range c.nodes {
		directories = append(directories, node.config.DataDirectory)
		if node.database != nil {
			directories = append(directories, node.getServer().Config().DataDirectory)
		}
	}
	for _, directory := range directories {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=700,"+tmpfsOptions); err != nil {
			return fmt.Errorf("--tmpfs needs root or unprivileged user namespaces: mount %s: %w", directory, err)
		}
		c.disks[directory] = &tmpfsDisk{directory: directory}
	}
	return nil
}

// fill makes every allocation in directory fail with ENOSPC, until free is called or ctx ends.
func (d tmpfsDisks) fill(ctx context.Context, directory string) error {
	disk := d[directory]
	if disk == nil {
		return rpc.Errorf(rpc.CodeRefused, "the fault fill needs a cluster that was created with --tmpfs")
	}
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.isFull = true
	go func() {
		for isFull := true; isFull && host.Sleep(ctx, refillInterval) == nil; {
			disk.mutex.Lock()
			isFull = disk.isFull && disk.shrinkToUsage() == nil
			disk.mutex.Unlock()
		}
	}()
	return disk.shrinkToUsage()
}

// free reverses fill, and reports whether directory was full.
func (d tmpfsDisks) free(directory string) (wasFull bool, err error) {
	disk := d[directory]
	if disk == nil {
		return false, nil
	}
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	wasFull, disk.isFull = disk.isFull, false
	return wasFull, disk.remount(tmpfsOptions)
}

func (d *tmpfsDisk) shrinkToUsage() error {
	for {
		var usage unix.Statfs_t
		if err := unix.Statfs(d.directory, &usage); err != nil {
			return err
		}
		// A size of 0 means unlimited. EINVAL means that the usage has grown since Statfs.
		if err := d.remount(fmt.Sprint("nr_blocks=", max(1, usage.Blocks-usage.Bfree))); !errors.Is(err, unix.EINVAL) {
			return err
		}
	}
}

func (d *tmpfsDisk) remount(options string) error {
	return unix.Mount("", d.directory, "", unix.MS_REMOUNT, options)
}
