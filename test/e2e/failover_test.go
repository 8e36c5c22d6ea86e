package e2e

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
)

func TestFailoversThatLoseTheSlotKeepEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		Arguments: []string{"--postgres-bin", pgtest.GetBinDirectory(t, 15)},
	})
	load := cluster.StartLoad(200)
	failOver := func(node string, expectedGeneration int) {
		cluster.InjectFault("failover", node)
		load.WaitForCommits(100)
		cluster.RequireMatch()
		requireGeneration(t, cluster.GetDSN(0, "cloud-b"), expectedGeneration)
	}
	failOver("onprem-0", 2)
	failOver("cloud-a-0", 2)
	cluster.CutOver("cloud-a")
	failOver("cloud-a-0", 3)
	load.StopAndVerify()
}

func TestFailoversWithSynchronizedSlotNeedNoResync(t *testing.T) {
	t.Parallel()
	// The agent keeps the slots on a standby of version 16, and PostgreSQL on a later one.
	for _, majorVersion := range []int{16, 18} {
		t.Run(fmt.Sprint(majorVersion), func(t *testing.T) {
			t.Parallel()
			testFailoversWithoutResync(t, majorVersion)
		})
	}
}

func waitForStandbySlot(t *testing.T, cluster *harness.Cluster, site, slotPrefix string) {
	t.Helper()
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	standbyDSN := configuration.Shards[0].Copies[site]
	harness.WaitUntil(t, "the standby has the slot", func() bool {
		pgtest.Exec(t, cluster.GetDSN(0, site), "SELECT pg_log_standby_snapshot()")
		return pgtest.QueryValue[bool](t, selectStandby(t, standbyDSN),
			"SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name ^@ $1 AND NOT temporary AND "+
				"NOT to_jsonb(pg_replication_slots) @> '{\"synced\": false}')", slotPrefix)
	})
}

func testFailoversWithoutResync(t *testing.T, majorVersion int) {
	cluster := startWithoutRepair(t, "--postgres-bin", pgtest.GetBinDirectory(t, majorVersion))
	load := cluster.StartLoad(200)
	failOver := func(site, slotPrefix string) {
		waitForStandbySlot(t, cluster, site, slotPrefix)
		cluster.InjectFault("failover", site+"-0")
		load.WaitForCommits(100)
		cluster.RequireMatch()
	}
	failOver("onprem", "lagproof_log")
	failOver("cloud-a", "lagproof_hash")
	require.NotContains(t, cluster.ReadLog("cloud-a-0"), "the feed of the digest index has a gap")
	cluster.CutOver("cloud-a")
	failOver("cloud-a", "lagproof_log")
	load.StopAndVerify()
	require.Empty(t, cluster.ListMismatches())
	requireGeneration(t, cluster.GetDSN(0, "cloud-b"), 1)
}

func selectStandby(t *testing.T, dsn string) string {
	address, encodedQuery, _ := strings.Cut(dsn, "?")
	query, err := url.ParseQuery(encodedQuery)
	require.NoError(t, err)
	query.Set("target_session_attrs", "standby")
	return address + "?" + query.Encode()
}

func TestPrimaryRestoredFromAnOldDiskIsRolledForward(t *testing.T) {
	t.Parallel()
	source, targetServer := pgtest.Start(t, pgtest.WithSetting("fsync", "on")), pgtest.Start(t,
		pgtest.WithSetting("fsync", "on"))
	target := targetServer.DSN()
	const insertInvoicesSQL = "INSERT INTO invoice (amount) SELECT generate_series(1, 1000);"
	pgtest.Exec(
		t, source.DSN(),
		"CREATE TABLE invoice (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount integer);"+insertInvoicesSQL,
	)
	pgtest.Exec(t, source.DSN(), "CREATE ROLE former LOGIN")
	const canLogInSQL = "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'former'"
	directory := newOperatorDirectory(t)
	directory.startCommand("run", "--durability", "single_disk", "--source", source.DSN(), "--target", target)
	directory.waitForMatch()

	restoreDisk := source.SaveDisk(t)
	pgtest.Exec(t, source.DSN(), insertInvoicesSQL+"DELETE FROM invoice WHERE id <= 100")
	pgtest.Exec(t, source.DSN(), "CREATE TABLE depot (id serial PRIMARY KEY)")
	pgtest.Exec(t, source.DSN(), "INSERT INTO depot DEFAULT VALUES")
	pgtest.Exec(t, source.DSN(), "ALTER ROLE former NOLOGIN")
	harness.WaitUntil(t, "the target disables the role", func() bool {
		return !pgtest.QueryValue[bool](t, target, canLogInSQL)
	})
	directory.waitForMatch()
	restoreDisk()
	directory.waitForMatch()

	require.False(t, pgtest.QueryValue[bool](t, source.DSN(), canLogInSQL))
	requireGeneration(t, target, 2)

	// The log store supplies a change of a role while no replica can.
	replicateLogin := func(expected bool) {
		pgtest.Exec(t, source.DSN(), map[bool]string{true: "ALTER ROLE former LOGIN", false: "ALTER ROLE former NOLOGIN"}[expected])
		harness.WaitUntil(t, "the target follows the role", func() bool {
			return pgtest.QueryValue[bool](t, target, canLogInSQL) == expected
		})
		directory.waitForMatch()
	}
	replicateLogin(true)
	restoreDisk = source.SaveDisk(t)
	pgtest.Exec(t, source.DSN(), "UPDATE invoice SET amount = 0")
	replicateLogin(false)
	targetServer.RunWhileStopped(t, func() {
		restoreDisk()
		harness.WaitUntil(t, "the primary is rolled forward", func() bool {
			return pgtest.QueryValue[bool](t, source.DSN(),
				"SELECT mode = 'open' AND (SELECT max(amount) FROM invoice) = 0 FROM lagproof.fence")
		})
		require.False(t, pgtest.QueryValue[bool](t, source.DSN(), canLogInSQL))
	})
	directory.waitForMatch()

	pgtest.Exec(t, source.DSN(), insertInvoicesSQL+"INSERT INTO depot DEFAULT VALUES")
	directory.requireExit(harness.ExitSuccess, "cutover", "--to", "cloud-a", "--timeout", "1m")
	require.NoError(t, oracle.CompareTables(t.Context(), source.DSN(), target))
	require.Equal(
		t, []int{2900, 2},
		pgtest.QueryValue[[]int](t, target, "SELECT ARRAY[count(*), (SELECT count(*) FROM depot)] FROM invoice"),
	)
}

func TestNewPrimaryRestoredToBeforeItsCutoverStaysClosedAndLosesNothing(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t, pgtest.WithSetting("fsync", "on")).DSN(),
		pgtest.Start(t, pgtest.WithSetting("fsync", "on"))
	const insertSQL = "INSERT INTO invoice (amount) SELECT generate_series(1, 100); INSERT INTO event VALUES (1);"
	pgtest.Exec(t, source, `CREATE TABLE event (kind integer);
		CREATE TABLE invoice (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount integer);`+insertSQL)
	directory := newOperatorDirectory(t)
	directory.startCommand("run", "--durability", "single_disk", "--source", source, "--target", target.DSN())
	directory.waitForMatch()

	restoreEarlierDisk := target.SaveDisk(t)
	pgtest.Exec(t, source, insertSQL+"DELETE FROM invoice WHERE id <= 10")
	directory.requireExit(harness.ExitSuccess, "cutover", "--to", "cloud-a", "--timeout", "2m", "--allow-direct-writers")
	pgtest.Exec(t, target.DSN(), insertSQL)
	directory.waitForMatch()
	restoreLaterDisk := target.SaveDisk(t)
	directory.waitForMatch()
	pgtest.Exec(t, target.DSN(), insertSQL)
	directory.waitForMatch()
	restoreEarlierDisk()

	harness.WaitUntil(t, "status names the restore", func() bool {
		return strings.Contains(directory.runCommand(t.Context(), "status").Stdout, "precedes its cutover; restore a later backup")
	})
	time.Sleep(10 * time.Second) // The log store retries several times in this interval.
	require.Equal(t, "replica", pgtest.QueryValue[string](t, target.DSN(), "SELECT mode FROM lagproof.fence"))
	_, err := pgtest.Connect(t, target.DSN()).Exec(t.Context(), insertSQL)
	require.Error(t, err)
	const countRowsSQL = "SELECT ARRAY[count(*), (SELECT count(*) FROM event)] FROM invoice"
	require.Equal(t, []int{390, 4}, pgtest.QueryValue[[]int](t, source, countRowsSQL))

	restoreLaterDisk()
	directory.waitForMatch()
	require.NoError(t, oracle.CompareTables(t.Context(), source, target.DSN()))
	require.Equal(t, []int{390, 4}, pgtest.QueryValue[[]int](t, target.DSN(), countRowsSQL))
}
