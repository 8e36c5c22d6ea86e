package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/workloadgen"
)

const (
	processorTimeRoundCount = 3
	// clockTicksPerSecond is the unit of the times in /proc.
	clockTicksPerSecond = 100
)

// interactiveWorkload is an application whose direct clients wait for each synchronous commit.
type interactiveWorkload struct {
	application
	// newRound returns a function that does the same amount of work at each call.
	newRound func(f *fixture) (runRound func())
}

// BenchmarkSourceProcessorTime runs each workload alternately on a migrating source and on an equal one without
// lagproof, both with a synchronous standby. It reports the ratio of their servers' processor times. That of the
// migrating source lasts until the round is verified. The scrub has its own budget, and is throttled.
func BenchmarkSourceProcessorTime(b *testing.B) {
	workloads := []interactiveWorkload{newOneRowWorkload(), newInteractivePgbenchWorkload(), newOrderEntryWorkload()}
	profiles := slices.Clone(workloadgen.NamedProfiles)
	for offset := range *seedCount {
		profiles = append(profiles, workloadgen.NewProfile(*firstSeed+offset))
	}
	for _, profile := range profiles {
		workloads = append(workloads, newInteractiveGeneratedWorkload(profile))
	}
	plain, migrating := startFixture(b, dataSet{}, "SELECT"), startFixture(b, dataSet{}, "CREATE TABLE placeholder (id int PRIMARY KEY)")
	plain.stopDecoding()
	migrating.migrate()
	var ratios []float64
	for _, workload := range workloads {
		b.Run(workload.name, func(b *testing.B) {
			plain, migrating := *plain, *migrating
			plain.b, migrating.b = b, b
			ratios = append(ratios, compareProcessorTime(&plain, &migrating, workload))
		})
	}
	if slices.Sort(ratios); len(ratios) > 0 {
		fmt.Printf("%d workloads: best %.3fx, median %.3fx, worst %.3fx\n",
			len(ratios), ratios[0], ratios[len(ratios)/2], ratios[len(ratios)-1])
	}
}

// compareProcessorTime returns the median ratio of the rounds.
func compareProcessorTime(plain, migrating *fixture, workload interactiveWorkload) float64 {
	b := plain.b
	var measureRound []func() float64
	for _, f := range []*fixture{plain, migrating} {
		defer f.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
		f.requireSynchronousStandby()
		workload.setUp(f)
		f.vacuumTables([]string{f.sourceDSN})
		if f == migrating {
			// The digests of a new table can need the scrub.
			f.verify()
			f.MustRun("throttle", "--scrub", "1kB")
			defer f.MustRun("throttle", "--scrub", "0")
		}
		runRound := workload.newRound(f)
		measure := func() float64 {
			startSeconds := f.readSourceProcessorTime()
			if runRound(); f == migrating {
				f.verify()
			}
			return f.readSourceProcessorTime() - startSeconds
		}
		// The first write of a page logs all of it.
		measure()
		measureRound = append(measureRound, measure)
	}
	var ratios []float64
	var plainSeconds float64
	for round := range processorTimeRoundCount {
		var seconds [2]float64
		for _, index := range []int{round % 2, 1 - round%2} {
			seconds[index] = measureRound[index]()
		}
		ratios, plainSeconds = append(ratios, seconds[1]/seconds[0]), plainSeconds+seconds[0]
	}
	migrating.requireIdentical()
	slices.Sort(ratios)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(plainSeconds/processorTimeRoundCount, "plain-cpu-s")
	b.ReportMetric(ratios[0], "best-ratio")
	b.ReportMetric(ratios[len(ratios)/2], "median-ratio")
	b.ReportMetric(ratios[len(ratios)-1], "worst-ratio")
	return ratios[len(ratios)/2]
}

func (f *fixture) requireSynchronousStandby() {
	require.True(f.b, pgtest.QueryValue[bool](f.b, f.sourceDSN,
		"SELECT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum'))"),
		"the source has no synchronous standby")
}

// readSourceProcessorTime returns the seconds of the source's primary server, including the backends that have ended.
func (f *fixture) readSourceProcessorTime() (seconds float64) {
	firstLine := pgtest.QueryValue[string](f.b, f.sourceDSN, "SELECT split_part(pg_read_file('postmaster.pid'), chr(10), 1)")
	postmasterID, err := strconv.Atoi(firstLine)
	require.NoError(f.b, err)
	// A backend that ends during the scan would be counted twice or not at all.
	for previous := -1.0; ; {
		reapedSeconds := f.readReapedSeconds(postmasterID)
		if reapedSeconds == previous {
			return seconds + reapedSeconds
		}
		processes, err := procfs.AllProcs()
		require.NoError(f.b, err)
		seconds, previous = 0, reapedSeconds
		for _, process := range processes {
			if status, err := process.Stat(); err == nil && (status.PID == postmasterID || status.PPID == postmasterID) {
				seconds += status.CPUTime()
			}
		}
	}
}

func (f *fixture) readReapedSeconds(processID int) float64 {
	process, err := procfs.NewProc(processID)
	require.NoError(f.b, err)
	status, err := process.Stat()
	require.NoError(f.b, err)
	return float64(status.CUTime+status.CSTime) / clockTicksPerSecond
}

func newOneRowWorkload() interactiveWorkload {
	data := dataSet{rowCount: scaleCount(500_000), payloadSize: narrowPayload}
	setUp := func(f *fixture) {
		f.data = data
		f.execute(createTableSQL + data.getIndexSQL() + fmt.Sprintf(
			"INSERT INTO account SELECT n, -n, 0, now(), %s FROM generate_series(1, %d::bigint) AS n", data.getPayloadSQL(), data.rowCount))
	}
	return interactiveWorkload{application{name: "one-row", setUp: setUp}, func(f *fixture) func() {
		return func() {
			f.startPgbench(f.b.Context(), updatePattern{changeCount: 1}, "on",
				fmt.Sprint("--transactions=", scaleCount(1_000_000)/f.clientCount))().RequireExit(f.b, 0)
		}
	}}
}

func newInteractivePgbenchWorkload() interactiveWorkload {
	return interactiveWorkload{newPgbenchWorkload(), func(f *fixture) func() {
		return func() {
			f.runPostgresProgram("pgbench", "--no-vacuum", "--protocol=prepared", fmt.Sprint("--client=", backlogClientCount),
				"--jobs=4", fmt.Sprint("--transactions=", scaleCount(200_000)/backlogClientCount), f.sourceDSN)
		}
	}}
}

func newInteractiveGeneratedWorkload(profile workloadgen.Profile) interactiveWorkload {
	return interactiveWorkload{newGeneratedWorkload(profile), func(f *fixture) func() {
		var clients []*workloadgen.Client
		for index := range backlogClientCount {
			clients = append(clients, profile.NewClient(index, backlogClientCount))
		}
		return func() {
			group, ctx := errgroup.WithContext(f.b.Context())
			for _, client := range clients {
				group.Go(func() error {
					return commitTransactions(ctx, f.sourceDSN, client, scaleCount(profile.ChangeCount)/len(clients))
				})
			}
			require.NoError(f.b, group.Wait())
		}
	}}
}

// commitTransactions sends one transaction in each round trip, until client has made changeCount further changes.
func commitTransactions(ctx context.Context, dsn string, client *workloadgen.Client, changeCount int) error {
	conn, err := pgconn.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	for finalCount := client.ChangeCount + changeCount; err == nil && client.ChangeCount < finalCount; {
		err = conn.Exec(ctx, client.GenerateTransaction()).Close()
	}
	return err
}
