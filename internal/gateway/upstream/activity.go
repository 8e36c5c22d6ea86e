package upstream

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// waitEventTimeout bounds the delay that ReadActivity adds to a cancel request.
const waitEventTimeout = time.Second

// Activity is what a backend is known to do.
type Activity struct {
	IsWaitingForStandby bool
	// IsExecuting is set if it has worked on one message for some time, and so would not discard a cancel request.
	IsExecuting bool
}

// ReadActivity returns the zero value if the activity of the connection's backend is unknown.
func (c *Connection) ReadActivity(ctx context.Context) (activity Activity) {
	ctx, cancel := context.WithTimeout(ctx, waitEventTimeout)
	defer cancel()
	if c.source.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, `
			SELECT count(*) FILTER (WHERE wait_event = 'SyncRep') > 0, count(*) FILTER (WHERE state = 'active'
				AND wait_event IS DISTINCT FROM 'ClientRead' AND state_change < clock_timestamp() - interval '20ms') > 0
			FROM pg_stat_get_activity($1)`, c.Key.ProcessID).Scan(&activity.IsWaitingForStandby, &activity.IsExecuting)
	}) != nil {
		return Activity{}
	}
	return activity
}
