package cutover

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

func newPreparingStore(t *testing.T) topology.Store {
	state := topology.State{Phase: topology.PhaseRunning, Epoch: 1, PrimarySite: "a", Sites: []string{"a", "b"}}
	require.NoError(t, state.BeginCutover(topology.Cutover{Attempt: 1, TargetSite: "b"}))
	return topology.NewMemoryStore(state)
}

func TestCauseOfAnAbortDecidesOnARetry(t *testing.T) {
	for name, testCase := range map[string]struct {
		cause        error
		permitsRetry bool
	}{
		"failed step":                   {errors.New("step close: timeout"), true},
		"final error of a step":         {fmt.Errorf("step match: %w", finalError{errors.New("unconfirmed")}), false},
		"operator of the first release": {errors.New("aborted by operator alice"), false},
	} {
		t.Run(name, func(t *testing.T) {
			state, err := abortAttempt(t.Context(), newPreparingStore(t), 1, testCase.cause)
			require.NoError(t, err)
			outcome := newOutcome(state)
			require.Equal(t, topology.CutoverAborted, outcome.Phase)
			require.Equal(t, testCase.cause.Error(), outcome.AbortReason)
			require.Equal(t, testCase.permitsRetry, outcome.permitsRetry())
		})
	}
}

func TestOperatorAbortIsFinalForItsOwnAttemptOnly(t *testing.T) {
	operator := Operator{Topology: newPreparingStore(t)}
	outcome, err := operator.Abort(t.Context())
	require.NoError(t, err)
	require.True(t, outcome.IsAbortFinal)

	_, err = operator.Topology.Update(t.Context(), func(state *topology.State) error {
		return state.BeginCutover(topology.Cutover{Attempt: 2, TargetSite: "b"})
	})
	require.NoError(t, err)
	state, err := abortAttempt(t.Context(), operator.Topology, 2, errors.New("timeout"))
	require.NoError(t, err)
	require.True(t, newOutcome(state).permitsRetry())
}

func TestAbortLeavesACommittedAttempt(t *testing.T) {
	operator := Operator{Topology: newPreparingStore(t)}
	_, err := operator.Topology.Update(t.Context(), func(state *topology.State) error {
		return state.CommitCutover(1, map[string]change.Position{"main": 7})
	})
	require.NoError(t, err)

	outcome, err := operator.Abort(t.Context())
	require.NoError(t, err)
	require.Equal(t, topology.CutoverCommitted, outcome.Phase)
	require.Equal(t, "b", outcome.PrimarySite)
	require.Equal(t, map[string]change.Position{"main": 7}, outcome.FinalPositions)
	require.False(t, outcome.IsAbortFinal)
}

func TestAnyVerdictButMatchFailsTheAttempt(t *testing.T) {
	checkVerdict := func(actual verdict.Verdict, err error) error {
		return checkMatch(rpc.Result[verdict.Decision]{Response: verdict.Decision{Verdict: actual}, Err: err})
	}
	require.NoError(t, checkVerdict(verdict.Match, nil))
	for _, actual := range []verdict.Verdict{verdict.Mismatch, verdict.Pending, ""} {
		require.ErrorContains(t, checkVerdict(actual, nil), "has verdict "+string(actual))
	}
	require.ErrorContains(t, checkVerdict(verdict.Match, context.DeadlineExceeded), "no verdict yet")
	require.ErrorIs(t, checkVerdict(verdict.Match, context.Canceled), context.Canceled)
}

func TestOnlyTheAgentOfAFormerPrimaryPollsItsFence(t *testing.T) {
	state := topology.State{
		Phase: topology.PhaseRunning, PrimarySite: "b", EpochStarts: []topology.EpochStart{{PreviousSite: "a"}},
	}
	isPolled := func(site string, role resolverRole) bool {
		resolver := Resolver{environment: &host.Environment{Node: config.Node{Site: site}}, role: role}
		return resolver.isFormerPrimary(state)
	}
	require.True(t, isPolled("a", resolverAgent))
	require.False(t, isPolled("a", resolverFallback))
	require.False(t, isPolled("c", resolverAgent), "the site was never the primary")
	state.PrimarySite = "a"
	require.False(t, isPolled("a", resolverAgent), "the site is the primary again")
}
