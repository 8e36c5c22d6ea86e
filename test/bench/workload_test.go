package bench

import (
	"context"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/workloadgen"
)

var (
	firstSeed    = flag.Uint64("first-seed", 1, "the seed of the first generated workload")
	seedCount    = flag.Uint64("seeds", 30, "the number of generated workloads")
	skipBaseline = flag.Bool("skip-baseline", false, "do not time the subscription in Workload")
)

const backlogClientCount = 16

// application fills schema public of an empty source, and later writes a backlog to it.
type application struct {
	name                string
	setUp, writeBacklog func(f *fixture)
	// rotatingTables get new partitions, which the subscription cannot create.
	rotatingTables []string
}

// BenchmarkWorkload is BenchmarkDrain for applications that nobody tuned for. One cluster serves all of them. lagproof
// and the subscription both start from undecoded WAL, except on separate hosts, whose nodes it cannot stop.
func BenchmarkWorkload(b *testing.B) {
	workloads := []application{newPgbenchWorkload(), newTPCCWorkload()}
	for _, profile := range workloadgen.NamedProfiles {
		workloads = append(workloads, newGeneratedWorkload(profile))
	}
	for offset := range *seedCount {
		workloads = append(workloads, newGeneratedWorkload(workloadgen.NewProfile(*firstSeed+offset)))
	}
	shared := startFixture(b, dataSet{},
		"CREATE SCHEMA bench; CREATE TABLE bench.backlog_end (id integer PRIMARY KEY);")
	shared.migrate()
	var ratios []float64
	for _, next := range workloads {
		b.Run(next.name, func(b *testing.B) {
			f := *shared
			f.b = b
			ratios = append(ratios, f.measureWorkload(next))
		})
	}
	slices.Sort(ratios)
	if len(ratios) > 0 {
		fmt.Printf("%d workloads: best %.2fx, worst %.2fx, median %.2fx\n",
			len(ratios), ratios[len(ratios)-1], ratios[0], ratios[len(ratios)/2])
	}
}

// measureWorkload returns the speed relative to the subscription.
func (f *fixture) measureWorkload(measured application) float64 {
	f.b.ReportMetric(0, "ns/op")
	defer f.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; DELETE FROM bench.backlog_end")
	f.b.ReportMetric(measureSeconds(func() {
		measured.setUp(f)
		f.verify()
	}), "set-up-s")
	otherDSNs := []string{}
	baseline := subscription{f: f}
	if !*skipBaseline {
		baseline = f.cloneToSubscription(measured.rotatingTables)
		defer baseline.drop()
		otherDSNs = append(otherDSNs, baseline.dsn)
	}
	f.vacuumTables(slices.Concat(otherDSNs, f.getReplicaDSNs(), []string{f.sourceDSN}))
	f.verify()

	startPosition := f.getPosition()
	startDrain := f.writeHeldBacklog(measured)
	var replicaConnections []*pgx.Conn
	for _, dsn := range f.getReplicaDSNs() {
		conn := pgtest.Connect(f.b, dsn)
		defer postgres.Close(conn)
		replicaConnections = append(replicaConnections, conn)
	}
	appliedSeconds := make([]float64, len(replicaConnections))
	seconds := measureFromIdle(func() {
		f.b.Log("the drain starts at", time.Now().Format(time.StampMilli))
		var pollers sync.WaitGroup
		defer pollers.Wait()
		for index, conn := range replicaConnections {
			pollers.Go(func() { appliedSeconds[index] = measureSeconds(func() { f.waitForBacklogEnd(conn) }) })
		}
		startDrain()
		f.verify()
	})
	changeCount := float64(f.getPosition() - startPosition)
	f.b.Logf("the replicas had applied the backlog after %.2f s", appliedSeconds)
	f.b.ReportMetric(seconds, "drain-s")
	f.b.ReportMetric(changeCount/seconds, "verified-changes/s")
	var baselineSeconds float64
	if !*skipBaseline {
		baselineSeconds = measureFromIdle(func() {
			baseline.runAndWait("ALTER SUBSCRIPTION baseline ENABLE", "EXISTS (SELECT FROM bench.backlog_end)")
		})
		f.b.ReportMetric(changeCount/baselineSeconds, "builtin-changes/s")
		f.b.ReportMetric(baselineSeconds/seconds, "x-builtin")
	}
	f.requireIdentical()
	return baselineSeconds / seconds
}

// writeHeldBacklog writes the backlog of measured, which no replica applies before startDrain.
func (f *fixture) writeHeldBacklog(measured application) (startDrain func()) {
	const endSQL = "INSERT INTO bench.backlog_end VALUES (0) RETURNING pg_current_wal_insert_lsn()::text"
	if !usesSeparateHosts() {
		resumeDecoding := f.stopDecoding()
		measured.writeBacklog(f)
		f.execute(endSQL)
		return resumeDecoding
	}
	f.MustRun("pause")
	measured.writeBacklog(f)
	endLSN := pgtest.QueryValue[string](f.b, f.sourceDSN, endSQL)
	pollUntil(func() bool {
		return pgtest.QueryValue[bool](f.b, f.sourceDSN, "SELECT bool_or(confirmed_flush_lsn >= "+
			postgres.QuoteLiteral(endLSN)+") FROM pg_replication_slots WHERE starts_with(slot_name, 'lagproof_log')")
	})
	return func() { f.MustRun("resume") }
}

func (f *fixture) waitForBacklogEnd(conn *pgx.Conn) {
	pollUntil(func() (isApplied bool) {
		err := conn.QueryRow(f.b.Context(), "SELECT EXISTS (SELECT FROM bench.backlog_end)").Scan(&isApplied)
		return !assert.NoError(f.b, err) || isApplied
	})
}

func (f *fixture) execute(sql string) { pgtest.Exec(f.b, f.sourceDSN, sql) }

func (f *fixture) runPostgresProgram(name string, arguments ...string) {
	harness.RunProgram(f.b.Context(), harness.FindPostgresProgram(f.b, name), arguments...).RequireExit(f.b, 0)
}

// cloneToSubscription returns a disabled subscription that holds the rows of the idle source.
func (f *fixture) cloneToSubscription(rotatingTables []string) subscription {
	baseline := subscription{f: f, dsn: f.createBaselineDatabase("baseline")}
	dumpPath := filepath.Join(f.b.TempDir(), "dump")
	f.runPostgresProgram("pg_dump",
		"--format=directory", "--compress=0", "--jobs=4", "--schema=public", "--schema=bench", "--file="+dumpPath,
		f.sourceDSN)
	// The fence triggers need their function, and do not fire for a subscription.
	pgtest.Exec(f.b, baseline.dsn, `DROP SCHEMA public; CREATE SCHEMA lagproof;
		CREATE FUNCTION lagproof.enforce_fence() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'`)
	f.runPostgresProgram("pg_restore",
		"--jobs=4", "--no-publications", "--exit-on-error", "--dbname="+baseline.dsn, dumpPath)
	pgtest.Exec(f.b, baseline.dsn, "DROP SCHEMA lagproof CASCADE")
	for _, name := range rotatingTables {
		pgtest.Exec(f.b, baseline.dsn, fmt.Sprintf("CREATE TABLE %[1]s_rest PARTITION OF %[1]s DEFAULT", name))
	}
	f.execute(fmt.Sprintf("CREATE PUBLICATION baseline FOR TABLES IN SCHEMA public, bench WITH (publish_via_partition_root = %t)",
		len(rotatingTables) > 0))
	pgtest.Exec(f.b, baseline.dsn, "CREATE SUBSCRIPTION baseline CONNECTION "+postgres.QuoteLiteral(f.sourceDSN)+
		" PUBLICATION baseline WITH (copy_data = false, enabled = false)")
	return baseline
}

func (s subscription) drop() {
	pgtest.Exec(s.f.b, s.dsn, "DROP SUBSCRIPTION baseline")
	pgtest.Exec(s.f.b, s.f.GetDSN(0, baselineSite), "DROP DATABASE baseline WITH (FORCE)")
	s.f.execute("DROP PUBLICATION baseline")
}

func newGeneratedWorkload(profile workloadgen.Profile) application {
	return application{
		name: profile.Name, rotatingTables: profile.ListRotatingTables(),
		setUp: func(f *fixture) {
			f.b.Log(profile)
			conn := pgtest.Connect(f.b, f.sourceDSN)
			for _, statement := range append(
				[]string{"SET synchronous_commit = off"}, profile.ListSetUpStatements()...,
			) {
				_, err := conn.Exec(f.b.Context(), statement)
				require.NoError(f.b, err, statement)
			}
		},
		writeBacklog: func(f *fixture) {
			var clients []*workloadgen.Client
			for index := range backlogClientCount {
				clients = append(clients, profile.NewClient(index, backlogClientCount))
			}
			require.NoError(f.b, workloadgen.WriteChanges(f.b.Context(), harness.AddEpochOption(f.sourceDSN, 1), clients,
				scaleCount(profile.ChangeCount)))
		},
	}
}

// newPgbenchWorkload runs the built-in TPC-B script, whose history table has no key.
func newPgbenchWorkload() application {
	return application{
		name: "pgbench",
		setUp: func(f *fixture) {
			f.runPostgresProgram("pgbench", "--initialize", "--init-steps=dtpG", "--scale=20", f.sourceDSN)
			f.execute("ALTER TABLE pgbench_history REPLICA IDENTITY FULL")
		},
		writeBacklog: func(f *fixture) {
			// In a pipeline a transaction holds its branch's lock for no round trip.
			script := harness.RunProgram(f.b.Context(), harness.FindPostgresProgram(f.b, "pgbench"),
				"--show-script=tpcb-like").Stderr
			script = strings.NewReplacer("BEGIN;",
				"\\startpipeline\nBEGIN;", "END;", "END;\n\\endpipeline").Replace(script)
			scriptPath := filepath.Join(f.b.TempDir(), "tpcb.sql")
			require.NoError(f.b, os.WriteFile(scriptPath, []byte(script), 0o600))
			f.runPostgresProgram("pgbench", "--no-vacuum", "--scale=20", "--file="+scriptPath,
				"--protocol=prepared", fmt.Sprint("--client=", backlogClientCount), "--jobs=4",
				fmt.Sprint("--transactions=", scaleCount(200_000)/backlogClientCount),
				f.sourceDSN+"&options=-csynchronous_commit%3Doff")
		},
	}
}

// runTPCC needs go-tpc, with its PostgreSQL driver, in PATH.
func (f *fixture) runTPCC(ctx context.Context, synchronousCommit string, arguments ...string) harness.Result {
	path, err := exec.LookPath("go-tpc")
	if err != nil {
		f.b.Skip("go-tpc is not in PATH")
	}
	// The first of the connection string's hosts is the primary.
	source, err := url.Parse(f.sourceDSN)
	require.NoError(f.b, err)
	firstAddress, _, _ := strings.Cut(source.Host, ",")
	host, port, _ := strings.Cut(firstAddress, ":")
	password, _ := source.User.Password()
	return harness.RunProgram(ctx, path, append([]string{
		"tpcc", "--driver=postgres", "--host=" + host, "--port=" + port, "--user=" + source.User.Username(),
		"--password=" + password,
		"--db=" + devcluster.Database, "--conn-params=sslmode=disable&synchronous_commit=" + synchronousCommit,
		fmt.Sprint("--warehouses=", max(1, scaleCount(20))), fmt.Sprint("--threads=", backlogClientCount),
	}, arguments...)...)
}

func newTPCCWorkload() application {
	runTPCC := func(f *fixture, arguments ...string) {
		f.runTPCC(f.b.Context(), "off", arguments...).RequireExit(f.b, 0)
	}
	return application{
		name: "tpcc",
		setUp: func(f *fixture) {
			runTPCC(f, "prepare", "--no-check")
			f.execute("ALTER TABLE history REPLICA IDENTITY FULL")
		},
		writeBacklog: func(f *fixture) { runTPCC(f, "run", fmt.Sprint("--count=", scaleCount(30_000))) },
	}
}
