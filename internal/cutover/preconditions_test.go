package cutover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/readiness"
)

func TestShardsNeedNotBeReadyAtTheSameTime(t *testing.T) {
	shards, now, history := []config.Shard{{Name: "first"}, {Name: "second"}}, time.Now(), readyTimes{}
	isBlocked := func(shard string, kind readiness.Kind, elapsed time.Duration) bool {
		return len(history.filterConditions(shards, []readiness.Condition{{Kind: kind, Shard: shard}}, now.Add(elapsed))) > 0
	}
	require.True(t, isBlocked("first", readiness.KindTransaction, 0))
	require.False(t, isBlocked("second", readiness.KindTransaction, time.Second))
	require.True(t, isBlocked("second", readiness.KindMismatch, time.Second))
	require.True(t, isBlocked("second", readiness.KindTransaction, shardReadinessLifetime))
}
