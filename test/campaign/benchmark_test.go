package campaign

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

var (
	shipmentCount = flag.Int("rows", 10_000_000, "rows in the table that the benchmark corrupts")
	loadRate      = flag.Float64("rate", 500, "transactions per second during the benchmark")
	sharesSource  = flag.Bool("shared-source", false, "run the source's agent on the processors of its database")
	sampleCount   = flag.Int("samples", 100, "single corruptions whose detection the benchmark times")
)

const (
	corruptedSite = "cloud-b"
	// controlSite receives the same log as corruptedSite, so the difference of their traffic is that of the repair.
	controlSite  = "cloud-c"
	pollInterval = 20 * time.Millisecond
	// maxDetectionDelay is the limit of promise P4.
	maxDetectionDelay = 2 * time.Minute
	// damageCondition selects every tenth shipment that the load has not updated.
	damageCondition = " WHERE id % 10 = 0 AND scan_count = 0"
)

func startMatchingCluster(b *testing.B) *harness.Cluster {
	// Invoices would only double the size of the cluster.
	schema := strings.Replace(workload.FreightSchema, "/ 100.0 FROM generate_series(1, :shipments::bigint)", "/ 100.0 FROM generate_series(1, 10000)", 1)
	cluster := harness.Start(b, harness.Options{
		InitSQL: schema, Variables: []string{fmt.Sprint("shipments=", *shipmentCount)}, Settings: []string{"repair.mode=manual"},
	})
	cluster.SeparateMachines(*sharesSource)
	cluster.MustRun("start")
	cluster.MustRun("verify", "--timeout", "30m")
	return cluster
}

// BenchmarkClientLatency suspends and resumes one repair in turn, so that checkpoints, vacuum and the host's
// other load affect the latencies with and without it alike.
func BenchmarkClientLatency(b *testing.B) {
	const warmUpDuration, settlingDuration, windowDuration = 5 * time.Second, 1500 * time.Millisecond, 3 * time.Second
	cluster := startMatchingCluster(b)
	measureIncidentDetection(b, cluster)
	load := cluster.StartLoad(*loadRate)
	time.Sleep(warmUpDuration)
	results := make(chan harness.Result, 1)
	go func() { results <- cluster.Run("repair", "--timeout", "30m") }()
	latencies := map[string][]time.Duration{}
	for len(results) == 0 {
		for _, window := range []struct{ name, rate string }{{"suspended", "1B"}, {"repairing", "0"}} {
			cluster.MustRun("throttle", "--repair", window.rate)
			time.Sleep(settlingDuration)
			latencies[window.name] = append(latencies[window.name], load.MeasureLatencies(func() { time.Sleep(windowDuration) })...)
		}
	}
	(<-results).RequireExit(b, harness.ExitSuccess)
	for name, values := range latencies {
		b.ReportMetric(1000*harness.GetPercentile(values, 50).Seconds(), "p50-"+name+"-ms")
		b.ReportMetric(1000*harness.GetPercentile(values, 99).Seconds(), "p99-"+name+"-ms")
	}
	load.StopAndVerify()
}

// BenchmarkDetectionAndRepair runs once, whatever b.N is.
func BenchmarkDetectionAndRepair(b *testing.B) {
	cluster := startMatchingCluster(b)
	load := cluster.StartLoad(*loadRate)
	measureSingleDetections(b, cluster)
	cluster.MustRun("repair")
	load.Stop()

	load = cluster.StartLoad(*loadRate)
	startBytes := countExtraBytes(cluster)
	damagedRowCount, damagedBytes := measureIncidentDetection(b, cluster)
	load.Stop()
	localizationBytes := countExtraBytes(cluster) - startBytes

	load = cluster.StartLoad(*loadRate)
	measureRepair(b, cluster)
	load.Stop()
	b.ReportMetric(localizationBytes/damagedBytes, "localization-bytes/damaged-byte")
	b.ReportMetric((countExtraBytes(cluster)-startBytes)/damagedBytes, "total-bytes/damaged-byte")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()

	// The reported count is an estimate, so the quarantine shows that exactly the damaged rows were found. The load's
	// updates correct some of them first.
	dsn := cluster.GetDSN(0, corruptedSite)
	const savedRowsSQL = `SELECT ARRAY[count(*) FILTER (WHERE id % 10 = 0), count(*) FILTER (WHERE id % 10 <> 0)]
		FROM (SELECT (row_values ->> 'id')::bigint AS id FROM lagproof.quarantine) AS saved WHERE id > 0`
	savedCounts := pgtest.QueryValue[[]int](b, dsn, savedRowsSQL)
	require.LessOrEqual(b, savedCounts[0], damagedRowCount, "damaged rows in the quarantine")
	require.Zero(b, savedCounts[1], "intact rows in the quarantine")
	require.GreaterOrEqual(b, savedCounts[0], pgtest.QueryValue[int](b, dsn,
		"SELECT count(*) FROM shipment"+damageCondition+" AND id <= $1", *shipmentCount),
		"damaged rows in the quarantine")
}

func measureSingleDetections(b *testing.B, cluster *harness.Cluster) {
	var delays []time.Duration
	for sampleIndex := range *sampleCount {
		// No update of the load overwrites an extra row.
		delays = append(delays, measureDetection(b, cluster, fmt.Sprintf(
			"INSERT INTO shipment (id, tracking_number, origin, destination, weight_kg) VALUES (%[1]d, '%[1]d', '', '', 0)", -1-rand.Int64N(1<<50)), sampleIndex, 1, 1))
	}
	for _, percent := range []float64{50, 99, 100} {
		b.ReportMetric(harness.GetPercentile(delays, percent).Seconds(), fmt.Sprintf("detection-p%g-s", percent))
	}
}

// measureIncidentDetection corrupts every tenth row, and returns the number of those rows and their size as text.
func measureIncidentDetection(b *testing.B, cluster *harness.Cluster) (rowCount int, byteCount float64) {
	dsn := cluster.GetDSN(0, corruptedSite)
	rowCount = pgtest.QueryValue[int](b, dsn, "SELECT count(*) FROM shipment"+damageCondition+" AND id <= $1", *shipmentCount)
	byteCount = pgtest.QueryValue[float64](b, dsn, "SELECT sum(octet_length(shipment::text))::float8 FROM shipment"+damageCondition)
	// The ranges of so many rows are all reported at once, with an estimated count.
	delay := measureDetection(b, cluster, fmt.Sprintf("LOCK shipment IN EXCLUSIVE MODE; UPDATE shipment SET weight_kg = weight_kg + 1%s AND id <= %d",
		damageCondition, *shipmentCount), 0, rowCount*3/4, rowCount*5/4)
	b.ReportMetric(delay.Seconds(), "incident-detection-s")
	return rowCount, byteCount
}

// measureDetection runs corruptionSQL. It returns the time from the last copy passing the first differing
// checkpoint until `mismatches` reports minRowCount to maxRowCount rows besides the earlier ones. Polling only lengthens that time.
func measureDetection(
	b *testing.B, cluster *harness.Cluster, corruptionSQL string, earlierRowCount, minRowCount, maxRowCount int,
) time.Duration {
	type observation struct {
		time     time.Time
		position int64
	}
	var replicas []*pgx.Conn
	for _, site := range harness.Sites[1:] {
		replicas = append(replicas, pgtest.Connect(b, cluster.GetDSN(0, site)))
		defer postgres.Close(replicas[len(replicas)-1])
	}
	cluster.WriteBypassingFence(0, corruptedSite, corruptionSQL)
	for observations := []observation{{time: time.Now()}}; ; time.Sleep(pollInterval) {
		require.Less(b, time.Since(observations[0].time), maxDetectionDelay)
		slowest := observation{time.Now(), math.MaxInt64}
		for _, replica := range replicas {
			require.NoError(b, replica.QueryRow(b.Context(), "SELECT least(position, $1) FROM lagproof.position", slowest.position).Scan(&slowest.position))
		}
		observations = append(observations, slowest)
		var list struct {
			Incidents []struct {
				OpenCount int `json:"open_count"`
			}
			Mismatches []harness.Mismatch
		}
		cluster.MustRun("mismatches", "--json", "--open", "--limit", fmt.Sprint(earlierRowCount+1)).DecodeJSON(b, &list)
		if len(list.Incidents) > 0 && list.Incidents[0].OpenCount >= earlierRowCount+minRowCount {
			require.Len(b, list.Incidents, 1)
			require.LessOrEqual(b, list.Incidents[0].OpenCount, earlierRowCount+maxRowCount)
			behind := slices.DeleteFunc(observations, func(observed observation) bool { return observed.position >= list.Mismatches[earlierRowCount].Position })
			return time.Since(behind[len(behind)-1].time)
		}
	}
}

func measureRepair(b *testing.B, cluster *harness.Cluster) {
	replica := pgtest.Connect(b, cluster.GetDSN(0, corruptedSite))
	results, startTime := make(chan harness.Result, 1), time.Now()
	go func() { results <- cluster.Run("repair", "--timeout", "30m") }()
	var maxLagSeconds float64
	for ; len(results) == 0; time.Sleep(pollInterval) {
		const lagSQL = "SELECT greatest(extract(epoch FROM now() - commit_time)::float8, $1) FROM lagproof.position"
		require.NoError(b, replica.QueryRow(b.Context(), lagSQL, maxLagSeconds).Scan(&maxLagSeconds))
	}
	b.Log((<-results).RequireExit(b, harness.ExitSuccess).Stdout)
	b.ReportMetric(time.Since(startTime).Seconds(), "repair-s")
	b.ReportMetric(maxLagSeconds, "max-lag-s")
}

func countExtraBytes(cluster *harness.Cluster) float64 {
	bytesBySite := map[string]int64{}
	for _, link := range cluster.GetDevStatus().Links {
		bytesBySite[link.From] += link.ByteCount
		bytesBySite[link.To] += link.ByteCount
	}
	return float64(bytesBySite[corruptedSite] - bytesBySite[controlSite])
}
