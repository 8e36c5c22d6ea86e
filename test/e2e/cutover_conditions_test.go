package e2e

import (
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/verify/report"
	"lagproof.dev/lagproof/test/harness"
)

func TestWhatIsNotProvedEqualBlocksUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Arguments: []string{
		"--postgres-setting", "onprem:timezone=Europe/Paris",
	}, InitSQL: `
		CREATE TABLE outbox (id int PRIMARY KEY, writer xid8);
		CREATE MATERIALIZED VIEW outdated AS SELECT count(*) FROM outbox;
		INSERT INTO outbox VALUES (1, pg_current_xact_id());
		CREATE MATERIALIZED VIEW refreshed AS SELECT count(*) FROM outbox;
		SELECT pg_create_logical_replication_slot('consumer', 'pgoutput');`})
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "SELECT pg_create_physical_replication_slot('consumer')")
	names := []string{
		"setting:TimeZone", "xid8:public.outbox.writer", "slot:consumer", "materialized_view:public.outdated",
	}
	requireEveryName := func(output string) {
		for _, name := range names {
			require.Contains(t, output, name)
		}
	}
	requireEveryName(cluster.MustRun("check").Stdout)
	cluster.MustRun("start")
	cluster.RequireMatch()
	harness.WaitUntil(t, "only the conditions that need an acceptance remain", func() bool {
		var dryRun struct{ Blockers []string }
		cluster.Run("cutover", "--to", "cloud-a", "--dry-run", "--json").RequireExit(t, harness.ExitRefused).DecodeJSON(
			t, &dryRun,
		)
		return len(dryRun.Blockers) == len(names) &&
			strings.Count(strings.Join(dryRun.Blockers, ""), "lagproof accept") == len(names)
	})
	requireEveryName(cluster.Run("cutover", "--to", "cloud-a", "--timeout", "0s").RequireExit(
		t, harness.ExitRefused,
	).Stderr)
	requireEveryName(strings.Join(cluster.GetStatus().Blockers, "\n"))
	cluster.Run("accept", "setting:Misspelled").RequireExit(t, harness.ExitUsage)
	cluster.MustRun(append([]string{"accept"}, names...)...)
	requireEveryName(cluster.MustRun("audit", "--json").Stdout)

	var outcome struct{ Timings map[string]any }
	cluster.MustRun("cutover", "--to", "cloud-a", "--max-pause", "30s", "--json").DecodeJSON(t, &outcome)
	require.Contains(t, outcome.Timings, "match_versions")
	require.NotContains(t, outcome.Timings, "match_recheck", "nothing changed, so the pause must not repeat the check")

	reportPath := filepath.Join(t.TempDir(), "cutover.html")
	cluster.MustRun("report", "--cutover", "--output", reportPath)
	var signed report.Report
	cluster.MustRun("report", "check", reportPath, "--json").DecodeJSON(t, &signed)
	require.Len(t, signed.Unproved, len(names))
	require.Len(t, signed.Acceptances, len(names))
	require.NotEmpty(t, signed.LagproofVersion)
	require.Len(t, signed.Servers, 2)
	for _, server := range signed.Servers {
		require.Equal(
			t,
			pgtest.QueryValue[string](t, cluster.GetDSN(0, server.Site),
				"SELECT system_identifier::text FROM pg_control_system()"),
			server.SystemIdentifier,
		)
	}

	cluster.MustRun("accept", "--revoke", names[0])
	waitForDryRunRefusal(t, cluster, "onprem", names[0])
	cluster.MustRun("accept", names[0])
	cluster.CutOver("onprem")

	t.Log("no fence stops a superuser's large object or a role on the old primary")
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "SELECT lo_create(7); CREATE ROLE late LOGIN")
	harness.WaitUntil(t, "status names both changes", func() bool {
		output := cluster.MustRun("status", "--all").Stdout
		return strings.Contains(output, "at cloud-a: this copy held 1 large object") &&
			strings.Contains(output, "role:late")
	})
	require.Contains(
		t, cluster.Run("finish", "cloud-a", "--timeout", "10s").RequireExit(t, harness.ExitRefused).Stderr,
		"large object",
	)
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "DELETE FROM lagproof.replaced_large_object")
	require.Contains(t, cluster.MustRun("finish", "cloud-a").Stderr, "role:late")
}

// acceptConditions accepts each current condition whose name starts with one of prefixes. There must be at least one.
func acceptConditions(t *testing.T, cluster *harness.Cluster, prefixes ...string) {
	t.Helper()
	var dryRun struct{ Conditions []readiness.Condition }
	cluster.Run("cutover", "--to", "cloud-a", "--dry-run", "--json").RequireExit(t, harness.ExitRefused).DecodeJSON(
		t, &dryRun,
	)
	var names []string
	for _, condition := range dryRun.Conditions {
		if slices.ContainsFunc(prefixes, func(prefix string) bool {
			return strings.HasPrefix(condition.Name, prefix)
		}) {
			names = append(names, condition.Name)
		}
	}
	require.NotEmpty(t, names)
	cluster.MustRun(append([]string{"accept"}, names...)...)
}

func waitForDryRunRefusal(t *testing.T, cluster *harness.Cluster, site, expectedText string) {
	t.Helper()
	harness.WaitUntil(t, "the dry run is refused with "+expectedText, func() bool {
		result := cluster.Run("cutover", "--to", site, "--dry-run")
		return result.ExitStatus == harness.ExitRefused && strings.Contains(result.Stderr, expectedText)
	})
}

// An open transaction of a gateway keeps the attempt in its hold, which follows every check before the pause.
func TestChangeDuringTheHoldIsMovedOrAbortsTheAttempt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: `CREATE TABLE item (id serial PRIMARY KEY); CREATE UNLOGGED TABLE staging (id int);
			CREATE ROLE clerk; CREATE ROLE billing ROLE clerk`,
	})
	fixture := &cutoverFixture{Cluster: cluster, t: t}
	sourceDSN := harness.AddEpochOption(cluster.GetDSN(0, "onprem"), 1)
	cutOverAround := func(dsn, sql string) harness.Result {
		cluster.MustRun("cutover", "--to", "cloud-a", "--dry-run", "--timeout", harness.Timeout.String())
		endTransaction := fixture.beginTransaction(cluster.GetGatewayDSN(0), "SELECT 1")
		results := make(chan harness.Result, 1)
		holdCount := strings.Count(cluster.ReadLog("onprem-coordinator"), "cutover pause begins")
		go func() { results <- cluster.Run("cutover", "--to", "cloud-a", "--max-pause", "1h", "--timeout", "0s") }()
		harness.WaitUntil(t, "the attempt holds the gateways", func() bool {
			require.Empty(t, results)
			return strings.Count(cluster.ReadLog("onprem-coordinator"), "cutover pause begins") > holdCount
		})
		pgtest.Exec(t, dsn, sql)
		endTransaction()
		return <-results
	}
	targetDSN := cluster.GetDSN(0, "cloud-a")
	// lagproof.agent has no effect in a session of another role.
	const skipCaptureSQL = "SET SESSION AUTHORIZATION lagproof; SET lagproof.agent = on; "
	for _, change := range []struct{ dsn, sql, expectedText, undoSQL string }{
		{
			sourceDSN, skipCaptureSQL + "CREATE VIEW public.uncaptured AS SELECT 1", "the schema of shard0 at onprem",
			skipCaptureSQL + "DROP VIEW public.uncaptured",
		},
		{
			sourceDSN, "SELECT pg_create_logical_replication_slot('late', 'pgoutput')", "slot:late",
			"SELECT pg_drop_replication_slot('late')",
		},
		{
			targetDSN, "SET lagproof.bypass_fence = on; ALTER TABLE item ADD CONSTRAINT stricter CHECK (id > 5)",
			"the schema of shard0 at cloud-a",
			"SET lagproof.bypass_fence = on; ALTER TABLE item DROP CONSTRAINT stricter",
		},
	} {
		stderr := cutOverAround(change.dsn, change.sql).RequireExit(t, harness.ExitRefused).Stderr
		require.Contains(t, stderr, "changed during the attempt")
		require.Contains(t, stderr, change.expectedText)
		pgtest.Exec(t, change.dsn, change.undoSQL)
	}
	require.Zero(t, pgtest.QueryValue[int](t, sourceDSN, "SELECT count(*) FROM lagproof.ddl_history"))
	cutOverAround(sourceDSN, `CREATE ROLE depot LOGIN; REVOKE billing FROM clerk; SELECT lo_from_bytea(7, 'late');
		INSERT INTO staging VALUES (1)`).RequireExit(t, harness.ExitSuccess)
	require.Equal(t, "late1", pgtest.QueryValue[string](t, targetDSN, "SELECT encode(lo_get(7), 'escape') || id FROM staging"))
	require.True(t, pgtest.QueryValue[bool](t, targetDSN,
		"SELECT to_regrole('depot') IS NOT NULL AND NOT pg_has_role('clerk', 'billing', 'member')"))
}

func TestDryRunNamesEachBackendThatWouldAbortTheAttempt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: "CREATE TABLE item (id int PRIMARY KEY)"})
	var expectedTexts []string
	for dsn, sql := range map[string]string{
		cluster.GetGatewayDSN(0): "BEGIN READ ONLY",
		strings.Replace(cluster.GetDSN(0, "onprem"), "/app", "/postgres", 1):  "BEGIN; SELECT pg_current_xact_id()",
		strings.Replace(cluster.GetDSN(0, "cloud-a"), "/app", "/postgres", 1): "BEGIN; SELECT pg_current_xact_id()",
	} {
		connection := pgtest.Connect(t, dsn)
		defer postgres.Close(connection)
		_, err := connection.Exec(t.Context(), sql)
		require.NoError(t, err)
		var expectedText string
		require.NoError(t, connection.QueryRow(t.Context(),
			"SELECT format('backend %s (role %s, database %s)', pg_backend_pid(), session_user, current_database())").Scan(&expectedText))
		expectedTexts = append(expectedTexts, expectedText)
	}
	for _, expectedText := range expectedTexts {
		waitForDryRunRefusal(t, cluster, "cloud-a", expectedText)
		harness.WaitUntil(t, "status names "+expectedText, func() bool {
			return strings.Contains(strings.Join(cluster.GetStatus().Blockers, "\n"), expectedText)
		})
	}
}

func TestLoginThatTheTargetRefusesAbortsTheAttemptBeforeThePause(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE item (id int PRIMARY KEY); CREATE ROLE clerk LOGIN PASSWORD 'clerk'",
	})
	clientURL, err := url.Parse(cluster.GetGatewayDSN(0))
	require.NoError(t, err)
	clientURL.User = url.UserPassword("clerk", "clerk")
	client := pgtest.Connect(t, clientURL.String())
	require.NoError(t, client.Ping(t.Context()))

	targetDSN := cluster.GetDSN(0, "cloud-a")
	rulesPath := filepath.Join(cluster.GetEndpoints().Shards[0].Copies["cloud-a"].DataDirectory, "pg_hba.conf")
	rules, err := os.ReadFile(rulesPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(rulesPath, append([]byte("host all clerk all reject\n"), rules...), 0o600))
	pgtest.Exec(t, targetDSN, "SELECT pg_reload_conf()")
	harness.WaitUntil(t, "the dry run names the login", func() bool {
		return strings.Contains(cluster.Run("cutover", "--to", "cloud-a", "--dry-run").Stderr, "cannot prepare its connections to site cloud-a")
	})
	require.Contains(
		t, cluster.Run("cutover", "--to", "cloud-a", "--timeout", "0s").RequireExit(t, harness.ExitRefused).Stderr,
		"pg_hba.conf",
	)
	require.NotContains(t, cluster.ReadLog("onprem-coordinator"), "cutover pause begins")
	require.NoError(t, client.Ping(t.Context()))
}
