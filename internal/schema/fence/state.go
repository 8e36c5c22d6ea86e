package fence

import (
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/topology"
)

// Mode says which sessions may write.
type Mode string

// Modes.
const (
	// ModeOpen accepts sessions stamped with State.Epoch, and lagproof's own.
	ModeOpen Mode = "open"
	// ModeClosed accepts no session, so the final marker is the last change.
	ModeClosed Mode = "closed"
	// ModeReplica accepts only lagproof's own sessions.
	ModeReplica Mode = "replica"
	// ModeRecovering is a primary that lacks logged transactions. It accepts only lagproof's own sessions.
	// The log store enters and leaves it, from and to ModeOpen, with phases of its own.
	ModeRecovering Mode = "held"
)

// Phase is a copy's progress in a cutover attempt.
type Phase string

// Phases. A source passes through closed and voted, and a target through ready.
const (
	PhaseClosed    Phase = "closed"
	PhaseVoted     Phase = "voted"
	PhaseReady     Phase = "ready"
	PhaseCommitted Phase = "committed"
	PhaseAborted   Phase = "aborted"
	// PhaseSuperseded marks a former primary that returned without the vote that ended its epoch.
	PhaseSuperseded Phase = "superseded"
	// PhaseForced marks an attempt that the operator aborted in SQL. It overrides the coordinator's decision on that
	// attempt only.
	PhaseForced Phase = "forced"
)

// LogEnd identifies the final marker of an attempt.
type LogEnd struct {
	Position   change.Position `json:"position"`
	Generation uint64          `json:"generation"`
}

// State is the row of lagproof.fence. Each transition returns the next state and whether the
// request is accepted; a refused or repeated request returns the state unchanged.
type State struct {
	Mode Mode `json:"mode"`
	// Epoch is the latest epoch that the copy has seen as source or target of a cutover.
	Epoch   uint64 `json:"epoch"`
	Attempt uint64 `json:"attempt"`
	Phase   Phase  `json:"phase"`
	// LogEnd is set from PhaseReady or PhaseVoted on.
	LogEnd LogEnd `json:"log_end"`
}

// String describes the state for error messages.
func (s State) String() string {
	return fmt.Sprintf("mode %s, epoch %d, attempt %d, phase %q", s.Mode, s.Epoch, s.Attempt, s.Phase)
}

// Close stops all writes on the source of attempt, which began in epoch.
func (s State) Close(attempt, epoch uint64) (State, bool) {
	if s.Mode == ModeOpen && s.Epoch == epoch && s.Attempt < attempt {
		return State{Mode: ModeClosed, Epoch: epoch, Attempt: attempt, Phase: PhaseClosed}, true
	}
	return s, s.Mode == ModeClosed && s.Attempt == attempt
}

// MarkReady records that the target of attempt, which began in epoch, durably holds the log through logEnd.
func (s State) MarkReady(attempt, epoch uint64, logEnd LogEnd) (State, bool) {
	next := State{Mode: ModeReplica, Epoch: epoch, Attempt: attempt, Phase: PhaseReady, LogEnd: logEnd}
	if s.Mode == ModeReplica && s.Attempt < attempt {
		return next, true
	}
	return s, s == next
}

// Vote binds a closed source to the coordinator's decision on attempt.
func (s State) Vote(attempt uint64, logEnd LogEnd) (State, bool) {
	next := State{Mode: ModeClosed, Epoch: s.Epoch, Attempt: attempt, Phase: PhaseVoted, LogEnd: logEnd}
	if s.Phase == PhaseClosed && s.Attempt == attempt {
		return next, true
	}
	return s, s == next
}

// Expire reopens a source that has not voted. It needs no coordinator: the source then refuses to
// vote, so attempt cannot commit.
func (s State) Expire(attempt uint64) (State, bool) {
	if s.Phase == PhaseClosed && s.Attempt == attempt {
		return s.reopen(attempt), true
	}
	return s, false
}

// Resolve applies the decisions in known to the copy at site. known may be arbitrarily stale.
func (s State) Resolve(known topology.State, site string) (State, bool) {
	isEpochOver := known.Epoch > s.Epoch
	switch {
	case s.Phase == PhaseForced && known.Epoch == s.Epoch+1 && isCommitted(known, s):
		return s, false
	case s.Mode == ModeReplica:
		start, _ := known.FindEpochStart(known.Epoch)
		if s.Phase == PhaseReady && start.Attempt == s.Attempt && start.Site == site {
			return s.commit(ModeOpen), true
		}
	case isEpochOver && s.Phase == PhaseVoted && isCommitted(known, s):
		return s.commit(ModeReplica), true
	case isEpochOver:
		return State{Mode: ModeReplica, Epoch: known.Epoch, Attempt: s.Attempt, Phase: PhaseSuperseded}, true
	case s.Mode == ModeRecovering:
		return s, false
	case known.Epoch == s.Epoch && known.Cutover.Phase == topology.CutoverAborted && known.Cutover.Attempt > s.Attempt:
		// Recording an attempt that never closed this fence makes its delayed close a no-op.
		return s.reopen(known.Cutover.Attempt), true
	case s.Mode == ModeClosed && known.IsDecided(s.Attempt):
		return s.reopen(s.Attempt), true
	}
	return s, false
}

func isCommitted(known topology.State, voter State) bool {
	start, _ := known.FindEpochStart(voter.Epoch + 1)
	return start.Attempt == voter.Attempt
}

func (s State) commit(mode Mode) State {
	return State{Mode: mode, Epoch: s.Epoch + 1, Attempt: s.Attempt, Phase: PhaseCommitted, LogEnd: s.LogEnd}
}

func (s State) reopen(attempt uint64) State {
	return State{Mode: ModeOpen, Epoch: s.Epoch, Attempt: attempt, Phase: PhaseAborted}
}
