package gateway

import (
	"context"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// A primary without a synchronous standby shows no sign that its standby was promoted. A gateway that cannot reach
// that standby therefore asks the other gateways, one of which has served any write that the promoted server has.

// peerTimeout covers a new connection across a wide-area link.
const peerTimeout = time.Second

// primaryServerEndpoint returns the server that a gateway uses for a copy, or the zero value.
const primaryServerEndpoint rpc.Endpoint[primaryServerRequest, upstream.PrimaryServer] = "/gateway/primary-server"

type primaryServerRequest struct {
	Shard string `json:"shard"`
	Site  string `json:"site"`
}

func (s *Service) handlePrimaryServer(ctx context.Context, request primaryServerRequest) (upstream.PrimaryServer, error) {
	for _, served := range s.shards {
		if siteCopy := served.copies[request.Site]; served.name == request.Shard && siteCopy != nil {
			return siteCopy.GetPrimaryServer(ctx), nil
		}
	}
	return upstream.PrimaryServer{}, nil
}

// askPeersForPromotion leaves the server of current if another gateway uses its successor.
func (s *shard) askPeersForPromotion(ctx context.Context, current *route) {
	if !current.copy.HasUnreachableHost() {
		return
	}
	env := s.service.env
	peers := slices.DeleteFunc(env.Config.SelectNodes(config.RoleGateway, "", ""), func(node config.Node) bool {
		return node.Name == env.Node.Name
	})
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	for _, result := range primaryServerEndpoint.CallAll(ctx, env.Client, peers, primaryServerRequest{s.name, current.site}) {
		current.copy.RecordPrimaryServer(result.Response)
	}
}
