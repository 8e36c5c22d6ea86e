package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

// useOneSmallWindow keeps the copy from reading the tables that follow one of createBlockingTable.
func (c *testCluster) useOneSmallWindow() {
	c.Config.Copy.Workers, c.Config.Copy.ChunkSize, c.Config.Copy.RoundDuration = 1, 32<<10, time.Hour
}

// createBlockingTable creates a table on the source whose load waits on the first target until release is called. With
// lockID 1 it has an index, and is therefore loaded first.
func (c *testCluster) createBlockingTable(name string, lockID int) (waitUntilBlocked, release func()) {
	t, targetDSN := c.t.(*testing.T), c.targets[0].DSN()
	lockHolder := pgtest.Connect(t, targetDSN)
	_, err := lockHolder.Exec(t.Context(), "SELECT pg_advisory_lock($1)", lockID)
	require.NoError(t, err)
	pgtest.Exec(t, c.source.DSN(), fmt.Sprintf(`
		CREATE TABLE %s (id int PRIMARY KEY CHECK (pg_advisory_xact_lock_shared(%d) IS NOT NULL));
		INSERT INTO %[1]s SELECT generate_series(1, 8000)`, name, lockID))
	if lockID == 1 {
		pgtest.Exec(t, c.source.DSN(), "CREATE INDEX ON "+name+" (id)")
	}
	return func() {
		waitUntilTrue(t, targetDSN, fmt.Sprintf(
			"SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = %d AND NOT granted)", lockID))
	}, func() { require.NoError(t, lockHolder.Close(t.Context())) }
}

func TestDDLBetweenTheBarrierAndTheReadOfATable(t *testing.T) {
	t.Parallel()
	const keylessSQL = "CREATE TABLE tariff (id int NOT NULL, price numeric(6, 1)); INSERT INTO tariff VALUES (1, 1), (2, 2);"
	const keyedSQL = keylessSQL + "ALTER TABLE tariff ADD PRIMARY KEY (id);"
	for name, testCase := range map[string]struct {
		schemaSQL  string
		statements []string
	}{
		"rebuilt key": {keyedSQL, []string{
			"ALTER TABLE tariff DROP CONSTRAINT tariff_pkey", "INSERT INTO tariff VALUES (3, 3)",
			"ALTER TABLE tariff ADD PRIMARY KEY (id)",
		}},
		"temporary key": {keylessSQL, []string{
			"ALTER TABLE tariff ADD PRIMARY KEY (id)", "ALTER TABLE tariff DROP CONSTRAINT tariff_pkey",
			"INSERT INTO tariff VALUES (2, 2)",
		}},
		"widened column": {keylessSQL, []string{
			"ALTER TABLE tariff ALTER price TYPE numeric", "INSERT INTO tariff VALUES (3, 3.14159)",
		}},
		"identity from a deferred index": {keylessSQL, []string{
			"CREATE UNIQUE INDEX tariff_id ON tariff (id)", "ALTER TABLE tariff REPLICA IDENTITY DEFAULT",
		}},
		"dropped identity index": {
			keylessSQL + "CREATE UNIQUE INDEX first_key ON tariff (id); CREATE UNIQUE INDEX second_key ON tariff (id)",
			[]string{"DROP INDEX first_key"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, testCase.schemaSQL)
			cluster.useOneSmallWindow()
			waitForFirstRound, releaseFirstRound := cluster.createBlockingTable("a_blocking", 1)
			cluster.startMigration()
			waitForFirstRound()
			for _, statement := range testCase.statements {
				pgtest.Exec(t, cluster.source.DSN(), statement)
			}
			waitForSecondRound, releaseSecondRound := cluster.createBlockingTable("z_blocking", 2)
			releaseFirstRound()
			waitForSecondRound()
			pgtest.Exec(t, cluster.source.DSN(), "UPDATE tariff SET price = 7 WHERE id = 1")
			releaseSecondRound()
			cluster.targets[0].waitForState(t, control.StateStreaming)
			pgtest.Exec(t, cluster.source.DSN(), "DELETE FROM tariff WHERE id = 2")
			cluster.requireExactReplication()
		})
	}
}

func TestStatementThatChangesNoDefinitionDoesNotPostponeTheLoad(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, "CREATE TABLE job (id int PRIMARY KEY, state text); INSERT INTO job VALUES (1)")
	cluster.useOneSmallWindow()
	waitForFirstTable, releaseFirstTable := cluster.createBlockingTable("a_blocking", 1)
	cluster.startMigration()
	waitForFirstTable()
	// The lock keeps the next round from replaying the statement, so the row can only arrive in this one.
	reader := pgtest.Connect(t, cluster.targets[0].DSN())
	_, err := reader.Exec(t.Context(), "BEGIN; LOCK TABLE job IN ACCESS SHARE MODE")
	require.NoError(t, err)
	pgtest.Exec(t, cluster.source.DSN(), "ALTER TABLE job ADD COLUMN IF NOT EXISTS state text; GRANT SELECT ON job TO PUBLIC")
	releaseFirstTable()
	require.Eventually(t, func() (isLoaded bool) {
		return reader.QueryRow(t.Context(), "SELECT count(*) = 1 FROM job").Scan(&isLoaded) == nil && isLoaded
	}, waitTimeout, 10*time.Millisecond)
	require.NoError(t, reader.Close(t.Context()))
	cluster.requireExactReplication()
}

func TestCopyLoadsRowsThatFailACheckWhichCannotBeDeferred(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `
		CREATE DOMAIN office_time AS timestamptz CHECK (extract(hour FROM VALUE) BETWEEN 8 AND 18);
		CREATE TABLE pickup (id int PRIMARY KEY, due_at office_time);
		SET TimeZone = 'Asia/Tokyo';
		INSERT INTO pickup SELECT n, '2026-03-02 09:00' FROM generate_series(1, 3000) AS n;
		CREATE TABLE parcel (id int PRIMARY KEY, weight int);
		CREATE TABLE letter (id int PRIMARY KEY, weight int) INHERITS (parcel);
		INSERT INTO letter VALUES (1, 0);
		ALTER TABLE parcel ADD CONSTRAINT positive_weight CHECK (weight > 0) NOT VALID`)
	cluster.useOneSmallWindow()
	waitUntilBlocked, release := cluster.createBlockingTable("a_blocking", 1)
	cluster.startMigration()
	waitUntilBlocked()
	pgtest.Exec(t, cluster.source.DSN(), "ALTER TABLE parcel DROP COLUMN weight")
	release()
	cluster.requireExactReplication()
	for _, statement := range []string{"SELECT '2026-03-02 03:00'::office_time", "INSERT INTO letter VALUES (2, 0)"} {
		require.ErrorContains(t, tryStatement(t, cluster.targets[0].DSN(),
			"SET lagproof.bypass_fence = on; SET TimeZone = UTC; "+statement), "violates check constraint")
	}
}
