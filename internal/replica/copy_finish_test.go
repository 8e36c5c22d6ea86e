package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

// slowTableSQL keeps a throttled copy running. It has no secondary index, so it is loaded last.
const slowTableSQL = `; CREATE TABLE slow (id int PRIMARY KEY, padding text);
	INSERT INTO slow SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) AS n`

func (c *testCluster) waitUntilApplied(t *testing.T) {
	c.targets[0].waitForAppliedPosition(t, c.emitMarker(control.NewMarker(change.MarkerCheckpoint, nil)))
}

func TestTableIsIndexedFrozenAndAnalyzedWhileAnotherLoads(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `CREATE EXTENSION pg_visibility;
		CREATE TABLE parcel (id int PRIMARY KEY, code int UNIQUE, label text);
		CREATE INDEX parcel_label ON parcel (lower(label));
		INSERT INTO parcel SELECT n, n, repeat('P', 250) || n FROM generate_series(1, 2000) AS n`+slowTableSQL)
	target := cluster.targets[0]
	cluster.useShortRounds()
	cluster.setCopyRate(600_000)
	cluster.startMigration()
	target.waitForCopiedRows(t, 1)
	waitUntilTrue(t, target.DSN(), `SELECT to_regclass('parcel_code_key') IS NOT NULL
		AND EXISTS (SELECT FROM pg_stats WHERE tablename = 'parcel_label')
		AND (SELECT all_frozen >= 60 FROM pg_visibility_map_summary('parcel'))`)
	const indexSQL = "SELECT 'parcel_code_key'::regclass::oid"
	builtOID := pgtest.QueryValue[uint32](t, target.DSN(), indexSQL)
	// The applier has not read the unique index, and DDL must not defer it again.
	pgtest.Exec(t, cluster.source.DSN(), `UPDATE parcel SET code = 0 WHERE id = 1; UPDATE parcel SET code = 1 WHERE id = 2;
		UPDATE parcel SET code = 2 WHERE id = 1`)
	pgtest.Exec(t, cluster.source.DSN(), "CREATE VIEW one AS SELECT 1")
	cluster.waitUntilApplied(t)
	require.Equal(t, control.StateCopying, target.service.GetStatus().State)
	cluster.setCopyRate(0)
	cluster.requireExactReplication()
	cluster.requireEqualSchemas()
	require.Equal(t, builtOID, pgtest.QueryValue[uint32](t, target.DSN(), indexSQL))
}

func TestLogAndDDLAreAppliedDuringALongIndexBuild(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"another table":  "CREATE TABLE other (id int PRIMARY KEY)",
		"same table":     "ALTER TABLE parcel ADD note text",
		"indexed column": "ALTER TABLE parcel DROP weight",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, `
				CREATE FUNCTION wait_for_lock(value int) RETURNS int IMMUTABLE LANGUAGE sql SET search_path = pg_catalog AS
					$$ SELECT value FROM pg_advisory_xact_lock_shared(
						(current_setting('application_name') = 'lagproof maintenance')::int) $$;
				CREATE TABLE parcel (id int PRIMARY KEY, weight int);
				INSERT INTO parcel SELECT n, n FROM generate_series(1, 40000) AS n;
				CREATE UNIQUE INDEX parcel_weight ON parcel (wait_for_lock(weight))`)
			target, lockHolder := cluster.targets[0], pgtest.Connect(t, cluster.targets[0].DSN())
			_, err := lockHolder.Exec(t.Context(), "SELECT pg_advisory_lock(1)")
			require.NoError(t, err)
			cluster.Config.Log.MaxSize = 16 << 20
			cluster.startMigration()
			waitUntilTrue(t, target.DSN(), "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)")
			for _, next := range []string{"UPDATE parcel SET weight = 0 WHERE id = 1", statement, "DELETE FROM parcel WHERE id = 2"} {
				pgtest.Exec(t, cluster.source.DSN(), next)
				cluster.waitUntilApplied(t)
			}
			require.NoError(t, lockHolder.Close(t.Context()))
			cluster.requireExactReplication()
			cluster.requireEqualSchemas()
		})
	}
}

func TestPartitionMaintenanceBuildsNoIndexOfAnotherPartition(t *testing.T) {
	t.Parallel()
	const longName = "reading_with_a_name_that_leaves_no_room_for_any_index_suffix_"
	for name, prefix := range map[string]string{"distinct index names": "reading_", "truncated index names": longName} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, fmt.Sprintf(`
				CREATE TABLE reading (id int, day int, code int, padding text, PRIMARY KEY (id, day), UNIQUE (code, day))
					PARTITION BY LIST (day);
				CREATE INDEX ON reading (code);
				CREATE TABLE %[1]s0 PARTITION OF reading FOR VALUES IN (0);
				CREATE TABLE %[1]s1 PARTITION OF reading FOR VALUES IN (1);
				INSERT INTO reading SELECT n, (n > 10)::int, n, repeat('x', 1000) FROM generate_series(1, 10000) AS n`, prefix))
			target := cluster.targets[0]
			cluster.useShortRounds()
			cluster.setCopyRate(200_000)
			cluster.startMigration()
			target.waitForCopiedRows(t, 1)
			for _, statement := range []string{
				"CREATE TABLE %[1]s2 PARTITION OF reading FOR VALUES IN (2); INSERT INTO reading VALUES (1, 2, 1)",
				"CREATE TABLE %[1]s3 (LIKE reading INCLUDING ALL); INSERT INTO %[1]s3 VALUES (1, 3, 1)",
				"ALTER TABLE reading ATTACH PARTITION %[1]s3 FOR VALUES IN (3)", "DROP TABLE %[1]s0",
			} {
				pgtest.Exec(t, cluster.source.DSN(), fmt.Sprintf(statement, prefix))
			}
			cluster.waitUntilApplied(t)
			require.False(t, pgtest.QueryValue[bool](t, target.DSN(),
				"SELECT count(*) > 1 FROM pg_index WHERE indrelid = '"+prefix+"1'::regclass"))
			require.Equal(t, 2, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM reading WHERE day > 1"))
			cluster.setCopyRate(0)
			cluster.requireExactReplication()
			cluster.requireEqualSchemas()
			require.Zero(t, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM pg_index WHERE NOT indisvalid"))
		})
	}
}

func TestNewPartitionedIndexTakesNoIndexThatWasBuiltEarly(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `
		CREATE TABLE reading (id int PRIMARY KEY, code int) PARTITION BY RANGE (id);
		CREATE TABLE reading_0 PARTITION OF reading DEFAULT;
		CREATE INDEX old_code ON reading (code); INSERT INTO reading VALUES (1, 1)`+slowTableSQL)
	cluster.useShortRounds()
	cluster.setCopyRate(200_000)
	cluster.startMigration()
	waitUntilTrue(t, cluster.targets[0].DSN(), "SELECT EXISTS (SELECT FROM pg_class WHERE relname = 'reading_0_code_idx')")
	pgtest.Exec(t, cluster.source.DSN(), "CREATE INDEX new_code ON reading (code)")
	cluster.waitUntilApplied(t)
	cluster.setCopyRate(0)
	cluster.requireExactReplication()
	cluster.requireEqualSchemas()
}

func TestAlteringALoadingTableBuildsNoDeferredIndex(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `
		CREATE SCHEMA archive;
		CREATE TABLE reading (id int, day int, code int NOT NULL, unit int, padding text, PRIMARY KEY (id, day), UNIQUE (code, day))
			PARTITION BY LIST (day);
		CREATE INDEX by_code ON reading (code); CREATE INDEX by_unit ON reading (unit); CREATE INDEX by_day ON reading (day);
		CREATE TABLE reading_0 PARTITION OF reading FOR VALUES IN (0); CREATE TABLE reading_1 PARTITION OF reading FOR VALUES IN (1);
		CREATE TABLE bill (id int PRIMARY KEY, code int CONSTRAINT unique_code UNIQUE, total int CONSTRAINT unique_total UNIQUE, padding text);
		CREATE INDEX by_sum ON bill ((code + total)); COMMENT ON INDEX by_sum IS 'kept';
		INSERT INTO reading SELECT n, n % 2, n, n, repeat('x', 1000) FROM generate_series(1, 20000) AS n;
		INSERT INTO bill SELECT n, n, n, repeat('x', 1000) FROM generate_series(1, 10000) AS n`)
	target := cluster.targets[0]
	cluster.useShortRounds()
	cluster.setCopyRate(100_000)
	cluster.startMigration()
	target.waitForCopiedRows(t, 1)
	for _, statement := range []string{
		"CREATE TABLE reading_2 PARTITION OF reading FOR VALUES IN (2)", "ALTER TABLE reading RENAME code TO serial",
		"ALTER TABLE reading ALTER serial DROP NOT NULL", "ALTER TABLE reading DROP unit", "ALTER INDEX by_code RENAME TO by_serial",
		"DROP INDEX by_day", "ALTER TABLE reading DETACH PARTITION reading_0", "ALTER TABLE reading_0 SET SCHEMA archive",
		"ALTER TABLE bill RENAME TO invoice", "ALTER TABLE invoice RENAME CONSTRAINT unique_code TO one_code",
		"ALTER TABLE invoice DROP CONSTRAINT unique_total", "ALTER INDEX by_sum RENAME TO sum_index", "ALTER TABLE invoice RENAME total TO amount",
	} {
		pgtest.Exec(t, cluster.source.DSN(), statement)
	}
	cluster.waitUntilApplied(t)
	require.Empty(t, pgtest.QueryValue[[]string](t, target.DSN(), `SELECT ARRAY(SELECT indexrelid::regclass::text FROM pg_index
		WHERE indrelid = ANY ('{archive.reading_0,reading_1,invoice}'::regclass[]) AND NOT indisprimary)`))
	cluster.setCopyRate(0)
	cluster.requireExactReplication()
	cluster.requireEqualSchemas()
	require.Zero(t, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM pg_index WHERE NOT indisvalid"))
}

func TestLoadWaitsForASlotThatNearsItsLimit(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `CREATE TABLE parcel (id int PRIMARY KEY, padding text);
		INSERT INTO parcel SELECT n, repeat('x', 1000) FROM generate_series(1, 140000) AS n`)
	target := cluster.targets[0]
	pgtest.Exec(t, target.DSN(), "ALTER SYSTEM SET max_slot_wal_keep_size = '96MB'")
	pgtest.Exec(t, target.DSN(), "SELECT pg_reload_conf()")
	cluster.setCopyRate(1_000_000)
	cluster.startMigration()
	target.waitForCopiedRows(t, 1)
	pgtest.Exec(t, target.DSN(), "SELECT pg_create_logical_replication_slot('unread', 'pgoutput')")
	cluster.setCopyRate(12_000_000)
	waitUntilTrue(t, target.DSN(), "SELECT safe_wal_size < 48 << 20 FROM pg_replication_slots WHERE slot_name = 'unread'")
	// At this rate, the remaining rows would exceed the limit within the time.
	time.Sleep(8 * time.Second)
	require.True(t, pgtest.QueryValue[bool](t, target.DSN(), "SELECT safe_wal_size > 0 FROM pg_replication_slots WHERE slot_name = 'unread'"))
	pgtest.Exec(t, target.DSN(), "SELECT pg_drop_replication_slot('unread')")
	cluster.setCopyRate(0)
	cluster.requireExactReplication()
}
