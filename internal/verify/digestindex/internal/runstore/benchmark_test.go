package runstore

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// countingFileSystem counts the calls of ReadAt: the reads that the page cache could not serve, or all of a run with
// rejectsNoWait.
type countingFileSystem struct {
	vfs.FS
	readCount atomic.Int64
}

type countingFile struct {
	vfs.File
	counts *countingFileSystem
}

func (c *countingFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	return countingFile{file, c}, err
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.counts.readCount.Add(1)
	return f.File.ReadAt(buffer, offset)
}

// BenchmarkColdLookup counts the disk reads of uniform lookups in 120 million narrow rows, shortly before the merge
// of all runs. The page cache starts empty and has less than a quarter of the files at the end. Run it with
// -benchtime 1x and a TMPDIR on a disk with 8 GB free.
func BenchmarkColdLookup(b *testing.B) {
	const keyCount, workerCount, warmUpCount, measuredCount = 120_000_000, 16, 150_000, 50_000
	files := &countingFileSystem{FS: vfs.Default}
	store, err := Open(Options{FileSystem: files, Directory: b.TempDir(), Logger: slog.Default()})
	require.NoError(b, err)
	defer store.Close()
	// The first byte, which is the partition, takes every value.
	appendKey := func(buffer []byte, number int) []byte {
		return binary.BigEndian.AppendUint64(buffer, uint64(number)*((1<<64)/keyCount))
	}
	// Each run has the keys whose number is a multiple of its stride.
	for runIndex, stride := range []int{1, 2, 3, 11, 47, 199} {
		var key []byte
		value := make([]byte, 26)
		run, err := store.WriteRun(uint64(runIndex+1), keyCount/stride, func(index int) ([]byte, []byte) {
			key = appendKey(key[:0], index*stride)
			return key, value
		})
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(run.files[0].Fd()), 0, 0, unix.FADV_DONTNEED))
		store.runs = append(store.runs, run)
	}
	snapshot := store.OpenSnapshot()
	defer snapshot.Close()
	findKeys := func(lookupCount int) {
		var workers sync.WaitGroup
		var foundCount atomic.Int64
		for range workerCount {
			workers.Go(func() {
				for range lookupCount / workerCount {
					key := appendKey(nil, rand.IntN(keyCount))
					if values, _ := findValues(snapshot, string(key)); values[0] != "" {
						foundCount.Add(1)
					}
				}
			})
		}
		workers.Wait()
		require.EqualValues(b, lookupCount, foundCount.Load())
	}
	findKeys(warmUpCount)
	files.readCount.Store(0)
	findKeys(measuredCount)
	diskSize, memorySize := store.GetUsage()
	b.ReportMetric(float64(files.readCount.Load())/measuredCount, "disk-reads/lookup")
	b.ReportMetric(float64(diskSize>>20), "disk-MiB")
	b.ReportMetric(float64(memorySize>>20), "memory-MiB")
	b.ReportMetric(0, "ns/op")
}
