package bench

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/harness"
)

const (
	statusInterval  = 500 * time.Millisecond
	maxLineInterval = 3 * time.Second

	activityQuery = `
		SELECT coalesce(string_agg(format('%s %s', session_count, activity), ', ' ORDER BY activity), '') FROM (
			SELECT substr(application_name, 10) || ':' || coalesce(wait_event, 'CPU') AS activity, count(*) AS session_count
			FROM pg_stat_activity
			WHERE starts_with(application_name, 'lagproof ') AND state <> 'idle' AND backend_type <> 'walsender'
			GROUP BY 1) AS grouped`
)

// startTimeline prints the application's throughput, the step of each copy and the wait events of lagproof's
// sessions, whenever a step changes and at least every maxLineInterval.
func (c *liveCopy) startTimeline() (stop func()) {
	connections := map[string]*pgx.Conn{}
	for _, site := range harness.Sites {
		connections[site] = pgtest.Connect(c.b, c.GetDSN(0, site))
	}
	ctx, cancel := context.WithCancel(c.b.Context())
	var group sync.WaitGroup
	group.Go(func() {
		startTime, lineTime, lineCount, lineSteps := time.Now(), time.Now(), c.countChanges(), ""
		for host.Sleep(ctx, statusInterval) == nil {
			copies := c.GetStatus().Shards[0].Copies
			var steps, line strings.Builder
			for _, status := range copies {
				steps.WriteString(status.State + status.CopyProgress.Step)
			}
			if steps.String() == lineSteps && time.Since(lineTime) < maxLineInterval {
				continue
			}
			changeCount := c.countChanges()
			changeRate := (changeCount - lineCount) / time.Since(lineTime).Seconds()
			fmt.Fprintf(&line, "%5.1f s %6.0f changes/s", time.Since(startTime).Seconds(), changeRate)
			lineTime, lineCount, lineSteps = time.Now(), changeCount, steps.String()
			for _, status := range copies {
				var activity string
				assert.NoError(c.b, connections[status.Site].QueryRow(c.b.Context(), activityQuery).Scan(&activity))
				step := status.State
				if progress := status.CopyProgress; progress.Step != "" {
					step = fmt.Sprintf("%s %d MB", progress.Step, progress.CompletedBytes/1e6)
				}
				fmt.Fprintf(&line, " | %s [%s]", step, activity)
			}
			fmt.Println(line.String())
		}
	})
	c.b.Cleanup(group.Wait)
	return func() {
		cancel()
		group.Wait()
	}
}
