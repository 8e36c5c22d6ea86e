package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
)

// readSchemaScenarios returns two psql scripts: the parts before and after the line "-- changes" of
// every file that matches one of patterns. Each file runs in a new session and in a schema with its name.
func readSchemaScenarios(t *testing.T, patterns ...string) (setupScript, changesScript string) {
	t.Helper()
	var paths []string
	for _, pattern := range patterns {
		matches, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, matches)
		paths = append(paths, matches...)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		setup, changes, hasChanges := strings.Cut(string(content), "\n-- changes\n")
		require.True(t, hasChanges, path)
		name := strings.TrimSuffix(filepath.Base(path), ".sql")
		prologue := fmt.Sprintf("\\connect\nSET search_path = %s;\n", name)
		setupScript += prologue + "CREATE SCHEMA " + name + ";\n" + setup
		changesScript += prologue + changes
	}
	return setupScript, changesScript
}

func runPsqlScript(t *testing.T, dsn, script string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "script.sql")
	require.NoError(t, os.WriteFile(path, []byte(script), 0o600))
	harness.RunProgram(t.Context(), harness.FindPostgresProgram(t, "psql"), "-Xq",
		"-v", "ON_ERROR_STOP=1", "-f", path, dsn).RequireExit(
		t, 0,
	)
}

var scenarioSettings = []string{"repair.mode=manual", "copy.chunk_size=32KiB", "schema.allow_privileged_functions=true"}

// requireMatchWithoutRepair also reads every copy back from storage, which detects a stale digest.
func requireMatchWithoutRepair(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
	cluster.MustRun("scrub", "--timeout", harness.Timeout.String())
	require.Empty(t, cluster.ListMismatches())
}

func TestSchemaScenariosThroughTheGateway(t *testing.T) {
	runForEachVersionPair(t, func(t *testing.T, sourceVersion, targetVersion int) {
		setupScript, changesScript := readSchemaScenarios(t, "testdata/schemas/*.sql")
		cluster := harness.StartVerified(t, harness.Options{InitSQL: setupScript, Settings: scenarioSettings, Arguments: []string{
			"--postgres-bin", pgtest.GetBinDirectory(t, targetVersion), "--postgres-bin",
			"onprem:" + pgtest.GetBinDirectory(t, sourceVersion),
		}})
		runPsqlScript(t, cluster.GetGatewayDSN(0), changesScript)
		requireMatchWithoutRepair(t, cluster)

		harness.WaitUntil(t, "the column order of the inheritance children is named", func() bool {
			return strings.Contains(cluster.MustRun("accept").Stdout, "columns of hierarchies.truck")
		})
		cluster.MustRun("accept", "schema:columns_of_hierarchies.truck", "schema:columns_of_hierarchies.trailer")
		cluster.MustRun("accept", "schema:validation_of_by_time_zone_check_on_checks.by_time_zone")
		// The scenarios store a value of every type, and the two versions may be built with different ICU libraries.
		acceptConditions(t, cluster, "xid8:builtin_types.", "xml:", "collation:icu")
		expectedSequences, err := oracle.ReadSequences(t.Context(), cluster.GetDSN(0, "onprem"))
		require.NoError(t, err)
		cluster.CutOver("cloud-a")
		sequences, err := oracle.ReadSequences(t.Context(), cluster.GetDSN(0, "cloud-a"))
		require.NoError(t, err)
		require.Equal(t, expectedSequences, sequences)
		require.Equal(t, 11, pgtest.QueryValue[int](t, cluster.GetGatewayDSN(0), "TABLE side_effects.clerk_count"))
		pgtest.Exec(t, cluster.GetGatewayDSN(0), `CREATE TABLE after_cutover AS TABLE toast.waybill;
				ALTER TABLE keys.gate ADD width int DEFAULT 4; UPDATE columns.derived_key SET code = 'd'; UPDATE columns.charge SET net = 1`)
		requireMatchWithoutRepair(t, cluster)
	})
}

// blockingTableSQL creates a table whose copy waits while another session holds advisory lock 1.
const blockingTableSQL = `
RESET ROLE;
CREATE TABLE public.blocking (id int PRIMARY KEY CHECK (pg_advisory_xact_lock_shared(1) IS NOT NULL));
INSERT INTO public.blocking VALUES (1);
`

func TestSchemaScenariosDuringTheCopy(t *testing.T) {
	t.Parallel()
	setupScript, changesScript := readSchemaScenarios(t, "testdata/schemas/*.sql", "testdata/user_code.sql")
	cluster := harness.Start(t, harness.Options{InitSQL: setupScript + blockingTableSQL, Settings: scenarioSettings})
	// cloud-a receives the changes after most of its rows. The other targets copy concurrently with the changes.
	lockHolder := pgtest.Connect(t, cluster.GetDSN(0, "cloud-a"))
	_, err := lockHolder.Exec(t.Context(), "SELECT pg_advisory_lock(1)")
	require.NoError(t, err)
	cluster.InjectFault("delay", "cloud-b", "10ms")
	cluster.MustRun("start")
	harness.WaitUntil(t, "the copy reaches the blocking table", func() bool {
		return pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-a"),
			"SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)")
	})

	runPsqlScript(t, cluster.GetDSN(0, "onprem"), changesScript)
	require.Equal(t, "copying", cluster.GetStatus().Shards[0].GetCopy("cloud-a").State)
	require.NoError(t, lockHolder.Close(t.Context()))
	cluster.InjectFault("heal")
	requireMatchWithoutRepair(t, cluster)
}

// The source has version 15, because from version 17 on no index can be built on such functions.
func TestFunctionsRunAsTheTablesOwnerWithItsSearchPath(t *testing.T) {
	t.Parallel()
	setupScript, changesScript := readSchemaScenarios(t, "testdata/user_code.sql")
	cluster := harness.StartVerified(t, harness.Options{InitSQL: setupScript, Settings: scenarioSettings, Arguments: []string{
		"--postgres-bin", pgtest.GetBinDirectory(t, 15), "--postgres-bin", "cloud-a:" + pgtest.GetBinDirectory(t, 18),
	}})
	runPsqlScript(t, cluster.GetGatewayDSN(0), changesScript)
	requireMatchWithoutRepair(t, cluster)
	const pinnedFunctionsSQL = "SELECT ARRAY(SELECT proname::text FROM pg_proc WHERE pronamespace = " +
		"'user_code'::regnamespace AND proconfig IS NOT NULL ORDER BY 1)"
	require.Equal(t, []string{"ll_to_earth", "normalize_code", "shorten"},
		pgtest.QueryValue[[]string](t, cluster.GetDSN(0, "cloud-a"), pinnedFunctionsSQL))
	require.Empty(t, pgtest.QueryValue[[]string](t, cluster.GetDSN(0, "cloud-b"), pinnedFunctionsSQL))

	const asMerchant = "SET ROLE merchant; SET search_path = user_code, helpers;"
	cluster.WriteBypassingFence(0, "cloud-b", asMerchant+`
		UPDATE by_index SET code = 'taken' WHERE id = 5; UPDATE by_domain SET note = 'wrong'; DELETE FROM by_nested_domain`)
	pgtest.Exec(t, cluster.GetGatewayDSN(0), asMerchant+"INSERT INTO by_index VALUES (0, 'ta ken')")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	cluster.MustRun("repair", "--from", "onprem", "--timeout", harness.Timeout.String())
	cluster.WaitForMatch()

	cluster.MustRun("accept", "schema:validation_of_by_check_country_check_on_user_code.by_check")
	cluster.MustRun("accept", "schema:validation_of_by_clock_expires_at_check_on_user_code.by_clock")
	cluster.CutOver("cloud-a")
	pgtest.Exec(t, cluster.GetGatewayDSN(0),
		asMerchant+"UPDATE by_index SET code = code || ' z'; ANALYZE by_index, by_later_index")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
}

func TestFunctionsThatBecomePrivilegedRunOnlyWithTheOption(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE ROLE merchant;
		CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER
			AS 'BEGIN RETURN $1 > 0; END';
		CREATE TABLE booking (id int PRIMARY KEY); CREATE INDEX ON booking (is_valid(id));
		ALTER TABLE booking OWNER TO merchant`})
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "REVOKE EXECUTE ON FUNCTION is_valid FROM PUBLIC")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO booking VALUES (1)")
	harness.WaitUntil(t, "status names the option", func() bool {
		return strings.Contains(cluster.Run("status").Stdout, "schema.allow_privileged_functions")
	})
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-a"), "SELECT count(*) FROM booking"))
	cluster.Run("check").RequireExit(t, harness.ExitRefused)

	editSitesConfig(t, cluster, func(configuration *config.Config) {
		configuration.Schema.AllowPrivilegedFunctions = true
	})
	for _, site := range []string{"onprem", "cloud-a", "cloud-b", "cloud-c"} {
		cluster.InjectFault("restart", site+"-0")
	}
	requireMatchWithoutRepair(t, cluster)
}
