package bottleneck

import (
	"fmt"

	"lagproof.dev/lagproof/internal/platform/stage"
)

// Cause is what limits a stage.
type Cause string

// Causes.
const (
	CauseLock       Cause = "lock"
	CauseLink       Cause = "link"
	CauseDisk       Cause = "disk"
	CauseProcessors Cause = "processors"
	CausePacing     Cause = "pacing"
	CausePause      Cause = "pause"
	CauseStandby    Cause = "standby"
	// CauseDatabase is any other delay in PostgreSQL or on the way to it.
	CauseDatabase Cause = "database"
	// CauseTransactions is the wait for transactions that were open on the primary at the start of a copy.
	CauseTransactions Cause = "transactions"
	CauseError        Cause = "error"
)

// concurrencyKeys has the configuration key for the number of backends of a stage.
var concurrencyKeys = map[stage.Name]string{
	stage.Transfer: "copy.workers", stage.Load: "copy.workers", stage.IndexBuild: "schema.index_workers",
	stage.Apply: "apply.connections", stage.Scrub: "scrub.workers",
}

// throttleFlags has the flag of lagproof throttle for each stage that has a rate limit.
var throttleFlags = map[stage.Name]string{
	stage.Transfer: "--copy", stage.Load: "--copy", stage.Scrub: "--scrub", stage.Repair: "--repair",
}

func newPauseBottleneck(name stage.Name) *Bottleneck {
	return &Bottleneck{Stage: name, Cause: CausePause, Description: "is paused", Remedy: "run lagproof resume"}
}

func newLinkBottleneck(name stage.Name, site string) *Bottleneck {
	return &Bottleneck{
		Stage: name, Cause: CauseLink, Description: "waits for the link to " + site,
		Remedy: "check the link's bandwidth, delay and loss, or lower other traffic on it",
	}
}

// newBottleneck names the largest use of the profile of a stage that runs on node. copySite is that of the copy which
// the stage delays. It returns nil if the stage was idle.
func newBottleneck(p profile, node Node, copySite string) *Bottleneck {
	largest, meanCount := p.findLargestUse()
	if largest.activity == stage.WaitDatabase && node.RunQueueLength >= minSaturatedCount {
		// The responses have arrived, and the goroutines wait for a processor to read them.
		largest.activity = stage.Computing
	}
	result := &Bottleneck{Stage: p.stage, WaitEvent: p.waitEvents[largest]}
	server := "PostgreSQL at " + node.Site
	describe := func(cause Cause, description, remedy string) *Bottleneck {
		result.Cause, result.Description, result.Remedy = cause, description, remedy
		if key := concurrencyKeys[p.stage]; key != "" && largest.isBackend && (cause == CauseDisk || cause == CauseProcessors) {
			result.Remedy += ", or raise " + key + " if it has spare capacity"
		}
		return result
	}
	switch activity := largest.activity; {
	// An idle capture that is behind can only be waiting for its backends.
	case meanCount < minBusyCount && p.stage != stage.Capture:
		return nil
	case meanCount < minBusyCount || activity == stage.WaitDatabase:
		return describe(CauseDatabase, "waits for "+server+", whose backends show little work",
			"check the load of that server and of node "+node.Name+", and the round trip between them")
	case activity == stage.WaitPause:
		return newPauseBottleneck(p.stage)
	case activity == stage.Sending || activity == stage.WaitNetwork:
		return newLinkBottleneck(p.stage, copySite)
	case activity == stage.WaitPacing && node.IsPaced:
		return describe(CausePacing, "yields to the application's load on "+server, "wait, or raise pacing.min_rate")
	case activity == stage.WaitPacing:
		return describe(CausePacing, "waits for its rate limit", "raise it with lagproof throttle "+throttleFlags[p.stage])
	case activity == stage.WaitStandby:
		return describe(CauseStandby, "waits for the synchronous standby or the log's mirror at "+node.Site,
			"check that server's disk and link")
	case activity == stage.WaitLock && p.lockHolder != nil:
		result.BlockingPID = p.lockHolder.PID
		return describe(CauseLock, fmt.Sprintf("waits in %s for a lock of %s", server, p.lockHolder.Description),
			"end that transaction")
	case activity == stage.Computing && largest.isBackend:
		return describe(CauseProcessors, "is limited by the processors of "+server, "give that server more processors")
	case activity == stage.Computing:
		return describe(CauseProcessors, "is limited by the processors of node "+node.Name, "give that host more processors")
	case activity == stage.Disk && largest.isBackend:
		return describe(CauseDisk, "waits for the disk of "+server, "give that server a faster disk or more memory")
	case activity == stage.Disk:
		return describe(CauseDisk, "waits for the disk of node "+node.Name, "give its data directory a faster disk")
	}
	return describe(CauseDatabase, fmt.Sprintf("waits in %s for %s", server, result.WaitEvent),
		"look for contention in that server")
}
