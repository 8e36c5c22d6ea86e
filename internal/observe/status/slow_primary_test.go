package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/verify/verdict"
)

func TestPrimaryBehindASlowLinkIsUnreachableOnlyOnceNoReplicaHearsFromIt(t *testing.T) {
	f := newFixture(t, 1)
	primary := f.nodes["onprem-0"]
	primary.Report, primary.Error, primary.HasTimedOut = Report{}, "timeout", true
	f.getReplica().Verify.IsPrimaryConnected = true
	cluster := f.summarize()
	require.Equal(t, StateStreaming, cluster.Shards[0].Copies[0].State)
	require.Equal(t, verdict.Pending, cluster.Shards[0].Verdict)
	require.False(t, cluster.CutoverReady)
	require.Len(t, cluster.Blockers, 1)
	require.Contains(t, cluster.Blockers[0], "check the link to that site")

	primary.HasTimedOut = false
	require.Equal(t, StateUnreachable, f.summarize().Shards[0].Copies[0].State)

	primary.HasTimedOut, f.getReplica().Verify.IsPrimaryConnected = true, false
	require.Equal(t, StateUnreachable, f.summarize().Shards[0].Copies[0].State)
}
