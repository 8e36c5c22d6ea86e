package cutover

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/hasher"
)

func TestPromotionWithoutAComparableSurvivorNeedsConsent(t *testing.T) {
	t.Parallel()
	cluster := hosttest.NewCluster(t,
		hosttest.Site{Name: "lost"}, hosttest.Site{Name: "target"}, hosttest.Site{Name: "other"})
	environment := cluster.Environments["target-0"]
	catchUpEndpoint.Handle(environment.Server, func(context.Context, change.Position) (catchUpResult, error) {
		return catchUpResult{}, nil
	})
	hasher.SealEndpoint.Handle(environment.Server, func(context.Context, change.Position) (digest.Checkpoint, error) {
		return digest.Checkpoint{IsComplete: true}, nil
	})
	for expectedReason, otherSites := range map[string][]string{"other cannot reach": {"other"}, "no other site": nil} {
		state := topology.State{
			Phase: topology.PhaseRunning, PrimarySite: "lost", Sites: append([]string{"lost", "target"}, otherSites...),
		}
		plan := &topology.Promotion{Shards: map[string]topology.ShardPromotion{hosttest.ShardName: {ResyncSites: otherSites}}}
		attempt := newExecutor(environment, nil, state,
			attemptRequest{Cutover: topology.Cutover{TargetSite: "target"}, Promotion: plan})
		require.ErrorContains(t, attempt.proveSurvivors(t.Context(), &attempt.shards[0]), expectedReason)
		plan.AllowsUnverified = true
		require.NoError(t, attempt.proveSurvivors(t.Context(), &attempt.shards[0]))
	}
}
