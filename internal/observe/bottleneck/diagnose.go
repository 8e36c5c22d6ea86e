package bottleneck

import (
	"slices"
	"strings"

	"lagproof.dev/lagproof/internal/platform/stage"
)

const (
	// minBusyCount is the mean number of goroutines below which a use limits nothing.
	minBusyCount = 0.1
	// minSaturatedCount is the mean number of goroutines from which one use can fill the time of a stage.
	minSaturatedCount = 0.5
	// minSaturatedShare is the fraction of its goroutines from which a pool counts as fully used.
	minSaturatedShare = 0.75
	// steadySpeedTolerance is the distance of Report.ReplaySpeed from 1 within which the lag counts as steady.
	steadySpeedTolerance = 0.15
)

// Work is what a copy must finish before it has a current verdict.
type Work int

// Kinds of work.
const (
	WorkNone Work = iota
	// WorkApply is the lag of a streaming replica, and WorkHash that of a copy's hasher.
	WorkApply
	WorkHash
	// WorkAwaitTransactions, WorkLoad and WorkBuildIndexes are the steps of an initial copy.
	WorkAwaitTransactions
	WorkLoad
	WorkBuildIndexes
	// WorkScrub builds the digest index.
	WorkScrub
	WorkResync
)

// firstStages has the stage to which a pause or an error of each Work is attributed.
var firstStages = map[Work]stage.Name{
	WorkApply: stage.Apply, WorkHash: stage.Hashing, WorkAwaitTransactions: stage.Load, WorkLoad: stage.Load,
	WorkBuildIndexes: stage.IndexBuild, WorkScrub: stage.Scrub, WorkResync: stage.Repair,
}

// Node is the Report of one node, which is empty if the node has not answered.
type Node struct {
	Name, Site string
	// IsPaced is true while the application's load limits the node's reads.
	IsPaced bool
	Report
}

// Evidence is what is known about one copy.
type Evidence struct {
	Work     Work
	IsPaused bool
	// HasError is true if a service of the copy reports an error.
	HasError bool
	// IsReportLate is true if only a slow link keeps Agent from answering.
	IsReportLate bool
	// LagSeconds includes CaptureLagSeconds.
	LagSeconds, CaptureLagSeconds float64
	// RemainingSeconds is the copy's or the scrub's own estimate, or 0.
	RemainingSeconds float64
	// MaxLoaderCount is copy.workers.
	MaxLoaderCount int
	// Agent is the copy's. LogStore is the leader at the primary site.
	Agent, PrimaryAgent, LogStore Node
}

// Trend is the recent change of a lag.
type Trend string

// Trends.
const (
	TrendGrowing Trend = "growing"
	TrendSteady  Trend = "steady"
	TrendFalling Trend = "falling"
)

// Bottleneck is what limits a copy.
type Bottleneck struct {
	Stage stage.Name `json:"stage"`
	Cause Cause      `json:"cause"`
	// Description is a clause that begins with the stage.
	Description string `json:"description"`
	Remedy      string `json:"remedy"`
	// WaitEvent is "TYPE:EVENT" if the stage waits in PostgreSQL.
	WaitEvent   string `json:"wait_event,omitempty"`
	BlockingPID uint32 `json:"blocking_pid,omitempty"`
	// Trend is set for a streaming replica, once it is known.
	Trend Trend `json:"trend,omitempty"`
	// RemainingSeconds is the time to the end of the lag or of the step. It is 0 if that is unknown or never comes.
	RemainingSeconds float64 `json:"remaining_seconds,omitempty"`
}

// Diagnose returns the bottleneck, or nil for WorkNone and without recent measurements.
func Diagnose(evidence Evidence) *Bottleneck {
	result := evidence.findBottleneck()
	if result == nil {
		return nil
	}
	result.Description = strings.ReplaceAll(string(result.Stage), "_", " ") + " " + result.Description
	switch speed := evidence.Agent.ReplaySpeed; {
	case evidence.Work != WorkApply && !evidence.IsPaused && !evidence.HasError:
		result.RemainingSeconds = evidence.RemainingSeconds
	case evidence.Work != WorkApply || speed == nil:
	case *speed < 1-steadySpeedTolerance || evidence.IsPaused:
		result.Trend = TrendGrowing
	case *speed <= 1+steadySpeedTolerance:
		result.Trend = TrendSteady
	default:
		result.Trend, result.RemainingSeconds = TrendFalling, evidence.LagSeconds/(*speed-1)
	}
	return result
}

func (e Evidence) findBottleneck() *Bottleneck {
	firstStage := firstStages[e.Work]
	switch {
	case e.Work == WorkNone:
		return nil
	case e.IsPaused && e.Work != WorkHash:
		return newPauseBottleneck(firstStage)
	case e.Work == WorkApply && e.CaptureLagSeconds >= e.LagSeconds/2:
		return e.diagnoseStage(e.LogStore, stage.Capture)
	case e.IsReportLate:
		return newLinkBottleneck(stage.Transfer, e.Agent.Site)
	case e.HasError:
		// The error can be the timeout of a lock.
		if result := e.diagnoseStage(e.Agent, firstStage); result != nil && result.Cause == CauseLock {
			return result
		}
		return &Bottleneck{
			Stage: firstStage, Cause: CauseError, Description: "is repeated after an error",
			Remedy: "correct the error that the warnings show for it, if that lasts",
		}
	case e.Work == WorkAwaitTransactions:
		return &Bottleneck{
			Stage: firstStage, Cause: CauseTransactions,
			Description: "waits for the transactions that were open on the primary at its start",
			Remedy:      "wait, or end them",
		}
	case e.Work == WorkApply:
		return e.diagnoseApply()
	case e.Work == WorkLoad:
		return e.diagnoseLoad()
	case e.Work == WorkResync:
		return e.diagnoseResync()
	}
	return e.diagnoseStage(e.Agent, firstStage)
}

func (e Evidence) diagnoseStage(node Node, name stage.Name) *Bottleneck {
	if len(node.Usage) == 0 {
		return nil
	}
	return newBottleneck(newProfile(node.Report, name, nil), node, e.Agent.Site)
}

// diagnoseApply follows the applier's input upstream for as long as each step waits for the previous one.
func (e Evidence) diagnoseApply() *Bottleneck {
	// The cause of a short lag fills only the end of the window.
	delayedShare := 1.0
	if e.Work == WorkApply {
		delayedShare = min(1, e.LagSeconds/(usageSnapshotCount*snapshotInterval).Seconds())
	}
	occupiedShare := 1 - newProfile(e.Agent.Report, stage.Apply, nil).meanCounts[use{activity: stage.WaitInput}]
	if occupiedShare > minSaturatedCount*delayedShare {
		return e.diagnoseStage(e.Agent, stage.Apply)
	}
	receiver := e.getReceiverProfile()
	if largest, meanCount := receiver.findLargestUse(); largest.activity != stage.WaitNetwork && meanCount >= minSaturatedCount {
		return newBottleneck(receiver, e.Agent, e.Agent.Site)
	}
	return e.diagnoseSender(e.LogStore)
}

// diagnoseLoad compares the chunks that are being loaded with those in transfer. Both share one window, which fills at
// the slower step.
func (e Evidence) diagnoseLoad() *Bottleneck {
	receiver, loaderCount := e.getReceiverProfile(), newProfile(e.Agent.Report, stage.Load, nil).countBusy()
	// One goroutine receives the log.
	transferCount := receiver.countBusy() - 1
	largest, _ := receiver.findLargestUse()
	switch {
	case loaderCount >= max(minSaturatedCount, min(transferCount, minSaturatedShare*float64(e.MaxLoaderCount))):
		return e.diagnoseStage(e.Agent, stage.Load)
	case transferCount < minSaturatedCount && largest.activity != stage.WaitPacing:
		return e.diagnoseApply()
	case largest.activity != stage.WaitNetwork:
		// The application's load paces the sender, and the operator's limit the receiver.
		e.Agent.IsPaced = false
		return newBottleneck(receiver, e.Agent, e.Agent.Site)
	}
	return e.diagnoseSender(e.PrimaryAgent)
}

// diagnoseSender is for a copy that waits for data from sender. The link explains the waits that the sender does not.
func (e Evidence) diagnoseSender(sender Node) *Bottleneck {
	transfer := e.getSenderProfile(sender)
	if transfer.countBusy() < max(1, e.getReceiverProfile().meanCounts[use{activity: stage.WaitNetwork}]-1)/2 {
		return newLinkBottleneck(stage.Transfer, e.Agent.Site)
	}
	return newBottleneck(transfer, sender, e.Agent.Site)
}

// diagnoseResync looks at the primary's agent, which directs the repair and waits for the replica's writes.
func (e Evidence) diagnoseResync() *Bottleneck {
	director, writer := e.getRepairProfile(), newProfile(e.Agent.Report, stage.Repair, nil)
	largest, meanCount := director.findLargestUse()
	_, writerCount := writer.findLargestUse()
	switch {
	case meanCount < minBusyCount:
		// The rows that differ are not known yet.
		return nil
	case largest.activity == stage.WaitNetwork && writerCount >= minSaturatedCount:
		return newBottleneck(writer, e.Agent, e.Agent.Site)
	}
	return newBottleneck(director, e.PrimaryAgent, e.Agent.Site)
}

func (e Evidence) getReceiverProfile() profile {
	return newProfile(e.Agent.Report, stage.Transfer, func(site string) bool { return site == "" })
}

func (e Evidence) getRepairProfile() profile {
	return newProfile(e.PrimaryAgent.Report, stage.Repair, func(site string) bool { return site == e.Agent.Site })
}

// getSenderProfile returns the transfer to the copy's site, or else that to the other sites, one of which relays it.
func (e Evidence) getSenderProfile(sender Node) profile {
	direct := newProfile(sender.Report, stage.Transfer, func(site string) bool { return site == e.Agent.Site })
	if _, meanCount := direct.findLargestUse(); meanCount >= minBusyCount {
		return direct
	}
	return newProfile(sender.Report, stage.Transfer, func(site string) bool { return site != "" && site != sender.Site })
}

// ListSteps returns the stages through which the data of a replica passes. limit is the result of Diagnose.
func ListSteps(evidence Evidence, limit *Bottleneck) (steps []Step) {
	getProfile := func(name stage.Name) profile { return newProfile(evidence.Agent.Report, name, nil) }
	profiles := []profile{
		newProfile(evidence.LogStore.Report, stage.Capture, nil), evidence.getReceiverProfile(),
		getProfile(stage.Apply), getProfile(stage.Hashing),
	}
	switch evidence.Work {
	case WorkAwaitTransactions, WorkLoad, WorkBuildIndexes, WorkScrub:
		profiles = []profile{
			evidence.getReceiverProfile(), getProfile(stage.Load), getProfile(stage.IndexBuild),
			getProfile(stage.Scrub),
		}
		if limit != nil && limit.Stage == stage.Apply {
			profiles = slices.Insert(profiles, 2, getProfile(stage.Apply))
		}
	case WorkResync:
		profiles = append(profiles, evidence.getRepairProfile())
	}
	for _, current := range profiles {
		steps = append(steps, current.newStep(limit != nil && limit.Stage == current.stage))
	}
	return steps
}
