package status

import (
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/readiness"
)

// Membership names what a node's configuration makes it include in a cutover.
type Membership struct {
	Shards   []string `json:"shards"`
	Gateways []string `json:"gateways"`
}

// NewMembership returns the membership of configuration.
func NewMembership(configuration *config.Config) (membership Membership) {
	for _, shard := range configuration.Shards {
		membership.Shards = append(membership.Shards, shard.Name)
	}
	slices.Sort(membership.Shards)
	for _, gateway := range configuration.SelectNodes(config.RoleGateway, "", "") {
		membership.Gateways = append(membership.Gateways, gateway.Name)
	}
	return membership
}

// checkMembership blocks a cutover that would leave out a shard or a gateway. Its conditions are of
// readiness.KindCopy, so that AssessCopies also compares the driver's configuration with the agents'.
func (s *summarizer) checkMembership(nodes []Node) {
	if err := s.state.CheckConfiguration(s.config); err != nil {
		s.addBlockers(readiness.KindCluster, "", "", err.Error())
	}
	expectedShards := NewMembership(s.config).Shards
	for _, node := range nodes {
		if len(node.Membership.Shards) == 0 {
			continue
		}
		if !slices.Equal(node.Membership.Shards, expectedShards) {
			s.addBlockers(readiness.KindCopy, node.Shard, node.Site, fmt.Sprintf(
				"node %s runs with a configuration of the shards %v; expected %v; restart each node with the same file",
				node.Name, node.Membership.Shards, expectedShards))
		}
		for _, gateway := range s.config.SelectNodes(config.RoleGateway, "", "") {
			if node.Coordinator != nil && slices.Contains(s.state.Sites, gateway.Site) &&
				!slices.Contains(node.Membership.Gateways, gateway.Name) {
				s.addBlockers(readiness.KindCopy, node.Shard, node.Site, fmt.Sprintf(
					"node %s runs with a configuration that lacks gateway %s; restart it", node.Name, gateway.Name))
			}
		}
	}
}
