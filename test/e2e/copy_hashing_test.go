package e2e

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// hashedCopySchema has 19 MB of TOAST. A heap page stands for several chunks, so most ranges end within a page.
const hashedCopySchema = `
	CREATE TABLE document (id int PRIMARY KEY, revision int, stamp timestamptz, content bytea) WITH (autovacuum_enabled = false);
	ALTER TABLE document ALTER content SET STORAGE EXTERNAL;
	INSERT INTO document SELECT n, 0, now(), (SELECT string_agg(sha512(int8send(n * 1000 + part)), '') FROM generate_series(1, 300) AS part)
	FROM generate_series(1, 1000) AS n;
	CREATE TABLE reading (id int PRIMARY KEY, value float8, note text);
	INSERT INTO reading SELECT n, sqrt(n), repeat(md5(n::text) || E'\t\\', 8) FROM generate_series(1, 20000) AS n;`

var hashedCopySettings = []string{"copy.rate=4MB", "copy.chunk_size=512KB", "repair.mode=manual"}

// requireProvedCopies also requires that a new pass finds each digest equal to its stored row.
func requireProvedCopies(t *testing.T, cluster *harness.Cluster) {
	cluster.MustRun("throttle", "--copy", "1GB")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
	cluster.MustRun("scrub", "--timeout", "1m")
	require.Empty(t, cluster.ListMismatches())
}

func TestSourceHashesTheRowsThatTheCopyReads(t *testing.T) {
	t.Parallel()
	// At this rate the scrub alone would need a minute.
	settings := append([]string{"scrub.foreground_rate=400KB"}, hashedCopySettings...)
	cluster := harness.Start(t, harness.Options{Settings: settings, InitSQL: hashedCopySchema})
	cluster.MustRun("start")
	cluster.MustRun("throttle", "--copy", "1GB")
	harness.WaitUntil(t, "the source has hashed most rows from the copy's reads", func() bool {
		return cluster.ReadCounter("onprem-0", "lagproof_scrub_copy_rows_total") > 18_000
	})
	cluster.MustRun("throttle", "--scrub", "1GB")
	requireProvedCopies(t, cluster)
}

func TestTargetReadsItsRowsBackBesideTheLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Settings: hashedCopySettings, InitSQL: hashedCopySchema})
	cluster.MustRun("throttle", "--copy", "2MB")
	cluster.MustRun("start")
	dsn := cluster.GetDSN(0, "cloud-b")
	harness.WaitUntil(t, "the scrub reads the TOAST table back", func() bool {
		return cluster.ReadCounter("cloud-b-0", "lagproof_scrub_read_back_bytes_total") > 0
	})
	cluster.MustRun("throttle", "--copy", "1GB")
	cluster.RequireMatch()
	require.Less(t, cluster.ReadCounter("cloud-b-0", "lagproof_hasher_changes_total"), 900.0, "loaded rows were decoded")
	require.Zero(t, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM pg_publication WHERE NOT pubinsert"))
	require.Contains(t, cluster.MustRun("report").Stdout, `"scrub_proves": "load"`)
	requireProvedCopies(t, cluster)
	cluster.RequireMatch()
	require.NotContains(t, cluster.MustRun("report").Stdout, `"scrub_proves": "load"`)
	require.NotContains(t, cluster.ReadLog("cloud-b-0"), "must read whole rows")
}

func TestRowsThatMoveOrAreRewrittenDuringTheCopyAreHashedOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Settings: hashedCopySettings, InitSQL: hashedCopySchema})
	cluster.MustRun("start")
	conn := pgtest.Connect(t, cluster.GetDSN(0, "onprem"))
	ctx, stopWrites := context.WithCancel(t.Context())
	writeResult := make(chan error, 1)
	go func() {
		var err error
		for step := 0; err == nil && ctx.Err() == nil; step++ {
			// The updates keep the TOAST value. The vacuum lets later versions move to earlier ctids.
			_, err = conn.Exec(t.Context(), []string{
				"UPDATE document SET revision = revision + 1 WHERE abs(id) % 97 = (random() * 96)::int",
				"UPDATE document SET id = -id WHERE id = (SELECT (random() * 1000)::int)", "VACUUM document",
				"INSERT INTO document SELECT " + strconv.Itoa(2000+step) + ", 0, now(), content FROM document LIMIT 1",
			}[step%4])
			time.Sleep(10 * time.Millisecond)
		}
		writeResult <- err
	}()
	waitForHashedRows := func(rowCount float64) {
		harness.WaitUntil(t, "the source has hashed rows from the copy's reads", func() bool {
			return cluster.ReadCounter("onprem-0", "lagproof_scrub_copy_rows_total") > rowCount
		})
	}
	waitForHashedRows(100)
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "VACUUM FULL document")
	cluster.MustRun("throttle", "--copy", "20MB")
	cluster.RequireMatch()
	stopWrites()
	require.NoError(t, <-writeResult)
	requireProvedCopies(t, cluster)
}
