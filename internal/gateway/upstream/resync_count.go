package upstream

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/schema/control"
)

// resyncCounter shares each read of lagproof.resync_count among the sessions that requested it before it started.
type resyncCounter struct {
	mutex  sync.Mutex
	reader control.ResyncCountReader
	// latest and err are the result of the last query, which went to run.
	latest observed[int64]
	err    error
	run    serverRun
}

// ReadResyncCount returns lagproof.resync_count of the connection's server, as of a time after the call.
func (c *Connection) ReadResyncCount(ctx context.Context) (int64, error) {
	counter, requestedAt := &c.source.resyncs, time.Now()
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if counter.run != c.run || !counter.latest.startedAt.After(requestedAt) {
		counter.run, counter.latest.startedAt = c.run, time.Now()
		// Other sessions share the result, so the end of this one must not fail it.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), monitorTimeout)
		defer cancel()
		readCount := func(ctx context.Context, connection *pgx.Conn) (err error) {
			counter.latest.value, err = counter.reader.ReadCount(ctx, connection)
			return err
		}
		counter.err = c.source.readConnection.runQueries(ctx, c.source, c.run, readCount)
	}
	return counter.latest.value, counter.err
}
