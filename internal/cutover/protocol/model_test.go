package protocol

import (
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// The model runs the real Machine, fence.State and topology.State in an environment where
//   - a command that was sent executes any number of times, at any later moment, or never;
//   - the driver sees a failure of any pending command, or crashes, at any moment;
//   - any attempt is aborted, and any closed source times out, at any moment, so clocks are irrelevant;
//   - a participant acts on any topology that ever existed, in any order;
//   - a target loses its opening, which it commits asynchronously, until a later commit follows it;
//   - clients write to every open fence, and replicas catch up, at any moment;
//   - the source of a promotion is stopped until the decision. After a commit it returns with its fence open,
//     and its writes reach no other copy.
//
// It assumes that the coordinator is linearizable and that every other fence transaction is atomic
// and durable. A participant keeps no other state, so its crash equals a lost message.

const (
	maxShardCount   = 2
	maxAttemptCount = 3
	maxSiteCount    = 3
)

var siteNames = []string{"a", "b", "c"}

// bounds limits an exploration.
type bounds struct {
	shardCount, siteCount, attemptCount int
	// isPromotion selects the kind of each attempt.
	isPromotion [maxAttemptCount + 1]bool
}

// rules are the functions under test. A planted bug replaces one.
type rules struct {
	handleResult func(Machine, Command, bool) (Machine, []Command)
	closeFence   func(fence.State, uint64, uint64) (fence.State, bool)
	markReady    func(fence.State, uint64, uint64, fence.LogEnd) (fence.State, bool)
	recordVote   func(fence.State, uint64, fence.LogEnd) (fence.State, bool)
	expireClose  func(fence.State, uint64) (fence.State, bool)
	resolveFence func(fence.State, topology.State, string) (fence.State, bool)
	commit       func(*topology.State, uint64, map[string]change.Position) error
	abort        func(*topology.State, uint64, string) error
}

var realRules = rules{
	Machine.HandleResult, fence.State.Close, fence.State.MarkReady, fence.State.Vote, fence.State.Expire,
	fence.State.Resolve,
	(*topology.State).CommitCutover, (*topology.State).AbortCutover,
}

// commandSet is a bit set over allCommands.
type commandSet uint16

var allCommands = []Command{
	{ActionPrepare, 0}, {ActionHold, 0}, {ActionCommit, 0}, {ActionAbort, 0},
	{ActionClose, 0}, {ActionMatch, 0}, {ActionReady, 0}, {ActionVote, 0},
	{ActionClose, 1}, {ActionMatch, 1}, {ActionReady, 1}, {ActionVote, 1},
}

func newCommandSet(commands ...Command) (set commandSet) {
	for _, command := range commands {
		set |= 1 << slices.Index(allCommands, command)
	}
	return set
}

type modelCopy struct {
	fence fence.State
	// isBehind is true if the copy lacks an acknowledged write.
	isBehind bool
	// isOpeningVolatile is true from the opening of a target until the next synchronous commit there.
	isOpeningVolatile bool
}

// setFence commits next, synchronously unless it opens a replica.
func (c *modelCopy) setFence(next fence.State) {
	if next != c.fence {
		c.fence, c.isOpeningVolatile = next, c.fence.Mode == fence.ModeReplica && next.Mode == fence.ModeOpen
	}
}

// world is one comparable state of the model.
type world struct {
	topology *topologyVersion
	copies   [maxShardCount][maxSiteCount]modelCopy
	// sent holds, for each attempt, the commands that may still execute.
	sent [maxAttemptCount + 1]commandSet
	// machine and pending belong to the driver of the latest attempt. Beginning the next attempt
	// adds every command to sent that the previous driver, if it is alive, could still issue.
	machine Machine
	pending commandSet
}

// topologyVersion is a node in the tree of all topology histories. Equal histories share a pointer.
type topologyVersion struct {
	state    topology.State
	previous *topologyVersion
	children map[topology.Cutover]*topologyVersion
}

func (v *topologyVersion) update(modify func(*topology.State) error) (*topologyVersion, bool) {
	state := v.state.Clone()
	if modify(&state) != nil {
		return v, false
	}
	if state.Cutover == v.state.Cutover {
		return v, true
	}
	if v.children[state.Cutover] == nil {
		v.children[state.Cutover] = &topologyVersion{state, v, map[topology.Cutover]*topologyVersion{}}
	}
	return v.children[state.Cutover], true
}

func (v *topologyVersion) findPreparing(attempt uint64) topology.State {
	for !v.state.IsPreparing(attempt) {
		v = v.previous
	}
	return v.state
}

// step describes a transition, for counterexamples.
type step struct {
	kind    string
	attempt uint64
	command Command
	site    string
}

type model struct {
	rules
	bounds
}

func (m model) newWorld() world {
	state := topology.State{
		Phase: topology.PhaseRunning, Epoch: 1, PrimarySite: siteNames[0], Sites: siteNames[:m.siteCount],
	}
	initial := world{topology: &topologyVersion{state: state, children: map[topology.Cutover]*topologyVersion{}}}
	for shardIndex := range m.shardCount {
		for siteIndex := range m.siteCount {
			initial.copies[shardIndex][siteIndex].fence = fence.State{Mode: fence.ModeReplica}
		}
		initial.copies[shardIndex][0].fence = fence.State{Mode: fence.ModeOpen, Epoch: 1}
	}
	return initial
}

func (m model) visitSuccessors(current world, visit func(step, world)) {
	m.visitCoordinatorSteps(current, visit)
	m.visitCommandSteps(current, visit)
	for shardIndex := range m.shardCount {
		for siteIndex := range m.siteCount {
			m.visitCopySteps(current, shardIndex, siteIndex, visit)
		}
	}
}

func (m model) visitCoordinatorSteps(current world, visit func(step, world)) {
	attempt := current.topology.state.Cutover.Attempt
	aborted, _ := m.executeCommand(current, attempt, Command{Action: ActionAbort})
	visit(step{kind: "abort by another node", attempt: attempt}, aborted)
	if int(attempt) == m.attemptCount {
		return
	}
	isPromotion := m.isPromotion[attempt+1]
	for siteIndex, site := range siteNames[:m.siteCount] {
		next := current
		var isBegun bool
		next.topology, isBegun = current.topology.update(func(state *topology.State) error {
			state.Promotion = &topology.Promotion{}
			if m.isFenced(current, siteIndex) {
				state.AddSite(site)
			}
			return state.BeginCutover(topology.Cutover{
				Attempt: attempt + 1, TargetSite: site, IsPromotion: isPromotion,
			})
		})
		if !isBegun {
			continue
		}
		var commands []Command
		next.machine, commands = Start(m.shardCount)
		next.machine.IsPromotion, next.pending = isPromotion, newCommandSet(commands...)
		next.sent[attempt], next.sent[attempt+1] = m.listCommands(attempt), next.pending
		visit(step{kind: "begin", attempt: attempt + 1, site: site}, next)
	}
}

// isFenced is the condition on which a lost site rejoins.
func (m model) isFenced(current world, siteIndex int) bool {
	return !slices.ContainsFunc(current.copies[:m.shardCount], func(copies [maxSiteCount]modelCopy) bool {
		return copies[siteIndex].fence.Mode != fence.ModeReplica
	})
}

// listCommands returns every command that the driver of attempt can issue.
func (m model) listCommands(attempt uint64) commandSet {
	return newCommandSet(slices.DeleteFunc(slices.Clone(allCommands[:4+4*m.shardCount]), func(command Command) bool {
		return m.isPromotion[attempt] && (command.Action == ActionClose || command.Action == ActionVote)
	})...)
}

// isLostPrimary reports whether a promotion has replaced site, in an epoch from firstEpoch on.
func isLostPrimary(decided topology.State, site string, firstEpoch uint64) bool {
	return slices.ContainsFunc(decided.EpochStarts, func(start topology.EpochStart) bool {
		return start.Promotion != nil && start.PreviousSite == site && start.Epoch > firstEpoch
	})
}

// visitCommandSteps needs no step for a crash of the driver: that is a path on which it takes no further step.
func (m model) visitCommandSteps(current world, visit func(step, world)) {
	latestAttempt := current.topology.state.Cutover.Attempt
	for attempt := uint64(1); attempt <= latestAttempt; attempt++ {
		for index, command := range allCommands {
			if current.sent[attempt]&(1<<index) == 0 {
				continue
			}
			executed, isSuccess := m.executeCommand(current, attempt, command)
			visit(step{kind: "execute without reply", attempt: attempt, command: command}, executed)
			if attempt == latestAttempt && current.pending&(1<<index) != 0 {
				visit(step{kind: "execute and reply", attempt: attempt, command: command},
					m.reportResult(executed, command, isSuccess))
				visit(step{kind: "time out", attempt: attempt, command: command},
					m.reportResult(current, command, false))
			}
		}
	}
}

// reportResult is immediate. A delayed reply equals a delay of the commands that it causes.
func (m model) reportResult(current world, command Command, isSuccess bool) world {
	var commands []Command
	current.machine, commands = m.handleResult(current.machine, command, isSuccess)
	current.pending = current.pending&^newCommandSet(command) | newCommandSet(commands...)
	current.sent[current.topology.state.Cutover.Attempt] |= current.pending
	return current
}

func (m model) executeCommand(current world, attempt uint64, command Command) (next world, isSuccess bool) {
	next = current
	switch command.Action {
	case ActionPrepare, ActionHold:
		return next, true
	case ActionCommit:
		next.topology, isSuccess = current.topology.update(func(state *topology.State) error {
			return m.commit(state, attempt, nil)
		})
		return next, isSuccess
	case ActionAbort:
		next.topology, isSuccess = current.topology.update(func(state *topology.State) error {
			return m.abort(state, attempt, "")
		})
		return next, isSuccess
	}
	request, copies := current.topology.findPreparing(attempt), &next.copies[command.ShardIndex]
	source, target := &copies[slices.Index(siteNames, request.PrimarySite)], &copies[slices.Index(siteNames,
		request.Cutover.TargetSite)]
	switch command.Action {
	case ActionClose:
		var closed fence.State
		closed, isSuccess = m.closeFence(source.fence, attempt, request.Epoch)
		source.setFence(closed)
	case ActionMatch:
		isSuccess = !slices.ContainsFunc(copies[:], func(replica modelCopy) bool { return replica.isBehind })
	case ActionReady:
		if !target.isBehind {
			target.fence, isSuccess = m.markReady(target.fence, attempt, request.Epoch, fence.LogEnd{})
		}
	case ActionVote:
		source.fence, isSuccess = m.recordVote(source.fence, attempt, fence.LogEnd{})
	}
	return next, isSuccess
}

func (m model) visitCopySteps(current world, shardIndex, siteIndex int, visit func(step, world)) {
	site, state := siteNames[siteIndex], current.copies[shardIndex][siteIndex].fence
	visitChange := func(kind string, attempt uint64, modify func(copies *[maxSiteCount]modelCopy)) {
		next := current
		modify(&next.copies[shardIndex])
		visit(step{kind, attempt, Command{ShardIndex: shardIndex}, site}, next)
	}
	visitChange("catch up", 0, func(copies *[maxSiteCount]modelCopy) { copies[siteIndex].isBehind = false })
	if next, isDue := m.expireClose(state, state.Attempt); isDue {
		visitChange("expire", state.Attempt, func(copies *[maxSiteCount]modelCopy) { copies[siteIndex].fence = next })
	}
	for version := current.topology; version != nil; version = version.previous {
		if next, isDue := m.resolveFence(state, version.state, site); isDue {
			visitChange("resolve", version.state.Cutover.Attempt, func(copies *[maxSiteCount]modelCopy) {
				copies[siteIndex].setFence(next)
			})
		}
	}
	if current.copies[shardIndex][siteIndex].isOpeningVolatile {
		ready := fence.State{
			Mode: fence.ModeReplica, Epoch: state.Epoch - 1, Attempt: state.Attempt, Phase: fence.PhaseReady,
		}
		visitChange("lose the opening", state.Attempt, func(copies *[maxSiteCount]modelCopy) {
			copies[siteIndex].setFence(ready)
		})
	}
	decided := current.topology.state
	isStopped := decided.IsPromoting() && site == decided.PrimarySite
	if state.Mode == fence.ModeOpen && !isStopped && !isLostPrimary(decided, site, state.Epoch) {
		visitChange("client write", 0, func(copies *[maxSiteCount]modelCopy) {
			copies[siteIndex].isOpeningVolatile = false
			for index := range m.siteCount {
				copies[index].isBehind = index != siteIndex
			}
		})
	}
}

// checkSafety requires that only the coordinator's primary site is writable, at its epoch and with
// every acknowledged write. That excludes two primaries of a shard and a partly switched cluster.
// A lost primary is exempt in its own epoch; checkRecovery requires that it is fenced once it reads the topology.
func (m model) checkSafety(current world) error {
	decided := current.topology.state
	for shardIndex := range m.shardCount {
		for siteIndex, site := range siteNames[:m.siteCount] {
			switch state := current.copies[shardIndex][siteIndex]; {
			case state.fence.Phase == fence.PhaseSuperseded && !isLostPrimary(decided, site, 0):
				return fmt.Errorf("unsafe: the epoch of shard %d at site %s ended without its vote", shardIndex, site)
			case state.fence.Mode != fence.ModeOpen, isLostPrimary(decided, site, state.fence.Epoch):
			case site != decided.PrimarySite || state.fence.Epoch != decided.Epoch:
				return fmt.Errorf("unsafe: shard %d is writable at site %s (%s) in epoch %d of site %s",
					shardIndex, site, state.fence, decided.Epoch, decided.PrimarySite)
			case state.isBehind:
				return fmt.Errorf("unsafe: shard %d is writable at site %s without an acknowledged write",
					shardIndex, site)
			}
		}
	}
	return nil
}

// checkRecovery requires that writes resume without the driver: after one abort request, the
// current topology alone must open every primary and make every other copy a replica.
func (m model) checkRecovery(current world) error {
	recovered, _ := m.executeCommand(current, current.topology.state.Cutover.Attempt, Command{Action: ActionAbort})
	decided := recovered.topology.state
	for shardIndex := range m.shardCount {
		for siteIndex, site := range siteNames[:m.siteCount] {
			state, _ := m.resolveFence(recovered.copies[shardIndex][siteIndex].fence, decided, site)
			if state.Mode == fence.ModeClosed || (state.Mode == fence.ModeOpen) != (site == decided.PrimarySite) {
				return fmt.Errorf("stuck: shard %d at site %s ends in %s with primary site %s",
					shardIndex, site, state, decided.PrimarySite)
			}
		}
	}
	return nil
}
