package upstream

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// relevanceCheckInterval is how often WaitForDisconnection checks that its result still matters.
const relevanceCheckInterval = time.Second

// WaitForDisconnection keeps an idle connection to the monitored server, and returns true as soon as the server ends it.
// It returns false once isRelevant does, and if lagproof's role is a superuser, which can terminate the clients' own
// connections.
func (c *Copy) WaitForDisconnection(ctx context.Context, isRelevant func() bool) bool {
	var run serverRun
	var isSuperuser bool
	if !isRelevant() || c.useMonitor(ctx, func(_ context.Context, current *monitor) error {
		run, isSuperuser = current.run, current.connection.PgConn().ParameterStatus("is_superuser") == "on"
		// This is no check of the server.
		return c.GetLastError()
	}) != nil || isSuperuser {
		return false
	}
	connection, err := pgx.ConnectConfig(ctx, run.host.config)
	if err != nil {
		return false
	}
	defer postgres.Close(connection)
	for ctx.Err() == nil && isRelevant() && *c.monitoredRun.Load() == run {
		waitContext, cancel := context.WithTimeout(ctx, relevanceCheckInterval)
		_ = connection.PgConn().WaitForNotification(waitContext)
		cancel()
		if connection.IsClosed() {
			return true
		}
	}
	return false
}
