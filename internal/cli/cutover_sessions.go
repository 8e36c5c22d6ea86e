package cli

import (
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/gateway"
)

// sessionInspectionTimeout bounds two queries in each session of a gateway, and its trial of their settings.
const sessionInspectionTimeout = 8 * time.Second

// describeGatewaySessions names the sessions that a cutover would end, and the custom settings that it would move.
func (s *session) describeGatewaySessions(ctx context.Context, targetSite string) []string {
	ctx, cancel := context.WithTimeout(ctx, sessionInspectionTimeout)
	defer cancel()
	var failures []string
	var statuses []gateway.Status
	gateways := s.config.SelectNodes(config.RoleGateway, "", "")
	for _, result := range gateway.InspectEndpoint.CallAll(ctx, s.client, gateways, gateway.InspectRequest{TargetSite: targetSite}) {
		if result.Err != nil {
			failures = append(failures, fmt.Sprintf("the sessions of gateway %s are unknown: %v",
				result.Node.Name, result.Err))
		}
		statuses = append(statuses, result.Response)
	}
	return append(gateway.DescribeSessions(statuses), failures...)
}
