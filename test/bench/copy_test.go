package bench

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

const timelineInterval = 250 * time.Millisecond

var (
	measuresBaselines = flag.Bool("copy-baselines", true, "also time built-in replication and pgcopydb in FirstMatch")
	// standbyHostPattern removes the second host from a connection string, for pgcopydb.
	standbyHostPattern = regexp.MustCompile(`,[^/]+`)
	writtenKiBPattern  = regexp.MustCompile(`pgpgout (\d+)`)
)

// BenchmarkFirstMatch measures the time from empty targets to the first match of three replicas. Each
// baseline copies to one replica, and then computes a full checksum on both sides: pgcopydb with its own compare data.
func BenchmarkFirstMatch(b *testing.B) {
	for name, data := range map[string]dataSet{
		"narrow": {rowCount: 8_000_000, payloadSize: narrowPayload, hasSecondaryIndexes: true},
		"tiny":   {rowCount: 1000, payloadSize: narrowPayload, hasSecondaryIndexes: true},
		"wide":   {rowCount: 100_000, payloadSize: widePayload, sharedBuffers: "128MB", memoryLimit: 5 * gibibyte},
	} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, data)
			f.limitMemory()
			if *measuresBaselines {
				f.reportCopyBaselines()
			}
			seconds := measureFromIdle(f.migrateWithTimeline)
			readySeconds := seconds + measureSeconds(func() {
				f.MustRun("cutover",
					"--to", "cloud-a", "--dry-run", "--allow-direct-writers", "--timeout", commandTimeout)
			})
			f.requireEqualChecksums(f.getReplicaDSNs()...)
			b.ReportMetric(seconds, "first-match-s")
			b.ReportMetric(readySeconds, "cutover-ready-s")
			f.reportPeakMemory()
		})
	}
}

func (f *fixture) reportCopyBaselines() {
	b := f.b
	baseline := f.newSubscription()
	b.ReportMetric(measureFromIdle(func() {
		baseline.copyInitialData()
		f.requireEqualChecksums(baseline.dsn)
	}), "builtin-s")
	// Its slot would block the cutover.
	pgtest.Exec(b, baseline.dsn, "DROP SUBSCRIPTION baseline")
	if _, err := exec.LookPath("pgcopydb"); err == nil {
		dsn := f.createBaselineDatabase("pgcopydb")
		b.ReportMetric(measureFromIdle(func() {
			b.ReportMetric(measureSeconds(func() { f.cloneWithPgcopydb(dsn) }), "pgcopydb-clone-s")
			f.runPgcopydb(dsn, "compare", "data")
		}), "pgcopydb-s")
		f.requireEqualChecksums(dsn)
	}
}

// cloneWithPgcopydb uses as many connections as lagproof's defaults, and the binary format as lagproof does. It needs version 0.18.
func (f *fixture) cloneWithPgcopydb(targetDSN string, arguments ...string) {
	f.runPgcopydb(targetDSN, append([]string{
		"clone", "--table-jobs", "8", "--index-jobs", "4", "--split-tables-larger-than", "128MB", "--use-copy-binary",
	}, arguments...)...)
}

func (f *fixture) runPgcopydb(targetDSN string, arguments ...string) {
	// pgcopydb signals its whole process group, so it gets its own.
	harness.RunProgram(f.b.Context(), "setsid", slices.Concat([]string{"--wait", "pgcopydb"}, arguments, []string{
		"--source", standbyHostPattern.ReplaceAllString(f.sourceDSN, ""), "--target", targetDSN, "--dir", f.b.TempDir(),
	})...).RequireExit(f.b, 0)
}

// migrateWithTimeline reports when the last replica left each step of its copy, and what the whole machine used.
func (f *fixture) migrateWithTimeline() {
	startTime, startUsage := time.Now(), f.readMachineUsage()
	f.MustRun("start")
	f.b.ReportMetric(time.Since(startTime).Seconds(), "start-end-s")
	results := make(chan harness.Result, 1)
	go func() { results <- f.Run("verify", "--timeout", commandTimeout) }()
	for {
		select {
		case result := <-results:
			result.RequireExit(f.b, harness.ExitSuccess)
			usage := f.readMachineUsage()
			f.b.ReportMetric(usage.cpuSeconds-startUsage.cpuSeconds, "cpu-s")
			f.b.ReportMetric((usage.writtenBytes-startUsage.writtenBytes)/1e9, "disk-GB")
			return
		case <-time.After(timelineInterval):
		}
		for _, status := range f.GetStatus().Shards[0].Copies {
			if step := status.CopyProgress.Step; step == "copying_rows" || step == "building_indexes" {
				f.b.ReportMetric(time.Since(startTime).Seconds(), step+"-end-s")
			}
		}
	}
}

type machineUsage struct{ cpuSeconds, writtenBytes float64 }

func (f *fixture) readMachineUsage() machineUsage {
	const ticksPerSecond = 100
	times, err := os.ReadFile("/proc/stat")
	require.NoError(f.b, err)
	var user, nice, system float64
	_, err = fmt.Sscanf(string(times), "cpu %f %f %f", &user, &nice, &system)
	require.NoError(f.b, err)
	counters, err := os.ReadFile("/proc/vmstat")
	require.NoError(f.b, err)
	return machineUsage{
		(user + nice + system) / ticksPerSecond, 1024 * extractNumber(f.b, writtenKiBPattern, string(counters)),
	}
}

func (f *fixture) requireEqualChecksums(dsns ...string) {
	checksums := make([]string, len(dsns))
	var group sync.WaitGroup
	for index, dsn := range dsns {
		group.Go(func() { checksums[index] = f.computeChecksum(dsn) })
	}
	expectedChecksum := f.computeChecksum(f.sourceDSN)
	group.Wait()
	require.Equal(f.b, slices.Repeat([]string{expectedChecksum}, len(dsns)), checksums)
}
