package upstream

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/coalesce"
	"lagproof.dev/lagproof/internal/schema/control"
)

// resyncCounter reads lagproof.resync_count.
type resyncCounter struct {
	reads  coalesce.Query[resyncCount]
	reader control.ResyncCountReader
}

type resyncCount struct {
	run   serverRun
	value int64
}

// ReadResyncCount returns lagproof.resync_count of the connection's server, as of a time after the call.
func (c *Connection) ReadResyncCount(ctx context.Context) (int64, error) {
	counter := &c.source.resyncs
	for {
		count, err := counter.reads.Run(ctx, func(ctx context.Context) (resyncCount, error) {
			count := resyncCount{run: c.run}
			err := c.source.readConnection.runQueries(ctx, c.source, c.run, func(ctx context.Context, connection *pgx.Conn) (err error) {
				count.value, err = counter.reader.ReadCount(ctx, connection)
				return err
			})
			return count, err
		})
		// After a failover, the shared query may have gone to another server.
		if count.run == c.run || ctx.Err() != nil {
			return count.value, cmp.Or(err, ctx.Err())
		}
	}
}
