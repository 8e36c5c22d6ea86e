package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/test/harness"
)

// fakeTimeScript is a format whose arguments are the file that holds the clock offset, and the program to run.
const fakeTimeScript = `#!/bin/sh
export FAKETIME_TIMESTAMP_FILE='%s' FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1
LD_PRELOAD='/usr/$LIB/faketime/libfaketime.so.1' exec '%s' "$@"
`

// createFakeTimePostgres returns a directory of PostgreSQL programs, and a function that sets their servers' clock
// offset.
func createFakeTimePostgres(t *testing.T) (binDirectory string, setOffset func(time.Duration)) {
	t.Helper()
	realDirectory, err := pgserver.FindBinDirectory(t.Context())
	require.NoError(t, err)
	// The servers' user cannot enter t.TempDir.
	binDirectory, err = os.MkdirTemp("", "lagproof-faketime-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(binDirectory) })
	require.NoError(t, os.Chmod(binDirectory, 0o755))
	for _, program := range []string{"initdb", "pg_basebackup", "pg_dump", "pg_dumpall", "pg_restore", "psql"} {
		require.NoError(t, os.Symlink(filepath.Join(realDirectory, program), filepath.Join(binDirectory, program)))
	}
	offsetPath := filepath.Join(binDirectory, "offset")
	script := fmt.Appendf(nil, fakeTimeScript, offsetPath, filepath.Join(realDirectory, "postgres"))
	require.NoError(t, os.WriteFile(filepath.Join(binDirectory, "postgres"), script, 0o755))
	setOffset = func(offset time.Duration) {
		require.NoError(t, statefile.WriteAtomically(offsetPath, fmt.Appendf(nil, "%+.0f\n", offset.Seconds())))
		require.NoError(t, os.Chmod(offsetPath, 0o644))
	}
	setOffset(0)
	return binDirectory, setOffset
}

func TestTransactionFromBeforeTheOpeningCannotWriteAfterTheClockIsSetBack(t *testing.T) {
	t.Parallel()
	binDirectory, setOffset := createFakeTimePostgres(t)
	server := pgtest.Start(t, func(_ testing.TB, config *pgserver.Config) { config.BinDirectory = binDirectory })
	agent, stale, fresh := pgtest.Connect(t, server.DSN()), pgtest.Connect(t, server.DSN()), pgtest.Connect(t, server.DSN())
	require.NoError(t, control.Install(t.Context(), agent, control.StateResyncRequired))
	require.NoError(t, fence.Install(t.Context(), agent, fence.Options{}))
	pgtest.Exec(t, server.DSN(), "CREATE TABLE item (); SELECT lagproof.fence_table('item')")
	insertItem := func(client *pgx.Conn) error {
		return client.PgConn().Exec(t.Context(), "INSERT INTO item DEFAULT VALUES").Close()
	}
	require.NoError(t, stale.PgConn().Exec(t.Context(), "BEGIN; TABLE item").Close())
	setOffset(-24 * time.Hour)
	for _, connection := range []*pgx.Conn{agent, fresh} {
		harness.WaitUntil(t, "libfaketime has moved the session's clock", func() bool {
			var serverTime time.Time
			require.NoError(t, connection.QueryRow(t.Context(), "SELECT now()").Scan(&serverTime))
			return time.Since(serverTime) > time.Hour
		})
	}
	require.NoError(t, agent.PgConn().Exec(t.Context(), `SET lagproof.agent = on;
		SELECT lagproof.set_fence((true, 'open', 2, 1, 'committed', 0, 0))`).Close())
	for range 2 {
		require.NoError(t, fence.PublishEpoch(t.Context(), agent))
	}
	require.True(t, fence.IsRefusal(insertItem(stale)))

	require.NoError(t, stale.PgConn().Exec(t.Context(), "ROLLBACK").Close())
	require.NoError(t, fence.PublishEpoch(t.Context(), agent))
	require.NoError(t, insertItem(fresh))
}

func TestVerdictsRepairAndCutoverSurviveJumpsOfDatabaseClocks(t *testing.T) {
	t.Parallel()
	sourceDirectory, setSourceOffset := createFakeTimePostgres(t)
	targetDirectory, setTargetOffset := createFakeTimePostgres(t)
	cluster := harness.StartVerified(t, harness.Options{
		Arguments: []string{
			"--postgres-bin", "onprem:" + sourceDirectory, "--postgres-bin", "cloud-a:" + targetDirectory,
		},
	})
	load := cluster.StartLoad(200)
	for _, jump := range []struct {
		sourceOffset time.Duration
		nextPrimary  string
	}{{time.Hour, "cloud-a"}, {-time.Hour, "onprem"}, {-2 * time.Hour, "cloud-a"}} {
		setSourceOffset(jump.sourceOffset)
		setTargetOffset(-jump.sourceOffset)
		harness.WaitUntil(t, "libfaketime has moved the clock of the primary's sessions", func() bool {
			commitTime := pgtest.QueryValue[time.Time](t, cluster.GetDSN(0, "cloud-c"),
				"SELECT commit_time FROM lagproof.position")
			primaryTime := pgtest.QueryValue[time.Time](t,
				cluster.GetDSN(0, cluster.GetStatus().PrimarySite), "SELECT now()")
			return time.Until(primaryTime).Abs() > time.Hour/2 && primaryTime.Sub(commitTime).Abs() < time.Hour/2
		})

		mismatchCount := len(cluster.ListMismatches())
		cluster.WriteBypassingFence(0, "cloud-b", "UPDATE scan_event SET terminal_id = -1 WHERE id = 1")
		cluster.WaitForMatch()
		harness.WaitUntil(t, "the mismatch is listed", func() bool {
			return len(cluster.ListMismatches()) > mismatchCount
		})
		cluster.CutOver(jump.nextPrimary)
		load.WaitForCommits(100)
	}
	require.Empty(t, load.StopAndVerify().FirstError)
}
