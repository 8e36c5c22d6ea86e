package e2e

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// seedFaultsSQL makes one row stale, one missing and one extra. The load writes none of them.
const seedFaultsSQL = `
	UPDATE shipment SET status = 'stale' WHERE id = -1;
	DELETE FROM shipment WHERE id = -2;
	INSERT INTO shipment VALUES (-9, 'extra', 'Busan', 'Durban', 'extra', 5)`

func insertIdleShipments(t *testing.T, dsn string) {
	pgtest.Exec(t, dsn, `INSERT INTO shipment
		SELECT -n, 'idle' || n, 'Busan', 'Durban', 'booked', 5 FROM generate_series(1, 3) AS n`)
}

func listQuarantinedStatuses(t *testing.T, cluster *harness.Cluster, site string) (statuses []string) {
	output := cluster.MustRun("quarantine", "export", "--site", site, "--table", "public.shipment").Stdout
	for _, match := range regexp.MustCompile(`"status":"(stale|extra)"`).FindAllStringSubmatch(output, -1) {
		statuses = append(statuses, match[1])
	}
	return statuses
}

func TestSeededTargetsAreAdoptedUnderLoadThroughCutover(t *testing.T) {
	t.Parallel()
	const versionSQL = "SELECT xmin::text FROM shipment WHERE id = -3"
	cluster := harness.Start(t, harness.Options{Settings: []string{"repair.mode=manual"}})
	insertIdleShipments(t, cluster.GetDSN(0, "onprem"))
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "CREATE ROLE seed_reader; GRANT SELECT ON shipment TO seed_reader")
	load := cluster.StartLoad(100)
	// cloud-c stays empty and is copied.
	cluster.InjectFault("restore-dump", "cloud-a-0", "onprem")
	cluster.InjectFault("restore-backup", "cloud-b-0", "onprem")
	versions := map[string]string{}
	for _, site := range []string{"cloud-a", "cloud-b"} {
		pgtest.Exec(t, cluster.GetDSN(0, site), seedFaultsSQL)
		versions[site] = pgtest.QueryValue[string](t, cluster.GetDSN(0, site), versionSQL)
	}
	load.WaitForCommits(100)

	require.Contains(t, cluster.Run("start").RequireExit(t, harness.ExitRefused).Stderr, "is not empty")
	cluster.MustRun("check", "--adopt")
	for _, site := range harness.Sites {
		require.True(
			t,
			pgtest.QueryValue[bool](t, cluster.GetDSN(0, site), "SELECT to_regnamespace('lagproof') IS NULL"),
		)
	}
	cluster.MustRun("start", "--adopt")
	requireFenceRefusal(t, cluster.GetDSN(0, "cloud-a"))
	cluster.RequireMatch()
	require.NotContains(t, cluster.MustRun("start", "--adopt").Stderr, "Adopted")
	for site, version := range versions {
		require.ElementsMatch(t, []string{"stale", "extra"}, listQuarantinedStatuses(t, cluster, site), site)
		require.Equal(
			t,
			version,
			pgtest.QueryValue[string](t, cluster.GetDSN(0, site), versionSQL),
			"an equal row stays",
		)
	}
	cluster.CutOver("cloud-a")
	load.WaitForCommits(100)
	require.Empty(t, load.StopAndVerify().FirstError)
	require.Empty(t, cluster.ListMismatches())
}

func TestCopiesOfARunningMigrationAreAdopted(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{"repair.mode=manual"}})
	insertIdleShipments(t, cluster.GetGatewayDSN(0))
	cluster.MustRun("region", "remove", "cloud-c")
	load := cluster.StartLoad(100)
	cluster.InjectFault("restore-backup", "cloud-b-0", "cloud-a")
	cluster.InjectFault("restore-standby", "cloud-a-0", "onprem")
	cluster.InjectFault("restore-dump", "cloud-c-0", "onprem")
	cluster.WriteBypassingFence(0, "cloud-c", seedFaultsSQL)
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "ALTER TABLE invoice ADD note text")
	load.WaitForCommits(100)

	require.Contains(t, cluster.Run("region", "add", "cloud-c").RequireExit(t, harness.ExitRefused).Stderr, "--adopt")
	progress := cluster.MustRun("start", "--adopt").Stderr
	cluster.MustRun("region", "add", "cloud-c", "--adopt")
	cluster.RequireMatch()
	for _, site := range []string{"cloud-a", "cloud-b"} {
		require.Contains(t, progress, "Adopted "+site+"/shard0. It continues from position ")
		requireFenceRefusal(t, harness.AddEpochOption(cluster.GetDSN(0, site), 1))
		require.Empty(t, cluster.MustRun("quarantine", "export", "--site", site).Stdout)
		require.NotRegexp(t, `repaired rows.*`+strconv.Quote(site), cluster.ReadLog("onprem-0"), "the fork is exact")
	}
	for _, site := range []string{"cloud-a", "cloud-b", "cloud-c"} {
		require.True(t, refusesNextval(t, cluster, site), site)
	}
	require.Regexp(t, `repaired rows.*"cloud-c"`, cluster.ReadLog("onprem-0"))
	require.ElementsMatch(t, []string{"stale", "extra"}, listQuarantinedStatuses(t, cluster, "cloud-c"))
	cluster.CutOver("cloud-a")
	load.WaitForCommits(100)
	require.Empty(t, load.StopAndVerify().FirstError)
}

func TestWritesThroughTheInheritedFenceOfABackupAreQuarantined(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{"repair.mode=manual"}})
	insertIdleShipments(t, cluster.GetGatewayDSN(0))
	load := cluster.StartLoad(100)
	cluster.InjectFault("restore-backup", "cloud-b-0", "onprem")
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-b"), "SELECT lagproof.confirm_start()")
	pgtest.Exec(t, harness.AddEpochOption(cluster.GetDSN(0, "cloud-b"), 1), seedFaultsSQL)
	load.WaitForCommits(50)
	cluster.Run("verify", "--timeout", "1s").RequireExit(t, harness.ExitRefused)

	cluster.MustRun("region", "add", "cloud-b", "--adopt")
	require.Empty(t, load.StopAndVerify().FirstError)
	require.ElementsMatch(t, []string{"stale", "extra"}, listQuarantinedStatuses(t, cluster, "cloud-b"))
}

func TestAdoptionIsRefusedWithoutAnyChange(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(
		t,
		harness.Options{InitSQL: "CREATE TABLE item (id int PRIMARY KEY, amount numeric(8, 2))"},
	)
	requireRefusal := func(expected string) {
		t.Helper()
		require.Contains(t, cluster.Run("start", "--adopt").RequireExit(t, harness.ExitRefused).Stderr, expected)
		for _, site := range harness.Sites {
			require.True(
				t,
				pgtest.QueryValue[bool](t, cluster.GetDSN(0, site), "SELECT to_regnamespace('lagproof') IS NULL"),
			)
		}
	}
	for schemaSQL, expected := range map[string]string{
		"CREATE TABLE item (id int PRIMARY KEY, amount numeric(8, 1))": "numeric(8,1)",
		"CREATE TABLE item (amount numeric(8, 2), id int PRIMARY KEY)": "(amount numeric(8,2), id integer)",
		"CREATE TABLE item (id int NOT NULL, amount numeric(8, 2))":    "item_pkey",
		"CREATE TABLE unrelated (id int PRIMARY KEY)":                  "unrelated exists only on this copy",
	} {
		pgtest.Exec(t, cluster.GetDSN(0, "cloud-b"), schemaSQL)
		requireRefusal(expected)
		pgtest.Exec(t, cluster.GetDSN(0, "cloud-b"), "DROP TABLE IF EXISTS item, unrelated")
	}

	editSitesConfig(t, cluster, func(configuration *config.Config) {
		copies := configuration.Shards[0].Copies
		copies["cloud-b"] = cluster.GetDSN(0, "onprem")
	})
	cluster.InjectFault("restart", "cloud-b-0")
	requireRefusal("reaches the same database as shard shard0 at site onprem")
}

func TestAdoptionCorrectsExactlyTheSparseOrDenseDifferences(t *testing.T) {
	t.Parallel()
	const rowCount = 90_000
	cluster := harness.Start(t, harness.Options{InitSQL: `CREATE TABLE item (id int PRIMARY KEY, amount int);
		INSERT INTO item SELECT n, n FROM generate_series(1, ` + strconv.Itoa(rowCount) + `) AS n`})
	// The differences at cloud-b fit a sketch, and those at cloud-c overflow it.
	moduli := map[string]int{"cloud-b": 300, "cloud-c": 20}
	for site, modulus := range moduli {
		cluster.InjectFault("restore-backup", site+"-0", "onprem")
		for _, statement := range []string{
			"UPDATE item SET amount = 0 WHERE id % $1 = 0",
			"UPDATE item SET id = -id WHERE id % $1 = 1",
		} {
			pgtest.Exec(t, cluster.GetDSN(0, site), statement, modulus)
		}
	}
	cluster.MustRun("start", "--adopt")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
	for site, modulus := range moduli {
		require.Equal(t, 2*rowCount/modulus,
			pgtest.QueryValue[int](t, cluster.GetDSN(0, site), "SELECT count(*) FROM lagproof.quarantine"))
	}
}

func TestSeedWithManyStaleRowsConvergesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Variables: []string{"shipments=40000", "documents=3000", "partitions=3"},
		Settings:  []string{"repair.mode=manual"},
	})
	cluster.RestoreStaleSeed("cloud-b", 50)
	cluster.InjectFault("delay", "cloud-b", "30ms")
	load := cluster.StartExchangingLoad(50)
	cluster.MustRun("start", "--adopt")
	cluster.RequireMatch()
	require.Empty(t, load.StopAndVerify().FirstError)
	require.Empty(t, cluster.ListMismatches())
}
