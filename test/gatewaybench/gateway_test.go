// Package gatewaybench compares the gateway with PgBouncer and with direct connections.
package gatewaybench

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/gateway/scram"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/process"
	"lagproof.dev/lagproof/test/harness"
)

const (
	sourceSite           = "onprem"
	gatewaySuffix        = "-gateway"
	gatewayNode          = sourceSite + gatewaySuffix
	warmupSeconds        = 2
	spareConnectionCount = 300
	role                 = "terminal"
	password             = "benchmark"
	schemaSQL            = `CREATE TABLE account AS SELECT id, id * 3 AS balance, 0 AS version FROM generate_series(1, 100000) id;
		ALTER TABLE account ADD PRIMARY KEY (id); VACUUM ANALYZE account;
		CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT balance FROM account WHERE id = $1); END';
		CREATE ROLE :role LOGIN PASSWORD :'verifier'; GRANT SELECT, UPDATE ON account TO :role`
	lookupSQL = "SELECT balance FROM account WHERE id = :id \\gset"
	// scriptFormat runs a query for skewed keys. A wrong answer divides by zero, which aborts the run.
	scriptFormat = `\set id random_exponential(1, 100000, 10)
%s
\set check 1 / CASE WHEN :balance = 3 * :id THEN 1 ELSE 0 END
`
	pgBouncerFormat = `[databases]
* = host=%s port=%d
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
so_reuseport = 1
unix_socket_dir =
auth_type = scram-sha-256
auth_file = users.txt
pool_mode = %s
default_pool_size = %d
max_client_conn = %d
log_connections = 0
log_disconnections = 0
client_tls_sslmode = allow
client_tls_cert_file = %s
client_tls_key_file = %s
`
)

var poolModes = []string{config.PoolModeSession, config.PoolModeTransaction}

var (
	clientCount = flag.Int("clients", 9000, "number of pgbench connections")
	rate        = flag.Int("rate", 0, "transactions per second, or 0 for as many as possible")
	binaryPaths = flag.String("binaries",
		"", "comma-separated lagproof binaries to alternate as the gateway, instead of this tree's")
	measuredSeconds = flag.Int("seconds", 6, "duration of each measurement")
)

func TestMain(m *testing.M) { os.Exit(harness.RunTests(m)) }

// proxy is a set of processes under test that listen on one address.
type proxy struct {
	processIDs []int
	dsn        url.URL
	// serverDirectory is the data directory of the primary.
	serverDirectory string
}

// workload is a pgbench script whose sql assigns the variable balance.
type workload struct{ name, protocol, sslMode, sql string }

// startCluster gives the servers a connection for each client in session mode.
func startCluster(b *testing.B, mode string, shardCount int) *harness.Cluster {
	// Child processes inherit the raised open file limit only after an explicit Setrlimit.
	var limit syscall.Rlimit
	require.NoError(b, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(b, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	options := harness.Options{
		ShardCount: shardCount, InitSQL: schemaSQL, Variables: []string{"role=" + role, "verifier=" + buildVerifier(b)},
		Settings: []string{"gateway.pool_mode=" + mode},
	}
	if mode == config.PoolModeSession {
		options.Arguments = []string{
			"--postgres-setting", fmt.Sprint("max_connections=", *clientCount/shardCount+spareConnectionCount),
		}
	}
	return harness.Start(b, options)
}

func BenchmarkSelect(b *testing.B) {
	for _, mode := range poolModes {
		b.Run(mode, func(b *testing.B) { compareProxies(b, startCluster(b, mode, 1)) })
	}
}

func compareProxies(b *testing.B, cluster *harness.Cluster) {
	cluster.InjectFault("kill", gatewayNode)
	for _, load := range []workload{
		{"simple", "simple", "disable", lookupSQL},
		{"extended", "extended", "disable", lookupSQL},
		{"prepared", "prepared", "disable", lookupSQL},
		{"tls", "simple", "require", lookupSQL},
		{"function", "simple", "disable", `SELECT get_balance(:id) AS balance \gset`},
	} {
		for _, coreCount := range slices.Compact([]int{1, min(4, runtime.NumCPU()), runtime.NumCPU()}) {
			compareOnWorkload(b, cluster, load, coreCount)
		}
	}
}

func compareOnWorkload(b *testing.B, cluster *harness.Cluster, load workload, coreCount int) {
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(b, err)
	// In transaction mode, PgBouncer supports prepared statements only from version 1.21.
	if load.protocol != "prepared" || configuration.Gateway.PoolMode == config.PoolModeSession {
		b.Run(fmt.Sprint(load.name, "/pgbouncer-processes=", coreCount), func(b *testing.B) {
			measureProxy(b, startPgBouncer(b, cluster, coreCount), load)
		})
	}
	for _, binaryPath := range listBinaries() {
		b.Run(fmt.Sprint(load.name, "/gateway-GOMAXPROCS=", coreCount, "/", filepath.Base(binaryPath)), func(b *testing.B) {
			measureProxy(b, startGateway(b, cluster, sourceSite, binaryPath, coreCount), load)
		})
	}
}

func listBinaries() []string {
	return strings.Split(cmp.Or(*binaryPaths, harness.GetBinaryPath()), ",")
}

// buildVerifier uses one iteration, so that pgbench spends little time on its logins.
func buildVerifier(b *testing.B) string {
	salt := []byte("benchmark salt")
	keys, err := scram.DeriveKeys(password, salt, 1)
	require.NoError(b, err)
	return scram.Verifier{
		IterationCount: 1, Salt: salt, StoredKey: sha256.Sum256(keys.ClientKey[:]), ServerKey: keys.ServerKey,
	}.String()
}

// startGateway runs the gateway node of site on coreCount cores.
func startGateway(b *testing.B, cluster *harness.Cluster, site, binaryPath string, coreCount int) proxy {
	command := exec.CommandContext(b.Context(), binaryPath, "node", "--name", site+gatewaySuffix,
		"--config", cluster.ConfigPath)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", coreCount))
	dsn, err := url.Parse(cluster.GetEndpoints().Shards[0].Copies[site].Gateway)
	require.NoError(b, err)
	return waitForProxy(b, cluster, []int{startProcess(b, command, "gateway routes to primary")}, *dsn)
}

// startPgBouncer runs processCount processes, which share one port. In transaction mode they divide the gateway's pool
// size.
func startPgBouncer(b *testing.B, cluster *harness.Cluster, processCount int) proxy {
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(b, err)
	identity, err := pki.Load(configuration.SecretsDirectory, gatewayNode)
	require.NoError(b, err)
	dsn, err := url.Parse(cluster.GetDSN(0, sourceSite))
	require.NoError(b, err)
	server, err := pgconn.ParseConfig(dsn.String())
	require.NoError(b, err)
	port, err := loopback.ReservePort(b.Context())
	require.NoError(b, err)
	b.Cleanup(port.Release)

	poolSize := configuration.Gateway.PoolSize
	if configuration.Gateway.PoolMode == config.PoolModeSession {
		poolSize = *clientCount * processCount
	}
	if processCount > poolSize {
		b.Skipf("%d processes cannot share %d server connections", processCount, poolSize)
	}
	var processIDs []int
	for index := range processCount {
		command := exec.CommandContext(b.Context(), "pgbouncer", "pgbouncer.ini")
		if os.Geteuid() == 0 {
			command.Args = append(command.Args, "--user=nobody")
		}
		command.Dir = b.TempDir()
		for name, content := range map[string]string{
			"users.txt": fmt.Sprintf("%q %q\n", role, buildVerifier(b)),
			"pgbouncer.ini": fmt.Sprintf(pgBouncerFormat, server.Host, server.Port, port.Number,
				configuration.Gateway.PoolMode, (poolSize+index)/processCount,
				configuration.Gateway.MaxClients, identity.CertificateFile, identity.KeyFile),
		} {
			require.NoError(b, os.WriteFile(filepath.Join(command.Dir, name), []byte(content), 0o600))
		}
		processIDs = append(processIDs, startProcess(b, command, "process up"))
	}
	dsn.Host = fmt.Sprint("127.0.0.1:", port.Number)
	return waitForProxy(b, cluster, processIDs, *dsn)
}

// startProcess returns the process ID of command, once its log contains readyText.
func startProcess(b *testing.B, command *exec.Cmd, readyText string) int {
	logPath := filepath.Join(b.TempDir(), "proxy.log")
	child, err := process.Start(command, logPath, syscall.SIGKILL)
	require.NoError(b, err)
	b.Cleanup(child.Kill)
	harness.WaitUntil(b, "the proxy's log contains "+readyText, func() bool {
		log := process.ReadLogTail(logPath, 10_000)
		require.True(b, child.IsRunning(), log)
		return strings.Contains(log, readyText)
	})
	return child.PID()
}

func waitForProxy(b *testing.B, cluster *harness.Cluster, processIDs []int, dsn url.URL) proxy {
	harness.WaitUntil(b, "the proxy accepts connections", func() bool {
		return harness.RunProgram(b.Context(), harness.FindPostgresProgram(b, "pg_isready"),
			"--dbname", dsn.String()).ExitStatus == 0
	})
	dsn.User = url.UserPassword(role, password)
	return proxy{processIDs, dsn, cluster.GetEndpoints().Shards[0].Copies[sourceSite].DataDirectory}
}

// measureProxy reports throughput and CPU use between two of pgbench's progress lines, which excludes logins.
func measureProxy(b *testing.B, target proxy, load workload) {
	target.dsn.RawQuery = "sslmode=" + load.sslMode
	command := exec.CommandContext(b.Context(), harness.FindPostgresProgram(b, "pgbench"), "--no-vacuum",
		"--file=-", "--jobs=12", "--progress=1", "--protocol="+load.protocol,
		"--client="+strconv.Itoa(*clientCount), "--time=3600", target.dsn.String())
	if *rate > 0 {
		command.Args = slices.Insert(command.Args, 1, "--rate="+strconv.Itoa(*rate))
	}
	var output strings.Builder
	command.Stdin, command.Stdout = strings.NewReader(fmt.Sprintf(scriptFormat, load.sql)), &output
	progress, err := command.StderrPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())

	type sample struct {
		seconds, transactionCount, cpuSeconds, serverSeconds float64
		residentSize                                         int
	}
	var samples []sample
	var latest sample
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		var seconds, rate float64
		if _, err := fmt.Sscanf(lines.Text(), "progress: %f s, %f tps", &seconds, &rate); err != nil {
			b.Fatal(lines.Text())
		}
		cpuSeconds, residentSize := readUsage(b, target)
		latest = sample{seconds, latest.transactionCount + rate*(seconds-latest.seconds), cpuSeconds, readServerSeconds(b, target), residentSize}
		if samples = append(samples, latest); len(samples) == warmupSeconds+*measuredSeconds {
			// SIGALRM is how pgbench learns that --time has passed.
			require.NoError(b, command.Process.Signal(syscall.SIGALRM))
		}
	}
	require.NoError(b, command.Wait())
	require.Contains(b, output.String(), "number of failed transactions: 0 ")
	first, last := samples[warmupSeconds-1], samples[warmupSeconds-1+*measuredSeconds]
	transactionCount := last.transactionCount - first.transactionCount
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(transactionCount/(last.seconds-first.seconds), "tps")
	if *rate == 0 {
		b.ReportMetric(1e3*float64(*clientCount)*(last.seconds-first.seconds)/transactionCount, "latency-ms")
	}
	b.ReportMetric(1e6*(last.cpuSeconds-first.cpuSeconds)/transactionCount, "proxy-µs")
	b.ReportMetric(1e6*(last.serverSeconds-first.serverSeconds)/transactionCount, "server-µs")
	b.ReportMetric(transactionCount/(last.cpuSeconds-first.cpuSeconds), "tps/core")
	b.ReportMetric(float64(last.residentSize)/(1<<20), "resident-MiB")
}

// readUsage returns the total CPU time and resident memory of the proxy's processes.
func readUsage(b *testing.B, target proxy) (cpuSeconds float64, residentSize int) {
	for _, processID := range target.processIDs {
		entry, err := procfs.NewProc(processID)
		require.NoError(b, err)
		status, err := entry.Stat()
		require.NoError(b, err)
		cpuSeconds, residentSize = cpuSeconds+status.CPUTime(), residentSize+status.ResidentMemory()
	}
	return cpuSeconds, residentSize
}

// readServerSeconds returns the CPU time of the primary's child processes, including those that have ended.
func readServerSeconds(b *testing.B, target proxy) float64 {
	content, err := os.ReadFile(filepath.Join(target.serverDirectory, "postmaster.pid"))
	require.NoError(b, err)
	var postmasterID, tickCount int
	_, err = fmt.Sscan(string(content), &postmasterID)
	require.NoError(b, err)
	entries, err := procfs.AllProcs()
	require.NoError(b, err)
	for _, entry := range entries {
		if status, err := entry.Stat(); err == nil && (status.PID == postmasterID || status.PPID == postmasterID) {
			tickCount += int(status.UTime+status.STime) + status.CUTime + status.CSTime
		}
	}
	return procfs.ProcStat{UTime: uint(tickCount)}.CPUTime()
}
