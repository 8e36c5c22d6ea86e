package bench

import (
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const gibibyte = 1 << 30

// limitMemory allocates all of the machine's memory but the data set's memoryLimit, until the benchmark ends.
// Unlike a cgroup, this needs no privileges. It does nothing for a data set that is scaled down, or on separate hosts.
func (f *fixture) limitMemory() {
	if f.data.memoryLimit == 0 || *scaleFactor < 1 || usesSeparateHosts() {
		return
	}
	var machine unix.Sysinfo_t
	require.NoError(f.b, unix.Sysinfo(&machine))
	require.Zero(f.b, machine.Totalswap, "a memory limit needs a machine without swap")
	size := int(machine.Totalram)*int(machine.Unit) - f.data.memoryLimit
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	require.NoError(f.b, err)
	f.b.Cleanup(func() { require.NoError(f.b, unix.Munmap(memory)) })
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages are only slower to allocate.
	syscall.Sync()
	var group sync.WaitGroup
	for part := range slices.Chunk(memory, 4*gibibyte) {
		group.Go(func() {
			for offset := 0; offset < len(part); offset += os.Getpagesize() {
				part[offset] = 1
			}
		})
	}
	group.Wait()
}
