// Package coordinator stores topology.State and immutable records in embedded etcd.
//
// A Member runs etcd and serves it over rpc; etcd itself listens only for its peers, with mutual
// TLS. A Client implements topology.Store on any member that has a quorum. A Watcher is the Client
// of a node: it streams the state from every member, so that a decision arrives by the fastest
// path, and caches it on disk, so that the node starts without a quorum.
package coordinator

import (
	"slices"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	readEndpoint         rpc.Endpoint[rpc.Empty, topology.State]      = "/coordinator/read"
	swapEndpoint         rpc.Endpoint[swapRequest, swapResponse]      = "/coordinator/swap"
	createRecordEndpoint rpc.Endpoint[topology.Record, bool]          = "/coordinator/create-record"
	listRecordsEndpoint  rpc.Endpoint[listRequest, []topology.Record] = "/coordinator/list-records"
	// joinEndpoint takes a node name and returns etcd's initial-cluster value for it.
	joinEndpoint rpc.Endpoint[string, string] = "/coordinator/join"
	// watchEndpoint takes the caller's known state and streams later ones.
	watchEndpoint rpc.StreamEndpoint[topology.State] = "/coordinator/watch"

	// ConfiguredSitesEndpoint, on every node, returns the sites of the configuration that it loaded.
	ConfiguredSitesEndpoint rpc.Endpoint[rpc.Empty, []string] = "/coordinator/configured-sites"
	// StatusEndpoint returns Member.GetStatus.
	StatusEndpoint rpc.Endpoint[rpc.Empty, Status] = "/coordinator/status"
)

// swapRequest stores State if the stored revision is State.Revision-1. Token identifies a repeated request.
type swapRequest struct {
	State topology.State `json:"State"`
	Token string         `json:"Token"`
}

// swapResponse carries the stored state, whether or not it was swapped.
type swapResponse struct {
	IsSwapped bool           `json:"IsSwapped"`
	State     topology.State `json:"State"`
}

type listRequest struct {
	Prefix   string `json:"Prefix"`
	AfterKey string `json:"AfterKey"`
	Limit    int    `json:"Limit"`
}

// SelectMembers returns the nodes that are etcd members while sites take part: their coordinator
// nodes, in configuration order. The last of an even number above two is a spare, because it would
// enlarge the quorum without tolerating another failure.
func SelectMembers(configuration *config.Config, sites []string) []config.Node {
	members := slices.DeleteFunc(configuration.SelectNodes(
		config.RoleCoordinator, "", "",
	), func(node config.Node) bool {
		return !slices.Contains(sites, node.Site)
	})
	if len(members) > 2 && len(members)%2 == 0 {
		return members[:len(members)-1]
	}
	return members
}

// ListMemberSites returns the sites whose coordinator nodes serve state. A promotion leaves the coordinator at the lost
// site if no other has a node for it, as when only that site's database was lost.
func ListMemberSites(configuration *config.Config, state topology.State) []string {
	if len(SelectMembers(configuration, state.Sites)) == 0 {
		return state.LostSites
	}
	return state.Sites
}

// SelectStateMembers is SelectMembers for ListMemberSites.
func SelectStateMembers(configuration *config.Config, state topology.State) []config.Node {
	return SelectMembers(configuration, ListMemberSites(configuration, state))
}

func isMember(configuration *config.Config, state topology.State, nodeName string) bool {
	return slices.ContainsFunc(SelectStateMembers(configuration, state), func(node config.Node) bool {
		return node.Name == nodeName
	})
}
