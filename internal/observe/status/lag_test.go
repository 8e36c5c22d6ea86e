package status

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/verify"
)

// stallCapture makes the log and the replica end at a commit of stallDuration ago.
func (f *fixture) stallCapture(stallDuration time.Duration) {
	commitTime := time.Now().Add(-stallDuration)
	f.nodes["onprem-0"].LogStore.CommitTime, f.getReplica().Replica.CommitTime = commitTime, commitTime
	f.getVerifier().Markers = verify.MarkerStatus{CommittedAfter: commitTime.Add(stallDuration)}
}

func TestStalledCaptureCountsAsLag(t *testing.T) {
	f := newFixture(t, 1)
	f.stallCapture(16 * time.Second)
	cluster := f.summarize()
	replica := cluster.Shards[0].Copies[1]
	require.Equal(t, 16.0, replica.LagSeconds)
	require.Equal(t, 16.0, cluster.Shards[0].CaptureLagSeconds)
	require.True(t, replica.IsBehind && replica.IsLagUnknown && replica.IsLagSecondsKnown)
	require.Regexp(t, `^unknown; may lack the last 1\d\.\ds$`, cluster.SummarizeSites()[1].DescribeLag())
	require.False(t, cluster.CutoverReady)
}

func TestOldHeadWithoutRecentMarkersLeavesTheLagUnknown(t *testing.T) {
	for name, modify := range map[string]func(*fixture){
		"the primary's agent is down": func(f *fixture) { f.nodes["onprem-0"].Agent = nil },
		"the markers fail": func(f *fixture) {
			f.getVerifier().Markers = verify.MarkerStatus{CommittedAfter: time.Now().Add(-time.Hour), Age: time.Hour}
		},
	} {
		f := newFixture(t, 1)
		f.stallCapture(16 * time.Second)
		modify(f)
		replica := f.summarize().Shards[0].Copies[1]
		require.True(t, replica.IsLagUnknown && !replica.IsLagSecondsKnown, name)
		require.GreaterOrEqual(t, replica.ExposureSeconds, 16.0, name)
	}
}

func TestLagNeedsNoSynchronizedClock(t *testing.T) {
	f := newFixture(t, 1)
	f.stallCapture(time.Hour)
	f.getVerifier().Markers.CommittedAfter = f.getReplica().Replica.CommitTime.Add(-time.Second)
	replica := f.summarize().Shards[0].Copies[1]
	require.False(t, replica.IsLagUnknown || replica.IsBehind)
}

func TestPositionJumpIsNotCountedAsChanges(t *testing.T) {
	for _, isReportLate := range []bool{false, true} {
		f := newFixture(t, 1)
		log := f.nodes["onprem-0"].LogStore
		log.Generation, log.Position = 2, 20_000_000_001
		if isReportLate {
			f.delayReplica(0)
		}
		replica := f.summarize().Shards[0].Copies[1]
		require.Zero(t, replica.LagChanges)
		require.True(t, replica.IsLagUnknown)
	}
}

func TestSilentCalleeDelaysOnlyTheFirstResultAndIsAwaitedOnceItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var collector Collector
		requireResult := func(responseDelay time.Duration, expectedAnswer bool, expectedDuration time.Duration) {
			startTime := time.Now()
			require.Equal(t, expectedAnswer, callUnlessSilent(t.Context(), &collector, "node", func(ctx context.Context) bool {
				select {
				case <-time.After(responseDelay):
					return true
				case <-ctx.Done():
					return false
				}
			}))
			require.Equal(t, expectedDuration, time.Since(startTime))
			time.Sleep(responseTimeout)
		}
		requireResult(time.Hour, false, responseTimeout)
		requireResult(time.Hour, false, silentResponseTimeout)
		requireResult(time.Second, false, silentResponseTimeout)
		requireResult(time.Second, true, time.Second)
	})
}
