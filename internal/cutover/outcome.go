package cutover

import (
	"errors"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/cutover/protocol"
	"lagproof.dev/lagproof/internal/topology"
)

// Outcome is a decided attempt.
type Outcome struct {
	topology.Cutover
	// Epoch and PrimarySite hold after the decision.
	Epoch          uint64                     `json:"epoch"`
	PrimarySite    string                     `json:"primary_site"`
	FinalPositions map[string]change.Position `json:"final_positions,omitempty"`
	// Promotion is the plan of a committed promotion. PromotedShards is its evidence, and is empty if the driver was
	// lost.
	Promotion      *topology.Promotion `json:"promotion,omitempty"`
	PromotedShards []PromotedShard     `json:"promoted_shards,omitempty"`
	// StepMilliseconds maps each action of the pause, and "open", to the time from the start of the
	// pause until the driver saw it finished on every shard. It is empty if the driver was lost.
	StepMilliseconds map[protocol.Action]int64 `json:"step_milliseconds,omitempty"`
	// Timings has the duration of each action and of its parts, across the shards; lagproof cutover --help lists them.
	Timings map[string]Timing `json:"timings,omitempty"`
	// MovedSlots is set by the command, from Operator.WaitForMovedSlots.
	MovedSlots []MovedSlot `json:"moved_slots,omitempty"`
	// SkippedGateways were unreachable, so the fence may have refused writes of their clients.
	SkippedGateways []string `json:"skipped_gateways,omitempty"`
}

// stepOpen is the key in Outcome.StepMilliseconds of the moment when every primary accepted writes again.
const stepOpen protocol.Action = "open"

// errRehearsalComplete is the cause of the abort that takes the place of a rehearsal's commit.
var errRehearsalComplete = finalError{errors.New("the rehearsal is complete")}

// IsCompleteRehearsal reports whether the attempt passed every step before the decision, and was then aborted on request.
func (o Outcome) IsCompleteRehearsal() bool { return o.AbortReason == errRehearsalComplete.Error() }

// GetPause returns the time from the hold until every primary accepted writes, or zero if it is unknown.
func (o Outcome) GetPause() time.Duration {
	return time.Duration(o.StepMilliseconds[stepOpen]) * time.Millisecond
}

// GetClientPause returns the longest time for which a gateway held its clients, or GetPause if that is all that is known.
// GetPause includes the hold of gateways without clients, and the target's first synchronous commit.
func (o Outcome) GetClientPause() time.Duration {
	timing, isMeasured := o.Timings["gateway_pause"]
	if _, hasHooks := o.Timings["pause_hook"]; !isMeasured || hasHooks {
		return o.GetPause()
	}
	return time.Duration(timing.MaxMilliseconds * float64(time.Millisecond))
}

func newOutcome(state topology.State) Outcome {
	outcome := Outcome{Cutover: state.Cutover, Epoch: state.Epoch, PrimarySite: state.PrimarySite}
	if start, _ := state.FindEpochStart(state.Epoch); start.Attempt == state.Cutover.Attempt {
		outcome.FinalPositions, outcome.Promotion = start.FinalPositions, start.Promotion
	}
	return outcome
}
