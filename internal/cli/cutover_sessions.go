package cli

import (
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// sessionInspectionTimeout bounds one query in each session of a gateway.
const sessionInspectionTimeout = 5 * time.Second

// describeGatewaySessions names the sessions that a cutover would end, and the custom settings that it would move.
func (s *session) describeGatewaySessions(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, sessionInspectionTimeout)
	defer cancel()
	var failures []string
	var statuses []gateway.Status
	gateways := s.config.SelectNodes(config.RoleGateway, "", "")
	for _, result := range gateway.InspectEndpoint.CallAll(ctx, s.client, gateways, rpc.Empty{}) {
		if result.Err != nil {
			failures = append(failures, fmt.Sprintf("the sessions of gateway %s are unknown: %v",
				result.Node.Name, result.Err))
		}
		statuses = append(statuses, result.Response)
	}
	return append(gateway.DescribeSessions(statuses), failures...)
}
