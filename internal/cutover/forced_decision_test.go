package cutover

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestForcedDecisionFollowsTheEvidenceOfTheFences(t *testing.T) {
	t.Parallel()
	newFence := func(mode fence.Mode, phase fence.Phase) fence.State {
		return fence.State{Mode: mode, Attempt: 2, Phase: phase}
	}
	var unreachable fence.State
	closed, voted := newFence(fence.ModeClosed, fence.PhaseClosed), newFence(fence.ModeClosed, fence.PhaseVoted)
	ready, opened := newFence(fence.ModeReplica, fence.PhaseReady), newFence(fence.ModeOpen, fence.PhaseCommitted)
	demoted, reopened := newFence(fence.ModeReplica, fence.PhaseCommitted), newFence(fence.ModeOpen, fence.PhaseAborted)
	forcedSource, forcedTarget := newFence(fence.ModeOpen, fence.PhaseForced), newFence(fence.ModeReplica, fence.PhaseForced)
	earlierCommit := fence.State{Mode: fence.ModeReplica, Attempt: 1, Phase: fence.PhaseCommitted}
	for name, testCase := range map[string]struct {
		// fences has the source and the target of two shards.
		fences          [4]fence.State
		expectedPhase   fence.Phase
		expectedRefusal string
	}{
		"every target is ready":      {[4]fence.State{voted, ready, voted, ready}, fence.PhaseAborted, ""},
		"no source has voted":        {[4]fence.State{closed, unreachable, closed, earlierCommit}, fence.PhaseAborted, ""},
		"interrupted abort":          {[4]fence.State{forcedSource, forcedTarget, voted, forcedTarget}, fence.PhaseAborted, ""},
		"one target has opened":      {[4]fence.State{voted, ready, voted, opened}, fence.PhaseCommitted, ""},
		"one source has committed":   {[4]fence.State{demoted, unreachable, voted, ready}, fence.PhaseCommitted, ""},
		"already aborted":            {[4]fence.State{reopened, ready, reopened, ready}, "", ""},
		"no source is reachable":     {[4]fence.State{unreachable, ready, unreachable, ready}, "", ""},
		"unreachable target":         {[4]fence.State{voted, unreachable, voted, ready}, "", "copy of shard shard0"},
		"unreachable other shard":    {[4]fence.State{voted, ready, unreachable, unreachable}, "", "copy of shard shard1"},
		"forced source is no target": {[4]fence.State{voted, ready, forcedSource, unreachable}, "", "copy of shard shard1"},
		"contradiction":              {[4]fence.State{voted, forcedTarget, voted, opened}, "", "contradicts"},
	} {
		var decision ForcedDecision
		for index, state := range testCase.fences {
			decision.Copies = append(decision.Copies, CopyFence{Shard: fmt.Sprint("shard", index/2), Fence: state})
		}
		if err := decision.choosePhase(); testCase.expectedRefusal == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, testCase.expectedRefusal, name)
			require.Equal(t, rpc.CodeRefused, rpc.GetCode(err), name)
		}
		require.Equal(t, testCase.expectedPhase, decision.Phase, name)
	}
}

func TestForcedDecisionLeavesOneWritableCopy(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	shard := config.Shard{Name: "main", Copies: map[string]string{"lost": server.GetDSN("absent")}}
	execute := func(site, sql string) {
		t.Helper()
		pgtest.Exec(t, shard.Copies[site], "SET lagproof.agent = on;"+sql)
	}
	for _, site := range []string{"source", "target"} {
		shard.Copies[site] = server.CreateDatabase(t)
		agent, err := postgres.Connect(t.Context(), postgres.Database{DSN: shard.Copies[site]}, "test")
		require.NoError(t, err)
		defer postgres.Close(agent)
		require.NoError(t, control.Install(t.Context(), agent, control.StatePrimary))
		require.NoError(t, fence.Install(t.Context(), agent, fence.Options{IsPrimary: site == "source"}))
		execute(site, "CREATE TABLE public.item (id int); SELECT lagproof.fence_table('public.item')")
	}
	execute("target", "UPDATE lagproof.position SET state = 'streaming', position = 0, applied_position = 0")
	setFence := func(site string, mode fence.Mode, epoch, attempt int, phase fence.Phase) {
		execute(site, fmt.Sprintf("SELECT lagproof.set_fence((true, '%s', %d, %d, '%s', 0, 0))", mode, epoch, attempt, phase))
	}
	requireWritableSites := func(expectedSites ...string) {
		t.Helper()
		var sites []string
		for _, site := range []string{"source", "target"} {
			if _, err := pgtest.Connect(t, shard.Copies[site]).Exec(t.Context(), "INSERT INTO item VALUES (1)"); err == nil {
				sites = append(sites, site)
			} else {
				require.True(t, fence.IsRefusal(err), "expected SQLSTATE 25006, got %v", err)
			}
		}
		require.Equal(t, expectedSites, sites)
	}
	planDecision := func(expectedPhase fence.Phase) *ForcedDecision {
		t.Helper()
		decision, err := PlanForcedDecision(t.Context(), []config.Shard{shard})
		require.NoError(t, err)
		require.Equal(t, expectedPhase, decision.Phase)
		return &decision
	}

	t.Log("an attempt that no copy has committed is aborted")
	setFence("target", fence.ModeReplica, 1, 1, fence.PhaseReady)
	setFence("source", fence.ModeClosed, 1, 1, fence.PhaseVoted)
	decision := planDecision(fence.PhaseAborted)
	requireWritableSites()
	require.Equal(t, []string{"main"}, decision.ListClosedShards())
	require.NoError(t, decision.Apply(t.Context()))
	require.Empty(t, decision.ListClosedShards())
	require.NoError(t, planDecision("").Apply(t.Context()))
	requireWritableSites("source")

	t.Log("a target that commits after the plan keeps the source closed")
	setFence("target", fence.ModeReplica, 1, 2, fence.PhaseReady)
	setFence("source", fence.ModeClosed, 1, 2, fence.PhaseVoted)
	decision = planDecision(fence.PhaseAborted)
	setFence("target", fence.ModeOpen, 2, 2, fence.PhaseCommitted)
	require.ErrorContains(t, decision.Apply(t.Context()), "attempt 2 cannot be aborted here")
	requireWritableSites()

	t.Log("the next plan completes that commit")
	require.NoError(t, planDecision(fence.PhaseCommitted).Apply(t.Context()))
	requireWritableSites("target")
	require.Equal(t, "replica", pgtest.QueryValue[string](t, shard.Copies["source"], "SELECT mode FROM lagproof.fence"))
}
