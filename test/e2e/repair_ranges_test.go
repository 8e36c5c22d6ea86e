package e2e

import (
	"context"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

const rangeTableSQL = `
	CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, price int, revision int);
	INSERT INTO item SELECT n, n, 10, 0 FROM generate_series(1, 60000) AS n`

// countOpenRows returns the number of wrong rows for each "SITE KIND" of the open mismatches, at a new checkpoint.
func countOpenRows(t *testing.T, cluster *harness.Cluster) map[string]int {
	t.Helper()
	cluster.MustRun("repair", "--dry-run")
	var list struct {
		Mismatches []struct {
			Site, Kind string
			RowCount   int `json:"row_count"`
		}
	}
	cluster.MustRun("mismatches", "--open", "--json").DecodeJSON(t, &list)
	rowCounts := map[string]int{}
	for _, mismatch := range list.Mismatches {
		rowCounts[mismatch.Site+" "+mismatch.Kind] += max(1, mismatch.RowCount)
	}
	return rowCounts
}

func TestDenseDifferencesAreReportedAndCopiedByRange(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: rangeTableSQL})
	const damageSQL = `
		UPDATE item SET price = -1 WHERE id % 4 < 2;
		DELETE FROM item WHERE id % 4 = 2;
		INSERT INTO item SELECT -n, n, -1, 0 FROM generate_series(2, 4000, 4) AS n`
	const replacedCount, differingCount = 30000 + 1000, 45000 + 1000
	cluster.WriteBypassingFence(0, "cloud-b", damageSQL)
	cluster.WriteBypassingFence(0, "cloud-c", "UPDATE item SET price = -1 WHERE id = 4")

	cluster.InjectFault("kill", "onprem-0", "--only", "process")
	cluster.InjectFault("start", "onprem-0")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	rowCounts := countOpenRows(t, cluster)
	require.Len(t, rowCounts, 2)
	require.Equal(t, 1, rowCounts["cloud-c different"])
	require.InEpsilon(t, differingCount, rowCounts["cloud-b range"], 0.2)
	requireStdout(t, cluster.MustRun("mismatches"), "key_hash_range=00000000/4 range, about")

	// The writes change rows between their read and their marker.
	ctx, stopWrites := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	conn := pgtest.Connect(t, cluster.GetDSN(0, "onprem"))
	writers.Go(func() {
		for ctx.Err() == nil {
			_, _ = conn.Exec(t.Context(),
				"UPDATE item SET revision = revision + 1 WHERE id BETWEEN 1 AND 2000 AND id % 4 = 2; SELECT pg_sleep(0.05)")
		}
	})
	cluster.MustRun("repair", "--timeout", "2m")
	stopWrites()
	writers.Wait()
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
	require.Empty(t, countOpenRows(t, cluster))
	require.Less(t, len(cluster.ListMismatches()), 1000)
	require.Equal(t, []int{replacedCount, 0}, pgtest.QueryValue[[]int](t, cluster.GetDSN(0, "cloud-b"), `
		SELECT ARRAY[count(*) FILTER (WHERE row_values ->> 'price' = '-1'), count(*) FILTER (WHERE row_values ->> 'price' <> '-1')]
		FROM lagproof.quarantine`), "the wrong and the right rows in the quarantine")
}

func TestInterruptedRangeCopyRebuildsTheIndexesOnce(t *testing.T) {
	t.Parallel()
	requireOneRebuildAcrossABreak(t, rangeTableSQL, "200KB", 10000)
}

func TestInterruptedRepairByKeyRebuildsTheIndexesOnce(t *testing.T) {
	t.Parallel()
	requireOneRebuildAcrossABreak(t, strings.Replace(rangeTableSQL, "60000", "15000", 1), "20KB", 2000)
}

func requireOneRebuildAcrossABreak(t *testing.T, initSQL, rate string, firstBatchRowCount int) {
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: initSQL, Settings: append([]string{"repair.rate=" + rate}, manualRepairSettings...),
	})
	filedamage.FindHeap(t, cluster, "cloud-b", "item").ModifyContent(func(content []byte) { clear(content) })
	cluster.Run("scrub", "--site", "cloud-b").RequireExit(t, harness.ExitMismatch)
	countRows := func() int {
		// An index-only scan would count the entries of the lost rows.
		return pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-b"), "SELECT count(ctid) FROM item")
	}
	results := make(chan harness.Result, 1)
	go func() { results <- cluster.Run("repair", "--timeout", "2m") }()
	harness.WaitUntil(t, "the second batch is written", func() bool { return countRows() > firstBatchRowCount })
	cluster.InjectFault("partition", "cloud-b")
	harness.WaitUntil(t, "the pass fails", func() bool { return strings.Contains(cluster.ReadLog("onprem-0"), "repair failed") })
	cluster.InjectFault("heal")
	cluster.MustRun("throttle", "--repair", "1GB")
	(<-results).RequireExit(t, 0)
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
	require.Equal(t, 1, strings.Count(cluster.ReadLog("cloud-b-0"), "rebuilding the indexes of a damaged table"))
}

func TestDenseDifferencesOfThePrimaryAreNamedByKeyAndOverwriteNothing(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testing.T, *harness.Cluster){
		"the scrub finds damage": func(t *testing.T, cluster *harness.Cluster) {
			filedamage.FindHeap(t, cluster, "onprem", "item").ModifyContent(func(content []byte) { clear(content[:len(content)/2&^8191]) })
			cluster.Run("scrub", "--site", "onprem").RequireExit(t, harness.ExitMismatch)
		},
		"the replicas agree": func(_ *testing.T, cluster *harness.Cluster) {
			cluster.MustRun("pause")
			for _, site := range harness.Sites[1:] {
				cluster.WriteBypassingFence(0, site, "INSERT INTO item SELECT n, n, 10, 0 FROM generate_series(60001, 90000) AS n")
			}
			cluster.MustRun("resume")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartVerified(t, harness.Options{InitSQL: rangeTableSQL})
			damage(t, cluster)
			harness.WaitUntil(t, "only the primary has mismatches", func() bool {
				rowCounts := countOpenRows(t, cluster)
				return len(rowCounts) == 1 && rowCounts["onprem missing"] > 29000
			})
			for _, site := range harness.Sites[1:] {
				require.Zero(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, site),
					"SELECT count(*) FROM lagproof.quarantine WHERE reason <> 'preserved'"), site)
			}
		})
	}
}

func TestSharedResyncContinuesWithoutAnUnreachableReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: rangeTableSQL, Settings: []string{"repair.rate=100KB"}})
	flushIndexes(cluster)
	dsn := cluster.GetDSN(0, "onprem")
	runWithoutLogStores(cluster, func() {
		pgtest.Exec(t, dsn, `UPDATE item SET code = -code WHERE id % 4 = 0; DELETE FROM item WHERE id % 4 = 1;
			INSERT INTO item SELECT n, n, 20, 0 FROM generate_series(60001, 100000) AS n`)
		preventGapFill(t, cluster)
		dropLogSlot(t, cluster)
	})
	var memberSites []string
	harness.WaitUntil(t, "a replica has received rows with another", func() bool {
		memberSites = regexp.MustCompile(`rows of another's resync".*"site":"(cloud-.)"`).FindStringSubmatch(cluster.ReadLog("onprem-0"))
		return memberSites != nil && pgtest.QueryValue[bool](t, cluster.GetDSN(0, memberSites[1]), "SELECT max(id) > 60000 FROM item")
	})
	cluster.InjectFault("partition", memberSites[1])
	// The log inserts keys that the replicas lacked when they were listed.
	pgtest.Exec(t, dsn, "DELETE FROM item WHERE id > 99000; INSERT INTO item SELECT n, n, 30, 0 FROM generate_series(99001, 100000) AS n")
	cluster.MustRun("throttle", "--repair", "1GB")
	for _, site := range harness.Sites[1:] {
		harness.WaitUntil(t, site+" serves reads", func() bool {
			return site == memberSites[1] || pgtest.QueryValue[bool](t, cluster.GetDSN(0, site), "SELECT position IS NOT NULL FROM lagproof.position")
		})
	}
	cluster.InjectFault("heal")
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
	require.Empty(t, cluster.ListMismatches())
	require.Empty(t, cluster.MustRun("quarantine", "export", "--unproven").Stdout)
}
