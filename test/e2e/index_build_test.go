package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// indexBuildSQL has a function that waits for advisory lock 1, with which a test suspends a build.
const indexBuildSQL = `
	CREATE FUNCTION widen(value integer) RETURNS text LANGUAGE plpgsql IMMUTABLE SET search_path = public AS $$
	BEGIN
		PERFORM pg_advisory_xact_lock_shared(1) WHERE value = 1;
		RETURN repeat(md5(value::text), 12);
	END $$;
	CREATE FUNCTION widen_exclusively(value integer) RETURNS text LANGUAGE plpgsql IMMUTABLE
	SET search_path = public AS $$
	BEGIN
		ASSERT current_query() !~ 'CONCURRENTLY';
		RETURN widen(value);
	END $$;
	CREATE FUNCTION widen_in_path(value integer) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
	BEGIN
		RETURN public.widen(value) || current_setting('search_path');
	END $$;
	CREATE TABLE item (id integer PRIMARY KEY);
	CREATE TABLE event (id integer PRIMARY KEY) PARTITION BY HASH (id);
	CREATE TABLE event_0 PARTITION OF event FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE event_1 PARTITION OF event FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	INSERT INTO item SELECT generate_series(1, 50000);
	INSERT INTO event TABLE item;
	CREATE MATERIALIZED VIEW summary AS TABLE item;`

const listIndexesSQL = `
	SELECT array_agg(concat_ws(' ', pg_get_indexdef(oid), indisvalid, relispartition) ORDER BY relname)
	FROM pg_class JOIN pg_index ON indexrelid = oid WHERE relnamespace = 'public'::regnamespace`

func TestReplicaSlotAdvancesDuringALargeIndexBuild(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: indexBuildSQL, Settings: []string{"apply.max_lock_wait=1h", "scrub.interval=1h"},
		Arguments: []string{"--postgres-setting", "cloud-b:max_slot_wal_keep_size=64MB"},
	})
	primary, replica := cluster.GetDSN(0, "onprem"), cluster.GetDSN(0, "cloud-b")
	waitForReplica := func(description, condition string) {
		harness.WaitUntil(t, description, func() bool {
			return pgtest.QueryValue[bool](t, replica, "SELECT "+condition)
		})
	}
	requireEqualIndexes := func() {
		cluster.RequireMatch()
		require.Equal(t, pgtest.QueryValue[[]string](t, primary, listIndexesSQL),
			pgtest.QueryValue[[]string](t, replica, listIndexesSQL))
	}
	suspendBuild := func(statement string, action func()) {
		locker := pgtest.Connect(t, replica)
		_, err := locker.Exec(t.Context(), "SELECT pg_advisory_lock(1)")
		require.NoError(t, err)
		pgtest.Exec(t, cluster.GetGatewayDSN(0), statement)
		waitForReplica("the build to start",
			"EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)")
		action()
		require.NoError(t, locker.Close(t.Context()))
		requireEqualIndexes()
	}
	exceedSlotLimit := func() {
		for range 6 {
			pgtest.Exec(t, replica, "SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal()")
			pgtest.Exec(t, replica, "CHECKPOINT")
			waitForReplica("the slot to advance", fmt.Sprintf(
				"count(*) = 1 FROM pg_replication_slots WHERE NOT temporary AND slot_type = 'logical' "+
					"AND pg_current_wal_lsn() - restart_lsn < %d", 16<<20))
		}
	}
	suspendBuild("CREATE UNIQUE INDEX CONCURRENTLY ON item (widen(id))", exceedSlotLimit)
	suspendBuild("CREATE INDEX ON event (widen(id))", exceedSlotLimit)
	suspendBuild("CREATE INDEX ON summary (widen(id))", exceedSlotLimit)
	suspendBuild(`CREATE INDEX "After a restart" ON item (widen(id) DESC)`, func() {
		cluster.InjectFault("restart", "cloud-b-0", "--only", "process")
	})
	require.NotContains(t, cluster.ReadLog("cloud-b-0"), "deleting the digest index")
	require.NotContains(t, cluster.ReadLog("cloud-b-0"), "indexing altered tables again")

	// The last statement attaches the indexes of the earlier ones, of which the first is too small to be described.
	pgtest.Exec(t, cluster.GetGatewayDSN(0), `
		CREATE TABLE note (id integer PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE note_small PARTITION OF note FOR VALUES FROM (1) TO (10);
		CREATE TABLE note_large PARTITION OF note FOR VALUES FROM (10) TO (45000);
		CREATE TABLE note_rest PARTITION OF note DEFAULT;
		INSERT INTO note TABLE item`)
	pgtest.Exec(t, cluster.GetGatewayDSN(0), `
		CREATE INDEX ON note_small (widen(id));
		CREATE INDEX ON note_large (widen(id));
		CREATE INDEX ON note (widen(id))`)
	pgtest.Exec(t, cluster.GetGatewayDSN(0), `
		CREATE INDEX ON note_small (widen(id) DESC);
		CREATE INDEX ON note (widen(id) DESC)`)
	requireEqualIndexes()

	// The replay builds an index whose concurrent build fails, and one that depends on its author's search_path.
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "CREATE INDEX ON event (widen_exclusively(id))")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "CREATE INDEX ON item (widen_in_path(id))")
	requireEqualIndexes()
	reader := pgtest.Connect(t, replica)
	tag, err := reader.Exec(t.Context(),
		"SET enable_seqscan = off; SELECT FROM item WHERE widen_in_path(id) = widen_in_path(7)")
	require.NoError(t, err)
	require.EqualValues(t, 1, tag.RowsAffected())
	require.Zero(t, pgtest.QueryValue[int](t, replica, "SELECT count(*) FROM lagproof.ddl_failure"))
	cluster.RequireIdenticalCopies()
}
