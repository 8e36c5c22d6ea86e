package runstore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const liveKeyCount = 20_000

// boundedFileSystem reports the free space of a disk of the given capacity that holds one directory.
type boundedFileSystem struct {
	vfs.FS
	capacity int64
}

func (b boundedFileSystem) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, b.capacity-getDirectorySize(directory)))}, nil
}

func getDirectorySize(directory string) (size int64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}

func generatePairs(count int, getNumber func(index int) int) map[string]string {
	pairs := map[string]string{}
	for index := range count {
		pairs[fmt.Sprintf("%08d", getNumber(index))] = "a value of a narrow row."
	}
	return pairs
}

// newBoundedFixture returns a store with liveKeyCount keys on a disk of capacityFactor times their size.
func newBoundedFixture(t *testing.T, capacityFactor float64) (f *fixture, capacity int64, log *strings.Builder) {
	f, log = newFixture(t), &strings.Builder{}
	f.commitPairs(generatePairs(liveKeyCount, func(index int) int { return index }))
	capacity = int64(capacityFactor * float64(getDirectorySize(f.options.Directory)))
	f.options.FileSystem, f.options.Logger =
		boundedFileSystem{vfs.Default, capacity}, slog.New(slog.NewTextHandler(log, nil))
	require.NoError(t, f.reopenStore())
	return f, capacity, log
}

func (f *fixture) updateRandomKeys(count int) {
	random := rand.New(rand.NewPCG(f.options.LastNumber, 0))
	f.commitPairs(generatePairs(count, func(int) int { return random.IntN(liveKeyCount) }))
	f.store.WaitForMerges()
}

func TestUpdatesDoNotFillASmallDisk(t *testing.T) {
	t.Parallel()
	for _, capacityFactor := range []float64{2.5, 3, 6} {
		t.Run(fmt.Sprint(capacityFactor), func(t *testing.T) {
			f, capacity, log := newBoundedFixture(t, capacityFactor)
			for range 130 {
				f.updateRandomKeys(1000)
				require.Less(t, getDirectorySize(f.options.Directory), capacity*2/3)
			}
			require.Empty(t, log.String())
		})
	}
}

func TestRefusedMergeIsLoggedAndResumesWithSpace(t *testing.T) {
	f, _, log := newBoundedFixture(t, 1.5)
	f.updateRandomKeys(5000)
	require.Len(t, f.listFiles(), 2)
	require.Contains(t, log.String(), "cannot merge its files")

	f.store.options.FileSystem = boundedFileSystem{vfs.Default, 3 * getDirectorySize(f.options.Directory)}
	f.updateRandomKeys(1)
	require.Equal(t, []string{"1-3.run"}, f.listFiles())
}

func TestMergeThatRunsOutOfSpaceIsAbandoned(t *testing.T) {
	f, _, _ := newBoundedFixture(t, 3)
	// The merge calls GetKeyFilter after it was planned, and another user of the disk then takes the space.
	f.store.options.GetKeyFilter = func() (func([]byte) bool, error) {
		f.store.options.FileSystem = boundedFileSystem{vfs.Default, 0}
		return f.options.GetKeyFilter()
	}
	f.updateRandomKeys(5000)
	require.Equal(t, []string{"1-1.run", "2-2.run"}, f.listFiles())

	f.store.options = f.options
	f.updateRandomKeys(5000)
	require.Equal(t, []string{"1-3.run"}, f.listFiles())
	snapshot := f.store.OpenSnapshot()
	defer snapshot.Close()
	f.requireContent(snapshot, f.expected, "00000000", "1")
}
