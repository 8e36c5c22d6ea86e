package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/cutover"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/report"
)

// AssessCopies is a cutover.AssessFunc. It omits the conditions of kind readiness.KindCluster and those of other
// copies, because the steps of an attempt need a quorum, a log and a match of every copy themselves.
func AssessCopies(
	ctx context.Context, configuration *config.Config, client *rpc.Client, state topology.State, agents []config.Node,
) cutover.Assessment {
	isAssessed := func(shard, site string) bool {
		return slices.ContainsFunc(agents, func(agent config.Node) bool {
			return agent.Site == site && (agent.Shard == shard || shard == "")
		})
	}
	members := slices.DeleteFunc(slices.Clone(configuration.Nodes), func(node config.Node) bool {
		return node.Shard == "" || !isAssessed(node.Shard, node.Site)
	})
	optionalContext, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	nodes := make([]Node, len(members))
	var group sync.WaitGroup
	for index, member := range members {
		callContext := optionalContext
		if member.HasRole(config.RoleAgent) {
			callContext = ctx
		}
		group.Go(func() { nodes[index] = fetchReport(callContext, client, member, state.Revision) })
	}
	group.Wait()
	cluster := Summarize(configuration, state, true, nodes, time.Now())
	isOmitted := func(condition readiness.Condition) bool {
		return condition.Kind == readiness.KindCluster || !isAssessed(condition.Shard, condition.Site)
	}
	return cutover.Assessment{
		Conditions:         slices.DeleteFunc(cluster.Conditions, isOmitted),
		AcceptedConditions: slices.DeleteFunc(cluster.AcceptedConditions, isOmitted),
		Servers:            cluster.ListServers(),
	}
}

// ListServers identifies the server of each copy whose agent has reported it.
func (c *Cluster) ListServers() (servers []report.Server) {
	for _, node := range c.Nodes {
		if node.Agent != nil && node.Agent.Cutover.Server.Version != "" {
			servers = append(servers, report.Server{
				Shard: node.Shard, Site: node.Site, AgentVersion: node.Versions.Binary,
				Server: node.Agent.Cutover.Server,
			})
		}
	}
	return servers
}
