package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

const (
	// The WAL names the deleted keys of invoice. Those of rate and event, which are floating-point numbers, are only counted.
	gapSchema = `
		CREATE TABLE invoice (id int PRIMARY KEY, note text, is_paid boolean DEFAULT false, content text);
		ALTER TABLE invoice ALTER content SET STORAGE EXTERNAL;
		INSERT INTO invoice SELECT n, format('note-%s.', n), false, CASE WHEN n > 950 THEN repeat('x', 9000) END FROM generate_series(1, 1000) AS n;
		CREATE TABLE rate AS SELECT n::float8 AS id, format('rate-%s.', n) AS note FROM generate_series(1, 1000) AS n;
		ALTER TABLE rate ADD PRIMARY KEY (id);
		CREATE TABLE event AS SELECT n::float8 AS id, format('event-%s.', n) AS note FROM generate_series(1, 1000) AS n;
		CREATE TABLE draft (id int PRIMARY KEY);
		INSERT INTO draft VALUES (1), (2);`
	gapDigestSQL = `
		SELECT md5(string_agg(content, '' ORDER BY content)) FROM (
			SELECT invoice::text FROM invoice UNION ALL SELECT rate::text FROM rate UNION ALL SELECT event::text FROM event
			UNION ALL SELECT draft::text FROM draft) AS stored (content)`
	dropLogSlotSQL = "SELECT count(pg_drop_replication_slot(slot_name)) > 0 FROM pg_replication_slots WHERE " +
		"slot_name ^@ 'lagproof_log' AND NOT active"
)

func startWithGapSchema(t *testing.T) *harness.Cluster {
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: gapSchema, Arguments: []string{"--postgres-bin", pgtest.GetBinDirectory(t, 15)},
	})
	flushIndexes(cluster)
	return cluster
}

// flushIndexes makes the digest indexes of a new cluster durable, so that they outlive their processes.
func flushIndexes(cluster *harness.Cluster) {
	cluster.RequireMatch()
	cluster.MustRun("scrub")
}

// runWithoutLogStores calls action while no process runs that could log the primary's writes.
func runWithoutLogStores(cluster *harness.Cluster, action func()) {
	for _, node := range sourceLogStores {
		cluster.InjectFault("kill", node, "--only", "process")
	}
	action()
	for _, node := range sourceLogStores {
		cluster.InjectFault("start", node)
	}
}

// killAgentAfterRestart stops the log store that a restart of the primary's server has started, and confirms that start
// in its place.
func killAgentAfterRestart(t *testing.T, cluster *harness.Cluster) {
	cluster.InjectFault("kill", "onprem-0", "--only", "process")
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "SELECT lagproof.confirm_start()")
}

// preventGapFill makes the current gap one that only a resync can close, without writing a row of the application.
func preventGapFill(t *testing.T, cluster *harness.Cluster) {
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "VACUUM FULL lagproof.marker")
}

func dropLogSlot(t *testing.T, cluster *harness.Cluster) {
	harness.WaitUntil(t, "the log's slot is dropped", func() bool {
		return pgtest.QueryValue[bool](t, cluster.GetDSN(0, "onprem"), dropLogSlotSQL)
	})
}

func requireGapDigest(t *testing.T, cluster *harness.Cluster, expectedDigest string) {
	t.Helper()
	cluster.WaitForMatch()
	for _, site := range harness.Sites {
		require.Equal(t, expectedDigest, pgtest.QueryValue[string](t, cluster.GetDSN(0, site), gapDigestSQL), site)
	}
}

// waitForMismatches waits until the mismatches with the given resolution are expected, each as "SITE TABLE KIND" with
// its count.
func waitForMismatches(t *testing.T, cluster *harness.Cluster, resolution string, expected map[string]int) {
	t.Helper()
	var actual map[string]int
	defer func() { require.Equal(t, expected, actual) }()
	harness.WaitUntil(t, "the mismatches are listed", func() bool {
		actual = map[string]int{}
		for _, mismatch := range cluster.ListMismatches() {
			if mismatch.Resolution == resolution {
				actual[fmt.Sprintf("%s %s %s", mismatch.Site, mismatch.Table, mismatch.Kind)]++
			}
		}
		return fmt.Sprint(actual) == fmt.Sprint(expected)
	})
}

// zeroFirstPages makes the primary lose the first page of each of tables, and returns the number of lost rows by table.
func zeroFirstPages(t *testing.T, cluster *harness.Cluster, tables ...string) map[string]int {
	lostCounts := map[string]int{}
	for _, table := range tables {
		lostCounts[table] = pgtest.QueryValue[int](t, cluster.GetDSN(0, "onprem"), "SELECT count(*) FROM "+table+" WHERE ctid < '(1,0)'")
		filedamage.FindHeap(t, cluster, "onprem", table).ModifyContentWithoutAgent(func(content []byte) {
			clear(filedamage.GetPage(content, 0))
		})
	}
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "SELECT lagproof.confirm_start()")
	return lostCounts
}

// restoreRows passes lines to the stdin of quarantine restore.
func restoreRows(t *testing.T, cluster *harness.Cluster, lines string, flags ...string) harness.Result {
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(lines), 0o600))
	return cluster.Run(append([]string{"quarantine", "restore", path}, flags...)...)
}

func TestResyncAcceptsOnlyWhatAWriteInTheGapExplains(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	execute := func(sql string) { pgtest.Exec(t, cluster.GetDSN(0, "onprem"), sql) }
	var expectedDigest string
	runWithoutLogStores(cluster, func() {
		for _, table := range []string{"invoice", "rate", "event"} {
			execute(strings.ReplaceAll(`
				BEGIN; DELETE FROM TARGET WHERE id BETWEEN 900 AND 910; UPDATE TARGET SET note = 'updated' WHERE id BETWEEN 940 AND 960;
				UPDATE TARGET SET id = id + 1000 WHERE id > 995; INSERT INTO TARGET VALUES (3000, 'new'), (3001, 'new'), (900, 'again');
				SAVEPOINT a; DELETE FROM TARGET WHERE id IN (3001, 890); SAVEPOINT b; DELETE FROM TARGET; ROLLBACK TO b; COMMIT`,
				"TARGET", table))
		}
		execute("UPDATE invoice SET content = repeat('y', 9000) WHERE id = 970")
		execute("TRUNCATE draft; INSERT INTO draft VALUES (3)")
		expectedDigest = pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), gapDigestSQL)
		cluster.InjectFault("failover", "onprem-0")
	})
	requireGapDigest(t, cluster, expectedDigest)
	require.Empty(t, cluster.ListMismatches())
	require.Contains(t, cluster.MustRun("verify").Stdout, "without proof of a write at cloud-a, cloud-b, cloud-c: public.draft\n")

	expectedMismatches := map[string]int{"onprem public.invoice different": 1}
	runWithoutLogStores(cluster, func() {
		execute("DELETE FROM invoice WHERE id = 800; UPDATE invoice SET is_paid = true WHERE id = 801; INSERT INTO event VALUES (0)")
		expectedDigest = pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), gapDigestSQL)
		filedamage.FindHeap(t, cluster, "onprem", "invoice").ModifyContentWithoutAgent(func(content []byte) {
			filedamage.FindText(t, content, "note-500.")[0] ^= 1
		})
		for table, lostCount := range zeroFirstPages(t, cluster, "invoice", "rate", "event") {
			expectedMismatches["onprem public."+table+" missing"] = lostCount
		}
		dropLogSlot(t, cluster)
	})
	cluster.Run("scrub", "--site", "onprem")
	waitForMismatches(t, cluster, "", expectedMismatches)
	cluster.Run("repair").RequireExit(t, harness.ExitRefused)
	cluster.MustRun("repair", "--from", "cloud-b", "--timeout", "1m")
	requireGapDigest(t, cluster, expectedDigest)
	waitForMismatches(t, cluster, "repaired", expectedMismatches)
	// The standby still had the lost pages, and has replayed the repair too.
	cluster.MustRun("scrub", "--site", "onprem")
	require.Equal(t, expectedDigest, pgtest.QueryValue[string](t, getStandbyDSN(cluster, "onprem"), gapDigestSQL))
}

// A deleted row and a lost one look the same if the WAL does not name the key, or if the digest index is lost.
func TestRowsThatMayBeLostAreRestorableAndBlockACutover(t *testing.T) {
	t.Parallel()
	for _, losesIndex := range []bool{false, true} {
		t.Run(fmt.Sprintf("losesIndex=%t", losesIndex), func(t *testing.T) {
			t.Parallel()
			cluster := startWithGapSchema(t)
			dsn := cluster.GetDSN(0, "onprem")
			var expectedDigest string
			var lostCounts map[string]int
			runWithoutLogStores(cluster, func() {
				pgtest.Exec(t, dsn, "DELETE FROM rate WHERE id BETWEEN 901 AND 903; DELETE FROM event WHERE id BETWEEN 901 AND 903")
				expectedDigest = pgtest.QueryValue[string](t, dsn, gapDigestSQL)
				lostCounts = zeroFirstPages(t, cluster, "rate", "event")
				dropLogSlot(t, cluster)
				if losesIndex {
					cluster.InjectFault("wipe", "onprem-0", "--only", "process")
				}
			})
			requireGapDigest(t, cluster, pgtest.QueryValue[string](t, dsn, gapDigestSQL))
			require.Empty(t, cluster.ListMismatches())
			message := fmt.Sprintf("%d rows of public.event, public.rate were replaced without proof", lostCounts["rate"]+lostCounts["event"]+6)
			waitForCutoverRefusal(t, cluster, message)
			require.Contains(t, cluster.Run("status").Stdout, message)
			requireStdout(t, cluster.MustRun("report"), "quarantine:unproven")

			var lostLines string
			for line := range strings.Lines(exportUnprovenRows(cluster, "rate") + exportUnprovenRows(cluster, "event")) {
				if !regexp.MustCompile(`"id":"90[123]"`).MatchString(line) {
					lostLines += line
				}
			}
			lostCount := lostCounts["rate"] + lostCounts["event"]
			requireStdout(t, restoreRows(t, cluster, lostLines), fmt.Sprintf("Restored %d rows, and skipped 0", lostCount))
			requireStdout(t, restoreRows(t, cluster, lostLines), fmt.Sprintf("Restored 0 rows, and skipped %d", lostCount))
			requireGapDigest(t, cluster, expectedDigest)
			cluster.MustRun("accept", "quarantine:unproven")
			cluster.CutOver("cloud-a")
		})
	}
}

// Damage that turns one row of a table without a key into another keeps the row count, like the gap's own writes.
func TestChangedRowWithoutAKeyIsNoDeleteOfTheGap(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	dsn := cluster.GetDSN(0, "onprem")
	expectedDigest := pgtest.QueryValue[string](t, dsn, gapDigestSQL)
	runWithoutLogStores(cluster, func() {
		pgtest.Exec(t, dsn, "INSERT INTO event SELECT generate_series(2001, 2500)")
		pgtest.Exec(t, dsn, "DELETE FROM event WHERE id > 2000")
		preventGapFill(t, cluster)
		filedamage.FindHeap(t, cluster, "onprem", "event").ModifyContentWithoutAgent(func(content []byte) {
			filedamage.FindText(t, content, "event-500.")[0] ^= 1
		})
		pgtest.Exec(t, dsn, "SELECT lagproof.confirm_start()")
		dropLogSlot(t, cluster)
	})
	waitForMismatches(t, cluster, "", map[string]int{"onprem public.event extra": 1})
	cluster.MustRun("repair", "--from", "cloud-b", "--timeout", "1m")
	cluster.WaitForMatch()
	requireStdout(t, restoreRows(t, cluster, exportUnprovenRows(cluster, "event")), "Restored 1 rows")
	requireGapDigest(t, cluster, expectedDigest)
}

func waitForCutoverRefusal(t *testing.T, cluster *harness.Cluster, message string) {
	harness.WaitUntil(t, "each replica blocks a cutover", func() bool {
		return strings.Count(cluster.Run("accept").Stdout, message) == len(harness.Sites)-1
	})
	result := cluster.Run("cutover", "--to", "cloud-a", "--dry-run", "--timeout", "2s").RequireExit(t, harness.ExitRefused)
	require.Contains(t, result.String(), message)
}

func TestAcceptanceOfUnprovenRowsCoversNoLaterGap(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	dsn := cluster.GetDSN(0, "onprem")
	for id := 1; id <= 2; id++ {
		runWithoutLogStores(cluster, func() {
			dropLogSlot(t, cluster)
			pgtest.Exec(t, dsn, fmt.Sprintf("DELETE FROM invoice WHERE id = %d; INSERT INTO invoice VALUES (2000 + %[1]d)", id))
			waitForSegmentRemoval(t, cluster, pgtest.QueryValue[string](t, dsn, switchSegmentSQL))
		})
		requireGapDigest(t, cluster, pgtest.QueryValue[string](t, dsn, gapDigestSQL))
		require.Contains(t, exportUnprovenRows(cluster, "invoice"), fmt.Sprintf("note-%d.", id))
		waitForCutoverRefusal(t, cluster, fmt.Sprintf("%d rows of public.invoice were replaced without proof", id))
		cluster.MustRun("accept", "quarantine:unproven")
		flushIndexes(cluster)
	}
	require.Empty(t, cluster.ListMismatches())
	cluster.CutOver("cloud-a")
}

func TestReloadedRowIsRestoredWithTheDefaultOfANewColumn(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE customer (id int PRIMARY KEY); INSERT INTO customer VALUES (1), (2);
		CREATE TABLE invoice (id int PRIMARY KEY, customer_id int REFERENCES customer); INSERT INTO invoice VALUES (1, 1), (2, 2)`})
	dsn := cluster.GetDSN(0, "onprem")
	runWithoutLogStores(cluster, func() { zeroFirstPages(t, cluster, "invoice") })
	pgtest.Exec(t, dsn, "DELETE FROM customer WHERE id = 2; ALTER TABLE invoice ADD number serial UNIQUE")
	cluster.WaitForMatch()
	waitForCutoverRefusal(t, cluster, "2 rows of public.invoice were replaced without proof")

	lines := exportUnprovenRows(cluster, "invoice")
	require.Contains(t, restoreRows(t, cluster, lines, "--overwrite").String(), `lack column "number"`)
	require.Contains(t, restoreRows(t, cluster, lines).String(), "invoice_customer_id_fkey")
	restoreRows(t, cluster, "{}").RequireExit(t, harness.ExitUsage)
	pgtest.Exec(t, dsn, "INSERT INTO customer VALUES (2)")
	requireStdout(t, restoreRows(t, cluster, lines), "Restored 2 rows")
	require.Equal(t, 2, pgtest.QueryValue[int](t, dsn, "SELECT count(number) FROM invoice"))
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
}

func TestMismatchEndsAsRepairedOnlyThroughARepair(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: gapSchema, Settings: manualRepairSettings})
	cluster.WriteBypassingFence(0, "cloud-c", "DELETE FROM draft WHERE id = 1")
	waitForMismatches(t, cluster, "", map[string]int{"cloud-c public.draft missing": 1})
	cluster.MustRun("region", "remove", "cloud-c")
	waitForMismatches(t, cluster, "site_removed", map[string]int{"cloud-c public.draft missing": 1})

	// The replica that is cut off receives the application's update together with the request to preserve its row.
	cluster.InjectFault("partition", "cloud-b")
	filedamage.FindHeap(t, cluster, "onprem", "invoice").ModifyContent(func(content []byte) {
		filedamage.FindText(t, content, "note-7.")[0] ^= 1
	})
	cluster.Run("scrub", "--site", "onprem").RequireExit(t, harness.ExitMismatch)
	expectedMismatches := map[string]int{"onprem public.invoice different": 1}
	waitForMismatches(t, cluster, "", expectedMismatches)
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "UPDATE invoice SET is_paid = true WHERE id = 7")
	cluster.InjectFault("heal")
	cluster.WaitForMatch()
	waitForMismatches(t, cluster, "overwritten", expectedMismatches)
	for _, site := range []string{"cloud-a", "cloud-b"} {
		require.Contains(t, cluster.MustRun("quarantine", "export", "--site", site).Stdout, `"note":"note-7."`, site)
	}
	cluster.Run("cutover", "--to", "cloud-a", "--dry-run", "--timeout", "2s").RequireExit(t, harness.ExitRefused)
	requireStdout(t, cluster.Run("repair", "--from", "cloud-a").RequireExit(t, harness.ExitRefused),
		"--accept-overwritten")
	requireStdout(t, cluster.MustRun("repair", "--accept-overwritten"), "accepted rows: 1")
	waitForMismatches(t, cluster, "accepted", expectedMismatches)
	requireStdout(t, cluster.MustRun("audit"), "accept_overwritten")
	cluster.CutOver("cloud-a")
}
