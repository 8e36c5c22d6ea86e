package status

import (
	"fmt"

	"lagproof.dev/lagproof/internal/readiness"
)

// checkUnfencedTables names each table whose fence is pending. It is only a warning if canDrain, because a cutover then
// creates the fence while the gateways hold the long transactions, and aborts if it cannot.
func (s *summarizer) checkUnfencedTables(node Node, canDrain bool) {
	for _, table := range node.Agent.Schema.UnfencedTables {
		message := fmt.Sprintf("table %s has no fence yet, because long transactions or a vacuum hold it; ", table)
		if canDrain {
			s.warnings.add(node.Shard, node.Site, message+"a cutover or its rehearsal creates the fence")
		} else {
			s.addBlockers(readiness.KindSchema, node.Shard, node.Site,
				message+"pause them for a few seconds, or run the transactions through a gateway on their own sessions")
		}
	}
}
