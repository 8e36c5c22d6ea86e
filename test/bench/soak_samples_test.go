package bench

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

const (
	sampleInterval = 10 * time.Second
	mebibyte       = 1 << 20
	// maxGrowthFactor bounds the median of a series in the last quarter of a run, relative to the second quarter.
	maxGrowthFactor = 1.25

	// serverSampleSQL returns the series of one server by name, without the site.
	serverSampleSQL = `SELECT jsonb_build_object(
		'wal:MiB', (SELECT sum(size) / 2 ^ 20 FROM pg_ls_waldir()),
		'lagproof-tables:MiB', sum(pg_total_relation_size(oid)) FILTER (WHERE relnamespace = 'lagproof'::regnamespace) / 2 ^ 20,
		'application-tables:MiB', sum(pg_total_relation_size(oid)) FILTER (WHERE relnamespace = 'public'::regnamespace) / 2 ^ 20,
		'catalog:MiB', sum(pg_total_relation_size(oid)) FILTER (WHERE relnamespace = 'pg_catalog'::regnamespace) / 2 ^ 20)
		FROM pg_class WHERE relkind = 'r'`
)

// growthAllowances is the growth that a series of each unit may show in addition to maxGrowthFactor.
var growthAllowances = map[string]float64{"MiB": 16, "s": 0.5, "count": 16}

// timeSeries holds samples by a name of the form OWNER/KIND:UNIT.
type timeSeries map[string][]float64

// recordSamples samples the cluster for duration, and writes each value to the CSV file path at once.
func (f *fixture) recordSamples(path string, duration time.Duration) timeSeries {
	file, err := os.Create(path)
	require.NoError(f.b, err)
	defer func() { require.NoError(f.b, file.Close()) }()
	series := timeSeries{}
	for startTime := time.Now(); time.Since(startTime) < duration; {
		lags := f.sampleLags(min(sampleInterval, max(time.Second, duration-time.Since(startTime))))
		sample := map[string]float64{"replicas/lag-p50:s": harness.GetPercentile(lags, 50), "replicas/lag-max:s": slices.Max(lags)}
		f.sampleNodes(sample)
		f.sampleServers(sample)
		for _, name := range slices.Sorted(maps.Keys(sample)) {
			series[name] = append(series[name], sample[name])
			_, err := fmt.Fprintf(file, "%.0f,%s,%.3f\n", time.Since(startTime).Seconds(), name, sample[name])
			require.NoError(f.b, err)
		}
	}
	return series
}

// sampleNodes adds each node's memory, its file descriptors, and the size of each directory in its data directory.
func (f *fixture) sampleNodes(sample map[string]float64) {
	for _, node := range f.GetDevStatus().Nodes {
		sample[node.Name+"/memory:MiB"] = readMemoryMiB(node.PID, "VmRSS")
		descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID))
		sample[node.Name+"/descriptors:count"] = float64(len(descriptors))
		// A file may be deleted during the walk, so errors are ignored.
		_ = fs.WalkDir(os.DirFS(devcluster.GetNodeDirectory(f.Directory, node.Name)), ".",
			func(path string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() {
					if info, err := entry.Info(); err == nil {
						kind, _, _ := strings.Cut(filepath.Dir(path), "/")
						sample[node.Name+"/disk/"+kind+":MiB"] += float64(info.Size()) / mebibyte
					}
				}
				return nil
			})
	}
}

// sampleServers adds each site's WAL and tables, and the private memory of lagproof's backends.
func (f *fixture) sampleServers(sample map[string]float64) {
	for _, site := range harness.Sites {
		dsn := f.GetDSN(0, site)
		for name, value := range pgtest.QueryValue[map[string]float64](f.b, dsn, serverSampleSQL) {
			sample[site+"/"+name] = value
		}
		for _, pid := range pgtest.QueryValue[[]int](f.b, dsn,
			"SELECT array_agg(pid) FROM pg_stat_activity WHERE usename = 'lagproof'") {
			sample[site+"/backend-memory:MiB"] += readMemoryMiB(pid, "RssAnon")
		}
	}
}

// assertFlat prints each series by quarter of the run, and fails for each one that grew. The first quarter is warm-up.
func (s timeSeries) assertFlat(b *testing.B) {
	fmt.Println("| Series | Medians of the four quarters | Maximum |\n|---|---|---|")
	for _, name := range slices.Sorted(maps.Keys(s)) {
		values := s[name]
		var medians [4]float64
		for index := range medians {
			start := index * len(values) / len(medians)
			end := max(start+1, (index+1)*len(values)/len(medians))
			medians[index] = harness.GetPercentile(slices.Clone(values[start:end]), 50)
		}
		fmt.Printf("| %s | %.2f | %.2f |\n", name, medians, slices.Max(values))
		_, unit, _ := strings.Cut(name, ":")
		assert.LessOrEqual(b, medians[3], medians[1]*maxGrowthFactor+growthAllowances[unit], "%s grew", name)
	}
}
