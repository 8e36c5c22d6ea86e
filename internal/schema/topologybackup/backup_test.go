package topologybackup

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

func newPreparingState() topology.State {
	return topology.State{
		Revision: 5, Phase: topology.PhaseRunning, Epoch: 1, RunID: "run", PrimarySite: "a", Sites: []string{"a", "b"},
		Shards:  []string{"first", "second"},
		Cutover: topology.Cutover{Attempt: 1, Phase: topology.CutoverPreparing, SourceSite: "a", TargetSite: "b"},
	}
}

func TestNodeWithAnEmptyDiskRecoversTheTopologyFromItsDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(),
		control.GetInstallSQL(control.StatePrimary)+fence.BuildInstallSQL(fence.Options{IsPrimary: true}))
	environment := hosttest.NewCluster(t, hosttest.Site{Name: "b", DSN: server.DSN()}).Environments["b-0"]
	service, err := New(environment)
	require.NoError(t, err)
	restartEmpty := func() {
		require.NoError(t, os.RemoveAll(service.markerPath))
		environment.Topology = topology.NewMemoryStore(topology.NewInitialState(environment.Config))
	}
	requireEpoch := func(callerState topology.State, expectedEpoch int) {
		t.Helper()
		report, err := service.createReport(t.Context(), callerState)
		require.NoError(t, err)
		require.EqualValues(t, expectedEpoch, report.Topology.Epoch)
	}
	earlier, committed := newPreparingState(), newPreparingState()
	earlier.Cutover = topology.Cutover{}
	require.NoError(t, committed.CommitCutover(1, map[string]change.Position{"first": 7, "second": 8}))

	environment.Topology = topology.NewMemoryStore(committed)
	stop := hosttest.Start(t, service.Run)
	pgtest.Exec(t, server.DSN(), `SET statement_timeout = '60s'; DO $$ BEGIN
		WHILE (SELECT content IS NULL FROM lagproof.topology_backup) LOOP PERFORM pg_sleep(0.01); END LOOP; END $$`)
	stop()
	restartEmpty()
	requireEpoch(earlier, 2)

	otherRun := earlier
	otherRun.RunID = "other"
	restartEmpty()
	requireEpoch(otherRun, 1)

	server.RunWhileStopped(t, func() {
		requireEpoch(otherRun, 1)
		require.True(t, service.hasReadDatabase.Load())
		for _, hasReadDatabase := range []bool{true, false} {
			service.hasReadDatabase.Store(hasReadDatabase)
			report, _ := service.createReport(t.Context(), otherRun)
			require.Equal(t, !hasReadDatabase, report.IsCacheOnly)
		}
		preparing := newPreparingState()
		preparing.RunID, preparing.Revision = otherRun.RunID, otherRun.Revision+1
		_, err = service.createReport(t.Context(), preparing)
		require.ErrorContains(t, err, "may have opened", "the target of an undecided attempt")
		restartEmpty()
		_, err = service.createReport(t.Context(), earlier)
		require.ErrorContains(t, err, "may have opened", "a cache that was never compared with the database")
	})
}

func TestCacheIsCheckedAgainstASlowDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(),
		control.GetInstallSQL(control.StatePrimary)+fence.BuildInstallSQL(fence.Options{IsPrimary: true}))
	// Each connection then takes longer than reportTimeout.
	slowDSN := server.DSN() + "&post_auth_delay=4&connect_timeout=60"
	environment := hosttest.NewCluster(t, hosttest.Site{Name: "b", DSN: slowDSN}).Environments["b-0"]
	state := newPreparingState()
	state.Cutover = topology.Cutover{}
	environment.Topology = topology.NewMemoryStore(state)
	service, err := New(environment)
	require.NoError(t, err)
	hosttest.Start(t, service.Run)
	require.Eventually(t, func() bool { return service.isCacheChecked(state) }, time.Minute, 50*time.Millisecond)
	report, err := service.createReport(t.Context(), state)
	require.NoError(t, err)
	require.False(t, report.IsCacheOnly)
}

func TestCommitIsRebuiltOnlyFromFencesThatAgree(t *testing.T) {
	newReport := func(shard string, phase fence.Phase) rpc.Result[Report] {
		return rpc.Result[Report]{Node: config.Node{Shard: shard}, Response: Report{Fence: fence.State{
			Attempt: 1, Phase: phase, LogEnd: fence.LogEnd{Position: change.Position(len(shard))},
		}}}
	}
	opened, voted := newReport("first", fence.PhaseCommitted), newReport("second", fence.PhaseVoted)
	committed, isRebuilt := rebuildCommit(newPreparingState(), []rpc.Result[Report]{opened, voted})
	require.True(t, isRebuilt)
	require.Equal(t, "b", committed.PrimarySite)
	require.Equal(t, map[string]change.Position{"first": 5, "second": 6}, committed.EpochStarts[0].FinalPositions)

	for name, reports := range map[string][]rpc.Result[Report]{
		"no fence has applied it": {newReport("first", fence.PhaseReady), voted},
		"a shard is unknown":      {opened},
		"a source has reopened":   {opened, voted, newReport("first", fence.PhaseForced)},
	} {
		_, isRebuilt := rebuildCommit(newPreparingState(), reports)
		require.False(t, isRebuilt, name)
	}

	promoting := newPreparingState()
	promoting.Cutover.IsPromotion = true
	promoting.Promotion = &topology.Promotion{
		Shards: map[string]topology.ShardPromotion{"first": {FinalPosition: 2}, "second": {FinalPosition: 3}},
	}
	committed, _ = rebuildCommit(promoting, []rpc.Result[Report]{opened})
	require.Equal(t, []string{"a"}, committed.LostSites)
	require.Equal(t, map[string]change.Position{"first": 2, "second": 3}, committed.EpochStarts[0].FinalPositions)
}
