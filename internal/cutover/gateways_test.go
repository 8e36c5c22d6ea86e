package cutover

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestGatewayThatIsStillPreparingFailsTheAttempt(t *testing.T) {
	t.Parallel()
	environment := hosttest.NewCluster(t, hosttest.Site{Name: "source"}).Environments["source-0"]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	coordinator.ConfiguredSitesEndpoint.Handle(environment.Server, func(context.Context, rpc.Empty) ([]string, error) {
		return nil, nil
	})
	gateway.PrepareEndpoint.Handle(environment.Server, func(context.Context, gateway.PrepareRequest) (rpc.Empty, error) {
		cancel()
		<-t.Context().Done()
		return rpc.Empty{}, nil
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
