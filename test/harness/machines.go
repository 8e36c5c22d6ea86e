package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"lagproof.dev/lagproof/internal/dev/devcluster"
)

const memoryFileSystem = "/dev/shm"

// SeparateMachines approximates a deployment on several machines, for a one-shard cluster that has not started
// its migration. The source's PostgreSQL servers keep the disk and get a quarter of the processors. The clients
// and their gateway get an eighth, the source's agent and log stores another, and all else the other half; their
// data moves to tmpfs. With sharesSourceMachine, that agent and those log stores use the source's processors and disk.
func (c *Cluster) SeparateMachines(sharesSourceMachine bool) {
	var allowed unix.CPUSet
	require.NoError(c.t, unix.SchedGetaffinity(0, &allowed))
	require.GreaterOrEqual(c.t, allowed.Count(), 8, "separate machines need 8 processors")
	sourceCPUs, clientCPUs, agentCPUs, otherCPUs :=
		selectCPUs(allowed, 0, 2), selectCPUs(allowed, 2, 3), selectCPUs(allowed, 3, 4), selectCPUs(allowed, 4, 8)
	if sharesSourceMachine {
		agentCPUs = sourceCPUs
	}
	memoryDirectory, err := os.MkdirTemp(memoryFileSystem, "lagproof-data-")
	require.NoError(c.t, err)
	c.memoryDirectory = memoryDirectory
	require.NoError(c.t, os.Chmod(memoryDirectory, 0o711))

	for _, node := range c.GetDevStatus().Nodes {
		isSourceAgent := strings.HasPrefix(node.Name, devcluster.SourceSite+"-0")
		if isSourceAgent && !sharesSourceMachine {
			c.moveToMemory(node.Name, "", "--only", "process")
		} else if !isSourceAgent && !strings.HasSuffix(node.Name, "-gateway") {
			c.moveToMemory(
				node.Name,
				map[bool]string{false: ".postgres-1", true: ".postgres-2"}[strings.HasSuffix(node.Name, "-standby")],
			)
		}
	}
	cpusByPID := map[int]unix.CPUSet{os.Getpid(): clientCPUs}
	for _, node := range c.GetDevStatus().Nodes {
		cpusByPID[node.PID], cpusByPID[c.getParentPID(node.PID)] = otherCPUs, otherCPUs
		if strings.HasPrefix(node.Name, devcluster.SourceSite+"-0") {
			cpusByPID[node.PID] = agentCPUs
		} else if node.Name == devcluster.SourceSite+"-gateway" {
			cpusByPID[node.PID] = clientCPUs
		}
	}
	// Every process of a server works in its data directory.
	links, _ := filepath.Glob("/proc/[0-9]*/cwd")
	for _, link := range links {
		directory, _ := os.Readlink(link)
		pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(link)))
		if strings.HasPrefix(directory, devcluster.GetNodeDirectory(c.Directory, devcluster.SourceSite)) {
			cpusByPID[pid] = sourceCPUs
		} else if strings.HasPrefix(directory, memoryDirectory) {
			cpusByPID[pid] = otherCPUs
		}
	}
	for pid, cpus := range cpusByPID {
		setProcessAffinity(pid, cpus)
	}
	c.t.Cleanup(func() { setProcessAffinity(os.Getpid(), allowed) })
}

// selectCPUs returns the eighths [start, end) of cpus.
func selectCPUs(cpus unix.CPUSet, start, end int) (selected unix.CPUSet) {
	for cpu, index := 0, 0; index < cpus.Count(); cpu++ {
		if !cpus.IsSet(cpu) {
			continue
		}
		if eighth := 8 * index / cpus.Count(); start <= eighth && eighth < end {
			selected.Set(cpu)
		}
		index++
	}
	return selected
}

// setProcessAffinity ignores a thread that has ended meanwhile.
func setProcessAffinity(pid int, cpus unix.CPUSet) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(threadID, &cpus)
	}
}

func (c *Cluster) getParentPID(pid int) (parentPID int) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(c.t, err)
	_, field, _ := strings.Cut(string(content), "PPid:")
	_, err = fmt.Sscan(field, &parentPID)
	require.NoError(c.t, err)
	return parentPID
}

// moveToMemory restarts a node with its data directory on tmpfs, and that of the server with serverSuffix if it has
// one.
func (c *Cluster) moveToMemory(node, serverSuffix string, faultFlags ...string) {
	c.InjectFault(append([]string{"kill", node}, faultFlags...)...)
	for _, name := range []string{node, strings.TrimSuffix(node, "-standby") + serverSuffix} {
		path := devcluster.GetNodeDirectory(c.Directory, name)
		if info, err := os.Lstat(path); err == nil && info.IsDir() && (name == node || serverSuffix != "") {
			RunProgram(c.t.Context(), "mv", path, c.memoryDirectory).RequireExit(c.t, ExitSuccess)
			require.NoError(c.t, os.Symlink(filepath.Join(c.memoryDirectory, name), path))
		}
	}
	c.InjectFault(append([]string{"start", node}, faultFlags...)...)
}
