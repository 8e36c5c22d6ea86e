package logstore

import (
	"fmt"
	"testing"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/logtest"
)

func TestBaseBackupOfAnEarlierReleaseIsNotTakenForAnIntactPrimary(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	cluster := startSingleStore(t, primary.DSN())
	restoreBackup := saveBaseBackup(t, primary)
	cluster.InsertRows(1)
	cluster.LogMarker(change.MarkerCheckpoint)
	cluster.stopStores()
	restoreBackup()
	for _, statement := range []string{forgetLoggedLSNSQL, extendWALSQL, consumeXIDsSQL, confirmSQL, "INSERT INTO item VALUES (-1)"} {
		pgtest.Exec(t, primary.DSN(), statement)
	}
	cluster.startStore(logtest.FirstStore)
	cluster.requireFencedUntilForced("it has accepted other writes since")
}

func TestBaseBackupOfAnEarlierReleaseIsRolledForwardOnlyInItsFirstRun(t *testing.T) {
	t.Parallel()
	for _, crashesAfterWrite := range []bool{false, true} {
		t.Run(fmt.Sprint("crash after a write ", crashesAfterWrite), func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			pgtest.Exec(t, primary.DSN(), createEventSQL)
			cluster := startSingleStore(t, primary.DSN())
			cluster.logEvents()
			// The anchor must cover every transaction of the backup, or the fork of a second run is unknown.
			position := cluster.GetHead().Position
			cluster.WaitUntil("the anchor covers the events", func() bool {
				return pgtest.QueryValue[bool](t, primary.DSN(),
					"SELECT (anchor ->> 'position')::int8 >= $1 FROM lagproof.log_anchor", int64(position))
			})
			restoreBackup := saveBaseBackup(t, primary)
			pgtest.Exec(t, primary.DSN(), extendWALSQL)
			cluster.logEvents()
			cluster.stopStores()
			restoreBackup()
			pgtest.Exec(t, primary.DSN(), forgetLoggedLSNSQL+";"+confirmSQL)
			if !crashesAfterWrite {
				cluster.startStore(logtest.FirstStore)
				cluster.requireRolledForward(200)
				return
			}
			pgtest.Exec(t, primary.DSN(), "INSERT INTO item VALUES (1)")
			time.Sleep(time.Second) // pg_stat_file reports whole seconds.
			primary.Crash(t)
			cluster.startStore(logtest.FirstStore)
			cluster.requireFencedUntilForced("its statistics do not reach back")
		})
	}
}
