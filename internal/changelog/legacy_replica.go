package changelog

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
)

// legacyStatusEndpoint is status.NodeEndpoint, as an agent of release 084bbd8 serves it.
const legacyStatusEndpoint rpc.Endpoint[rpc.Empty, legacyStatus] = "/status"

type legacyStatus struct {
	Agent struct {
		Replica struct {
			// State is empty until the agent has read its database.
			State           control.State   `json:"state"`
			AppliedPosition change.Position `json:"applied_position"`
			Epoch           uint64          `json:"epoch"`
		} `json:"replica"`
	} `json:"agent"`
}

// isLegacyReplicaWithin reports whether the copy of an agent without describeRetainedEndpoint is a replica that has
// applied nothing beyond epoch and end. Such an agent cannot identify a later transaction.
func (s *Service) isLegacyReplicaWithin(ctx context.Context, agent config.Node, epoch uint64, end change.Position) bool {
	status, err := legacyStatusEndpoint.Call(ctx, s.env.Client, agent, rpc.Empty{})
	replica := status.Agent.Replica
	return err == nil && replica.State != "" && replica.State != control.StatePrimary &&
		replica.Epoch <= epoch && replica.AppliedPosition <= end
}
