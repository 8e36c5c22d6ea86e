package gateway_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
)

func TestGatewayWithoutARouteToThePromotedStandbyLearnsOfItFromAnother(t *testing.T) {
	t.Parallel()
	testPromotionReport(t, config.RoleGateway, func(peer *fixture) { peer.startService() })
}

func TestGatewayWithoutARouteToThePromotedStandbyLearnsOfItFromTheAgent(t *testing.T) {
	t.Parallel()
	testPromotionReport(t, config.RoleAgent, func(peer *fixture) { gateway.RegisterAgentEndpoint(peer.env) })
}

func testPromotionReport(t *testing.T, role config.Role, startPeer func(*fixture)) {
	server := pgtest.Start(t)
	standby := server.StartStandby(t)
	require.NoError(t, server.AlterSystem(t.Context(), "synchronous_standby_names", ""))
	f := newFixture(t, server, server.GetFailoverDSN(standby), server.DSN())
	for index := range f.Config.Nodes {
		f.Config.Nodes[index].Roles = []config.Role{role}
	}
	peer := &fixture{Cluster: f.Cluster, t: t, server: server, env: f.Environments[sourceSite+"-0"]}
	peer.env.Node.GatewayAddress = hosttest.ReserveAddress(t)
	dial := f.env.Dial
	f.env.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == standby.Address() {
			return nil, errors.New("no route")
		}
		return dial(ctx, network, address)
	}
	startPeer(peer)
	f.startService()
	client := f.connectClient()
	requireServer(t, server, client)

	promoteStandby(t, standby)
	waitUntil(t, func() bool { return trySQL(client, "SELECT 1") != nil })
	go func() { _, _ = pgx.Connect(t.Context(), f.getDSN("")) }()
	f.waitForStatus(func(status gateway.ShardStatus) bool {
		return strings.Contains(status.LastError, "is a deposed primary")
	})
}
