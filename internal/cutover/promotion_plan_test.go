package cutover

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

func listConditionSites(conditions []readiness.Condition) (sites []string) {
	for _, condition := range conditions {
		sites = append(sites, condition.Site)
	}
	return sites
}

func TestServerThatRefusesTheOperatorsLoginIsReachable(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	operator := &Operator{Config: &config.Config{Shards: []config.Shard{{Name: "main", Copies: map[string]string{
		"refusing": server.GetRoleDSN("lagproof", "incorrect"), "empty": server.DSN(),
	}}}}}
	isReachable := func(site string) bool {
		result, err := operator.canReachDatabase(t.Context(), "main", site)
		assert.NoError(t, err)
		return result
	}
	require.Eventually(t, func() bool { return isReachable("refusing") }, time.Minute, 10*time.Millisecond)
	require.False(t, isReachable("empty"))
	server.RunWhileStopped(t, func() { require.False(t, isReachable("refusing")) })
}

func TestPromotionWaitsForTheBuildOfAUniqueIndex(t *testing.T) {
	node := config.Node{Name: "target", Site: "target", Shard: "main", Roles: []config.Role{config.RoleLogStore}}
	planner := shardPlanner{configuration: &config.Config{Nodes: []config.Node{node}}, targetSite: "target", preview: ShardPreview{Name: "main"}}
	planner.checkTarget(survivorState{State: control.StateStreaming, UnenforcedIndexes: []string{"public.invoice_number"}})
	require.Len(t, planner.blockers, 1)
	require.Contains(t, planner.blockers[0].Message, "unique index public.invoice_number is still being built")
}

func TestPromotionEndsAtTheHighestPositionThatTheTargetCanReach(t *testing.T) {
	type survivor = rpc.Result[survivorState]
	newSurvivor := func(site string, state control.State, generation uint64, position change.Position) survivor {
		return survivor{
			Node:     config.Node{Site: site},
			Response: survivorState{State: state, Generation: generation, Position: position, ReachableEnd: 150},
		}
	}
	target := newSurvivor("target", control.StateStreaming, 1, 100)
	preserving := newSurvivor("other", control.StateStreaming, 1, 150)
	preserving.Response.PreservedTables = []string{"public.invoice"}
	// The log lacks the positions 151 to 200.
	log := changelog.SurvivingLog{
		{Generation: 1, After: 90, Through: 120}, {Generation: 1, After: 110, Through: 150},
		{Generation: 1, After: 200, Through: 250},
	}
	configuration := &config.Config{}
	for _, site := range []string{"target", "candidate"} {
		node := config.Node{Name: site, Site: site, Shard: "main", Roles: []config.Role{config.RoleLogStore}}
		configuration.Nodes = append(configuration.Nodes, node)
	}

	for name, testCase := range map[string]struct {
		other                         survivor
		isBlocked, isWarned, isResync bool
	}{
		"behind, within the log": {other: newSurvivor("other", control.StateStreaming, 1, 90)},
		"ahead, within the log":  {other: newSurvivor("other", control.StateStreaming, 1, 150)},
		"before the log": {
			other: newSurvivor("other", control.StateStreaming, 1, 89), isWarned: true, isResync: true,
		},
		"in its initial copy": {
			other: newSurvivor("other", control.StateCopying, 1, 100), isWarned: true, isResync: true,
		},
		"in another generation": {
			other: newSurvivor("other", control.StateStreaming, 2, 150), isWarned: true, isResync: true,
		},
		"past the gap without log store": {
			other: newSurvivor("other", control.StateStreaming, 1, 200), isWarned: true, isResync: true,
		},
		"past the gap with a log store": {
			other: newSurvivor("candidate", control.StateStreaming, 1, 200), isBlocked: true, isResync: true,
		},
		"with preserved rows": {other: preserving, isWarned: true},
		"unreachable": {
			other: survivor{Node: config.Node{Site: "other"}, Err: errors.New("timeout")}, isBlocked: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			planner := shardPlanner{
				configuration: configuration, targetSite: "target", preview: ShardPreview{Name: "main"},
			}
			planner.planShard(log, []survivor{target, testCase.other})

			otherSiteIf := map[bool][]string{true: {testCase.other.Node.Site}}
			plan := planner.preview.ShardPromotion
			require.EqualValues(t, 150, plan.FinalPosition)
			require.Equal(t, otherSiteIf[testCase.isBlocked], listConditionSites(planner.blockers))
			require.Equal(t, otherSiteIf[testCase.isWarned], listConditionSites(planner.warnings))
			require.Equal(t, otherSiteIf[testCase.isResync], plan.ResyncSites)
			require.Greater(t, plan.StartPosition, change.Position(250), "no position is assigned twice")
			require.Greater(t, plan.NextGeneration, max(1, testCase.other.Response.Generation))
		})
	}

	isolated := target
	isolated.Response.ReachableEnd = 120
	for expectedMessage, target := range map[string]survivor{
		"holds position 150, but no survivor reaches it": isolated,
		"no node has role log_store":                     newSurvivor("other", control.StateStreaming, 1, 100),
		"finish the upgrade":                             {Node: target.Node, Err: rpc.ErrOtherProtocol},
		"it holds no position of the log":                newSurvivor("target", control.StateCopying, 1, 100),
	} {
		planner := shardPlanner{
			configuration: configuration, targetSite: target.Node.Site, preview: ShardPreview{Name: "main"},
		}
		planner.planShard(log, []survivor{target})
		require.Len(t, planner.blockers, 1)
		require.Contains(t, planner.blockers[0].Message, expectedMessage)
	}
}

func TestOnlyAnEqualCompleteCheckpointConfirmsAPromotedTarget(t *testing.T) {
	type result = rpc.Result[digest.Checkpoint]
	complete := digest.Checkpoint{IsComplete: true, Root: hashtree.Sum{Low: 1, Count: 1}}
	otherRows, otherSchema, incomplete := complete, complete, complete
	otherRows.Root.Low++
	otherSchema.SchemaDigest = rowhash.Digest{1}
	incomplete.IsComplete, incomplete.PendingReason = false, "indexing"

	for name, testCase := range map[string]struct {
		target, other       result
		expectedUnconfirmed string
	}{
		"equal":        {result{Response: complete}, result{Response: complete}, ""},
		"other rows":   {result{Response: complete}, result{Response: otherRows}, "other differs"},
		"other schema": {result{Response: complete}, result{Response: otherSchema}, "other differs"},
		"incomplete other": {
			result{Response: complete}, result{Response: incomplete}, "other is not comparable: indexing",
		},
		"incomplete target": {
			result{Response: incomplete}, result{Response: complete}, "target is not comparable: indexing",
		},
		"failed other": {
			result{Response: complete}, result{Err: errors.New("timeout")}, "other has no checkpoint: timeout",
		},
		"failed target": {
			result{Err: errors.New("timeout")}, result{Response: complete}, "target has no checkpoint: timeout",
		},
	} {
		t.Run(name, func(t *testing.T) {
			testCase.target.Node.Site, testCase.other.Node.Site = "target", "other"
			evidence := compareSurvivors([]result{testCase.target, testCase.other}, make([]catchUpResult, 2))
			if testCase.expectedUnconfirmed == "" {
				require.Equal(t, PromotedShard{ConfirmingSites: []string{"other"}}, evidence)
			} else {
				require.Empty(t, evidence.ConfirmingSites)
				require.Equal(t, []string{testCase.expectedUnconfirmed}, evidence.Unconfirmed)
			}
		})
	}
}

func TestDeviatedSurvivorDoesNotConfirmADeviatedTarget(t *testing.T) {
	var results []rpc.Result[digest.Checkpoint]
	for _, site := range []string{"target", "deviated", "exact"} {
		results = append(results, rpc.Result[digest.Checkpoint]{
			Node: config.Node{Site: site}, Response: digest.Checkpoint{IsComplete: true},
		})
	}
	evidence := compareSurvivors(results, []catchUpResult{{HasDeviated: true}, {HasDeviated: true}, {}})
	require.Equal(t, []string{"exact"}, evidence.ConfirmingSites)
	require.Equal(t, []string{"deviated and the target have both deviated from the log"}, evidence.Unconfirmed)
}
