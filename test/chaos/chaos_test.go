package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	// The import makes a change of the product invalidate the cached results of these tests.
	_ "lagproof.dev/lagproof/internal/cli"
	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/checker"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

func TestMain(m *testing.M) { os.Exit(harness.RunTests(m)) }

func TestSchedulesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for _, plan := range []schedule{generateMixedSchedule(1), generateCompoundSchedule(2), generateStorageSchedule(3)} {
		t.Run(fmt.Sprint("seed ", plan.seed), func(t *testing.T) {
			t.Parallel()
			outcome, err := runSchedule(t.Context(), harness.GetBinaryPath(), plan.withPoolMode(""))
			if err != nil && os.Geteuid() != 0 &&
				strings.Contains(err.Error(), "needs root or unprivileged user namespaces") {
				t.Skip(err)
			}
			require.NoError(t, err)
			require.Empty(t, outcome.Violations, "the timeline, history and logs are in %s", outcome.Directory)
			for _, name := range []string{
				checker.CoveredWrites, checker.CoveredReplicaStates, checker.CoveredMatches, checker.CoveredCutovers,
			} {
				require.Positive(t, outcome.Coverage[name], name)
			}
		})
	}
}

func TestMatchIsProvedByCommitsThatTheStandbyLacked(t *testing.T) {
	t.Parallel()
	plan := schedule{seed: 4, loadRate: defaultLoadRate, recoveryTimeout: defaultRecoveryTimeout, steps: []step{
		{waitsForMatch: true},
		{faults: []fault{{
			kind: "failover", site: "cloud-a", role: roleAgent, standbyTimeout: defaultRecoveryTimeout,
			isAsynchronous: true,
		}}},
	}}
	outcome, err := runSchedule(t.Context(), harness.GetBinaryPath(), plan)
	require.NoError(t, err)
	require.Empty(t, outcome.Violations, "the timeline, history and logs are in %s", outcome.Directory)
	require.Positive(t, outcome.Coverage[checker.CoveredLostMatches])
}

func TestScheduleDependsOnlyOnItsSeed(t *testing.T) {
	t.Parallel()
	require.Equal(t, generateMixedSchedule(7), generateMixedSchedule(7))
	require.NotEqual(t, generateMixedSchedule(7).steps, generateMixedSchedule(8).steps)
}

func TestAlarmIsAttributedToTheShardOfItsAgent(t *testing.T) {
	t.Parallel()
	endpoints := devcluster.Endpoints{Shards: []devcluster.ShardEndpoints{
		{Name: "shard0", Copies: map[string]devcluster.CopyEndpoints{"cloud-b": {Node: "cloud-b-0"}}},
		{Name: "shard1", Copies: map[string]devcluster.CopyEndpoints{"cloud-b": {Node: "cloud-b-1"}}},
	}}
	const logLine = `{"msg":"deleting the digest index, which the scrub will build again","node":"cloud-b-1"}`
	var record history.History
	addNodeLog(&record, "cloud-b-1", findShardName(endpoints, "cloud-b-1"), []byte(logLine))
	require.Len(t, record.Alarms, 1)
	require.Equal(t, "shard1", record.Alarms[0].Shard)
}

func TestPlantedBugsStillApplyToTheSource(t *testing.T) {
	t.Parallel()
	_, err := harness.WriteOverlay(t.Context(), t.TempDir(), loweredThresholds...)
	require.NoError(t, err, "thresholds.go")
	for _, bug := range plantedBugs {
		_, err := harness.WriteOverlay(t.Context(), t.TempDir(), bug.listEdits()...)
		require.NoError(t, err, "planted bug against %s, in planted.go", bug.promise)
	}
}
