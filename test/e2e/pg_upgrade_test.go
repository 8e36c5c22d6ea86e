package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
)

// runPgUpgrade upgrades server to its own version, which discards its WAL and its system identifier like any other.
func runPgUpgrade(t *testing.T, server *pgtest.Server) {
	dataDirectory, binDirectory := server.Config().DataDirectory, server.Config().BinDirectory
	// The server's user cannot enter t.TempDir().
	workDirectory, err := os.MkdirTemp("", "lagproof-pg-upgrade-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(workDirectory) })
	info, err := os.Stat(dataDirectory)
	require.NoError(t, err)
	owner := info.Sys().(*syscall.Stat_t)
	require.NoError(t, os.Chown(workDirectory, int(owner.Uid), int(owner.Gid)))
	moveData := func(name string) {
		require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, "pg_hba.conf"),
			[]byte("local all all trust\nhost all,replication all all scram-sha-256\n"), 0o600))
		require.NoError(t, server.MoveData(t.Context(), filepath.Join(workDirectory, name)))
	}
	server.RunWhileStopped(t, func() {
		moveData("old")
		require.NoError(t, server.Init(t.Context()))
		moveData("new")
		command := exec.CommandContext(t.Context(), filepath.Join(binDirectory, "pg_upgrade"), "--no-sync",
			"--username=postgres", "--old-bindir", binDirectory, "--old-datadir=old", "--new-datadir=new")
		command.Dir = workDirectory
		if os.Geteuid() == 0 {
			command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
		}
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
		require.NoError(t, exec.CommandContext(t.Context(),
			"cp", "-aT", filepath.Join(workDirectory, "new"), dataDirectory).Run())
	})
}

func TestWritesBeforePgUpgradeOfThePrimaryReachTheReplica(t *testing.T) {
	t.Parallel()
	source, target := pgtest.Start(t), pgtest.Start(t).DSN()
	pgtest.Exec(t, source.DSN(), `CREATE TABLE invoice (id serial PRIMARY KEY, amount integer);
		INSERT INTO invoice (amount) SELECT generate_series(1, 100)`)
	directory := newOperatorDirectory(t)
	arguments := []string{"run", "--durability", "single_disk", "--source", source.DSN(), "--target", target}
	stop := directory.startCommand(arguments...)
	directory.waitForMatch()
	harness.WaitUntil(t, "the first scrub is complete", func() bool {
		return directory.runCommand(t.Context(), "scrub").ExitStatus == harness.ExitSuccess
	})
	// The upgrade removes the WAL, so only a horizon explains the writes. The first one follows the first match by about a second.
	waitForHorizon(t, filepath.Join(filepath.Dir(directory.configPath), "data", "cloud-a-0"), 0)
	stop()

	pgtest.Exec(t, source.DSN(), "UPDATE invoice SET amount = 0 WHERE id <= 5; INSERT INTO invoice (amount) VALUES (0)")
	harness.WaitUntil(t, "the slots are dropped", func() bool {
		return canRun(t, source.DSN(), "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	})
	runPgUpgrade(t, source)
	directory.startCommand(arguments...)
	directory.waitForMatch()
	require.NoError(t, oracle.CompareTables(t.Context(), source.DSN(), target))
	require.Equal(t, 6, pgtest.QueryValue[int](t, target, "SELECT count(*) FROM invoice WHERE amount = 0"))
}
