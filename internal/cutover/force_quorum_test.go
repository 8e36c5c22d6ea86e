package cutover

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

func TestForcedQuorumReachesTheOnlyMemberAtTheLostSite(t *testing.T) {
	t.Parallel()
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "a"}, hosttest.Site{Name: "b"})
	cluster.Config.Nodes[1].Roles = append(cluster.Config.Nodes[1].Roles, config.RoleCoordinator)
	lostSites := make(chan string, 1)
	coordinator.AssumeSiteLostEndpoint.Handle(cluster.Environments["b-0"].Server,
		func(_ context.Context, site string) (rpc.Empty, error) {
			lostSites <- site
			return rpc.Empty{}, nil
		})
	operator := Operator{Config: cluster.Config, Client: cluster.Environments["a-0"].Client, Topology: cluster.Topology}
	_, err := operator.ForceRemoveSite(t.Context(), "b")
	require.Error(t, err, "the site of the only member stays")
	require.Len(t, lostSites, 1)
	require.Equal(t, "b", <-lostSites)
}
