package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// A primary without a synchronous standby shows no sign that its standby was promoted. A gateway that cannot reach
// that standby therefore asks the other gateways, and the agent of the copy.

// peerTimeout covers a new connection across a wide-area link.
const peerTimeout = time.Second

// primaryServerEndpoint returns the server that a gateway uses for a copy, or the zero value.
const primaryServerEndpoint rpc.Endpoint[primaryServerRequest, upstream.PrimaryServer] = "/gateway/primary-server"

// agentServerEndpoint returns the latest primary that an agent reaches among the hosts of its copy, or the zero value.
const agentServerEndpoint rpc.Endpoint[primaryServerRequest, upstream.PrimaryServer] = "/gateway/agent-primary-server"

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

// RegisterAgentEndpoint makes the agent of env.Node answer the gateways. It keeps no connection between requests.
func RegisterAgentEndpoint(env *host.Environment) {
	agentServerEndpoint.Handle(env.Server, func(ctx context.Context, request primaryServerRequest) (upstream.PrimaryServer, error) {
		index := slices.IndexFunc(env.Config.Shards, func(shard config.Shard) bool { return shard.Name == request.Shard })
		if index < 0 {
			return upstream.PrimaryServer{}, nil
		}
		ownCopy, err := upstream.NewCopy(env.Config.Shards[index].Copies[env.Node.Site], env.Dial,
			env.GetCopyIdentity(request.Shard, env.Node.Site), func() bool { return false }, func(context.Context) uint64 { return 0 })
		if err != nil {
			return upstream.PrimaryServer{}, err
		}
		defer ownCopy.Close()
		if err := ownCopy.Check(ctx); err != nil {
			return upstream.PrimaryServer{}, err
		}
		return ownCopy.GetPrimaryServer(ctx), nil
	})
}

// askPeersForPromotion leaves the server of current if another gateway or the copy's agent reaches its successor.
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
	nodes := map[rpc.Endpoint[primaryServerRequest, upstream.PrimaryServer]][]config.Node{primaryServerEndpoint: peers}
	if current.copy.IsKnownAsynchronous() {
		nodes[agentServerEndpoint] = env.Config.SelectNodes(config.RoleAgent, s.name, current.site)
	}
	var tasks sync.WaitGroup
	for endpoint, asked := range nodes {
		tasks.Go(func() {
			for _, result := range endpoint.CallAll(ctx, env.Client, asked, primaryServerRequest{s.name, current.site}) {
				current.copy.RecordPrimaryServer(result.Response)
			}
		})
	}
	tasks.Wait()
}
