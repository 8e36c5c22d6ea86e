// Package regression runs PostgreSQL's core regression suite against a migration.
package regression

import (
	"flag"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/test/harness"
)

var regressDirectory = flag.String("regress-directory", "",
	"src/test/regress of a built PostgreSQL tree of the servers' version")

func TestMain(m *testing.M) { os.Exit(harness.RunTests(m)) }

// createWorkDirectory returns a directory that the servers can read. It skips the test without -regress-directory.
func createWorkDirectory(t *testing.T) string {
	if *regressDirectory == "" {
		t.Skip("run make regress REGRESS_DIRECTORY=...")
	}
	directory, err := os.MkdirTemp("", "lagproof-regress-")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o755))
	return directory
}

func getSchedulePath() string { return filepath.Join(*regressDirectory, "parallel_schedule") }

func getDatabaseName(t *testing.T, cluster *harness.Cluster) string {
	dsn, err := url.Parse(cluster.GetDSN(0, "onprem"))
	require.NoError(t, err)
	return dsn.Path[1:]
}

func newRegressCommand(
	t *testing.T, cluster *harness.Cluster, dsn, outputDirectory string, arguments ...string,
) *exec.Cmd {
	server, err := pgconn.ParseConfig(dsn)
	require.NoError(t, err)
	for _, path := range []string{outputDirectory, filepath.Join(outputDirectory, "results")} {
		require.NoError(t, os.Mkdir(path, 0o777))
		require.NoError(t, os.Chmod(path, 0o777))
	}
	binDirectory := filepath.Dir(harness.FindPostgresProgram(t, "psql"))
	program := filepath.Join(*regressDirectory, "pg_regress")
	if _, err := os.Stat(program); err != nil {
		program = filepath.Join(binDirectory, "../lib/pgxs/src/test/regress/pg_regress")
	}
	arguments = append(arguments, "--use-existing", "--bindir="+binDirectory, "--inputdir="+*regressDirectory,
		"--dlpath="+*regressDirectory, "--outputdir="+outputDirectory, "--host="+server.Host,
		"--port="+strconv.Itoa(int(server.Port)), "--user="+server.User, "--dbname="+getDatabaseName(t, cluster))
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(os.Environ(), "PGPASSWORD="+server.Password,
		"PGSSLMODE=disable", "PGOPTIONS=-c lagproof.epoch=1")
	return command
}
