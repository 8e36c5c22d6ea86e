package cutover

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/replica/maintenance"
)

// minReportedWarming is the duration from which the warming is reported. The preconditions are then checked again.
const minReportedWarming = time.Second

// warmTarget takes at most half of the time until deadline. A cold cache risks no data, so a failure is only reported.
// It returns whether that took long.
func (o *Operator) warmTarget(ctx context.Context, targetSite string, deadline time.Time) (hasTakenLong bool) {
	timeout := max(time.Until(deadline)/2, minReportedWarming)
	ctx, cancel := context.WithTimeout(ctx, timeout+optionalStepTimeout)
	defer cancel()
	announcement := time.AfterFunc(minReportedWarming, func() {
		o.ReportProgress(fmt.Sprintf("reading the primary's most used pages into the cache of %s", targetSite))
	})
	results := maintenance.WarmEndpoint.CallAll(ctx, o.Client, o.Config.SelectNodes(config.RoleAgent, "", targetSite), timeout)
	hasTakenLong = !announcement.Stop()
	for _, result := range results {
		if result.Err != nil {
			o.ReportProgress(fmt.Sprintf("the cache of %s/%s may be cold: %v", targetSite, result.Node.Shard, result.Err))
		} else if result.Response.IsIncomplete {
			o.ReportProgress(fmt.Sprintf("the cache of %s/%s received only the first %s in half of --timeout",
				targetSite, result.Node.Shard, humanize.IBytes(uint64(result.Response.ByteCount))))
		}
	}
	return hasTakenLong
}
