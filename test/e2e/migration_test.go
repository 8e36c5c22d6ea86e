package e2e

import (
	"bytes"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

// migrationOptions turn repair off, so that it hides no fault, and log every verdict.
var migrationOptions = harness.Options{
	ShardCount: 2, Settings: []string{"repair.mode=manual"}, Arguments: []string{"--log-level=debug"},
}

func TestMigrationUnderLoadKeepsEveryWriteThroughCutoverAndRollback(t *testing.T) {
	t.Parallel()
	migrateUnderLoad(t, harness.Start(t, migrationOptions), func(string) {})
}

// migrateUnderLoad cuts over and rolls back. beforeCutover gets the site that is about to become the primary.
func migrateUnderLoad(t *testing.T, cluster *harness.Cluster, beforeCutover func(site string)) {
	t.Helper()
	load := cluster.StartLoad(300)
	cluster.MustRun("start")
	cluster.RequireMatch()

	for index, site := range []string{"cloud-a", "onprem"} {
		oldEpoch := int64(index + 1)
		beforeCutover(site)
		cluster.CutOver(site)
		load.WaitForCommits(200)
		cluster.RequireMatch()
		status := cluster.GetStatus()
		require.Equal(t, site, status.PrimarySite)
		for _, shard := range status.Shards {
			require.Equal(t, oldEpoch+1, shard.Epoch)
		}
		requireEpochRefusedEverywhere(t, cluster, oldEpoch)
	}
	require.Empty(t, load.StopAndVerify().FirstError)
	requireNoMismatchVerdict(t, cluster)
}

func requireNoMismatchVerdict(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	require.Contains(t, cluster.ReadLog("onprem-0"), `"verdict":"match"`)
	for node, content := range harness.ReadNodeLogs(cluster.Directory) {
		require.Zero(t, bytes.Count(content, []byte(`"verdict":"mismatch"`)), "mismatch verdicts of %s", node)
	}
}

func requireEpochRefusedEverywhere(t *testing.T, cluster *harness.Cluster, epoch int64) {
	t.Helper()
	for _, shard := range cluster.GetEndpoints().Shards {
		for site, endpoints := range shard.Copies {
			for _, dsn := range []string{endpoints.DSN, endpoints.Gateway} {
				_, err := pgtest.Connect(t, harness.AddEpochOption(dsn, epoch)).Exec(t.Context(), "DELETE FROM invoice")
				require.Equal(t, pgerrcode.ReadOnlySQLTransaction, postgres.GetSQLState(err), "%s at %s: %v",
					shard.Name, site, err)
			}
		}
	}
}

func TestLagAndPartitionDelayVerdictsWithoutAlarmOrRecopy(t *testing.T) {
	t.Parallel()
	const (
		positionSQL = "SELECT position FROM lagproof.position"
		versionsSQL = "SELECT string_agg(xmin::text, ',' ORDER BY id) FROM scan_event WHERE id <= 20"
	)
	cluster := harness.StartVerified(t, migrationOptions)
	load := cluster.StartLoad(300)

	cluster.InjectFault("delay", "cloud-b", "2s")
	load.WaitForCommits(300)
	cluster.RequireMatch()

	isolatedDSN := cluster.GetDSN(0, "cloud-c")
	versions := pgtest.QueryValue[string](t, isolatedDSN, versionsSQL)
	cluster.InjectFault("partition", "cloud-c")
	load.WaitForCommits(300)
	var verification harness.Verification
	cluster.Run("verify", "--json", "--timeout", "3s").RequireExit(t, harness.ExitRefused).DecodeJSON(t, &verification)
	require.Equal(t, "pending", verification.Verdict)
	cluster.Run("cutover", "--to", "cloud-a", "--timeout", "2s").RequireExit(t, harness.ExitRefused)
	status := cluster.GetStatus()
	require.Equal(t, "onprem", status.PrimarySite)
	require.False(t, status.IsCutoverReady)
	require.LessOrEqual(t, status.Shards[0].VerifiedPosition, pgtest.QueryValue[int64](t, isolatedDSN, positionSQL))

	cluster.InjectFault("heal")
	cluster.RequireMatch()
	require.Equal(t, versions, pgtest.QueryValue[string](t, isolatedDSN, versionsSQL), "rows were written again")
	require.Empty(t, load.StopAndVerify().FirstError)
	requireNoMismatchVerdict(t, cluster)
}

func TestRowChangedOnReplicaIsMismatchUntilRestored(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, migrationOptions)
	pgtest.Exec(t, cluster.GetGatewayDSN(1),
		"INSERT INTO shipment VALUES (-1, 'unscanned', 'Busan', 'Durban', 'booked', 5)")
	load := cluster.StartLoad(300)
	cluster.RequireMatch()

	cluster.WriteBypassingFence(1, "cloud-b", "UPDATE shipment SET weight_kg = 6 WHERE id = -1")
	var verification harness.Verification
	cluster.Verify().RequireExit(t, harness.ExitMismatch).DecodeJSON(t, &verification)
	require.Equal(t, "match", verification.Shards[0].Verdict)
	require.Equal(t, "mismatch", verification.Shards[1].Verdict)
	cluster.Run("cutover", "--to", "cloud-a", "--timeout", "2s").RequireExit(t, harness.ExitRefused)

	cluster.WriteBypassingFence(1, "cloud-b", "UPDATE shipment SET weight_kg = 5 WHERE id = -1")
	cluster.RequireMatch()
	require.Empty(t, load.StopAndVerify().FirstError)
}
