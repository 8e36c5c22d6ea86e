package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestSchemaUpgradeConfirmsOnlyARunThatAnEarlierReleaseChecked(t *testing.T) {
	t.Parallel()
	primary := startDatabase(t, control.StatePrimary)
	cluster := startSingleStore(t, primary.DSN())
	cluster.logMarker(change.MarkerCheckpoint)
	// To a store, a schema without confirmed_run is that of an earlier release.
	downgradeSchema := func() {
		pgtest.Exec(t, primary.DSN(), `SET lagproof.agent = on;
			SELECT setval('lagproof.confirmed_run', 0, false); ALTER SEQUENCE lagproof.confirmed_run RENAME TO hidden_run`)
	}
	// The result is read in the transaction of the upgrade, before a store can confirm the run.
	upgradeSchema := func() (isConfirmed bool) {
		connection := pgtest.Connect(t, primary.DSN())
		_, err := connection.Exec(t.Context(), `BEGIN; SET LOCAL lagproof.agent = on;
			ALTER SEQUENCE lagproof.hidden_run RENAME TO confirmed_run;`+fence.BuildInstallSQL(fence.Options{}))
		require.NoError(t, err)
		isConfirmed, err = fence.IsStartConfirmed(t.Context(), connection)
		require.NoError(t, err)
		_, err = connection.Exec(t.Context(), "COMMIT")
		require.NoError(t, err)
		return isConfirmed
	}

	cluster.stopStores()
	downgradeSchema()
	require.True(t, upgradeSchema(), "the anchor is of this run")

	downgradeSchema()
	primary.Restart(t)
	require.False(t, upgradeSchema(), "the anchor is of an earlier run")

	downgradeSchema()
	pgtest.Exec(t, primary.DSN(), "SELECT setval('lagproof.confirmed_start', lagproof.get_start_time())")
	require.True(t, upgradeSchema(), "an agent of the earlier release has confirmed this run")

	downgradeSchema()
	primary.Restart(t)
	cluster.startStore(firstStore)
	cluster.waitUntil("the store writes an anchor", func() bool {
		return pgtest.QueryValue[bool](t, primary.DSN(),
			"SELECT (anchor ->> 'server_start_time')::timestamptz = pg_postmaster_start_time() FROM lagproof.log_anchor")
	})
	require.False(t, upgradeSchema(), "the store wrote the anchor without a check")
	cluster.waitUntil("the running store confirms the start", func() bool {
		return pgtest.QueryValue[bool](t, primary.DSN(),
			"SELECT pg_sequence_last_value('lagproof.confirmed_run') = lagproof.get_run_id()")
	})
	cluster.insertRows(1)
}
