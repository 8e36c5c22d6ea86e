package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/harness"
)

func TestDevNodeFaultsKeepAddressesAndAcknowledgedData(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Variables: []string{"shipments=500"}})
	sourceDSN, targetDSN := cluster.GetDSN(0, "onprem"), cluster.GetDSN(0, "cloud-b")
	recordPath := filepath.Join(t.TempDir(), "record.jsonl")
	for _, kind := range []string{"kill", "pause", "failover", "wipe", "failover"} {
		var summary workload.Summary
		cluster.RunDev("load",
			"--target", "onprem", "--duration", "200ms", "--record", recordPath, "--json").DecodeJSON(
			t, &summary,
		)
		require.Empty(t, summary.FirstError)
		cluster.InjectFault(kind, "onprem-0")
		cluster.InjectFault("start", "onprem-0")

		record, err := os.ReadFile(recordPath)
		require.NoError(t, err)
		require.Equal(t, strings.Count(string(record), `"acknowledged"`),
			pgtest.QueryValue[int](t, sourceDSN, "SELECT count(*) FROM scan_event"), kind)
		require.Equal(
			t, 500,
			pgtest.QueryValue[int](t, sourceDSN, "SELECT count(*) FROM shipment WHERE tracking_number LIKE 'FR0-%'"),
		)
	}

	listTables := func() []string {
		cluster.InjectFault("start", "cloud-b-0")
		return pgtest.QueryValue[[]string](t, targetDSN, "SELECT array(SELECT relname::text FROM pg_stat_user_tables)")
	}
	pgtest.Exec(t, targetDSN, "CREATE TABLE older ()")
	cluster.InjectFault("snapshot", "cloud-b-0")
	pgtest.Exec(t, targetDSN, "CREATE TABLE newer ()")
	cluster.InjectFault("rewind", "cloud-b-0")
	require.Equal(t, []string{"older"}, listTables())
	cluster.InjectFault("wipe", "cloud-b-0")
	require.Empty(t, listTables())

	for _, arguments := range []string{
		"up", "fault explode onprem", "fault kill", "fault kill unknown-0", "fault partition unknown",
		"fault delay cloud-a soon", "fault failover cloud-b-0", "load --skew 0.5", "dsn onprem --shard 1",
	} {
		cluster.RunDev(strings.Fields(arguments)...).RequireExit(t, harness.ExitUsage)
	}
	cluster.InjectFault("pause", "onprem-0")
	cluster.RunDev("down").RequireExit(t, harness.ExitSuccess)
	_, err := pgx.Connect(t.Context(), sourceDSN)
	require.Error(t, err)
}

func TestDevUpReportsAFailedScriptAndLeavesNoData(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	scriptPath := filepath.Join(directory, "init.sql")
	require.NoError(t, os.WriteFile(scriptPath, []byte("SELECT 1 / :shard;"), 0o600))
	result := harness.RunProgram(t.Context(), harness.GetBinaryPath(), "dev", "up", "--dir", directory,
		"--init-sql", scriptPath)
	require.Contains(t, result.RequireExit(t, harness.ExitFailure).Stderr, "division by zero")
	require.NoDirExists(t, filepath.Join(directory, "data"))
	require.FileExists(t, scriptPath)
}
