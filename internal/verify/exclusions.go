package verify

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

// checkExclusions runs on each connection of markerPool. An agent whose schema.exclude is not that of the installation
// therefore emits no checkpoint and gives no evidence, so one list describes the scope of every verdict.
func (s *Service) checkExclusions(ctx context.Context, connection *pgx.Conn) error {
	findings, err := preflight.FindChangedExclusions(ctx, connection, s.env.Config.Schema.Exclude)
	if err != nil || len(findings) == 0 {
		return err
	}
	return rpc.Errorf(rpc.CodeRefused, "%s %s; restore the list and restart node %s",
		findings[0].Object, findings[0].Problem, s.env.Node.Name)
}
