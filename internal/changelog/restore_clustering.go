package changelog

import (
	"context"

	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
)

// readReceivedClustering returns the clustered indexes of the replicas that answer.
func (s *Service) readReceivedClustering(ctx context.Context) (received []schema.ReceivedClustering) {
	ctx, cancel := context.WithTimeout(ctx, SurvivorTimeout)
	defer cancel()
	for _, answer := range schema.ReceivedClusteringEndpoint.CallAll(ctx, s.env.Client, s.listReplicaAgents(), rpc.Empty{}) {
		if answer.Err == nil {
			received = append(received, answer.Response)
		}
	}
	return received
}
