package changelog

import (
	"testing"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestBaseBackupOfAnEarlierReleaseIsNotTakenForAnIntactPrimary(t *testing.T) {
	t.Parallel()
	primary := startDatabase(t, control.StatePrimary)
	cluster := startSingleStore(t, primary.DSN())
	restoreBackup := saveBaseBackup(t, primary)
	cluster.insertRows(1)
	cluster.logMarker(change.MarkerCheckpoint)
	cluster.stopStores()
	restoreBackup()
	for _, statement := range []string{forgetLoggedLSNSQL, extendWALSQL, consumeXIDsSQL, confirmSQL, "INSERT INTO item VALUES (-1)"} {
		pgtest.Exec(t, primary.DSN(), statement)
	}
	cluster.startStore(firstStore)
	cluster.requireFencedUntilForced("its fence has admitted writes since its restore")
}
