package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/platform/process"
	"lagproof.dev/lagproof/test/harness"
)

const poolerFormat = `[databases]
app = host=%s port=%d dbname=%s user=%s password=%s
[pgbouncer]
listen_addr = %s
listen_port = %d
unix_socket_dir =
auth_type = trust
auth_file = %s
admin_users = client
pool_mode = transaction
query_wait_timeout = 0
`

// hookWrapper runs its arguments, unless the test has created the file fail-ACTION. block-ACTION delays it.
const hookWrapper = `#!/bin/bash
cd "$(dirname "$0")"
[ ! -e "fail-$2" ] || { echo "planted failure of $2"; exit 1; }
if [ -e "block-$2" ]; then mv "block-$2" "blocked-$2"; sleep 5; exit 1; fi
exec "$@"
`

// poolerFixture is a verified cluster with a PgBouncer in front of its primary, and the hooks of docs/pooler.md.
type poolerFixture struct {
	*harness.Cluster
	t              *testing.T
	directory, dsn string
}

func startPoolerFixture(t *testing.T) *poolerFixture {
	// The hooks' arguments have characters that a shell would interpret.
	directory := filepath.Join(t.TempDir(), "pooler's $files")
	require.NoError(t, os.Mkdir(directory, 0o755))
	require.NoError(t, os.Chmod(filepath.Dir(filepath.Dir(directory)), 0o755))
	port, err := loopback.ReservePort(t.Context())
	require.NoError(t, err)
	t.Cleanup(port.Release)
	f := &poolerFixture{t: t, directory: directory}
	address := fmt.Sprintf("postgres://client@%s:%d/", loopback.Host, port.Number)
	f.dsn = address + "app?sslmode=disable&default_query_exec_mode=simple_protocol"
	script, err := filepath.Abs("../../deploy/pgbouncer-hook.sh")
	require.NoError(t, err)
	f.writeFile("hook", hookWrapper)
	f.writeFile("users.txt", `"client" ""`+"\n")
	settings := []string{"cutover.allow_direct_writers=true", "cutover.max_pause=10s"}
	for _, action := range []string{"pause", "switch", "resume"} {
		arguments, err := json.Marshal([]string{filepath.Join(directory, "hook"), script, action, address + "pgbouncer", directory})
		require.NoError(t, err)
		settings = append(settings, fmt.Sprintf("cutover.%s_hook=%s", action, arguments))
	}
	f.Cluster = harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE entry (id bigserial PRIMARY KEY)", Settings: settings,
	})
	for _, site := range primaryCapableSites {
		connection := pgtest.Connect(t, f.GetDSN(0, site))
		server, err := pgconn.ParseConfig(f.GetDSN(0, site))
		require.NoError(t, err)
		var serverPort int
		require.NoError(t, connection.QueryRow(t.Context(), "SELECT inet_server_port()").Scan(&serverPort))
		f.writeFile(site+".ini", fmt.Sprintf(poolerFormat,
			server.Host, serverPort, server.Database, server.User, server.Password, loopback.Host, port.Number,
			filepath.Join(directory, "users.txt")))
	}
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		program = "/usr/sbin/pgbouncer"
	}
	command := exec.CommandContext(t.Context(), program, filepath.Join(directory, "onprem.ini"))
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--user=nobody")
	}
	logPath := filepath.Join(directory, "pgbouncer.log")
	pooler, err := process.Start(command, logPath, syscall.SIGKILL)
	require.NoError(t, err)
	t.Cleanup(pooler.Kill)
	harness.WaitUntil(t, "PgBouncer listens", func() bool {
		log := process.ReadLogTail(logPath, 10_000)
		require.True(t, pooler.IsRunning(), log)
		return strings.Contains(log, "process up")
	})
	return f
}

func (f *poolerFixture) writeFile(name, content string) (remove func()) {
	path := filepath.Join(f.directory, name)
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o755))
	return func() { require.NoError(f.t, os.Remove(path)) }
}

func TestClientsOfPgBouncerCrossCutoversAndFailuresOfTheHooks(t *testing.T) {
	t.Parallel()
	f := startPoolerFixture(t)
	ctx, stopWriters := context.WithCancel(t.Context())
	var acknowledgedCount atomic.Int64
	writers, ctx := errgroup.WithContext(ctx)
	for range 4 {
		connection, err := pgx.Connect(ctx, f.dsn)
		require.NoError(t, err)
		writers.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if _, err := connection.Exec(t.Context(), "INSERT INTO entry DEFAULT VALUES"); err != nil {
					return err
				}
				acknowledgedCount.Add(1)
			}
			return nil
		})
	}
	waitForWrites := func(expectedSite string) {
		count := acknowledgedCount.Load()
		harness.WaitUntil(t, "the pooler's clients write", func() bool {
			require.NoError(t, context.Cause(ctx))
			return acknowledgedCount.Load() > count+20
		})
		require.Equal(t, expectedSite, f.GetStatus().PrimarySite)
	}
	f.CutOver("cloud-a")
	waitForWrites("cloud-a")

	t.Log("a failed pause aborts the attempt")
	remove := f.writeFile("fail-pause", "")
	harness.WaitUntil(t, "an attempt runs the pause hook", func() bool {
		result := f.Run("cutover", "--to", "onprem", "--timeout", "0s").RequireExit(t, harness.ExitRefused)
		return strings.Contains(result.Stderr, "planted failure of pause")
	})
	remove()
	waitForWrites("cloud-a")

	t.Log("the command and the driver die during the switch of a rollback, which then fails for a while")
	f.writeFile("block-switch", "")
	command := exec.CommandContext(t.Context(), harness.GetBinaryPath(), "cutover", "--config", f.ConfigPath, "--to", "onprem")
	require.NoError(t, command.Start())
	harness.WaitUntil(t, "the switch hook runs", func() bool {
		_, err := os.Stat(filepath.Join(f.directory, "blocked-switch"))
		return err == nil
	})
	remove = f.writeFile("fail-switch", "")
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	f.InjectFault("kill", "cloud-a-coordinator")
	harness.WaitUntil(t, "status names the failure", func() bool {
		return strings.Contains(f.Run("status").Stdout, "planted failure of switch")
	})
	remove()
	waitForWrites("onprem")

	stopWriters()
	require.NoError(t, writers.Wait())
	require.Equal(t, acknowledgedCount.Load(), pgtest.QueryValue[int64](t, f.GetDSN(0, "onprem"), "SELECT count(*) FROM entry"))
	f.RequireMatch()
	f.RequireIdenticalCopies()
}
