// Package protocol is the deterministic state machine of the cutover driver. It performs no I/O:
// the caller executes each Command and reports exactly one result for it.
//
// Together with the transitions of fence.State and topology.State it makes every decision of a
// cutover. The tests of this package explore all interleavings of the three.
package protocol

// Action is what a Command does.
type Action string

// Actions. Close, match, ready and vote address one shard; the others the whole cluster.
const (
	// ActionPrepare creates the replication slots and connections that the switch needs.
	ActionPrepare Action = "prepare"
	// ActionHold makes the gateways hold new transactions and finish the open ones.
	ActionHold Action = "hold"
	// ActionClose closes the source's fence and emits the final marker.
	ActionClose Action = "close"
	// ActionMatch waits until every copy matches at the final marker, or every survivor at the final position.
	ActionMatch Action = "match"
	// ActionReady makes the target durably hold the final marker and the sequence values.
	ActionReady Action = "ready"
	// ActionVote binds the source to the coordinator's decision.
	ActionVote Action = "vote"
	// ActionCommit and ActionAbort propose the decision. The first to reach the coordinator wins.
	ActionCommit Action = "commit"
	ActionAbort  Action = "abort"
)

// Command is one action of the driver. One that reports a failure may still take effect, at any later time.
type Command struct {
	Action     Action
	ShardIndex int
}

// Stage is a set of concurrent commands that must all succeed before the next stage begins.
type Stage string

// Stages, in order. A failure in any of them leads to StageAbort.
const (
	StagePrepare Stage = "prepare"
	StageHold    Stage = "hold"
	// StageVerify runs close, then match and ready, independently for each shard.
	StageVerify Stage = "verify"
	StageVote   Stage = "vote"
	// A promotion has StageCatchUp, which runs match, and StageReady in place of hold, verify and vote.
	StageCatchUp Stage = "catch_up"
	StageReady   Stage = "ready"
	StageCommit  Stage = "commit"
	StageAbort   Stage = "abort"
	StageDone    Stage = "done"
)

// Machine is the state of one attempt. It is comparable and is never stored: any node aborts an
// attempt whose driver has stopped.
type Machine struct {
	Stage      Stage
	ShardCount int
	// IsPromotion, which the caller sets after Start, leaves out every command to the source and the gateways.
	IsPromotion bool
	// PendingCount is the number of commands of Stage that have no result yet.
	PendingCount int
}

// Start returns the machine of an attempt that the coordinator has recorded as preparing.
func Start(shardCount int) (Machine, []Command) {
	return Machine{ShardCount: shardCount}.enterStage(StagePrepare, ActionPrepare, 1)
}

// HandleResult returns the next state and the commands to execute.
func (m Machine) HandleResult(command Command, isSuccess bool) (Machine, []Command) {
	switch {
	case command.Action == ActionAbort, command.Action == ActionCommit && isSuccess:
		return Machine{Stage: StageDone}, nil
	case m.Stage == StageAbort, m.Stage == StageDone:
		return m, nil
	case !isSuccess:
		return m.enterStage(StageAbort, ActionAbort, 1)
	case command.Action == ActionClose:
		m.PendingCount++
		return m, []Command{{ActionMatch, command.ShardIndex}, {ActionReady, command.ShardIndex}}
	case m.PendingCount > 1:
		m.PendingCount--
		return m, nil
	case m.Stage == StagePrepare && m.IsPromotion:
		return m.enterStage(StageCatchUp, ActionMatch, m.ShardCount)
	case m.Stage == StageCatchUp:
		return m.enterStage(StageReady, ActionReady, m.ShardCount)
	case m.Stage == StagePrepare:
		return m.enterStage(StageHold, ActionHold, 1)
	case m.Stage == StageHold:
		return m.enterStage(StageVerify, ActionClose, m.ShardCount)
	case m.Stage == StageVerify:
		return m.enterStage(StageVote, ActionVote, m.ShardCount)
	default:
		return m.enterStage(StageCommit, ActionCommit, 1)
	}
}

func (m Machine) enterStage(stage Stage, action Action, commandCount int) (Machine, []Command) {
	commands := make([]Command, commandCount)
	for index := range commands {
		commands[index] = Command{Action: action, ShardIndex: index}
	}
	m.Stage, m.PendingCount = stage, commandCount
	return m, commands
}
