package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/test/harness"
)

func requireFenceRefusal(t *testing.T, dsn string) {
	t.Helper()
	_, err := pgtest.Connect(t, dsn).Exec(t.Context(), "DELETE FROM invoice")
	require.True(t, fence.IsRefusal(err), "expected SQLSTATE 25006, got %v", err)
}

func TestCutoverNamesEachUnmetPrecondition(t *testing.T) {
	t.Parallel()
	fixture := startCutoverFixture(t, "--postgres-setting", "max_prepared_transactions=2")
	waitForRefusal := func(site, expectedBlocker string, provoke func()) {
		harness.WaitUntil(t, "cutover is refused with "+expectedBlocker, func() bool {
			provoke()
			result := fixture.Run("cutover", "--to", site, "--dry-run")
			return result.ExitStatus == harness.ExitRefused && strings.Contains(result.Stderr, expectedBlocker)
		})
	}
	fixture.Run("cutover", "--to", "unknown").RequireExit(t, harness.ExitUsage)
	waitForRefusal("cloud-b", "no synchronous standby", func() {})

	stampedDSN := harness.AddEpochOption(fixture.GetDSN(1, "onprem"), 1)
	disconnect := fixture.beginTransaction(stampedDSN, "SELECT write_probe()")
	waitForRefusal("cloud-a", "the write transaction of backend", func() {})
	disconnect()
	pgtest.Exec(t, stampedDSN, "BEGIN; INSERT INTO probe (epoch) VALUES (-1); PREPARE TRANSACTION 'billing'")
	waitForRefusal("cloud-a", "prepared transaction 'billing'", func() {})
	pgtest.Exec(t, stampedDSN, "COMMIT PREPARED 'billing'")

	waitForRefusal("cloud-a", "bypasses the gateway", func() {
		pgtest.Exec(t, fixture.GetDSN(0, "onprem"), "INSERT INTO probe (epoch) VALUES (0)")
	})
	fixture.MustRun("cutover", "--to", "cloud-a", "--allow-direct-writers")
	requireFenceRefusal(t, fixture.GetDSN(0, "onprem"))
	require.Equal(
		t, 1, pgtest.QueryValue[int](t, fixture.GetDSN(1, "cloud-a"), "SELECT count(*) FROM probe WHERE epoch = -1"),
	)
	fixture.Run("cutover", "--abort").RequireExit(t, harness.ExitRefused)
	fixture.CutOver("cloud-a")
	require.EqualValues(t, 2, fixture.readFence(0, "cloud-a").Epoch,
		"repeating the command must not start another epoch")
	require.Empty(t, fixture.stopAndVerify())
}

// In each case the fence of shard 0 is closed, and writes must resume while the fault lasts.
func TestInterruptedCutoverAbortsWithoutClientErrors(t *testing.T) {
	t.Parallel()
	fixture := startCutoverFixture(t)
	requireAbort := func(suspended suspendedCutover) {
		fixture.waitUntilWritable()
		require.Equal(t, "onprem", fixture.source)
		suspended.stopCommand()
		suspended.resume()
	}

	t.Log("the operator aborts")
	suspended := fixture.runUntilStep("ready", "1h")
	fixture.MustRun("cutover", "--abort")
	(<-suspended.result).RequireExit(t, harness.ExitRefused)
	requireAbort(suspended)

	t.Log("the command receives SIGKILL")
	resume, isReached := fixture.blockStep("ready")
	command := exec.CommandContext(t.Context(), harness.GetBinaryPath(), "cutover", "--config", fixture.ConfigPath,
		"--to", "cloud-a", "--max-pause", "1h")
	require.NoError(t, command.Start())
	harness.WaitUntil(t, "the attempt reaches step ready", isReached)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	requireAbort(suspendedCutover{resume: resume, stopCommand: func() {}})

	t.Log("the source site is isolated from the coordinator's quorum, and one of its agents is dead")
	suspended = fixture.runUntilStep("ready", "3s")
	fixture.InjectFault("partition", "onprem")
	fixture.InjectFault("kill", "onprem-0", "--only", "process")
	requireAbort(suspended)
	fixture.InjectFault("start", "onprem-0")
	fixture.InjectFault("heal")

	fixture.CutOver("cloud-a")
	require.Empty(t, fixture.stopAndVerify())
}

func TestAttemptThatCannotFinishInTimeAbortsBeforeThePause(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{"cutover.max_lag=1m"}})
	cluster.InjectFault("delay", "cloud-c", "2s")
	harness.WaitUntil(t, "the trial checkpoint aborts an attempt", func() bool {
		result := cluster.Run("cutover", "--to", "cloud-a", "--max-pause", "1s", "--timeout", "0s").RequireExit(
			t, harness.ExitRefused,
		)
		return strings.Contains(result.Stderr, "step prepare: a trial checkpoint did not match")
	})
	require.NotContains(t, cluster.ReadLog("onprem-0"), `"mode":"closed"`)
	cluster.MustRun("cutover", "--to", "cloud-a", "--max-pause", "30s")
	require.Contains(t, cluster.ReadLog("onprem-0"), `"mode":"closed"`)
}

func TestMismatchAtTheFinalPositionAbortsCutover(t *testing.T) {
	t.Parallel()
	fixture := startCutoverFixture(t)
	suspended := fixture.runUntilStep("close", "1m")
	fixture.WriteBypassingFence(1, "cloud-c", "INSERT INTO probe OVERRIDING SYSTEM VALUE VALUES (-1, 0)")
	suspended.resume()
	harness.WaitUntil(t, "the attempt is aborted for the mismatch", func() bool {
		return strings.Contains(fixture.ReadLog("onprem-coordinator"), "step match: shard shard1 has verdict mismatch")
	})
	fixture.waitUntilWritable()
	require.Equal(t, "onprem", fixture.source)

	fixture.WriteBypassingFence(1, "cloud-c", "DELETE FROM probe WHERE id = -1")
	(<-suspended.result).RequireExit(t, harness.ExitSuccess)
}

func TestGatewayThatStartsDuringThePreparationIsDrained(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{})
	cluster.InjectFault("kill", "cloud-b-gateway")
	// The creation of the target's slot waits for this transaction.
	targetDSN := cluster.GetDSN(0, "cloud-a")
	blocker := pgtest.Connect(t, targetDSN)
	_, err := blocker.Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
	require.NoError(t, err)
	results := make(chan harness.Result, 1)
	go func() { results <- cluster.Run("cutover", "--to", "cloud-a", "--max-pause", "30s") }()
	harness.WaitUntil(t, "the preparation waits for the transaction", func() bool {
		return pgtest.QueryValue[bool](t, targetDSN,
			"SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary AND "+
				"confirmed_flush_lsn IS NULL)")
	})
	cluster.InjectFault("start", "cloud-b-gateway")
	harness.WaitUntil(t, "the gateway has started again", func() bool {
		return strings.Count(cluster.ReadLog("cloud-b-gateway"), "node started") == 2
	})
	require.NoError(t, blocker.Close(t.Context()))
	require.NotContains(t, (<-results).RequireExit(t, harness.ExitSuccess).Stderr, "not drained")
}

func TestNodesThatMissedTheCutoverCatchUp(t *testing.T) {
	t.Parallel()
	fixture := startCutoverFixture(t)
	fixture.InjectFault("pause", "onprem-gateway")
	require.Contains(t, fixture.MustRun("cutover", "--to", "cloud-a").Stderr, "onprem-gateway")
	require.True(t, pgtest.QueryValue[bool](t, fixture.GetDSN(0, "onprem"),
		"SELECT is_called AND last_value = attempt FROM lagproof.announced_attempt, lagproof.fence"))
	fixture.InjectFault("kill", "onprem-0")
	fixture.InjectFault("partition", "onprem")
	fixture.InjectFault("start", "onprem-0")
	fixture.InjectFault("resume", "onprem-gateway")
	requireFenceRefusal(t, fixture.GetDSN(0, "onprem"))
	require.False(t, fixture.isGatewayAdmitting(1), "a gateway that still knows epoch 1 must not write")

	fixture.InjectFault("heal")
	fixture.waitUntilWritable()
	fixture.load.WaitForCommits(20)
	fixture.stopAndVerify()
}

func TestCutoverCarriesSequencesAndMaterializedViews(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE item (id serial PRIMARY KEY);
		CREATE SEQUENCE "Descending" INCREMENT -1;
		CREATE SEQUENCE uncalled;
		CREATE MATERIALIZED VIEW item_total AS SELECT count(*) AS item_count FROM item;`})
	gatewayDSN := cluster.GetGatewayDSN(0)
	for index, site := range []string{"cloud-a", "onprem"} {
		pgtest.Exec(t, gatewayDSN, "INSERT INTO item DEFAULT VALUES")
		pgtest.Exec(t, gatewayDSN, "REFRESH MATERIALIZED VIEW item_total")
		pgtest.Exec(t, gatewayDSN, `SELECT nextval('"Descending"'), setval('uncalled', $1, false)`, 100-index)
		cluster.CutOver(site)
		require.Equal(t, []int{index + 1, index + 1, -2 * (index + 1), 100 - index}, pgtest.QueryValue[[]int](t,
			gatewayDSN,
			`SELECT ARRAY[item_count, last_value, nextval('"Descending"'), nextval('uncalled')] FROM item_total, item_id_seq`))
	}
	cluster.RequireMatch()
}
