package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func countIndexRebuilds(cluster *harness.Cluster, node string) int {
	return strings.Count(cluster.ReadLog(node), "deleting the digest index")
}

func TestDigestIndexSurvivesRestartsAndCutovers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{})
	load := cluster.StartLoad(200)
	restartNodes := func(arguments ...string) {
		for _, node := range []string{"onprem-0", "cloud-a-0"} {
			load.WaitForCommits(50)
			cluster.InjectFault(append([]string{"kill", node}, arguments...)...)
			cluster.InjectFault("start", node)
		}
	}
	restartNodes()
	cluster.CutOver("cloud-a")
	restartNodes("--only", "process")
	cluster.CutOver("onprem")
	cluster.MustRun("scrub", "--timeout", "1m")
	load.StopAndVerify()
	require.Empty(t, cluster.ListMismatches())
	for _, site := range harness.Sites {
		require.Zero(t, countIndexRebuilds(cluster, site+"-0"), site)
	}
	harness.WaitUntil(t, "the primary has dropped its hasher's slot", func() bool {
		return pgtest.QueryValue[int](t, cluster.GetDSN(0, "onprem"),
			"SELECT count(*) FROM pg_replication_slots WHERE slot_name ~ 'hash'") == 0
	})
}

func TestDigestIndexContinuesAfterGapInItsFeed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE item (id integer PRIMARY KEY, amount integer); " +
			"INSERT INTO item SELECT generate_series(1, 1000), 0;",
		Settings: []string{"repair.mode=manual", "scrub.interval=1h"},
	})
	dsn := cluster.GetDSN(0, "cloud-b")
	flushIndexes(cluster)
	for _, skipWAL := range []string{
		"pg_replication_slot_advance(slot_name, pg_current_wal_lsn())", "pg_drop_replication_slot(slot_name)",
	} {
		cluster.InjectFault("kill", "cloud-b-0", "--only", "process")
		cluster.WriteBypassingFence(0,
			"cloud-b", "UPDATE item SET amount = 1 WHERE id = 5; DELETE FROM item WHERE id = 6")
		harness.WaitUntil(t, "the slot is skipped", func() bool {
			return pgtest.QueryValue[int](t, dsn,
				"SELECT count("+skipWAL+") FROM pg_replication_slots WHERE NOT active") == 1
		})
		cluster.InjectFault("start", "cloud-b-0")
		cluster.Verify().RequireExit(t, harness.ExitMismatch)
		require.Zero(t, countIndexRebuilds(cluster, "cloud-b-0"))
		requireOpenMismatches(t, cluster, "cloud-b public.item 5 different", "cloud-b public.item 6 missing")
		cluster.WriteBypassingFence(0,
			"cloud-b", "UPDATE item SET amount = 0 WHERE id = 5; INSERT INTO item VALUES (6, 0)")
		cluster.RequireMatch()
	}
}

func TestChangeWithoutRowEventsNeverMatches(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: `CREATE TYPE color AS ENUM ('red', 'blue');
			CREATE TABLE item (id integer PRIMARY KEY, width integer, height integer, color color);
			INSERT INTO item SELECT generate_series(1, 10), 1, 2, 'red';`,
		Settings: []string{"repair.mode=manual", "scrub.interval=1h"},
	})
	const swapColumns = "ALTER TABLE item RENAME width TO other; ALTER TABLE item RENAME height TO width; " +
		"ALTER TABLE item RENAME other TO height"
	const swapLabels = "ALTER TYPE color RENAME VALUE 'red' TO 'other'; " +
		"ALTER TYPE color RENAME VALUE 'blue' TO 'red'; ALTER TYPE color RENAME VALUE 'other' TO 'blue'"
	const restoreRows = "UPDATE item SET width = 1, height = 2, color = 'red'"
	for _, statements := range [][2]string{
		{
			"ALTER TABLE item ALTER width TYPE integer USING width + 1",
			"ALTER TABLE item ALTER width TYPE integer USING width - 1",
		},
		{
			"ALTER TABLE item DROP height, ADD height integer DEFAULT 3",
			"ALTER TABLE item DROP height, ADD height integer DEFAULT 2",
		},
		{"ALTER TYPE color RENAME VALUE 'red' TO 'green'", "ALTER TYPE color RENAME VALUE 'green' TO 'red'"},
		{swapColumns, swapColumns},
		{swapColumns + "; UPDATE item SET width = 1, height = 2; " + swapColumns, restoreRows},
		{swapLabels + "; UPDATE item SET color = 'red'; " + swapLabels, restoreRows},
		{"ALTER TABLE item RENAME TO other; UPDATE other SET width = 9; ALTER TABLE other RENAME TO item", restoreRows},
		{
			"ALTER PUBLICATION lagproof DROP TABLE item; UPDATE item SET width = 9; " +
				"ALTER PUBLICATION lagproof ADD TABLE item",
			restoreRows,
		},
		{"ALTER PUBLICATION lagproof SET (publish = 'insert'); UPDATE item SET width = 9; " +
			"ALTER PUBLICATION lagproof SET (publish = 'insert, update, delete, truncate')", restoreRows},
		{
			"TRUNCATE item; INSERT INTO item SELECT generate_series(1, 10); " + restoreRows +
				"; ALTER TABLE item ALTER width TYPE integer USING 9",
			restoreRows,
		},
	} {
		cluster.WriteBypassingFence(0, "cloud-b", statements[0])
		require.Equal(t, harness.ExitMismatch, cluster.Verify().ExitStatus, statements[0])
		cluster.WriteBypassingFence(0, "cloud-b", statements[1])
		cluster.RequireMatch()
	}
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-b"), "VACUUM FULL item")
	cluster.RequireMatch()
	cluster.MustRun("scrub", "--timeout", "1m")
}

func TestFailoverMakesScrubReadPromotedServer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE item (id integer PRIMARY KEY, label text); INSERT INTO item VALUES (1, " +
			"'first label');",
		Settings:  []string{"repair.mode=manual", "scrub.interval=1h"},
		Arguments: []string{"--postgres-bin", pgtest.GetBinDirectory(t, 18)},
	})
	harness.WaitUntil(t, "the standby has the hasher's slot", func() bool {
		standbyDSN := regexp.MustCompile("target_session_attrs=[a-z-]+").ReplaceAllString(cluster.GetDSN(0, "cloud-a"),
			"target_session_attrs=standby")
		pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "SELECT pg_log_standby_snapshot()")
		// A reload wakes the slot synchronization worker.
		pgtest.Exec(t, standbyDSN, "SELECT pg_reload_conf()")
		return pgtest.QueryValue[bool](t, standbyDSN,
			"SELECT EXISTS (SELECT FROM pg_replication_slots WHERE synced AND NOT temporary)")
	})
	cluster.InjectFault("failover", "cloud-a-0")
	harness.WaitUntil(t, "the scrub has read the promoted server, whose statistics started empty", func() bool {
		return pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-a"),
			"SELECT pg_stat_get_blocks_fetched('item'::regclass) > 0")
	})
	cluster.CutOver("cloud-a")
	require.Zero(t, countIndexRebuilds(cluster, "cloud-a-0"))
}

func TestFrequentlyTruncatedTableStaysVerified(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE item (id integer PRIMARY KEY);", Settings: []string{"repair.mode=manual"},
	})
	conn := pgtest.Connect(t, cluster.GetGatewayDSN(0))
	var copies []*pgx.Conn
	for _, site := range harness.Sites {
		copies = append(copies, pgtest.Connect(t, cluster.GetDSN(0, site)))
	}
	var isStopped atomic.Bool
	var writer errgroup.Group
	stopWriter := func() error { isStopped.Store(true); return writer.Wait() }
	t.Cleanup(func() { _ = stopWriter() })
	writer.Go(func() (err error) {
		for round := 1; err == nil && !isStopped.Load(); round++ {
			_, err = conn.Exec(t.Context(), fmt.Sprintf(
				"SELECT pg_sleep(0.02); TRUNCATE item; INSERT INTO item SELECT generate_series(1, "+
					"(random() * 50)::integer) UNION SELECT -%d",
				round))
			// A replica needs longer for a TRUNCATE than the primary, so on a slow disk its lag would grow without
			// limit.
			const roundsPerCheck = 10
			for index := 0; err == nil && round%roundsPerCheck == 0 && index < len(copies) &&
				!isStopped.Load(); time.Sleep(time.Millisecond) {
				var hasApplied bool
				err = copies[index].QueryRow(t.Context(),
					"SELECT EXISTS (SELECT FROM item WHERE id < $1)", roundsPerCheck-round).Scan(&hasApplied)
				if hasApplied {
					index++
				}
			}
		}
		return err
	})
	for range 5 {
		cluster.RequireMatch()
	}
	cluster.MustRun("scrub", "--timeout", "1m")
	cluster.CutOver("cloud-a")
	require.NoError(t, stopWriter())
	cluster.RequireMatch()
	require.Empty(t, cluster.ListMismatches())
}

func TestCorruptDigestIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL:  "CREATE TABLE item (id integer PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 50000);",
		Settings: []string{"repair.mode=manual"},
	})
	cluster.MustRun("scrub", "--timeout", "1m")
	for rebuildCount, pattern := range []string{"rows/*.run", "MANIFEST-*"} {
		cluster.InjectFault("kill", "onprem-0", "--only", "process")
		paths, err := filepath.Glob(filepath.Join(cluster.Directory, "data", "onprem-0", "hasher", "index", pattern))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			for offset := 10; offset < len(content)/2; offset += 1000 {
				content[offset] ^= 1
			}
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		cluster.InjectFault("start", "onprem-0")
		cluster.MustRun("scrub", "--timeout", "1m")
		cluster.RequireMatch()
		require.Equal(t, rebuildCount+1, countIndexRebuilds(cluster, "onprem-0"), pattern)
	}
	require.Empty(t, cluster.ListMismatches())
}
