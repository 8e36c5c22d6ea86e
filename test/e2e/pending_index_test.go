package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// pendingIndexSQL has tables whose indexes a replica builds beside its applier. Advisory lock 1 suspends a build that
// calls suspend.
const pendingIndexSQL = `
	CREATE FUNCTION suspend(value integer) RETURNS integer LANGUAGE plpgsql IMMUTABLE SET search_path = public AS $$
	BEGIN
		IF value = 1 THEN
			PERFORM pg_advisory_xact_lock_shared(1);
		END IF;
		RETURN value;
	END $$;
	CREATE TABLE item (id integer PRIMARY KEY, code integer NOT NULL, padding char(900) DEFAULT '') WITH (fillfactor = 10);
	INSERT INTO item SELECT id, id FROM generate_series(1, 4200) AS id;
	CREATE TABLE event (LIKE item INCLUDING ALL) PARTITION BY RANGE (id);
	CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (1) TO (10000) WITH (fillfactor = 10);
	CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (10000) TO (20000);
	CREATE TABLE event_2 (LIKE item INCLUDING ALL) WITH (fillfactor = 10);
	INSERT INTO event TABLE item;
	INSERT INTO event_2 SELECT id + 20000, code FROM item`

type pendingIndexFixture struct {
	*harness.Cluster
	t       *testing.T
	replica string
}

func startPendingIndexFixture(t *testing.T) pendingIndexFixture {
	cluster := harness.StartVerified(t, harness.Options{InitSQL: pendingIndexSQL, Settings: []string{"scrub.interval=1h"}})
	return pendingIndexFixture{cluster, t, cluster.GetDSN(0, "cloud-a")}
}

func (f pendingIndexFixture) execute(statements ...string) {
	for _, statement := range statements {
		pgtest.Exec(f.t, f.GetGatewayDSN(0), statement)
	}
}

func (f pendingIndexFixture) waitForReplica(description, condition string) {
	harness.WaitUntil(f.t, description, func() bool { return pgtest.QueryValue[bool](f.t, f.replica, "SELECT "+condition) })
}

// suspendBuild runs statement on the primary, and action while the replica's build of its index is suspended.
func (f pendingIndexFixture) suspendBuild(statement string, action func()) {
	locker := pgtest.Connect(f.t, f.replica)
	_, err := locker.Exec(f.t.Context(), "SELECT pg_advisory_lock(1)")
	require.NoError(f.t, err)
	f.execute(statement)
	f.waitForReplica("the build to start", "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)")
	action()
	require.NoError(f.t, locker.Close(f.t.Context()))
	f.requireEqualIndexes()
}

func (f pendingIndexFixture) requireEqualIndexes() {
	f.RequireMatch()
	f.waitForReplica("the builds to end", "NOT EXISTS (TABLE lagproof.pending_index)")
	require.Equal(f.t, pgtest.QueryValue[[]string](f.t, f.GetDSN(0, "onprem"), listIndexesSQL),
		pgtest.QueryValue[[]string](f.t, f.replica, listIndexesSQL))
	require.Empty(f.t, pgtest.QueryValue[[]string](f.t, f.replica, "SELECT array_agg(error) FROM lagproof.ddl_failure"))
}

func (f pendingIndexFixture) waitForStatusText(text string) {
	harness.WaitUntil(f.t, text, func() bool { return strings.Contains(f.Run("status", "--json").String(), text) })
}

func TestLogIsAppliedAndVerifiedDuringAnIndexBuild(t *testing.T) {
	t.Parallel()
	f := startPendingIndexFixture(t)
	f.suspendBuild("CREATE UNIQUE INDEX CONCURRENTLY ON item (suspend(code))", func() {
		f.execute("UPDATE item SET code = -code WHERE id BETWEEN 2 AND 100",
			"CREATE TABLE similar_item (LIKE item INCLUDING ALL)")
		f.RequireMatch()
		harness.WaitUntil(t, "the refusal names the index", func() bool {
			refusal := f.Run("cutover", "--to", "cloud-a", "--dry-run")
			require.NotZero(t, refusal.ExitStatus)
			require.NotContains(t, refusal.String(), "bypass_fence")
			return strings.Contains(refusal.String(), "index public.item_suspend_idx is still being built")
		})

		f.InjectFault("restart", "cloud-a-0", "--only", "process")
		f.execute("ALTER INDEX item_suspend_idx RENAME TO item_code", "COMMENT ON INDEX item_code IS 'kept'",
			"ALTER TABLE item ADD note text", "CREATE INDEX CONCURRENTLY dropped ON item (suspend(id))", "DROP INDEX dropped",
			"CREATE INDEX CONCURRENTLY ON item (suspend(id))", "DELETE FROM item WHERE id = 200")
		f.RequireMatch()
		// The replica repeats this, which must not wait for the build's lock.
		f.execute("ANALYZE item")
		f.waitForReplica("the ANALYZE to be due", `EXISTS (SELECT FROM pg_stat_activity
			WHERE application_name = 'lagproof maintenance' AND query ~ '^ANALYZE|pg_partition_ancestors')`)
	})
	require.NotContains(t, f.ReadLog("cloud-a-0"), "deadlock")
	require.Equal(t, "kept", pgtest.QueryValue[string](t, f.replica, "SELECT obj_description('item_code'::regclass)"))

	f.suspendBuild("CREATE INDEX ON event (suspend(code))", func() {
		f.execute("CREATE TABLE event_3 PARTITION OF event FOR VALUES FROM (30000) TO (40000)", "DROP TABLE event_1")
		f.RequireMatch()
	})
	f.execute("CREATE INDEX parent ON ONLY event (suspend(id))", "CREATE INDEX child_3 ON event_3 (suspend(id))")
	f.suspendBuild("CREATE INDEX CONCURRENTLY child_0 ON event_0 (suspend(id))", func() {
		f.execute("ALTER INDEX parent ATTACH PARTITION child_0", "ALTER INDEX parent ATTACH PARTITION child_3")
		f.RequireMatch()
	})
	f.RequireIdenticalCopies()
	f.CutOver("cloud-a")
}

func TestStatementWaitsForTheBuildOfAnIndexThatItNeeds(t *testing.T) {
	t.Parallel()
	f := startPendingIndexFixture(t)
	f.suspendBuild("CREATE INDEX CONCURRENTLY ordering ON item (suspend(code))", func() {
		f.execute("CREATE UNIQUE INDEX CONCURRENTLY code ON item (code)", "ALTER TABLE item ADD UNIQUE USING INDEX code")
		f.waitForStatusText("a schema change waits for the build of index")
	})
	f.execute("CREATE INDEX ON event (suspend(code))")
	f.suspendBuild("CREATE INDEX CONCURRENTLY attached ON event_2 (suspend(code))", func() {
		f.execute("ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES FROM (20000) TO (30000)")
		f.waitForStatusText("a schema change waits for the build of index public.attached")
	})
	f.suspendBuild("CREATE INDEX CONCURRENTLY ON item (suspend(id))", func() {
		f.execute("CREATE UNIQUE INDEX CONCURRENTLY pair ON item (code, id)", "ALTER TABLE item REPLICA IDENTITY USING INDEX pair",
			"UPDATE item SET code = -code WHERE id = 7")
		f.waitForStatusText("a schema change waits for the build of index public.pair")
	})
	f.RequireIdenticalCopies()
}
