package status

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

func TestAcceptanceRemovesOnlyTheConditionOfItsName(t *testing.T) {
	f := newFixture(t, 1)
	f.getReplica().Cutover.Conditions = []readiness.Condition{
		{Kind: readiness.KindSetting, Name: "setting:TimeZone", Message: "differs", IsTargetOnly: true},
		{
			Kind: readiness.KindMaterializedView, Name: "materialized_view:public.it's $x", Message: "differs",
			Remedy: "refresh it", IsTargetOnly: true,
		},
	}
	f.state.AddAcceptance(topology.Acceptance{Name: "setting:TimeZone"})
	cluster := f.summarize()
	require.Equal(
		t,
		[]string{
			`shard0 at cloud-a: differs; refresh it, or run lagproof accept 'materialized_view:public.it'\''s $x'`,
		},
		cluster.Blockers,
	)
	require.Len(t, cluster.AcceptedConditions, 1)
	require.Empty(t, readiness.SelectForTarget(cluster.Conditions, "onprem"))
}

func TestAcceptanceCoversOnlyTheAcceptedValues(t *testing.T) {
	f := newFixture(t, 1)
	difference := readiness.Condition{Kind: readiness.KindSetting, Name: "setting:TimeZone", Message: "differs"}
	isBlocked := func(primaryValue, localValue string) bool {
		f.getReplica().Cutover.Conditions = []readiness.Condition{difference.WithValues(primaryValue, localValue)}
		return len(f.summarize().Blockers) > 0
	}
	f.state.AddAcceptance(topology.Acceptance{Name: difference.Name}, difference.WithValues("UTC", "Europe/London"))
	require.False(t, isBlocked("UTC", "Europe/London"))
	require.False(t, isBlocked("Europe/London", "UTC"), "the rollback")
	require.True(t, isBlocked("UTC", "Asia/Tokyo"))

	f.state.AddAcceptance(topology.Acceptance{Name: difference.Name}, difference.WithValues("UTC", "Asia/Tokyo"))
	require.False(t, isBlocked("UTC", "Asia/Tokyo"))
	require.True(t, isBlocked("UTC", "Europe/London"))

	f.state.Acceptances = []topology.Acceptance{{Name: difference.Name}}
	require.False(t, isBlocked("UTC", "Asia/Tokyo"), "an acceptance that an earlier release stored")
}

func TestClientsOfASilentGatewayAreUnknown(t *testing.T) {
	f := newFixture(t, 1)
	require.Zero(t, f.summarize().SilentGatewayCount)
	silent := f.config.SelectNodes(config.RoleGateway, "", "")[0]
	f.nodes[silent.Name] = &Node{Name: silent.Name, Site: silent.Site, Error: "timeout"}
	var output strings.Builder
	f.summarize().WriteText(&output, false)
	require.Contains(t, output.String(), "an unknown number of gateway clients")
}

func TestEveryProblemOfANodeIsShown(t *testing.T) {
	f := newFixture(t, 1)
	log := f.nodes["onprem-0"].LogStore
	log.RetentionSecondsLeft, log.IsMirrorStale, log.LastError = 10, true, "no space left on device"
	f.getVerifier().Copies[1].Verdict = verdict.Mismatch
	f.getReplica().Replica.AppliedPosition, f.getReplica().Replica.CommitTime = 1, log.CommitTime.Add(-time.Hour)
	cluster := f.summarize()
	findings := strings.Join(append(cluster.Blockers, cluster.Warnings...), "\n")
	for _, expectedText := range []string{
		"no space left", "fall off the log", "mirror is stale", "diverged", "behind the primary",
	} {
		require.Contains(t, findings, expectedText)
	}
}
