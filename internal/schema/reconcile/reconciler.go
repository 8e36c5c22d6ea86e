// Package reconcile gives a replica the catalog changes that the replay of the log has not made: those that fire no
// event trigger, and the captured statements that were skipped or have failed.
package reconcile

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

// Reconciler serves the endpoints of one agent.
type Reconciler struct {
	environment *host.Environment
	// clusteringPosition is ReceivedClustering.SynchronizedPosition.
	clusteringPosition host.Watched[change.Position]
}

// New registers the endpoints.
func New(environment *host.Environment) *Reconciler {
	r := &Reconciler{environment: environment}
	agent.Handle(environment, clusteredIndexesEndpoint, exportClusteredIndexes)
	agent.Handle(environment, ReceivedClusteringEndpoint, r.loadReceivedClustering)
	agent.Handle(environment, pendingDetachesEndpoint, listPendingDetaches)
	agent.HandleRequest(environment, indexStateEndpoint, loadIndexState)
	agent.Handle(environment, historyEndpoint, func(ctx context.Context, connection *pgx.Conn) ([][]byte, error) {
		return ddl.LoadHistory(ctx, connection)
	})
	return r
}
