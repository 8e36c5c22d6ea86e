package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

func (i *instance) listVoters() []string {
	var names []string
	for _, member := range i.server.Cluster().Members() {
		if !member.IsLearner {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

func (i *instance) isVoter() bool {
	member := i.server.Cluster().Member(i.server.MemberID())
	return member != nil && !member.IsLearner
}

// replaceWithLearner gives nodeName a new identity as a learner, and returns its initial-cluster value.
func (m *Member) replaceWithLearner(
	ctx context.Context, running *instance, nodeName string,
) (initialCluster string, err error) {
	// The caller's etcd is stopped, so this read proves that the other members form a quorum.
	state, err := running.readState(ctx)
	if err != nil {
		return "", err
	}
	if !isMember(m.environment.Config, state, nodeName) {
		return "", rpc.Errorf(rpc.CodeRefused, "node %s is not a coordinator member for sites %v",
			nodeName, state.Sites)
	}
	server := running.server
	for _, member := range server.Cluster().Members() {
		if member.Name != nodeName {
			continue
		}
		if _, err := server.RemoveMember(ctx, uint64(member.ID)); err != nil {
			return "", fmt.Errorf("remove the previous etcd member of node %s: %w", nodeName, err)
		}
	}
	node, _ := m.environment.Config.FindNode(nodeName)
	// etcd would derive the ID from the clock, which can repeat the ID of a removed member.
	members, err := server.AddMember(ctx, membership.Member{
		ID:             types.ID(rand.Int64()),
		Attributes:     membership.Attributes{Name: nodeName},
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{getPeerURL(node).String()}, IsLearner: true},
	})
	if err != nil {
		return "", fmt.Errorf("add node %s as an etcd learner: %w", nodeName, err)
	}
	entries := make([]string, len(members))
	for index, member := range members {
		entries[index] = member.Name + "=" + member.PeerURLs[0]
	}
	return strings.Join(entries, ","), nil
}

// reconcileMembership, on the leader, promotes learners that have caught up and removes members
// that are no longer selected. It keeps those for as long as the quorum depends on them.
func (m *Member) reconcileMembership(ctx context.Context, running *instance) error {
	state, _ := m.state.Get()
	if !running.isLeader() || state.latest.Revision == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	isSelected := func(name string) bool { return isMember(m.environment.Config, state.latest, name) }
	server := running.server
	for _, member := range server.Cluster().Members() {
		var err error
		node, _ := m.environment.Config.FindNode(member.Name)
		switch {
		// Any other member that moves restarts, and then joins as a learner with its new address.
		case node.Name == m.environment.Node.Name && !slices.Equal(member.PeerURLs, []string{getPeerURL(node).String()}):
			member.PeerURLs = []string{getPeerURL(node).String()}
			_, err = server.UpdateMember(ctx, *member)
		case isSelected(member.Name) && member.IsLearner:
			_, err = server.PromoteMember(ctx, uint64(member.ID))
		case !isSelected(member.Name) && m.canRemoveMember(ctx, state.latest, running.listVoters(), member.Name):
			_, err = server.RemoveMember(ctx, uint64(member.ID))
		}
		if err != nil && !errors.Is(err, etcderrors.ErrLearnerNotReady) {
			return fmt.Errorf("etcd member %s: %w", member.Name, err)
		}
	}
	return nil
}

// canRemoveMember reports whether a majority of the voters other than removedName is running. A running member also
// stays until every selected one is a voter, because the quorum would otherwise tolerate one failure less meanwhile.
func (m *Member) canRemoveMember(
	ctx context.Context, state topology.State, voterNames []string, removedName string,
) bool {
	isReplacementPending := slices.ContainsFunc(SelectStateMembers(
		m.environment.Config, state,
	), func(node config.Node) bool {
		return !slices.Contains(voterNames, node.Name)
	})
	voters := slices.DeleteFunc(slices.Clone(m.environment.Config.Nodes), func(node config.Node) bool {
		return !slices.Contains(voterNames, node.Name)
	})
	var otherCount, runningCount int
	for _, result := range m.collectStatuses(ctx, voters) {
		if result.Node.Name != removedName {
			otherCount++
			countIf(&runningCount, result.Response.HasLeader)
		} else if result.Response.HasLeader && isReplacementPending {
			return false
		}
	}
	return runningCount > otherCount/2
}

// acquireLeadership moves the leader to this member, where a write then costs one round trip instead of two.
func (i *instance) acquireLeadership(ctx context.Context) error {
	server := i.server
	if i.isLeader() {
		return nil
	}
	return server.MoveLeader(ctx, uint64(server.Leader()), uint64(server.MemberID()))
}
