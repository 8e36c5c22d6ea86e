package status

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestLagIsUnknownWhileThePrimaryIsCutOff(t *testing.T) {
	f := newFixture(t, 1)
	require.False(t, f.summarize().Shards[0].Copies[1].IsLagUnknown)
	f.nodes["onprem-0"].Report, f.nodes["onprem-0"].Error = Report{}, "timeout"
	f.getReplica().Replica.CommitTime = time.Now().Add(-time.Hour)
	var text strings.Builder
	f.summarize().WriteText(&text, false)
	require.Contains(t, text.String(), "unknown; may lack the last 60m")
	require.NotContains(t, text.String(), "0 changes")
}

func TestCopyProgressIncludesFinishedAndWaitingShards(t *testing.T) {
	f := newFixture(t, 3)
	for _, name := range []string{"onprem-0", "onprem-1", "onprem-2"} {
		f.nodes[name].Agent.Scrub.TotalBytes = 1000
	}
	f.nodes["cloud-a-1"].Agent.Replica = replica.Status{
		State: control.StateCopying, Copy: &backfill.Progress{Phase: backfill.PhaseWaiting},
	}
	f.nodes["cloud-a-2"].Agent.Replica = replica.Status{State: control.StateCopying, Copy: &backfill.Progress{
		Phase: backfill.PhaseRows, CopiedBytes: 500, TotalBytes: 1000, RemainingSeconds: 10,
	}}
	expected := &Progress{
		Step: "copying_rows", Description: "copying rows", CompletedBytes: 1500, TotalBytes: 3000, RemainingSeconds: 30,
	}
	require.Equal(t, expected, f.summarize().SummarizeSites()[1].LoadProgress)
}
