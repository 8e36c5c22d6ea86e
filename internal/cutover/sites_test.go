package cutover

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/topology"
)

func TestRemovalDoesNotLeaveTheCoordinatorOnlyAtALostSite(t *testing.T) {
	t.Parallel()
	operator := &Operator{Config: &config.Config{Nodes: []config.Node{
		{Name: "lost-coordinator", Site: "lost", Roles: []config.Role{config.RoleCoordinator}},
		{Name: "read-coordinator", Site: "read", Roles: []config.Role{config.RoleCoordinator}},
	}}}
	removeSite := func(site string, sites ...string) error {
		return operator.deleteSite(&topology.State{PrimarySite: "new", Sites: sites, LostSites: []string{"lost"}}, site)
	}
	require.ErrorContains(t, removeSite("read", "new", "read"), "only coordinator nodes")
	require.NoError(t, removeSite("lost", "new", "read"))
	require.NoError(t, removeSite("other", "new", "other"))
	require.ErrorContains(t, removeSite("lost", "new"), "only coordinator nodes")
}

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
