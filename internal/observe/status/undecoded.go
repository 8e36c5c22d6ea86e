package status

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
)

// writeUndecodedDelays states how far each replica site is behind with the data that no position covers.
func (c *Cluster) writeUndecodedDelays(output io.Writer) {
	delays, backlogCounts := map[string]time.Duration{}, map[string]int{}
	isCopying := map[string]bool{}
	for _, node := range c.Nodes {
		if node.Agent == nil || !node.Agent.Cutover.Undecoded.IsReplica {
			continue
		}
		for _, collection := range node.Agent.Cutover.Undecoded.Collections {
			if !collection.IsAcceptedAsEmpty {
				delays[node.Site] = max(delays[node.Site], collection.Delay)
				backlogCounts[node.Site] += collection.BacklogCount
				isCopying[node.Site] = isCopying[node.Site] || !collection.IsFollowed
			}
		}
	}
	var parts []string
	for _, site := range slices.Sorted(maps.Keys(delays)) {
		if isCopying[site] {
			parts = append(parts, fmt.Sprintf("%s is copying (%s left)", site, english.Plural(backlogCounts[site], "item", "")))
		} else {
			parts = append(parts, fmt.Sprintf("%s is %s behind", site, delays[site].Round(100*time.Millisecond)))
		}
	}
	if len(parts) > 0 {
		fmt.Fprintf(output, "Large objects and unlogged tables: %s\n", strings.Join(parts, ", "))
	}
}
