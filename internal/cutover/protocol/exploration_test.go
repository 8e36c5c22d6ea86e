package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

type exploration struct {
	stateCount int
	maxEpoch   uint64
}

type searchNode[State, Step any] struct {
	state  State
	step   Step
	parent *searchNode[State, Step]
}

// searchStates checks every reachable state breadth first, so that a counterexample is a shortest one.
func searchStates[State comparable, Step any](
	initial State, visitSuccessors func(State, func(Step, State)), check func(State) error,
) (stateCount int, err error) {
	queue := []*searchNode[State, Step]{{state: initial}}
	isVisited := map[State]bool{initial: true}
	for ; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		if err := check(node.state); err != nil {
			return len(isVisited), fmt.Errorf("%w, after:\n%s", err, formatTrace(node))
		}
		visitSuccessors(node.state, func(step Step, next State) {
			if next != node.state && !isVisited[next] {
				isVisited[next] = true
				queue = append(queue, &searchNode[State, Step]{next, step, node})
			}
		})
	}
	return len(isVisited), nil
}

func exploreStates(subject model) (result exploration, err error) {
	result.stateCount, err = searchStates(subject.newWorld(), subject.visitSuccessors, func(current world) error {
		result.maxEpoch = max(result.maxEpoch, current.topology.state.Epoch)
		return cmp.Or(subject.checkSafety(current), subject.checkRecovery(current))
	})
	return result, err
}

func formatTrace[State, Step any](node *searchNode[State, Step]) string {
	var lines []string
	for ; node.parent != nil; node = node.parent {
		lines = append(lines, fmt.Sprintf("  %+v", node.step))
	}
	slices.Reverse(lines)
	return strings.Join(lines, "\n")
}

func TestEveryInterleavingIsSafeAndRecovers(t *testing.T) {
	t.Parallel()
	for _, limits := range []bounds{
		{shardCount: 2, siteCount: 2, attemptCount: 2},
		{shardCount: 1, siteCount: 3, attemptCount: 3},
		{shardCount: 2, siteCount: 2, attemptCount: 2, isPromotion: [4]bool{1: true}},
		{shardCount: 2, siteCount: 2, attemptCount: 2, isPromotion: [4]bool{2: true}},
		{shardCount: 1, siteCount: 3, attemptCount: 3, isPromotion: [4]bool{2: true}},
		{shardCount: 1, siteCount: 3, attemptCount: 3, isPromotion: [4]bool{1: true, 2: true, 3: true}},
	} {
		t.Run(fmt.Sprintf("%+v", limits), func(t *testing.T) {
			t.Parallel()
			result, err := exploreStates(model{realRules, limits})
			require.NoError(t, err)
			require.EqualValues(t, 1+limits.attemptCount, result.maxEpoch, "every attempt must be able to commit")
			t.Logf("%d states", result.stateCount)
		})
	}
}

var plantedBugs = map[string]func(*rules){
	"driver commits after the first vote": func(r *rules) {
		r.handleResult = func(machine Machine, command Command, isSuccess bool) (Machine, []Command) {
			if machine.Stage == StageVote {
				machine.PendingCount = 1
			}
			return machine.HandleResult(command, isSuccess)
		}
	},
	"driver ignores a failed vote":  func(r *rules) { r.handleResult = ignoreFailure(ActionVote) },
	"driver ignores a failed ready": func(r *rules) { r.handleResult = ignoreFailure(ActionReady) },
	"source times out after its vote": func(r *rules) {
		r.expireClose = func(state fence.State, attempt uint64) (fence.State, bool) {
			if state.Phase == fence.PhaseVoted {
				state.Phase = fence.PhaseClosed
			}
			return state.Expire(attempt)
		}
	},
	"source votes after it timed out": func(r *rules) {
		r.recordVote = func(state fence.State, attempt uint64, logEnd fence.LogEnd) (fence.State, bool) {
			if state.Phase == fence.PhaseAborted && state.Attempt == attempt {
				state.Phase = fence.PhaseClosed
			}
			return state.Vote(attempt, logEnd)
		}
	},
	"source accepts a delayed close": func(r *rules) {
		r.closeFence = func(state fence.State, attempt, epoch uint64) (fence.State, bool) {
			if state.Mode == fence.ModeOpen {
				state.Attempt = 0
			}
			return state.Close(attempt, epoch)
		}
	},
	"target accepts a delayed ready": func(r *rules) {
		r.markReady = func(state fence.State, attempt, epoch uint64, logEnd fence.LogEnd) (fence.State, bool) {
			if state.Mode == fence.ModeReplica {
				state.Attempt = 0
			}
			return state.MarkReady(attempt, epoch, logEnd)
		}
	},
	"source applies the abort of an earlier attempt": func(r *rules) {
		r.resolveFence = func(state fence.State, known topology.State, site string) (fence.State, bool) {
			if known.Cutover.Phase == topology.CutoverAborted {
				known.Cutover.Attempt = max(known.Cutover.Attempt, state.Attempt)
			}
			return state.Resolve(known, site)
		}
	},
	"target infers a commit from any decision": func(r *rules) {
		r.resolveFence = func(state fence.State, known topology.State, site string) (fence.State, bool) {
			if state.Phase == fence.PhaseReady && known.IsDecided(state.Attempt) {
				known.EpochStarts = []topology.EpochStart{{Epoch: known.Epoch, Attempt: state.Attempt, Site: site}}
			}
			return state.Resolve(known, site)
		}
	},
	"source never applies an abort after its vote": func(r *rules) {
		r.resolveFence = func(state fence.State, known topology.State, site string) (fence.State, bool) {
			if state.Phase == fence.PhaseVoted && known.Epoch == state.Epoch {
				return state, false
			}
			return state.Resolve(known, site)
		}
	},
	"commit overwrites an abort": func(r *rules) {
		r.commit = func(state *topology.State, attempt uint64, positions map[string]change.Position) error {
			if state.Cutover.Phase == topology.CutoverAborted {
				state.Cutover.Phase = topology.CutoverPreparing
			}
			return state.CommitCutover(attempt, positions)
		}
	},
	"abort overwrites a commit": func(r *rules) {
		r.abort = func(state *topology.State, attempt uint64, reason string) error {
			if state.Cutover.Phase == topology.CutoverCommitted {
				state.Cutover.Phase, state.PrimarySite, state.Epoch =
					topology.CutoverPreparing, state.Cutover.SourceSite, state.Epoch-1
			}
			return state.AbortCutover(attempt, reason)
		}
	},
}

func ignoreFailure(action Action) func(Machine, Command, bool) (Machine, []Command) {
	return func(machine Machine, command Command, isSuccess bool) (Machine, []Command) {
		return machine.HandleResult(command, isSuccess || command.Action == action)
	}
}

func TestExplorationFindsPlantedBugs(t *testing.T) {
	t.Parallel()
	for name, plantBug := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			faultyRules := realRules
			plantBug(&faultyRules)
			_, err := exploreStates(model{faultyRules, bounds{shardCount: 2, siteCount: 2, attemptCount: 2}})
			require.Error(t, err)
			t.Log(err)
		})
	}
}

var plantedPromotionBugs = map[string]func(*rules){
	"driver ignores a failed ready": func(r *rules) { r.handleResult = ignoreFailure(ActionReady) },
	"lost primary stays open": func(r *rules) {
		r.resolveFence = func(state fence.State, known topology.State, site string) (fence.State, bool) {
			if next, isDue := state.Resolve(known, site); next.Phase != fence.PhaseSuperseded {
				return next, isDue
			}
			return state, false
		}
	},
	"commit overwrites an abort": plantedBugs["commit overwrites an abort"],
}

func TestExplorationFindsPlantedPromotionBugs(t *testing.T) {
	t.Parallel()
	limits := bounds{shardCount: 2, siteCount: 2, attemptCount: 1, isPromotion: [4]bool{1: true}}
	for name, plantBug := range plantedPromotionBugs {
		faultyRules := realRules
		plantBug(&faultyRules)
		_, err := exploreStates(model{faultyRules, limits})
		require.Error(t, err, name)
	}
}

func TestAnyFailureBeforeTheCommitAborts(t *testing.T) {
	t.Parallel()
	for _, failingCommand := range allCommands {
		var executedActions []Action
		for machine, queue := Start(maxShardCount); len(queue) > 0; queue = queue[1:] {
			var commands []Command
			machine, commands = machine.HandleResult(queue[0], queue[0] != failingCommand)
			executedActions, queue = append(executedActions, queue[0].Action), append(queue, commands...)
		}
		isDecision := failingCommand.Action == ActionCommit || failingCommand.Action == ActionAbort
		require.Equal(t, isDecision, slices.Contains(executedActions, ActionCommit), "failing command %v",
			failingCommand)
		require.Equal(t, failingCommand.Action != ActionAbort, slices.Contains(executedActions, ActionAbort),
			"failing command %v", failingCommand)
	}
}
