package cutover

import (
	"context"
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

func TestGatewayThatIsStillPreparingFailsTheAttempt(t *testing.T) {
	t.Parallel()
	environment := hosttest.NewCluster(t, hosttest.Site{Name: "source"}).Environments["source-0"]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	coordinator.ConfiguredSitesEndpoint.Handle(environment.Server, func(context.Context, rpc.Empty) ([]string, error) {
		return nil, nil
	})
	gateway.PrepareEndpoint.Handle(environment.Server, func(context.Context, gateway.PrepareRequest) (gateway.PrepareResponse, error) {
		cancel()
		<-t.Context().Done()
		return gateway.PrepareResponse{}, nil
	})
	group := &gatewayGroup{environment: environment, skippedNodes: []config.Node{environment.Node}}
	require.ErrorContains(t, group.prepareConnections(ctx, time.Minute), "gateway source-0 is still opening")
}

func TestAttemptWaitsForTheLeaseOfASkippedGateway(t *testing.T) {
	t.Parallel()
	environment := hosttest.NewCluster(t, hosttest.Site{Name: "source"}).Environments["source-0"]
	announcementTimes := make(chan time.Time, 1)
	announceEndpoint.Handle(environment.Server, func(context.Context, uint64) (rpc.Empty, error) {
		announcementTimes <- time.Now()
		return rpc.Empty{}, nil
	})
	attempt := &executor{environment: environment, gateways: &gatewayGroup{skippedNodes: []config.Node{environment.Node}}}
	attempt.state.PrimarySite = "source"
	require.NoError(t, attempt.expireLeases(t.Context()))
	require.Len(t, announcementTimes, 1)
	require.GreaterOrEqual(t, time.Since(<-announcementTimes), fence.LeaseDuration)
}

func TestGatewayThatAnswersWithAnErrorIsNotSkipped(t *testing.T) {
	t.Parallel()
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "source"})
	environment := cluster.Environments["source-0"]
	node := environment.Node
	node.Address = hosttest.ReserveAddress(t)
	listener := tls.NewListener(hosttest.Listen(t, node.Address), environment.Identity.NewServerTLS())
	hosttest.Start(t, func(ctx context.Context) error {
		return rpc.ServeHTTP(ctx, listener, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			http.Error(response, "too many open files", http.StatusUnauthorized)
		}))
	})
	group := &gatewayGroup{environment: environment, skippedNodes: []config.Node{node}}
	group.state.Phase, group.state.Sites = topology.PhaseRunning, []string{"source"}
	require.ErrorContains(t, group.prepareConnections(t.Context(), time.Minute), "too many open files")
}
