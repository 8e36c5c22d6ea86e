package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/migrations"
	"lagproof.dev/lagproof/test/logtest"
)

func TestSchemaUpgradeConfirmsOnlyARunThatAnEarlierReleaseChecked(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	cluster := startSingleStore(t, primary.DSN())
	cluster.LogMarker(change.MarkerCheckpoint)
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
	pgtest.Exec(t, primary.DSN(), `SELECT setval('lagproof.confirmed_start', 0, false);
		UPDATE lagproof.log_anchor SET anchor = anchor ||
			jsonb_build_object('server_start_time', pg_postmaster_start_time(), 'is_start_unchecked', true)`)
	require.False(t, upgradeSchema(), "a store of release 63c854af wrote the anchor without a check")
}

func TestStoreWaitsForTheUpgradeOfItsSchema(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), migrations.BuildRecordSQL("")+"DELETE FROM lagproof.migration WHERE name = '0004_functions'")
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: primary.DSN()})
	cluster.startStore(logtest.FirstStore)
	cluster.waitForStoreError(logtest.FirstStore, "lacks migration 0004_functions")
	require.Zero(t, pgtest.QueryValue[int](t, primary.DSN(), "SELECT count(*) FROM pg_replication_slots"))
	pgtest.Exec(t, primary.DSN(), "INSERT INTO lagproof.migration VALUES ('0004_functions')")
	cluster.GetHead()
}
