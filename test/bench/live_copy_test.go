package bench

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

const (
	// referenceDuration is the time for which the application's throughput is measured before and after a copy.
	referenceDuration = 8 * time.Second
	// liveTransactionRate is the load of the cases other than tpcc, which runs as fast as it can.
	liveTransactionRate = 2000
)

var copyTimeout = flag.Duration("copy-timeout", 150*time.Second, "the time that LiveCopy allows lagproof")

// liveCopy is a source that runs an application while one tool after the other copies it.
type liveCopy struct {
	*fixture
	// runApplication returns when its context ends.
	runApplication func(context.Context, *fixture)
	// megabyteCount is the size of the tables, without indexes, at the start of the tool.
	megabyteCount float64
}

// BenchmarkLiveCopy is BenchmarkFirstMatch under write load. The load continues until lagproof permits a
// cutover. For a baseline it ends before the checksum, which could not match otherwise.
func BenchmarkLiveCopy(b *testing.B) {
	runUpdates := func(ctx context.Context, f *fixture) {
		f.startPgbench(ctx, updatePattern{changeCount: 1},
			"on", fmt.Sprint("--rate=", liveTransactionRate), "--time=3600")()
	}
	b.Run("wide", func(b *testing.B) {
		runCopyTools(newFixture(b, dataSet{rowCount: 120_000, payloadSize: widePayload}), runUpdates)
	})
	b.Run("narrow", func(b *testing.B) {
		data := dataSet{rowCount: 5_000_000, payloadSize: narrowPayload, hasSecondaryIndexes: true}
		runCopyTools(newFixture(b, data), runUpdates)
	})
	b.Run("tpcc", func(b *testing.B) {
		f := startFixture(b, dataSet{}, "CREATE PUBLICATION baseline FOR TABLES IN SCHEMA public")
		newTPCCWorkload().setUp(f)
		f.execute("VACUUM ANALYZE")
		runCopyTools(f, func(ctx context.Context, f *fixture) { f.runTPCC(ctx, "on", "run") })
	})
}

func runCopyTools(shared *fixture, runApplication func(context.Context, *fixture)) {
	runTool := func(name string, measure func(*liveCopy)) {
		shared.b.Run(name, func(b *testing.B) {
			c := &liveCopy{fixture: new(*shared), runApplication: runApplication}
			c.b, c.megabyteCount = b, pgtest.QueryValue[float64](b, c.sourceDSN,
				"SELECT sum(pg_table_size(relid))::float8 / 1e6 FROM pg_stat_user_tables WHERE schemaname = 'public'")
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(c.megabyteCount, "table-MB")
			measure(c)
		})
	}
	runTool("builtin", (*liveCopy).measureSubscription)
	runTool("pgcopydb", (*liveCopy).measurePgcopydb)
	runTool("lagproof", (*liveCopy).measureLagproof)
}

// startApplication reports the throughput of the application alone.
func (c *liveCopy) startApplication() (stop func()) {
	ctx, cancel := context.WithCancel(c.b.Context())
	var group sync.WaitGroup
	group.Go(func() { c.runApplication(ctx, c.fixture) })
	c.b.Cleanup(group.Wait)
	time.Sleep(warmUpDuration)
	c.reportThroughput("alone", func() { time.Sleep(referenceDuration) })
	return func() {
		cancel()
		group.Wait()
	}
}

// countChanges returns the number of rows that the application has written, as of at most a second ago.
func (c *liveCopy) countChanges() float64 {
	return pgtest.QueryValue[float64](c.b, c.sourceDSN,
		"SELECT sum(n_tup_ins + n_tup_upd + n_tup_del)::float8 FROM pg_stat_user_tables WHERE schemaname = 'public'")
}

func (c *liveCopy) reportThroughput(phase string, action func()) (seconds float64) {
	startCount := c.countChanges()
	seconds = measureSeconds(action)
	c.b.ReportMetric((c.countChanges()-startCount)/seconds, phase+"-changes/s")
	return seconds
}

func (c *liveCopy) reportFirstMatch(seconds float64) {
	c.b.ReportMetric(seconds, "first-match-s")
	c.b.ReportMetric(c.megabyteCount/seconds, "first-match-MB/s")
}

func (c *liveCopy) measureSubscription() {
	baseline := subscription{f: c.fixture, dsn: c.createBaselineDatabase("baseline")}
	dumpPath := filepath.Join(c.b.TempDir(), "dump")
	c.runPostgresProgram("pg_dump", "--format=custom", "--schema-only", "--file="+dumpPath, c.sourceDSN)
	c.runPostgresProgram("pg_restore", "--no-publications", "--exit-on-error", "--dbname="+baseline.dsn, dumpPath)
	stopApplication := c.startApplication()
	seconds := c.reportThroughput("copy", func() {
		baseline.runAndWait(
			"CREATE SUBSCRIPTION baseline CONNECTION "+postgres.QuoteLiteral(c.sourceDSN)+" PUBLICATION baseline",
			"bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel")
	})
	stopApplication()
	c.reportFirstMatch(seconds + measureSeconds(func() {
		endLSN := pgtest.QueryValue[string](c.b, c.sourceDSN, "SELECT pg_current_wal_flush_lsn()::text")
		pollUntil(func() bool {
			return pgtest.QueryValue[bool](c.b, c.sourceDSN, `SELECT EXISTS (
				SELECT FROM pg_stat_replication WHERE application_name = 'baseline' AND write_lsn >= $1::text::pg_lsn)`,
				endLSN)
		})
		c.requireEqualChecksums(baseline.dsn)
	}))
	pgtest.Exec(c.b, baseline.dsn, "DROP SUBSCRIPTION baseline")
	pgtest.Exec(c.b, c.GetDSN(0, baselineSite), "DROP DATABASE baseline WITH (FORCE)")
}

// measurePgcopydb compares the clone with the snapshot that it was read in, so pgcopydb applies no changes.
func (c *liveCopy) measurePgcopydb() {
	if _, err := exec.LookPath("pgcopydb"); err != nil {
		c.b.Skip("pgcopydb is not in PATH")
	}
	dsn := c.createBaselineDatabase("pgcopydb")
	stopApplication := c.startApplication()
	exporter := pgtest.Connect(c.b, c.sourceDSN)
	_, err := exporter.Exec(c.b.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ")
	require.NoError(c.b, err)
	var snapshotName, checksum string
	require.NoError(c.b, exporter.QueryRow(c.b.Context(), "SELECT pg_export_snapshot()").Scan(&snapshotName))
	seconds := c.reportThroughput("copy", func() { c.cloneWithPgcopydb(dsn, "--snapshot", snapshotName) })
	stopApplication()
	c.reportFirstMatch(seconds + measureSeconds(func() {
		var group sync.WaitGroup
		group.Go(func() { checksum = c.computeChecksum(dsn) })
		expectedChecksum := c.queryChecksum(exporter)
		group.Wait()
		require.Equal(c.b, expectedChecksum, checksum)
	}))
	pgtest.Exec(c.b, c.GetDSN(0, baselineSite), "DROP DATABASE pgcopydb WITH (FORCE)")
}

// measureLagproof reports no duration for a step that ends after -copy-timeout.
func (c *liveCopy) measureLagproof() {
	stopApplication := c.startApplication()
	deadline := time.Now().Add(*copyTimeout)
	stopTimeline := c.startTimeline()
	var result harness.Result
	runUntilDeadline := func(arguments ...string) {
		result = c.Run(append(arguments, "--timeout", max(time.Until(deadline), time.Second).String())...)
	}
	seconds := c.reportThroughput("copy", func() {
		c.MustRun("start")
		runUntilDeadline("verify")
	})
	if result.ExitStatus == harness.ExitSuccess {
		c.reportFirstMatch(seconds)
		seconds += c.reportThroughput("scrub", func() {
			runUntilDeadline("cutover", "--to", "cloud-a", "--dry-run", "--allow-direct-writers")
		})
	}
	stopTimeline()
	if result.ExitStatus == harness.ExitRefused {
		c.b.Log("not finished within -copy-timeout:", result)
		return
	}
	result.RequireExit(c.b, harness.ExitSuccess)
	c.b.ReportMetric(seconds, "cutover-ready-s")
	c.reportThroughput("streaming", func() { time.Sleep(referenceDuration) })
	stopApplication()
	c.verify()
	c.requireEqualChecksums(c.getReplicaDSNs()...)
}
