package e2e

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/harness"
)

var (
	stallShardCount = flag.Int("stall-shards", 2, "number of shards in BenchmarkCutoverStall")
	stallLoadRate   = flag.Float64("stall-rate", 1000,
		"transactions per second of background load in BenchmarkCutoverStall")
	stallSequenceCount = flag.Int("stall-sequences", 0, "additional sequences per shard in BenchmarkCutoverStall")
	stallLinkDelay     = flag.Duration("stall-delay", 0, "one-way delay between any two sites in BenchmarkCutoverStall")
)

// BenchmarkCutoverStall reports the longest write that clients of the old primary's gateway see
// during each cutover. It includes one round trip to the new primary.
func BenchmarkCutoverStall(b *testing.B) {
	cluster := harness.StartVerified(b, harness.Options{ShardCount: *stallShardCount})
	for shardIndex := range *stallShardCount {
		for index := range *stallSequenceCount {
			pgtest.Exec(b, cluster.GetGatewayDSN(shardIndex), fmt.Sprint("CREATE SEQUENCE additional_", index))
		}
	}
	cluster.DelayAllLinks(stallLinkDelay.String())
	load := cluster.StartLoad(*stallLoadRate)
	var stalls []time.Duration
	for source, target := "onprem", "cloud-a"; b.Loop(); source, target = target, source {
		cluster.RequireMatch()
		var timings string
		stall := measureLongestWrite(b, cluster, source, func() { timings = cluster.MeasureCutover(target) })
		b.Logf("to %s: longest write %s; %s", target, stall.Round(time.Millisecond), timings)
		stalls = append(stalls, stall)
	}
	require.Empty(b, load.StopAndVerify().FirstError)
	slices.Sort(stalls)
	b.ReportMetric(float64(stalls[len(stalls)/2].Microseconds())/1000, "median-stall-ms")
	b.ReportMetric(float64(slices.Max(stalls).Microseconds())/1000, "max-stall-ms")
}

// measureLongestWrite runs action while one client per shard writes continuously through the gateway of site.
func measureLongestWrite(b *testing.B, cluster *harness.Cluster, site string, action func()) time.Duration {
	ctx, stopClients := context.WithCancel(b.Context())
	defer stopClients()
	shards := cluster.GetEndpoints().Shards
	longestDurations := make([]time.Duration, len(shards))
	var group errgroup.Group
	for index, shard := range shards {
		connection := pgtest.Connect(b, shard.Copies[site].Gateway)
		group.Go(func() (err error) {
			defer postgres.Close(connection)
			for err == nil && host.Sleep(ctx, time.Millisecond) == nil {
				startTime := time.Now()
				_, err = connection.Exec(b.Context(),
					"UPDATE shipment SET weight_kg = weight_kg WHERE id = (SELECT max(id) FROM shipment)")
				longestDurations[index] = max(longestDurations[index], time.Since(startTime))
			}
			return err
		})
	}
	action()
	stopClients()
	require.NoError(b, group.Wait())
	return slices.Max(longestDurations)
}
