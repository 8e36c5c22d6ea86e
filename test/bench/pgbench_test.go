package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

const (
	defaultClientCount = 32
	warmUpDuration     = 2 * time.Second
)

var transactionRatePattern = regexp.MustCompile(`tps = ([0-9.]+)`)

// updatePattern describes a transaction that updates random rows.
type updatePattern struct {
	changeCount int
	isSkewed    bool
	// rewritesPayload changes the payload too; otherwise a wide payload is an unchanged TOAST value.
	rewritesPayload bool
	// nextSQL is a further statement, which runs as its own transaction and may use the variable key0.
	nextSQL string
}

func (p updatePattern) getScript(rowCount int) string {
	var script strings.Builder
	var keys []string
	for index := range p.changeCount {
		if p.isSkewed {
			fmt.Fprintf(&script, "\\set key%d random_zipfian(1, %d, 1.1)\n", index, rowCount)
		} else {
			fmt.Fprintf(&script, "\\set key%d random(1, %d)\n", index, rowCount)
		}
		keys = append(keys, fmt.Sprintf(":key%d", index))
	}
	script.WriteString("UPDATE account SET balance = balance + 1, updated_at = now()")
	if p.rewritesPayload {
		script.WriteString(", payload = md5(random()::text) || left(payload, -32)")
	}
	return script.String() + " WHERE id IN (" + strings.Join(keys, ", ") + ");\n" + p.nextSQL
}

// startPgbench runs pattern directly on the source until its arguments or ctx end it.
func (f *fixture) startPgbench(
	ctx context.Context, pattern updatePattern, synchronousCommit string, arguments ...string,
) (wait func() harness.Result) {
	scriptPath := filepath.Join(f.b.TempDir(), "update.sql")
	require.NoError(f.b, os.WriteFile(scriptPath, []byte(pattern.getScript(f.data.rowCount)), 0o600))
	pgbenchPath := harness.FindPostgresProgram(f.b, "pgbench")
	// A plain index scan locks rows in key order, so transactions cannot deadlock.
	dsn := f.sourceDSN + "&options=-cenable_bitmapscan%3Doff%20-csynchronous_commit%3D" + synchronousCommit
	arguments = append(arguments, "--no-vacuum", "--protocol=prepared", fmt.Sprint("--client=", f.clientCount),
		"--jobs=4", "--file="+scriptPath, dsn)
	results := make(chan harness.Result, 1)
	go func() { results <- harness.RunProgram(ctx, pgbenchPath, arguments...) }()
	return func() harness.Result { return <-results }
}

// writeChanges commits about changeCount row changes as fast as possible, and returns their exact number.
func (f *fixture) writeChanges(pattern updatePattern, changeCount int) int64 {
	transactions := fmt.Sprint("--transactions=", changeCount/pattern.changeCount/f.clientCount)
	f.startPgbench(f.b.Context(), pattern, "off", transactions)().RequireExit(f.b, 0)
	// This synchronous commit flushes the others, and tells the baseline where the backlog ends.
	pgtest.Exec(f.b, f.sourceDSN, "INSERT INTO account VALUES (0, 0, 1, now(), '')")
	return pgtest.QueryValue[int64](f.b, f.sourceDSN, "SELECT sum(balance)::bigint FROM account")
}

// runUnderLoad runs action under an open-loop load, and returns each transaction's latency in milliseconds from its
// scheduled start.
func (f *fixture) runUnderLoad(pattern updatePattern, transactionRate float64, action func()) (latencies []float64) {
	logPrefix := filepath.Join(f.b.TempDir(), "latency")
	ctx, cancel := context.WithCancel(f.b.Context())
	defer cancel()
	wait := f.startPgbench(ctx, pattern, "on", fmt.Sprint("--rate=", transactionRate), "--time=3600",
		"--log", "--log-prefix="+logPrefix)
	time.Sleep(warmUpDuration)
	startTime := time.Now()
	action()
	cancel()
	require.NotContains(f.b, wait().Stderr, "error")

	paths, _ := filepath.Glob(logPrefix + "*")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f.b, err)
		for line := range strings.Lines(string(content)) {
			var ignored, latency, seconds, microseconds int64
			_, err := fmt.Sscan(line, &ignored, &ignored, &latency, &ignored, &seconds, &microseconds)
			if err == nil && time.Unix(seconds, microseconds*1000).After(startTime) {
				latencies = append(latencies, float64(latency)/1000)
			}
		}
	}
	require.NotEmpty(f.b, latencies)
	return latencies
}
