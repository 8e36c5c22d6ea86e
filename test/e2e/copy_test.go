package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

var slowCopySettings = []string{"copy.rate=1MB", "copy.chunk_size=128KB", "copy.round_duration=1s", "copy.workers=2"}

func waitForLoadedChunks(t *testing.T, cluster *harness.Cluster, site string) {
	dsn := cluster.GetDSN(0, site)
	harness.WaitUntil(t, "a loaded chunk at "+site, func() bool {
		return pgtest.QueryValue[bool](t, dsn, "SELECT to_regclass('lagproof.copy_chunk') IS NOT NULL") &&
			pgtest.QueryValue[bool](t, dsn, "SELECT count(*) > 2 FROM lagproof.copy_chunk")
	})
}

func TestInitialCopySurvivesTheLossOfRelayDonorAndTarget(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Settings: append(slowCopySettings, "repair.mode=manual")})
	load := cluster.StartLoad(100)
	cluster.MustRun("start")
	waitForLoadedChunks(t, cluster, "cloud-b")
	for _, fault := range [][]string{
		{"kill", "cloud-a-0"}, {"wipe", "cloud-c-0"}, {"kill", "onprem-0", "--only", "process"},
	} {
		cluster.InjectFault(fault...)
		cluster.InjectFault(append([]string{"start"}, fault[1:]...)...)
	}
	cluster.MustRun("throttle", "--copy", "1GB")
	cluster.RequireMatch()
	load.StopAndVerify()
	require.Empty(t, cluster.ListMismatches())
}

func TestLoadOfATableWithoutAKeySurvivesALinkBreak(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Settings: slowCopySettings, InitSQL: `
		CREATE TABLE scan_event AS SELECT n AS id, repeat(md5(n::text), 30) AS content FROM generate_series(1, 6000) AS n`})
	cluster.MustRun("start")
	waitForLoadedChunks(t, cluster, "cloud-a")
	const versionSQL = "SELECT min(xmin::text::bigint) FROM scan_event"
	loadedVersion := pgtest.QueryValue[int64](t, cluster.GetDSN(0, "cloud-a"), versionSQL)
	cluster.InjectFault("partition", "onprem")
	harness.WaitUntil(t, "a failed read", func() bool {
		return strings.Contains(cluster.ReadLog("cloud-a-0"), "repeats a failed read")
	})
	cluster.InjectFault("heal")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
	require.Equal(t, loadedVersion, pgtest.QueryValue[int64](t, cluster.GetDSN(0, "cloud-a"), versionSQL))
}

// The new primary's statistics show the VACUUM and ANALYZE of its initial copy.
func TestCutoverRepeatsNoEarlierVacuum(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{InitSQL: `CREATE TABLE note (id int PRIMARY KEY);
		CREATE TABLE bill AS SELECT id FROM generate_series(1, 30000) AS id; ALTER TABLE bill ADD PRIMARY KEY (id)`})
	cluster.MustRun("start")
	cluster.RequireMatch()
	cluster.CutOver("cloud-a")
	const countSQL = "SELECT vacuum_count + analyze_count FROM pg_stat_user_tables WHERE relname = "
	harness.WaitUntil(t, "the old primary repeats a new VACUUM", func() bool {
		pgtest.Exec(t, cluster.GetGatewayDSN(0), "VACUUM note")
		time.Sleep(3 * time.Second)
		return pgtest.QueryValue[int](t, cluster.GetDSN(0, "onprem"), countSQL+"'note'") > 0
	})
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, "onprem"), countSQL+"'bill'"))
}

func TestDuplicateWrittenDuringTheCopyIsRepairedBeforeItsIndexIsBuilt(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Settings: slowCopySettings, InitSQL: `
		CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, body text);
		INSERT INTO item SELECT n, n, repeat('x', 1000) FROM generate_series(1, 20000) AS n`})
	cluster.MustRun("start")
	waitForLoadedChunks(t, cluster, "cloud-b")
	cluster.WriteBypassingFence(0, "cloud-b", "INSERT INTO item VALUES (0, 1)")
	cluster.MustRun("throttle", "--copy", "1GB")
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
	require.True(t, pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-b"),
		"SELECT to_regclass('item_code_key') IS NOT NULL"))
}

func TestLoadOfATableWithoutAKeyContinuesAfterARestartAndAFailover(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Settings: []string{"copy.rate=8MB", "copy.chunk_size=512KB"}, InitSQL: `
		CREATE TABLE scan_event WITH (fillfactor = 90) AS
		SELECT n % 20000 AS id, repeat(md5((n % 20000)::text), 30) AS content FROM generate_series(1, 40000) AS n`})
	cluster.MustRun("start")
	targetDSN := cluster.GetDSN(0, "cloud-a")
	waitForLoadedChunks(t, cluster, "cloud-a")
	harness.WaitUntil(t, "half of the rows are loaded", func() bool {
		return pgtest.QueryValue[bool](t, targetDSN, "SELECT count(*) > 19000 FROM scan_event")
	})
	cluster.MustRun("throttle", "--copy", "200KB")
	const versionSQL = "SELECT min(xmin::text::bigint) FROM scan_event"
	loadedVersion := pgtest.QueryValue[int64](t, targetDSN, versionSQL)
	// Each row has an equal one in the other half of the table, and these statements change one or both.
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), `
		UPDATE scan_event SET id = -id WHERE id % 100 = 1; DELETE FROM scan_event WHERE id % 100 = 2 AND ctid > '(4000,0)'`)
	cluster.InjectFault("restart", "onprem-0", "--only", "process")
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "DELETE FROM scan_event WHERE id % 100 = 3; ALTER TABLE scan_event ADD note text")
	cluster.InjectFault("failover", "onprem-0")
	cluster.MustRun("throttle", "--copy", "1GB")
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
	require.Empty(t, cluster.ListMismatches())
	require.Equal(t, loadedVersion, pgtest.QueryValue[int64](t, targetDSN, versionSQL))
}
