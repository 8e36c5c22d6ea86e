package digestindex

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
)

const (
	benchmarkRowsPerPage       = 20_000
	benchmarkCheckpointChanges = 120_000
)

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
	table := f.getTable(f.tables[0])
	pageCount := uint32(rowCount / benchmarkRowsPerPage)
	_, err := f.index.SetPassPages(table.ID, pageCount, 0)
	require.NoError(f, err)
	var group errgroup.Group
	group.SetLimit(4)
	for page := range pageCount {
		group.Go(func() error {
			scan, chunk, err := f.beginScan(f.tables[0], f.getPosition())
			if err != nil {
				return err
			}
			defer scan.Close()
			values := newValues("", "0", longBody[:200])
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
	require.EqualValues(f, rowCount, f.sealCheckpoint().Root.Count)
	require.NoError(f, f.index.Flush())
	f.index.store.rows.WaitForMerges()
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

// updateRows applies transactions of 10 uniform updates. It retains two checkpoints, resolves batches
// and flushes every two seconds, as the verifier and the hasher do.
func (f *fixture) updateRows(checkpointCount, updatedRowCount int, appendKey func([]byte, int) []byte) {
	random, values, changes := rand.New(rand.NewPCG(1, 0)), newValues("", "", longBody[:200]), make([]change.Change, 10)
	lastFlushTime := time.Now()
	var flushes errgroup.Group
	for range checkpointCount {
		f.index.Release(f.getPosition() - 1)
		for transactionIndex := range benchmarkCheckpointChanges / len(changes) {
			for index := range changes {
				values[0].Data = appendKey(values[0].Data[:0], random.IntN(updatedRowCount))
				values[1].Data = strconv.AppendUint(values[1].Data[:0], random.Uint64N(1e9), 10)
				changes[index] = f.tables[0].newChange(change.OperationUpdate, nil,
					change.AppendTuple(changes[index].New[:0], values...))
			}
			f.applyChanges(changes...)
			if transactionIndex%100 == 0 {
				require.NoError(f, f.index.ResolveIfDue())
			}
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
