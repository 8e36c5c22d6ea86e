package gateway_test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

// newClientCommand returns a command whose libpq environment selects the gateway, with verified TLS.
func (f *fixture) newClientCommand(program string, arguments ...string) *exec.Cmd {
	host, port, _ := net.SplitHostPort(f.env.Node.GatewayAddress)
	command := exec.CommandContext(f.t.Context(), program, arguments...)
	command.Env = append(os.Environ(), "PGHOST="+host, "PGPORT="+port, "PGDATABASE="+hosttest.ShardName,
		"PGUSER="+pgserver.Superuser, "PGPASSWORD="+f.server.Config().Password,
		"PGSSLMODE=verify-full", "PGCHANNELBINDING=require",
		"POOL_MODE="+f.Config.Gateway.PoolMode, "PGSSLROOTCERT="+f.env.Identity.AuthorityFile,
		"NODE_EXTRA_CA_CERTS="+f.env.Identity.AuthorityFile)
	return command
}

// runAcrossCutovers runs a client that inserts into item, during a cutover and a rollback. It must
// succeed and report the number of rows that exist.
func (f *fixture) runAcrossCutovers(client *exec.Cmd) {
	f.executeAtBothSites(moodSQL + `CREATE TABLE item (id int); CREATE TYPE parcel AS (current mood, earlier mood[]);
		CREATE FUNCTION set_region(text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SET app.region = ' || $1; END $$`)
	observers := map[string]*pgx.Conn{}
	for _, site := range []string{sourceSite, targetSite} {
		observers[site] = pgtest.Connect(f.t, f.getCopyDSN(site))
	}
	countRows := func(site string) int { return queryValue[int](f.t, observers[site], "SELECT count(*) FROM item") }
	var output bytes.Buffer
	client.Stdout, client.Stderr = &output, &output
	result := make(chan error, 1)
	go func() { result <- client.Run() }()
	waitUntil(f.t, func() bool { return len(result) > 0 || countRows(sourceSite) > 100 })
	f.cutOver(targetSite)
	waitUntil(f.t, func() bool { return len(result) > 0 || countRows(targetSite) > 100 })
	f.cutOver(sourceSite)
	err := <-result
	require.NoError(f.t, err, output.String())
	require.Regexp(f.t, fmt.Sprintf(`processed: %d\b`, countRows(sourceSite)+countRows(targetSite)), output.String())
	require.Positive(f.t, countRows(targetSite))
}

func TestPgbench(t *testing.T) {
	t.Parallel()
	const transaction = "BEGIN;\nINSERT INTO item VALUES (:client_id);\nEND;\n"
	for name, script := range map[string]string{
		"simple": transaction, "extended": transaction, "prepared": transaction,
		"prepared pipeline": "\\startpipeline\n" + transaction + "\\endpipeline\n",
	} {
		t.Run(name, func(t *testing.T) {
			runInBothModes(t, 2, func(t *testing.T, f *fixture) {
				command := f.newClientCommand(filepath.Join(f.server.Config().BinDirectory, "pgbench"),
					"--no-vacuum", "--client=8", "--transactions=500",
					"--file=-", "--protocol="+strings.Fields(name)[0])
				// The delay keeps the run from ending before the first cutover.
				command.Stdin = strings.NewReader(script +
					"SELECT pg_sleep(0.1) FROM item WHERE current_setting('lagproof.epoch') = '1' HAVING " +
					"count(*) > 100;")
				f.runAcrossCutovers(command)
			})
		})
	}
}

func TestJDBC(t *testing.T) {
	runInBothModes(t, 2, func(t *testing.T, f *fixture) {
		f.runAcrossCutovers(f.newClientCommand("java",
			"--class-path", "/usr/share/java/postgresql.jar", "testdata/Client.java"))
	})
}

func TestNodePostgres(t *testing.T) {
	runInBothModes(t, 2, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/node")))
		output, err := exec.CommandContext(t.Context(), "npm", "ci", "--prefix", directory,
			"--prefer-offline", "--no-audit", "--ignore-scripts").CombinedOutput()
		require.NoError(t, err, string(output))
		f.runAcrossCutovers(f.newClientCommand("node", filepath.Join(directory, "client.js")))
	})
}

func TestAsyncpg(t *testing.T) {
	runInBothModes(t, 2, func(_ *testing.T, f *fixture) {
		// Debian installs asyncpg for the system's interpreter.
		f.runAcrossCutovers(f.newClientCommand("/usr/bin/python3", "testdata/client.py"))
	})
}

func TestPsql(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		for _, version := range []int{15, 18} {
			t.Run(fmt.Sprint(version), func(t *testing.T) {
				command := f.newClientCommand(filepath.Join(pgtest.GetBinDirectory(t, version), "psql"),
					"-XqAt", "--set=ON_ERROR_STOP=1")
				command.Env = append(command.Env, "PGMAXPROTOCOLVERSION=3.2")
				command.Stdin = strings.NewReader(
					"CREATE TABLE item (id int);\nCOPY item FROM STDIN;\n7\n\\.\n\\copy item to stdout\n\\dt\n" +
						"SHOW application_name;\nDROP TABLE item;",
				)
				output, err := command.CombinedOutput()
				require.NoError(t, err, string(output))
				require.Equal(t, "7\npublic|item|table|postgres\npsql\n", string(output))
			})
		}
	})
}
