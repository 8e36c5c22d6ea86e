package reconcile

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

const historyEndpoint rpc.Endpoint[rpc.Empty, [][]byte] = "/schema/history"

// FetchHistory returns the primary's captured statements, oldest first.
func FetchHistory(ctx context.Context, environment *host.Environment) ([][]byte, error) {
	return agent.CallPrimary(ctx, environment, historyEndpoint, rpc.Empty{})
}

// ReplayHistory runs those statements of the primary's history that the node's copy lacks. A copy calls it
// when it skips part of the log. The statements that the log still delivers are then no-ops.
// It also marks the copy's statements that history lacks, such as those of a former primary that a promotion lost.
func ReplayHistory(ctx context.Context, environment *host.Environment, history [][]byte) error {
	return agent.WithConnection(ctx, environment, func(connection *pgx.Conn) error {
		if err := ddl.MarkDiscarded(ctx, connection, history); err != nil {
			return err
		}
		for _, payload := range history {
			if err := ddl.ReplayMissed(ctx, connection.PgConn(), payload); err != nil {
				return err
			}
		}
		return nil
	})
}
