package logstore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/logtest"
)

// BenchmarkMarkerLatency measures the time from the start of a marker's statement until a follower has
// the marker, with a synchronous standby and a mirror.
func BenchmarkMarkerLatency(b *testing.B) {
	primary := logtest.StartDatabase(b, control.StatePrimary, pgtest.WithSetting("fsync", "on"))
	primary.StartStandby(b)
	cluster := startMirroredSite(b, primary.DSN())
	follower, connection := cluster.StartFollower(1, 0), pgtest.Connect(b, primary.DSN())
	var latencies []time.Duration
	for b.Loop() {
		time.Sleep(20 * time.Millisecond)
		startTime := time.Now()
		require.NoError(b, control.EmitMarker(cluster.Ctx, connection, control.NewMarker(change.MarkerCheckpoint, nil)))
		_, err := follower.Record.WaitUntil(cluster.Ctx, func(record logtest.FollowerRecord) bool {
			return int(record.Position) > len(latencies)
		})
		require.NoError(b, err)
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1000*latencies[len(latencies)/2].Seconds(), "p50-ms")
	b.ReportMetric(1000*latencies[len(latencies)*99/100].Seconds(), "p99-ms")
}
