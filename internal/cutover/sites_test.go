package cutover

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/topology"
)

func TestRetirementChecksLargeObjectsAlthoughTheClusterStatusOmitsThem(t *testing.T) {
	t.Parallel()
	largeObjects := readiness.Condition{Kind: readiness.KindLargeObject, Name: "large_object:on_replica", Message: "found"}
	for name, testCase := range map[string]struct {
		condition                   readiness.Condition
		acceptedName, expectedError string
	}{
		"large objects":          {condition: largeObjects, expectedError: "at old: found"},
		"accepted large objects": {condition: largeObjects, acceptedName: largeObjects.Name},
		"failed comparison": {
			condition: readiness.Condition{Kind: readiness.KindSetting, Message: "failed"}, expectedError: "at old: failed",
		},
		"different setting": {condition: readiness.Condition{Kind: readiness.KindSetting, Name: "setting:TimeZone"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := hosttest.NewCluster(t, hosttest.Site{Name: "new"}, hosttest.Site{Name: "old"})
			if testCase.acceptedName != "" {
				cluster.UpdateTopology(func(state *topology.State) {
					state.AddAcceptance(topology.Acceptance{Name: testCase.acceptedName})
				})
			}
			agent := cluster.Environments["old-0"]
			schema.CheckCutoverEndpoint.Handle(agent.Server, func(context.Context, rpc.Empty) (schema.Status, error) {
				return schema.Status{}, nil
			})
			checkEndpoint.Handle(agent.Server, func(context.Context, rpc.Empty) (Status, error) {
				return Status{Conditions: []readiness.Condition{testCase.condition}}, nil
			})
			operator := &Operator{
				Config: cluster.Config, Client: agent.Client, Topology: cluster.Topology,
				ListConditions: func(context.Context) []readiness.Condition { return nil },
			}
			if err := operator.checkUnfencedChanges(t.Context(), "old"); testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
			}
		})
	}
}
