package status

import (
	"cmp"
	"time"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/verify"
)

// markerGracePeriod is how long after verify.checkpoint_interval the absence of a marker makes the end of the primary's
// history unknown.
const markerGracePeriod = 4 * time.Second

// captureState relates the head of a shard's log to the commits of its primary.
type captureState struct {
	head changelog.Head
	// lag is the time from the commit at head to a later commit that the log lacks, or 0 if none is known.
	lag time.Duration
	// isKnown is false if the primary may have committed for any time after that.
	isKnown bool
}

func (s *summarizer) getCaptureState(shard string) captureState {
	log, primary := s.findLogStatus(shard), cmp.Or(s.getAgent(shard, s.state.PrimarySite).Agent, &AgentReport{})
	state, markers := captureState{head: log.Head}, primary.Verify.Markers
	if !log.CommitTime.IsZero() && !markers.CommittedAfter.IsZero() {
		state.lag = max(0, markers.CommittedAfter.Sub(log.CommitTime))
	}
	// Only the comparison with s.now depends on synchronized clocks.
	maxAge := s.config.Verify.CheckpointInterval + markerGracePeriod
	isRecent := !markers.CommittedAfter.IsZero() && markers.Age < maxAge || s.now.Sub(log.CommitTime) < maxAge
	state.isKnown = isRecent && log.Role == changelog.RoleLeader && !primary.Cutover.IsDatabaseDown
	return state
}

// fillLag sets the lag of a replica, and keeps one that cannot be measured from reading as zero. agent is nil if the
// replica's position comes from verification.
func (s *summarizer) fillLag(replica *Copy, capture captureState, agent *AgentReport, verification verify.CopyStatus) {
	if replica.Position == nil {
		replica.IsLagUnknown = true
		return
	}
	var commitTime time.Time
	if agent != nil {
		commitTime = agent.Replica.CommitTime
	}
	changeCount, isCountKnown := changelog.CountChanges(*replica.Position, capture.head.Position)
	lag, isBeforeHead := time.Duration(0), *replica.Position < capture.head.Position
	isDurationKnown := capture.isKnown
	if commitTime.IsZero() {
		// The agent is late, or has applied nothing since it started.
		lag = verification.Lag
		isDurationKnown = isDurationKnown && (agent == nil || !isBeforeHead || lag > 0)
	} else if isBeforeHead {
		lag = max(0, capture.head.CommitTime.Sub(commitTime))
	}
	replica.LagChanges, replica.LagSeconds = changeCount, (lag + capture.lag).Seconds()
	replica.IsLagUnknown = !isDurationKnown || !isCountKnown || capture.lag > 0
	replica.IsLagSecondsKnown = isDurationKnown
	if replica.IsLagUnknown && !commitTime.IsZero() {
		replica.ExposureSeconds = max(0, s.now.Sub(commitTime).Seconds())
	}
}
