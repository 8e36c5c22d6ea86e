package bench

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

var (
	soakDuration    = flag.Duration("soak-duration", 0, "the duration of Soak, which is skipped without it")
	soakChangeRate  = flag.Float64("soak-rate", 20_000, "the changes per second of Soak")
	soakSamplesPath = flag.String("soak-samples", "soak.csv", "the `file` to which Soak writes its samples")
)

const (
	// A run of the script is two transactions: an update of eight rows, and the replacement of a visit by one with a
	// new key. The tables therefore keep their size, while the digest index keeps receiving new keys.
	soakChangesPerScript      = 10
	soakTransactionsPerScript = 2
	visitTableSQL             = `
		CREATE TABLE visit (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account_id bigint NOT NULL);
		INSERT INTO visit (account_id) SELECT id FROM account;
		CREATE INDEX ON visit (account_id);
		ANALYZE visit;`
	replaceVisitSQL = `WITH ended AS (DELETE FROM visit WHERE account_id = :key0 RETURNING account_id)
		INSERT INTO visit (account_id) SELECT account_id FROM ended;`

	// minReplicaCommitRate is a lower bound on the transactions per second of a busy applier.
	minReplicaCommitRate = 2
	// finalXIDEpoch is the epoch of each server's transaction IDs after the wraparound.
	finalXIDEpoch = 3
)

// soakRows keeps the six servers and the logs within 9 GB of disk. The freeze age forces anti-wraparound vacuums.
var soakRows = dataSet{
	rowCount: 300_000, payloadSize: narrowPayload, sharedBuffers: "256MB", settings: []string{"log.max_size=512MiB"},
	postgresSettings: []string{
		"max_wal_size=640MB", "max_slot_wal_keep_size=1GB", "checkpoint_timeout=5min",
		"autovacuum_freeze_max_age=2000000",
	},
}

// BenchmarkSoak requires that memory, disk use and lag do not grow under a constant open-loop load, across checkpoints,
// autovacuum and a wraparound of the transaction IDs at every site.
func BenchmarkSoak(b *testing.B) {
	if *soakDuration == 0 || usesSeparateHosts() {
		b.Skip("Soak needs -soak-duration and a local cluster; run make soak")
	}
	f := startFixture(b, soakRows, soakRows.getInitSQL()+visitTableSQL)
	scriptRate := *soakChangeRate / soakChangesPerScript
	f.approachWraparound(sourceSite, scriptRate*soakTransactionsPerScript*soakDuration.Seconds()/2)
	for _, site := range harness.Sites[1:] {
		f.approachWraparound(site, minReplicaCommitRate*soakDuration.Seconds())
	}
	f.migrate()
	f.requireXIDEpoch(finalXIDEpoch-1, sourceSite)
	nodes := f.GetDevStatus().Nodes

	wait := f.startPgbench(b.Context(), updatePattern{changeCount: 8, nextSQL: replaceVisitSQL}, "on",
		fmt.Sprint("--rate=", scriptRate), fmt.Sprint("--time=", int(soakDuration.Seconds())))
	startPosition := f.getPosition()
	samples := f.recordSamples(*soakSamplesPath, *soakDuration)
	changeRate := float64(f.getPosition()-startPosition) / soakDuration.Seconds()
	fmt.Println(wait().RequireExit(b, 0).Stdout)
	samples.assertFlat(b)
	assert.InEpsilon(b, *soakChangeRate, changeRate, 0.05, "the log's changes per second differ from -soak-rate")
	assert.Equal(b, nodes, f.GetDevStatus().Nodes, "a node has restarted")

	b.ReportMetric(changeRate, "changes/s")
	b.ReportMetric(measureSeconds(f.verify), "verify-s")
	b.ReportMetric(pgtest.QueryValue[float64](b, f.sourceDSN,
		"SELECT sum(autovacuum_count)::float8 FROM pg_stat_user_tables WHERE schemaname = 'public'"), "autovacuums")
	f.requireXIDEpoch(finalXIDEpoch, harness.Sites...)
	f.MustRun("scrub")
	f.requireIdentical()
	require.Empty(b, f.ListMismatches())
	fmt.Println(harness.SummarizeLogs(f.Directory))
}

// approachWraparound restarts the database of site remainingCount transactions before a wraparound of their IDs.
func (f *fixture) approachWraparound(site string, remainingCount float64) {
	endpoints := f.GetEndpoints().Shards[0].Copies[site]
	pgtest.Exec(f.b, endpoints.DSN, "ALTER DATABASE template0 ALLOW_CONNECTIONS true")
	f.executeInEveryDatabase(endpoints.DSN, "ANALYZE")
	f.executeInEveryDatabase(endpoints.DSN, "VACUUM FREEZE")
	nodeNames := []string{endpoints.Node}
	if slices.Contains(devcluster.SitesWithStandby, site) {
		nodeNames = append(nodeNames, endpoints.Node+"-standby")
		f.InjectFault("wipe", nodeNames[1], "--only", "database")
	}
	f.shutDownServer(endpoints.DataDirectory)
	f.InjectFault("kill", endpoints.Node, "--only", "database")
	server := pgserver.New(pgserver.Config{
		BinDirectory: filepath.Dir(harness.FindPostgresProgram(f.b, "postgres")), DataDirectory: endpoints.DataDirectory,
	})
	require.NoError(f.b, server.SetNextXID(f.b.Context(), finalXIDEpoch<<32-uint64(remainingCount)))
	for _, name := range nodeNames {
		f.InjectFault("start", name, "--only", "database")
	}
	// Each relfrozenxid is now in the future, so autovacuum would reject every new row. It retries an anti-wraparound
	// vacuum that fails in any database before it serves the others.
	f.executeInEveryDatabase(endpoints.DSN, "VACUUM FREEZE")
}

func (f *fixture) executeInEveryDatabase(dsn, sql string) {
	for _, name := range pgtest.QueryValue[[]string](f.b, dsn, "SELECT array_agg(datname::text) FROM pg_database") {
		pgtest.Exec(f.b, strings.Replace(dsn, "/"+devcluster.Database+"?", "/"+name+"?", 1), sql)
	}
}

// shutDownServer ends a server with the shutdown checkpoint that pg_resetwal requires, which no fault writes.
func (f *fixture) shutDownServer(dataDirectory string) {
	lockPath := filepath.Join(dataDirectory, "postmaster.pid")
	content, err := os.ReadFile(lockPath)
	require.NoError(f.b, err)
	var pid int
	_, err = fmt.Sscan(string(content), &pid)
	require.NoError(f.b, err)
	require.NoError(f.b, syscall.Kill(pid, syscall.SIGINT))
	harness.WaitUntil(f.b, "the server has removed "+lockPath, func() bool {
		_, err := os.Stat(lockPath)
		return os.IsNotExist(err)
	})
}

func (f *fixture) requireXIDEpoch(expectedEpoch int, sites ...string) {
	for _, site := range sites {
		require.Equal(f.b, expectedEpoch,
			pgtest.QueryValue[int](f.b, f.GetDSN(0, site), "SELECT pg_current_xact_id()::text::bigint >> 32"), site)
	}
}
