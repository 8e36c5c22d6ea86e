package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/observe/estimate"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

var capacityRemedies = map[estimate.Resource]string{
	estimate.ResourceDecoding: "Give the source faster processors.",
	estimate.ResourceLink:     "Get a faster link.",
	estimate.ResourceDisk:     "Give the target and its synchronous standby a faster disk for the WAL.",
	estimate.ResourceApply:    "Give the target more processors, and raise apply.connections.",
}

// addCapacityFindings reports each resource that cannot keep up or barely can, and each limit that a break would exceed.
func (r *checkResult) addCapacityFindings(maxLogSize config.ByteSize) {
	for _, headroom := range r.Capacity.Headrooms {
		finding := preflight.Finding{
			Severity: preflight.SeverityError, Object: describeResource(headroom),
			Problem: "cannot keep up with the application: it " + describeRates(headroom),
			Remedy:  capacityRemedies[headroom.Resource] + " If the sample caught a burst of writes, run check again.",
		}
		if headroom.Ratio > 1 {
			finding.Severity, finding.Problem = preflight.SeverityWarning, "barely keeps up: it "+describeRates(headroom)
		}
		if headroom.Ratio < estimate.MinSafeHeadroom {
			r.addFindings(config.Node{Shard: cmp.Or(headroom.Shard, "all shards"), Site: headroom.Site}, finding)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(r.Capacity.Changes)) {
		sample := r.Capacity.Changes[shard]
		warn := func(object, consequence string, limitBytes, bytesPerSecond, requiredBytes float64) {
			if limitBytes > 0 && limitBytes < requiredBytes {
				r.addFindings(config.Node{Shard: shard, Site: r.PrimarySite}, preflight.Finding{
					Severity: preflight.SeverityWarning, Object: object,
					Problem: fmt.Sprintf("holds %s of the application's writes, after which %s",
						time.Duration(limitBytes/bytesPerSecond)*time.Second, consequence),
					Remedy: "Raise it to " + humanize.IBytes(uint64(requiredBytes)) + " or more.",
				})
			}
		}
		consequence := "an outage of the log stores makes every replica resync"
		if sample.GetSlotDuration() > estimate.BreakDuration {
			consequence = fmt.Sprintf("an open write transaction makes every replica resync, and one has lasted %s",
				time.Duration(sample.LongestTransactionSeconds)*time.Second)
		}
		if sample.ChangesPerSecond > 0 || sample.Failure != "" || sample.GetSlotDuration() > estimate.BreakDuration {
			warn("max_slot_wal_keep_size", consequence, sample.MaxSlotBytes,
				sample.WALBytesPerSecond, sample.WALBytesPerSecond*sample.GetSlotDuration().Seconds())
			warn("log.max_size", "a replica that is cut off or builds its indexes must resync", float64(maxLogSize),
				sample.LogBytesPerSecond, sample.LogBytesPerSecond*r.Capacity.LogSeconds)
		}
	}
}

func describeResource(headroom estimate.Headroom) string {
	if headroom.Resource == estimate.ResourceLink {
		return "the link to " + headroom.Site
	}
	return fmt.Sprintf("%s at %s", headroom.Resource, headroom.Site)
}

func describeRates(headroom estimate.Headroom) string {
	formatRate := func(rate float64) string {
		if headroom.Resource == estimate.ResourceApply {
			return humanize.Comma(int64(math.Ceil(rate))) + " changes/s"
		}
		return humanize.IBytes(uint64(rate)) + "/s"
	}
	return fmt.Sprintf("reaches %s and needs %s", formatRate(headroom.MeasuredRate), formatRate(headroom.RequiredRate))
}

// printCapacity prints the lowest headroom of each resource and site.
func printCapacity(output io.Writer, capacity *estimate.Capacity) {
	var total estimate.ChangeSample
	for _, sample := range capacity.Changes {
		total.ChangesPerSecond += sample.ChangesPerSecond
		total.TransactionsPerSecond += sample.TransactionsPerSecond
		total.LogBytesPerSecond += sample.LogBytesPerSecond
	}
	for _, failure := range capacity.Failures {
		fmt.Fprintf(output, "Not measured:\t%s\n", failure)
	}
	if total.ChangesPerSecond == 0 {
		fmt.Fprintln(output, "Headroom:\tunknown, because no write was sampled; run check under the application's peak load")
		return
	}
	fmt.Fprintf(output, "Writes:\t%s changes/s in %s transactions/s, %s/s of compressed log\n",
		humanize.Comma(int64(math.Ceil(total.ChangesPerSecond))), humanize.Comma(int64(math.Ceil(total.TransactionsPerSecond))),
		humanize.IBytes(uint64(total.LogBytesPerSecond)))
	printedResources := map[string]bool{}
	for _, headroom := range capacity.Headrooms {
		if resource := describeResource(headroom); !printedResources[resource] {
			printedResources[resource] = true
			fmt.Fprintf(output, "Headroom:\t%.1fx: %s %s\n", headroom.Ratio, resource, describeRates(headroom))
		}
	}
	fmt.Fprintf(output, "Sizes:\t%s for max_slot_wal_keep_size and %s for log.max_size, to outlast %s and the longest transaction without a resync\n",
		humanize.IBytes(uint64(capacity.SlotBytes)), humanize.IBytes(uint64(capacity.LogBytes)), estimate.BreakDuration)
	if capacity.KeepsUp {
		fmt.Fprintf(output, "Under load:\tabout %s to a permitted cutover, and %s to catch up after a break of %s\n",
			time.Duration(capacity.CutoverSeconds)*time.Second, time.Duration(capacity.RecoverySeconds)*time.Second,
			estimate.BreakDuration)
	}
}
