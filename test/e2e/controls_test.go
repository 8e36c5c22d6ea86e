package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestThrottleAndPauseTakeEffectAtOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	cluster.MustRun("throttle", "--copy", "1kB/s")
	cluster.MustRun("start")
	load := cluster.StartLoad(200)
	cluster.Run("verify", "--timeout", "8s").RequireExit(t, harness.ExitRefused)
	harness.WaitUntil(t, "the throttled copy", func() bool {
		return cluster.GetStatus().Shards[0].GetCopy("cloud-a").State == "copying"
	})
	require.Contains(t, cluster.MustRun("status").Stdout, "copy 1000 B/s")
	cluster.MustRun("throttle", "--copy", "0")
	cluster.RequireMatch()

	cluster.MustRun("pause")
	harness.WaitUntil(t, "a backlog in the log", func() bool {
		shard := cluster.GetStatus().Shards[0]
		return shard.Position-shard.GetCopy("cloud-b").Position > 1000
	})
	readPosition := func() int64 {
		return pgtest.QueryValue[int64](t, cluster.GetDSN(0, "cloud-b"), "SELECT position FROM lagproof.position")
	}
	pausedPosition := readPosition()
	load.WaitForCommits(200)
	require.Equal(t, pausedPosition, readPosition())
	require.Contains(t, cluster.GetStatus().Blockers, "the migration is paused; run lagproof resume")
	cluster.Run("cutover", "--to", "cloud-a", "--dry-run").RequireExit(t, harness.ExitRefused)

	cluster.MustRun("resume")
	load.StopAndVerify()
}
