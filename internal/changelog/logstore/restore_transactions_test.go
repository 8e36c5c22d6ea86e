package logstore

import (
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/logtest"
)

func TestRollForwardEndsTheTransactionsThatReadTheBackup(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	cluster := startSingleStore(t, primary.DSN())
	restoreDisk := primary.SaveDisk(t)
	pgtest.Exec(t, primary.DSN(), "INSERT INTO item VALUES (1)")
	cluster.LogMarker(change.MarkerCheckpoint)
	cluster.stopStores()
	restoreDisk()
	reader, idleClient := pgtest.Connect(t, primary.DSN()), pgtest.Connect(t, primary.DSN())
	_, err := reader.Exec(cluster.Ctx, "SET lagproof.epoch = 1; BEGIN")
	require.NoError(t, err)
	var rowCount int
	require.NoError(t, reader.QueryRow(cluster.Ctx, "SELECT count(*) FROM item").Scan(&rowCount))
	require.Zero(t, rowCount)

	// A stopped backend outlasts its termination, like one that lagproof's role may not signal.
	readerPID := int(reader.PgConn().PID())
	require.NoError(t, syscall.Kill(readerPID, syscall.SIGSTOP))
	resumeReader := sync.OnceFunc(func() { require.NoError(t, syscall.Kill(readerPID, syscall.SIGCONT)) })
	defer resumeReader()
	cluster.startStore(logtest.FirstStore)
	cluster.waitForStoreError(logtest.FirstStore, "waits for the open transactions")
	// This transaction reads the complete rows, so it neither ends nor prolongs the wait.
	_, err = idleClient.Exec(cluster.Ctx, "SET lagproof.epoch = 1; BEGIN; SELECT FROM item")
	require.NoError(t, err)
	resumeReader()
	cluster.waitForReopenedGeneration()
	_, err = idleClient.Exec(cluster.Ctx, "INSERT INTO item VALUES (2); COMMIT")
	require.NoError(t, err)
	_, err = reader.Exec(cluster.Ctx, "INSERT INTO item VALUES (3); COMMIT")
	require.Error(t, err)
	require.NoError(t, idleClient.QueryRow(cluster.Ctx, "SELECT count(*) FROM item").Scan(&rowCount))
	require.Equal(t, 2, rowCount)
}

func TestRollForwardEndsATransactionThatBlocksASequence(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), "CREATE SEQUENCE cached CACHE 20")
	cluster := startSingleStore(t, primary.DSN())
	restoreDisk := primary.SaveDisk(t)
	cluster.InsertRows(1)
	cluster.LogMarker(change.MarkerCheckpoint)
	cluster.stopStores()
	restoreDisk()
	client := pgtest.Connect(t, primary.DSN())
	_, err := client.Exec(cluster.Ctx, "BEGIN; SELECT nextval('cached')")
	require.NoError(t, err)

	cluster.startStore(logtest.FirstStore)
	cluster.waitForReopenedGeneration()
	_, err = client.Exec(cluster.Ctx, "COMMIT")
	require.Error(t, err)
}
