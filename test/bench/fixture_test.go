package bench

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
)

const (
	sourceSite     = devcluster.SourceSite
	commandTimeout = "30m"
	pollInterval   = 20 * time.Millisecond

	// A payload is a number of random hexadecimal digits. A narrow row has about 230 bytes and a wide one 19 KB.
	narrowPayload = 192
	widePayload   = 19_008
)

// dataSet describes the single table of a benchmark.
type dataSet struct {
	rowCount            int
	payloadSize         int
	hasSecondaryIndexes bool
	// sharedBuffers overrides the default of 1GB.
	sharedBuffers string
	// memoryLimit is the number of bytes that limitMemory leaves to the whole machine, or 0 for all.
	memoryLimit int
	// settings and postgresSettings are NAME=VALUE overrides for the nodes and the servers of a local cluster.
	settings, postgresSettings []string
}

const createTableSQL = `CREATE TABLE account (
	id bigint NOT NULL, owner_id integer NOT NULL, balance bigint NOT NULL, updated_at timestamptz NOT NULL, payload text
);`

// getPayloadSQL returns the payload of row n.
func (d dataSet) getPayloadSQL() string {
	const digitsPerHash = 128
	if d.payloadSize == 0 {
		return "NULL"
	}
	var hashes []string
	for index := 0; index*digitsPerHash < d.payloadSize; index++ {
		hashes = append(hashes, fmt.Sprintf("encode(sha512(int8send(n * 1000 + %d)), 'hex')", index))
	}
	return fmt.Sprintf("left(array_to_string(ARRAY[%s], ''), %d)", strings.Join(hashes, ", "), d.payloadSize)
}

func (d dataSet) getIndexSQL() string {
	sql := "ALTER TABLE account ADD PRIMARY KEY (id);"
	if d.hasSecondaryIndexes {
		sql += "CREATE UNIQUE INDEX ON account (owner_id); CREATE INDEX ON account (updated_at);"
	}
	return sql
}

// fixture is a one-shard cluster whose source holds a dataSet and publishes it for the baseline.
type fixture struct {
	*harness.Cluster
	b         *testing.B
	data      dataSet
	sourceDSN string
	// clientCount is the number of pgbench connections.
	clientCount int
}

func newFixture(b *testing.B, data dataSet) *fixture {
	data.rowCount = scaleCount(data.rowCount)
	return startFixture(b, data, data.getInitSQL())
}

func (d dataSet) getInitSQL() string {
	return createTableSQL + fmt.Sprintf(`
		SET maintenance_work_mem = '1GB';
		SET jit = off;
		INSERT INTO account SELECT n, -n, 0, now(), %s
		FROM (SELECT generate_series(1, %d::bigint) AS n) AS ids;
		%s
		VACUUM (FREEZE, ANALYZE) account;
		CREATE PUBLICATION baseline FOR TABLE account;
		CHECKPOINT;`, d.getPayloadSQL(), d.rowCount, d.getIndexSQL())
}

func startFixture(b *testing.B, data dataSet, initSQL string) *fixture {
	b.ReportMetric(0, "ns/op")
	f := &fixture{b: b, data: data, clientCount: defaultClientCount}
	if usesSeparateHosts() {
		f.Cluster = attachToHosts(b, initSQL)
	} else {
		f.Cluster = startLocalCluster(b, initSQL, data)
	}
	f.sourceDSN = f.GetDSN(0, sourceSite)
	return f
}

func startLocalCluster(b *testing.B, initSQL string, data dataSet) *harness.Cluster {
	options := harness.Options{Settings: append([]string{"repair.mode=manual"}, data.settings...), InitSQL: initSQL}
	for _, setting := range append([]string{
		"shared_buffers=" + cmp.Or(data.sharedBuffers, "1GB"), "max_wal_size=4GB", "checkpoint_timeout=30min",
		"max_locks_per_transaction=1024",
	}, data.postgresSettings...) {
		options.Arguments = append(options.Arguments, "--postgres-setting", setting)
	}
	return harness.Start(b, options)
}

func newVerifiedFixture(b *testing.B, data dataSet) *fixture {
	f := newFixture(b, data)
	f.migrate()
	return f
}

func (f *fixture) migrate() {
	f.MustRun("start")
	f.verify()
}

func (f *fixture) verify() { f.MustRun("verify", "--timeout", commandTimeout) }

// requireIdentical compares the source with every replica and with otherDSNs, without the verifier.
func (f *fixture) requireIdentical(otherDSNs ...string) {
	f.verify()
	otherDSNs = append(otherDSNs, f.getReplicaDSNs()...)
	if f.data.memoryLimit > 0 || usesSeparateHosts() {
		// The oracle would sort every copy on the disk, and send it over the links.
		f.requireEqualChecksums(otherDSNs...)
		return
	}
	var group errgroup.Group
	for _, dsn := range otherDSNs {
		group.Go(func() error { return oracle.CompareTables(f.b.Context(), f.sourceDSN, dsn) })
	}
	require.NoError(f.b, group.Wait())
}

func (f *fixture) getReplicaDSNs() (dsns []string) {
	for _, site := range harness.Sites[1:] {
		dsns = append(dsns, f.GetDSN(0, site))
	}
	return dsns
}

func (f *fixture) getPosition() int64 { return f.GetStatus().Shards[0].Position }

// readMemoryMiB returns a field of /proc/PID/status, such as VmRSS, or 0 if the process has ended.
func readMemoryMiB(pid int, field string) float64 {
	processStatus, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, value, _ := strings.Cut(string(processStatus), field+":")
	var kibibytes float64
	_, _ = fmt.Sscan(value, &kibibytes)
	return kibibytes / 1024
}

// reportPeakMemory reports the largest resident set that any running node of a local cluster has had.
func (f *fixture) reportPeakMemory() {
	if usesSeparateHosts() {
		return
	}
	var peakMiB float64
	for _, node := range f.GetDevStatus().Nodes {
		require.NotZero(f.b, node.PID, "node %s is not running", node.Name)
		peakMiB = max(peakMiB, readMemoryMiB(node.PID, "VmHWM"))
	}
	f.b.ReportMetric(peakMiB, "peak-node-MiB")
}

// computeChecksum is the full-scan checksum that a DBA would write. PostgreSQL runs it with its default parallel
// workers.
func (f *fixture) computeChecksum(dsn string) string {
	conn := pgtest.Connect(f.b, dsn)
	defer postgres.Close(conn)
	return f.queryChecksum(conn)
}

func (f *fixture) queryChecksum(conn *pgx.Conn) string {
	var script string
	require.NoError(f.b, conn.QueryRow(f.b.Context(), `
		SELECT string_agg(format($$SELECT count(*), sum(('x' || left(md5(stored::text), 16))::bit(64)::bigint) FROM ONLY %I AS stored$$, relname),
			';' ORDER BY relname)
		FROM pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace`).Scan(&script))
	results, err := conn.PgConn().Exec(f.b.Context(), script).ReadAll()
	require.NoError(f.b, err)
	var checksum strings.Builder
	for _, result := range results {
		fmt.Fprintf(&checksum, "%s", result.Rows)
	}
	return checksum.String()
}

func extractNumber(b *testing.B, pattern *regexp.Regexp, text string) float64 {
	match := pattern.FindStringSubmatch(text)
	require.NotNil(b, match, "no match for %s in %s", pattern, text)
	number, err := strconv.ParseFloat(match[1], 64)
	require.NoError(b, err)
	return number
}

func measureSeconds(action func()) float64 {
	startTime := time.Now()
	action()
	return time.Since(startTime).Seconds()
}

// measureFromIdle first writes out dirty pages, so that the previous step does not slow action.
func measureFromIdle(action func()) float64 {
	syscall.Sync()
	return measureSeconds(action)
}

// pollUntil has no deadline of its own, because the duration is what a benchmark measures.
func pollUntil(isMet func() bool) {
	for !isMet() {
		time.Sleep(pollInterval)
	}
}
