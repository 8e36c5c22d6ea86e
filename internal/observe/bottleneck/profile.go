package bottleneck

import (
	"slices"

	"lagproof.dev/lagproof/internal/platform/stage"
)

// use is a stage.Activity in lagproof or in PostgreSQL.
type use struct {
	activity  stage.Activity
	isBackend bool
}

// profile divides the time of one stage's goroutines. Their wait for PostgreSQL is replaced by what their backends did,
// as far as those were active.
type profile struct {
	stage      stage.Name
	meanCounts map[use]float64
	// waitEvents has the most frequent event of each use of a backend.
	waitEvents map[use]string
	lockHolder *stage.LockHolder
}

// newProfile selects the goroutines of name for whose stage.Account.Site isSelectedSite is true, or all if it is nil.
func newProfile(report Report, name stage.Name, isSelectedSite func(string) bool) profile {
	result := profile{stage: name, meanCounts: map[use]float64{}, waitEvents: map[use]string{}}
	if holder, isFound := report.LockHolders[name]; isFound {
		result.lockHolder = &holder
	}
	var backends []Usage
	var backendCount float64
	for _, usage := range report.Usage {
		switch {
		case usage.Stage != name:
		case !usage.IsBackend && (isSelectedSite == nil || isSelectedSite(usage.Site)):
			result.meanCounts[use{activity: usage.Activity}] += usage.MeanCount
		// Otherwise the backend waits for the application or for its goroutine.
		case usage.IsBackend && usage.Activity != stage.WaitInput && usage.Activity != stage.Sending:
			backends, backendCount = append(backends, usage), backendCount+usage.MeanCount
		}
	}
	databaseWait := use{activity: stage.WaitDatabase}
	explainedCount := min(result.meanCounts[databaseWait], backendCount)
	result.meanCounts[databaseWait] -= explainedCount
	for _, usage := range slices.Backward(backends) {
		backendUse := use{usage.Activity, true}
		result.meanCounts[backendUse] += explainedCount * usage.MeanCount / backendCount
		result.waitEvents[backendUse] = usage.WaitEvent
	}
	return result
}

// isPassive reports whether other work, of the same node or of the application, explains the time.
func (u use) isPassive() bool {
	return !u.isBackend && slices.Contains([]stage.Activity{stage.WaitInput, stage.WaitOutput, stage.WaitOther}, u.activity)
}

// findLargestUse returns the use with the most time, other than a passive one.
func (p profile) findLargestUse() (largest use, meanCount float64) {
	for candidate, candidateCount := range p.meanCounts {
		if !candidate.isPassive() && candidateCount > meanCount {
			largest, meanCount = candidate, candidateCount
		}
	}
	return largest, meanCount
}

// countBusy returns the mean number of goroutines whose use is not passive.
func (p profile) countBusy() (busyCount float64) {
	for current, meanCount := range p.meanCounts {
		if !current.isPassive() {
			busyCount += meanCount
		}
	}
	return busyCount
}

// Share classifies time in the picture of the pipeline.
type Share string

// Shares.
const (
	ShareComputing Share = "computing"
	// ShareNetwork includes the round trips to PostgreSQL.
	ShareNetwork Share = "network"
	ShareDisk    Share = "disk"
	// ShareBlocked is the wait for a lock, a standby, a rate limit or a pause.
	ShareBlocked Share = "blocked"
	// ShareIdle is the wait for an earlier or a later step.
	ShareIdle Share = "idle"
)

// Step is one stage of a copy's pipeline.
type Step struct {
	Stage stage.Name `json:"stage"`
	// Shares has fractions that sum to 1. One goroutine can saturate a stage, so ShareIdle is 0 once one is busy on average.
	Shares map[Share]float64 `json:"shares"`
}

// newStep counts the wait for another node as idle, unless isLimiting.
func (p profile) newStep(isLimiting bool) Step {
	step := Step{Stage: p.stage, Shares: map[Share]float64{}}
	var busyCount float64
	for current, meanCount := range p.meanCounts {
		share := ShareBlocked
		switch {
		case meanCount == 0 || current.isPassive() || current.activity == stage.WaitNetwork && !isLimiting:
			continue
		case current.activity == stage.Computing:
			share = ShareComputing
		case current.activity == stage.Disk:
			share = ShareDisk
		case slices.Contains([]stage.Activity{stage.Sending, stage.WaitNetwork, stage.WaitDatabase}, current.activity):
			share = ShareNetwork
		}
		step.Shares[share] += meanCount
		busyCount += meanCount
	}
	for share := range step.Shares {
		step.Shares[share] /= max(1, busyCount)
	}
	step.Shares[ShareIdle] = max(0, 1-busyCount)
	return step
}
