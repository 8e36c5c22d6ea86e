package e2e

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
)

// operatorDirectory runs commands on a configuration that lagproof init or lagproof run writes.
type operatorDirectory struct {
	t          *testing.T
	configPath string
}

func newOperatorDirectory(t *testing.T) operatorDirectory {
	return operatorDirectory{t: t, configPath: filepath.Join(t.TempDir(), "lagproof.yaml")}
}

func (d operatorDirectory) runCommand(ctx context.Context, arguments ...string) harness.Result {
	return harness.RunProgram(ctx, harness.GetBinaryPath(), append(arguments, "--config", d.configPath)...)
}

func (d operatorDirectory) requireExit(expectedStatus int, arguments ...string) harness.Result {
	d.t.Helper()
	return d.runCommand(d.t.Context(), arguments...).RequireExit(d.t, expectedStatus)
}

// startCommand runs a command until the returned function sends it SIGTERM.
func (d operatorDirectory) startCommand(arguments ...string) (stop func() harness.Result) {
	ctx, cancel := context.WithCancel(d.t.Context())
	results := make(chan harness.Result, 1)
	go func() { results <- d.runCommand(ctx, arguments...) }()
	stop = sync.OnceValue(func() harness.Result {
		cancel()
		return <-results
	})
	d.t.Cleanup(func() { d.t.Log(stop()) })
	return stop
}

func (d operatorDirectory) waitForMatch() {
	d.t.Helper()
	harness.WaitUntil(d.t, "a match", func() bool {
		return d.runCommand(d.t.Context(), "verify", "--timeout", "10s").ExitStatus == harness.ExitSuccess
	})
}

func TestRunMigratesExistingServersAndResumes(t *testing.T) {
	t.Parallel()
	source, targets := pgtest.Start(t).DSN(), []string{pgtest.Start(t).DSN(), pgtest.Start(t).DSN()}
	pgtest.Exec(t, source, `
		CREATE TABLE invoice (id serial PRIMARY KEY, amount numeric);
		INSERT INTO invoice (amount) SELECT generate_series(1, 5000);
		CREATE ROLE billing LOGIN PASSWORD 'billing-password';
		GRANT ALL ON invoice, invoice_id_seq TO billing`)
	directory := newOperatorDirectory(t)
	arguments := []string{
		"run", "--durability", "single_disk", "--source", source + "&search_path=app", "--target", targets[0],
		targets[1],
	}

	stop := directory.startCommand(arguments...)
	directory.waitForMatch()
	require.Contains(t, stop().RequireExit(t, harness.ExitSuccess).Stderr, "cloud-b: ")

	pgtest.Exec(t, source, `UPDATE invoice SET amount = -amount WHERE id % 7 = 0`)
	conflict := directory.requireExit(harness.ExitUsage, "run", "--source", targets[0], "--target", source)
	require.Contains(t, conflict.Stderr, "differs from the existing")
	directory.startCommand(arguments...)
	directory.waitForMatch()
	directory.requireExit(harness.ExitSuccess, "cutover", "--to", "cloud-a", "--timeout", "2m")

	configuration, err := config.Load(directory.configPath)
	require.NoError(t, err)
	gatewayURL, err := url.Parse(source)
	require.NoError(t, err)
	gatewayURL.User = url.UserPassword("billing", "billing-password")
	gatewayURL.Host = configuration.SelectNodes(config.RoleGateway, "", "onprem")[0].GatewayAddress
	require.Equal(
		t, 5001, pgtest.QueryValue[int](t, gatewayURL.String(), `INSERT INTO invoice (amount) VALUES (1) RETURNING id`),
	)
	directory.waitForMatch()
	for _, target := range targets {
		require.NoError(t, oracle.CompareTables(t.Context(), source, target))
	}
	require.Equal(t, 5001, pgtest.QueryValue[int](t, source, `SELECT count(*) FROM invoice`))
	requireOwnerOnlyFiles(t, filepath.Dir(directory.configPath))
}

func TestRunWithAdoptResumesAlthoughATargetIsRefused(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t).DSN(), pgtest.Start(t)
	targetDSN := target.CreateDatabase(t)
	pgtest.Exec(t, source, "CREATE TABLE invoice (id int PRIMARY KEY)")
	directory := newOperatorDirectory(t)
	arguments := []string{"run", "--adopt", "--durability", "single_disk", "--source", source, "--target", targetDSN}
	stop := directory.startCommand(arguments...)
	directory.waitForMatch()
	stop().RequireExit(t, harness.ExitSuccess)

	databaseName := pgtest.QueryValue[string](t, targetDSN, "SELECT quote_ident(current_database())")
	pgtest.Exec(t, target.DSN(), "ALTER DATABASE "+databaseName+" ALLOW_CONNECTIONS false")
	command := exec.Command(harness.GetBinaryPath(), append(arguments, "--config", directory.configPath)...)
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())) })
	scanner := bufio.NewScanner(stderr)
	for !strings.Contains(scanner.Text(), "The migration continues") {
		require.True(t, scanner.Scan(), "run has exited")
	}
	go func() { _, _ = io.Copy(io.Discard, stderr) }()
	pgtest.Exec(t, target.DSN(), "ALTER DATABASE "+databaseName+" ALLOW_CONNECTIONS true")
	directory.waitForMatch()
}

func TestRunContinuesWithoutAReaderOfItsOutput(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t).DSN(), pgtest.Start(t).DSN()
	pgtest.Exec(t, source, "CREATE TABLE invoice (id int PRIMARY KEY)")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	directory := newOperatorDirectory(t)
	command := exec.Command(harness.GetBinaryPath(), "run", "--config", directory.configPath,
		"--durability", "single_disk", "--source", source, "--target", target)
	command.Stdout, command.Stderr = writer, writer
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait(), writer.Close()))
	})

	directory.waitForMatch()
	directory.requireExit(harness.ExitSuccess, "cutover", "--to", "cloud-a", "--timeout", "2m")
	directory.waitForMatch()
}

func requireOwnerOnlyFiles(t *testing.T, directory string) {
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		// A running node may delete a file during the walk.
		if err == nil && path != directory {
			require.Zero(t, info.Mode().Perm()&0o077, path)
		}
		return nil
	}))
}

func TestRefusedRunChangesNothingAndAcceptsOtherFlags(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t, pgtest.WithSetting("wal_level", "replica")).DSN(), pgtest.Start(t).DSN()
	directory := newOperatorDirectory(t)
	require.Contains(
		t, directory.requireExit(harness.ExitRefused, "run", "--source", source, "--target", target).Stderr,
		"wal_level",
	)
	require.False(t, pgtest.QueryValue[bool](t, source, `SELECT to_regnamespace('lagproof') IS NOT NULL`))
	require.NoFileExists(t, directory.configPath)

	directory.requireExit(harness.ExitSuccess, "init", "--source", source, "--target", target,
		"--durability", "single_disk")
	directory.requireExit(harness.ExitRefused, "run")
	require.Contains(t, directory.requireExit(harness.ExitFailure, "status").Stderr, "no node answers")
}

func TestTwoMigrationsShareServersButNoDatabase(t *testing.T) {
	t.Parallel()
	const schemaSQL = "CREATE TABLE invoice (id int PRIMARY KEY);"
	source, target := pgtest.Start(t), pgtest.Start(t)
	pgtest.Exec(t, source.DSN(), schemaSQL+"INSERT INTO invoice SELECT generate_series(1, 100)")
	first := newOperatorDirectory(t)
	first.startCommand("run", "--durability", "single_disk", "--source", source.DSN(), "--target", target.DSN())
	first.waitForMatch()

	stagingDSN, emptyDSN := source.CreateDatabase(t), target.CreateDatabase(t)
	pgtest.Exec(t, stagingDSN, schemaSQL)
	for _, pair := range [][2]string{{stagingDSN, target.DSN()}, {stagingDSN, source.DSN()}, {source.DSN(), emptyDSN}} {
		second := newOperatorDirectory(t)
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		refusal := second.runCommand(ctx, "run", "--durability", "single_disk",
			"--source", pair[0], "--target", pair[1])
		cancel()
		require.Contains(t, refusal.RequireExit(t, harness.ExitRefused).Stderr, "the database is another copy")
	}

	second := newOperatorDirectory(t)
	second.startCommand("run", "--durability", "single_disk", "--source", stagingDSN, "--target", emptyDSN)
	second.waitForMatch()
	first.requireExit(harness.ExitSuccess, "verify")
	require.Equal(
		t, 2, pgtest.QueryValue[int](t, source.DSN(), "SELECT count(DISTINCT database) FROM pg_replication_slots"),
	)
	requireGeneration(t, target.DSN(), 1)
}

func TestInitRefusesInvalidArgumentsAndWritesNothing(t *testing.T) {
	t.Parallel()
	const source, target = "postgres://dba:hunter2@127.0.0.1:1/billing", "postgres://dba@127.0.0.1:2/billing"
	directory := newOperatorDirectory(t)
	for expectedMessage, arguments := range map[string][]string{
		"found 1 and 0":             {"--source", source},
		"is given twice":            {"--source", source, "--target", source},
		"invalid connection string": {"--source", "postgres://dba:hunter2@127.0.0.1:port/billing", "--target", target},
		"invalid port":              {"--source", "host=127.0.0.1 password = hunter2 port=none", "--target", target},
		"found a JDBC URL": {
			"--source", "jdbc:postgresql://127.0.0.1:1/billing?password=hunter2", "--target", target,
		},
		"--sites lists 1 names":      {"--source", source, "--target", target, "--sites", "paris"},
		"hyphens or underscores":     {"--source", source, "--target", target, "--sites", "paris,../east"},
		"one of synchronous_standby": {"--source", source, "--target", target, "--durability", "none"},
		"repair.speed: unknown key":  {"--source", source, "--target", target, "--set", "repair.speed=1"},
		"expected host:port, found":  {"--source", source, "--target", target, "--first-port", "65530"},
	} {
		result := directory.requireExit(harness.ExitUsage, append([]string{"init"}, arguments...)...)
		require.Contains(t, result.Stderr, expectedMessage)
		require.NotContains(t, result.Stderr, "hunter2")
		require.NoFileExists(t, directory.configPath)
	}
	directory.requireExit(harness.ExitSuccess, "init", "--source", source, "--target", target)
	require.Contains(
		t, directory.requireExit(harness.ExitUsage, "init", "--source", target, "--target", source).Stderr,
		"already exists",
	)
}

func TestNewConfigurationRefusesTheSecretsOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	first := newOperatorDirectory(t)
	first.requireExit(harness.ExitSuccess, "init", "--source", "postgres://127.0.0.1:1/staging",
		"--target", "postgres://127.0.0.1:2/staging")
	second := operatorDirectory{t: t, configPath: filepath.Join(filepath.Dir(first.configPath), "billing.yaml")}
	for _, command := range []string{"init", "run"} {
		refusal := second.requireExit(harness.ExitUsage, command, "--source",
			"postgres://127.0.0.1:1/billing", "--target", "postgres://127.0.0.1:2/billing")
		require.Contains(t, refusal.Stderr, "holds the secrets of an earlier configuration")
		require.NoFileExists(t, second.configPath)
	}
	for flag, value := range map[string]string{"--first-port": "1", "--sites": "paris,east"} {
		require.Contains(t, first.requireExit(harness.ExitUsage, "run", flag, value).Stderr,
			flag+" differs from the existing")
	}
}
