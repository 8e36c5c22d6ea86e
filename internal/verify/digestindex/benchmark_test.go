package digestindex

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lagproof.dev/lagproof/internal/change"
)

const (
	benchmarkRowsPerPage       = 20_000
	benchmarkCheckpointChanges = 120_000
)

var benchmarkBody = change.NewText(longBody[:200])

// keyFormats are the two extremes of key locality.
var keyFormats = []struct {
	name      string
	appendKey func(buffer []byte, number int) []byte
}{
	{"serial", func(buffer []byte, number int) []byte { return strconv.AppendInt(buffer, int64(number), 10) }},
	{"uuid", func(buffer []byte, number int) []byte {
		scattered := uint64(number) * 0x9E3779B97F4A7C15
		return strconv.AppendUint(append(strconv.AppendUint(buffer, scattered, 16), "----"...), ^scattered, 16)
	}},
}

// reportCost runs work and reports its rate and its CPU time in all threads, compactions included.
func reportCost(b *testing.B, rowCount int, work func()) {
	readCPUTime := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startTime, startCPUTime := time.Now(), readCPUTime()
	// go tool pprof -tagfocus phase=measured leaves out the preparation.
	pprof.Do(b.Context(), pprof.Labels("phase", "measured"), func(context.Context) { work() })
	b.ReportMetric(float64(rowCount)/time.Since(startTime).Seconds(), "rows/s")
	b.ReportMetric((readCPUTime()-startCPUTime)/float64(rowCount), "cpu-ns/row")
	b.ReportMetric(0, "ns/op")
}

// buildTable indexes rowCount rows of 230 bytes on four goroutines, as the scrub does.
func (f *fixture) buildTable(rowCount int, appendKey func([]byte, int) []byte) {
	f.runPass(rowCount, longBody[:200], appendKey)
	require.EqualValues(f, rowCount, f.sealCheckpoint().Root.Count)
	require.NoError(f, f.index.Flush())
	f.index.store.rows.WaitForMerges()
}

func (f *fixture) runPass(rowCount int, body string, appendKey func([]byte, int) []byte) {
	table := f.getTable(f.tables[0])
	pageCount := uint32(rowCount / benchmarkRowsPerPage)
	_, err := f.index.SetPassPages(table.ID, pageCount, 0)
	require.NoError(f, err)
	var group errgroup.Group
	group.SetLimit(4)
	for page := range pageCount {
		group.Go(func() error {
			scan, chunk, err := f.beginScan(f.tables[0], f.getPosition())
			for errors.Is(err, ErrSnapshotTooOld) {
				scan, chunk, err = f.beginScan(f.tables[0], f.getPosition())
			}
			if err != nil {
				return err
			}
			chunk.Reserve(benchmarkRowsPerPage)
			defer scan.Close()
			values := newValues("", "0", body)
			for offset := 0; offset < benchmarkRowsPerPage && err == nil; offset++ {
				values[0].Data = appendKey(values[0].Data[:0], int(page)*benchmarkRowsPerPage+offset)
				err = chunk.AddRow(values)
			}
			if err != nil {
				return err
			}
			return scan.MergePages(chunk, PageRange{page, page + 1}, 0)
		})
	}
	require.NoError(f, group.Wait())
	_, err = f.index.EndPass(table.ID)
	require.NoError(f, err)
}

// Run the benchmarks of this file with -benchtime 1x: each does a fixed amount of work.
func BenchmarkBuild(b *testing.B) {
	const rowCount = 10_000_000
	for _, format := range keyFormats {
		b.Run(format.name, func(b *testing.B) {
			f := newFixture(b, newTestTable("item", false))
			reportCost(b, rowCount, func() { f.buildTable(rowCount, format.appendKey) })
		})
	}
}

func BenchmarkUpdate(b *testing.B) {
	for _, test := range []struct{ formatIndex, rowCount, updatedRowCount int }{
		{0, 2_000_000, 100}, {0, 2_000_000, 2_000_000}, {1, 2_000_000, 2_000_000},
		{0, 20_000_000, 20_000_000}, {1, 20_000_000, 20_000_000},
	} {
		format := keyFormats[test.formatIndex]
		b.Run(fmt.Sprintf("%s_%d_of_%d", format.name, test.updatedRowCount, test.rowCount), func(b *testing.B) {
			// A large table gets enough changes for a merge of all its rows.
			checkpointCount := max(25, test.rowCount*5/4/benchmarkCheckpointChanges)
			f := newFixture(b, newTestTable("item", false))
			f.buildTable(test.rowCount, format.appendKey)
			reportCost(b, checkpointCount*benchmarkCheckpointChanges, func() {
				f.updateRows(checkpointCount, test.updatedRowCount, format.appendKey)
			})
			require.EqualValues(b, test.rowCount, f.sealCheckpoint().Root.Count)
		})
	}
}

// newUpdates returns a transaction of changeCount uniform updates.
func (f *fixture) newUpdates(random *rand.Rand, changeCount, rowCount int, appendKey func([]byte, int) []byte) []change.Change {
	var key, note [40]byte
	changes, tuples := make([]change.Change, changeCount), make([]byte, 0, changeCount*(len(benchmarkBody.Data)+70))
	for index := range changes {
		tuples = change.AppendTuple(tuples[len(tuples):],
			change.Value{Kind: change.ValueText, Data: appendKey(key[:0], random.IntN(rowCount))},
			change.Value{Kind: change.ValueText, Data: strconv.AppendUint(note[:0], random.Uint64N(1e9), 10)}, benchmarkBody)
		changes[index] = f.tables[0].newChange(change.OperationUpdate, nil, tuples)
	}
	return changes
}

// updateRows applies transactions of 10 uniform updates. It retains two checkpoints, resolves batches
// and flushes every two seconds, as the verifier and the hasher do.
func (f *fixture) updateRows(checkpointCount, updatedRowCount int, appendKey func([]byte, int) []byte) {
	const changeCount = 10
	defer f.startResolver()()
	random := rand.New(rand.NewPCG(uint64(f.getPosition()), 0))
	lastFlushTime := time.Now()
	var flushes errgroup.Group
	for range checkpointCount {
		f.index.Release(f.getPosition() - 1)
		for range benchmarkCheckpointChanges / changeCount {
			f.applyChanges(f.newUpdates(random, changeCount, updatedRowCount, appendKey)...)
		}
		f.sealCheckpoint()
		if time.Since(lastFlushTime) > 2*time.Second {
			lastFlushTime = time.Now()
			flushes.Go(f.index.Flush)
		}
	}
	require.NoError(f, flushes.Wait())
	require.NoError(f, f.index.Flush())
	f.index.store.rows.WaitForMerges()
}

// BenchmarkUpdateBesideScans keeps scanCount scans open during each checkpoint interval, as a scrub does.
func BenchmarkUpdateBesideScans(b *testing.B) {
	const rowCount, checkpointCount = 2_000_000, 10
	for _, scanCount := range []int{0, 1, 24} {
		b.Run(strconv.Itoa(scanCount), func(b *testing.B) {
			f := newFixture(b, newTestTable("item", false))
			f.buildTable(rowCount, keyFormats[0].appendKey)
			reportCost(b, checkpointCount*benchmarkCheckpointChanges, func() {
				for range checkpointCount {
					scans := make([]*Scan, scanCount)
					for index := range scans {
						var err error
						scans[index], _, err = f.beginScan(f.tables[0], f.getPosition())
						require.NoError(b, err)
					}
					f.updateRows(1, rowCount, keyFormats[0].appendKey)
					for _, scan := range scans {
						scan.Close()
					}
				}
			})
		})
	}
}

// dropPageCache makes the next lookups read the disk, unless TMPDIR is in memory.
func (f *fixture) dropPageCache() {
	paths, err := filepath.Glob(filepath.Join(f.directory, "rows", "*.run"))
	require.NoError(f, err)
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			require.NoError(f, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
}

// BenchmarkUncachedUpdate resolves batches of uniform updates, each with an empty page cache.
func BenchmarkUncachedUpdate(b *testing.B) {
	const rowCount, changeCount = 10_000_000, 100_000
	f, random := newFixture(b, newTestTable("item", false)), rand.New(rand.NewPCG(1, 0))
	f.buildTable(rowCount, keyFormats[1].appendKey)
	for _, batchLength := range []int{400, 10_000} {
		b.Run(strconv.Itoa(batchLength), func(b *testing.B) {
			reportCost(b, changeCount, func() {
				for range changeCount / batchLength {
					f.dropPageCache()
					f.applyChanges(f.newUpdates(random, batchLength, rowCount, keyFormats[1].appendKey)...)
					f.sealAtCursor()
				}
			})
		})
	}
}

// BenchmarkBuildBesideFeed runs a first pass while the feed has 30,000 uniform updates a second, and the page cache is
// emptied every second. It reports how far the feed fell behind.
func BenchmarkBuildBesideFeed(b *testing.B) {
	const interval, changeCount = 10 * time.Millisecond, 300
	for _, test := range []struct{ rowCount, bodyLength int }{{12_000_000, 200}, {1_000_000, 19_000}} {
		b.Run(fmt.Sprintf("%d_of_%d_bytes", test.rowCount, test.bodyLength), func(b *testing.B) {
			f, appendKey := newFixture(b, newTestTable("item", false)), keyFormats[1].appendKey
			ctx, cancel := context.WithCancel(b.Context())
			var feed errgroup.Group
			var maxLag time.Duration
			defer f.startResolver()()
			feed.Go(func() error {
				random, dueTime := rand.New(rand.NewPCG(1, 0)), time.Now()
				for step := 1; ctx.Err() == nil; step, dueTime = step+1, dueTime.Add(interval) {
					time.Sleep(time.Until(dueTime))
					for range changeCount {
						f.applyChanges(f.newUpdates(random, 1, test.rowCount, appendKey)...)
					}
					if step%100 == 0 {
						f.sealCheckpoint()
					}
					maxLag = max(maxLag, time.Since(dueTime))
				}
				return nil
			})
			feed.Go(func() error {
				for ; ctx.Err() == nil; time.Sleep(time.Second) {
					f.dropPageCache()
				}
				return nil
			})
			reportCost(b, test.rowCount, func() { f.runPass(test.rowCount, strings.Repeat("x", test.bodyLength), appendKey) })
			cancel()
			require.NoError(b, feed.Wait())
			b.ReportMetric(maxLag.Seconds(), "max-feed-lag-s")
			require.EqualValues(b, test.rowCount, f.sealCheckpoint().Root.Count)
		})
	}
}
