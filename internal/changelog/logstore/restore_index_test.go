package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/logtest"
)

func TestRollForwardKeepsTheDuplicatesOfAReleasedIndex(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), createEventSQL+`; CREATE UNIQUE INDEX item_name ON item (name);
		INSERT INTO item VALUES (1, 'a')`)
	cluster := startSingleStore(t, primary.DSN())
	cluster.logEvents()
	restoreDisk := primary.SaveDisk(t)
	// This is the state that an interrupted DROP INDEX CONCURRENTLY leaves.
	pgtest.Exec(t, primary.DSN(), `UPDATE pg_index SET indisvalid = false, indisready = false, indislive = false
		WHERE indexrelid = 'item_name'::regclass`)
	pgtest.Exec(t, primary.DSN(), "INSERT INTO item VALUES (2, 'a')")
	cluster.logEvents()
	restoreDisk()
	cluster.requireRolledForward(200)
	require.Equal(t, "2 1", pgtest.QueryValue[string](t, primary.DSN(),
		"SELECT concat_ws(' ', count(*), (SELECT count(*) FROM lagproof.ddl_failure)) FROM item"))
}
