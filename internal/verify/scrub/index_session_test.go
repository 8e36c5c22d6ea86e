package scrub

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

// The index stands for a damaged one once table public.behavior changes the results of its function.
const indexSessionSchema = `
	CREATE FUNCTION lagproof.get_search_path(regclass) RETURNS text RETURN 'pg_catalog, public';
	CREATE ROLE migrator LOGIN PASSWORD 'secret';
	GRANT USAGE ON SCHEMA lagproof TO migrator;
	CREATE TABLE behavior AS SELECT 0 AS increment, 0 AS delay_seconds;
	CREATE FUNCTION compute_key(id integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql
		AS 'BEGIN PERFORM pg_sleep(delay_seconds) FROM public.behavior; RETURN id + increment FROM public.behavior; END';
	CREATE TABLE item AS SELECT 1 AS id;
	CREATE INDEX item_key ON item (compute_key(id));`

func TestIndexSessionChecksWithoutAnExtensionAndYieldsToDDL(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t, pgtest.WithVersion(version))
			dsn := server.DSN()
			require.NoError(t, control.Install(t.Context(), pgtest.Connect(t, dsn), control.StatePrimary))
			pgtest.Exec(t, dsn, indexSessionSchema)
			pool, err := postgres.NewPool(postgres.Database{DSN: dsn}, "test", 1)
			require.NoError(t, err)
			defer pool.Close()
			openSession := func(dsn string) *indexSession {
				session := openTestSession(t, dsn, "")
				session.isBlocking = (&Service{pool: pool}).isBlockingDDL
				return session
			}
			index := findItemIndex(t, dsn)
			roleDSN := server.GetRoleDSN("migrator", "secret")

			session := openSession(dsn)
			require.NoError(t, session.checkIndex(t.Context(), index, &checkProgress{}))
			require.Empty(t, openSession(roleDSN).checkFunction)
			pgtest.Exec(t, dsn, "UPDATE behavior SET increment = 1")
			require.True(t, postgres.IsCorruption(session.checkIndex(t.Context(), index, &checkProgress{})))
			pgtest.Exec(
				t, dsn,
				"CREATE EXTENSION amcheck; GRANT EXECUTE ON FUNCTION bt_index_check(regclass, boolean) TO migrator",
			)
			require.True(t, postgres.IsCorruption(openSession(roleDSN).checkIndex(t.Context(), index, &checkProgress{})))

			pgtest.Exec(t, dsn, "UPDATE behavior SET delay_seconds = 600")
			requireYield := func(ddl string, run func() error) {
				runErr := make(chan error, 1)
				go func() { runErr <- run() }()
				require.NoError(t, server.WaitUntil(t.Context(), "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')"))
				pgtest.Exec(t, dsn+"&lock_timeout=60s", ddl)
				require.ErrorIs(t, <-runErr, errYieldedLock)
			}
			requireYield("CREATE INDEX CONCURRENTLY ON behavior (delay_seconds)", func() error {
				return session.checkIndex(t.Context(), index, &checkProgress{})
			})
			session = openSession(dsn)
			requireYield("ALTER TABLE item ADD note text", func() error { return session.rebuildIndex(t.Context(), index) })
			const invalidCountSQL = "SELECT count(*) FROM pg_index WHERE NOT indisvalid"
			require.Equal(t, 1, pgtest.QueryValue[int](t, dsn, invalidCountSQL))
			require.NoError(t, DropLeftoverIndexes(t.Context(), openSession(dsn).conn, "public.item"))
			require.Zero(t, pgtest.QueryValue[int](t, dsn, invalidCountSQL))

			requireYieldToConcurrentBuild(t, dsn, openSession(dsn))

			pgtest.Exec(t, dsn, "UPDATE behavior SET delay_seconds = 0; GRANT SELECT ON behavior TO migrator; "+
				"ALTER TABLE item OWNER TO migrator; GRANT CREATE ON SCHEMA public TO migrator")
			requireSwapAfterDump(t, dsn, openSession(roleDSN), index)
		})
	}
}

// requireSwapAfterDump starts a dump while the rebuild of index waits for an older snapshot.
func requireSwapAfterDump(t *testing.T, dsn string, session *indexSession, index indexDefinition) {
	t.Helper()
	const snapshotSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"
	report, dump := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	_, err := report.Exec(t.Context(), snapshotSQL)
	require.NoError(t, err)
	rebuildErr := make(chan error, 1)
	go func() { rebuildErr <- session.rebuildIndex(t.Context(), index) }()
	for len(rebuildErr) == 0 && !pgtest.QueryValue[bool](t, dsn,
		"SELECT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots')") {
		time.Sleep(10 * time.Millisecond)
	}
	_, err = dump.Exec(t.Context(), "SET application_name = pg_dump")
	require.NoError(t, err)
	_, err = dump.Exec(t.Context(), snapshotSQL)
	require.NoError(t, err)
	postgres.Close(report)
	time.Sleep(10 * lockPollInterval)
	var definition string
	require.NoError(t, dump.QueryRow(t.Context(),
		"SELECT coalesce(pg_get_indexdef(oid), '') FROM pg_class WHERE relname = 'item_key'").Scan(&definition))
	require.Contains(t, definition, "CREATE INDEX item_key ON")
	postgres.Close(dump)
	require.NoError(t, <-rebuildErr)
	require.NotEqual(t, index.OID, pgtest.QueryValue[uint32](t, dsn, "SELECT 'item_key'::regclass::oid"))
}

// requireYieldToConcurrentBuild builds an index of another table while a writer delays the rebuild by session.
func requireYieldToConcurrentBuild(t *testing.T, dsn string, session *indexSession) {
	t.Helper()
	pgtest.Exec(t, dsn, "CREATE TABLE parcel (id integer PRIMARY KEY)")
	index := indexDefinition{
		Name: "public.parcel_pkey", TableOID: pgtest.QueryValue[uint32](t, dsn, "SELECT 'parcel'::regclass::oid"),
	}
	writer := pgtest.Connect(t, dsn)
	defer postgres.Close(writer)
	_, err := writer.Exec(t.Context(), "BEGIN; LOCK parcel IN ROW EXCLUSIVE MODE")
	require.NoError(t, err)
	rebuildErr := make(chan error, 1)
	go func() { rebuildErr <- session.rebuildIndex(t.Context(), index) }()
	for len(rebuildErr) == 0 && !pgtest.QueryValue[bool](t, dsn,
		"SELECT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE phase = 'waiting for writers before build')") {
		time.Sleep(10 * time.Millisecond)
	}
	builder := pgtest.Connect(t, dsn)
	_, err = builder.Exec(t.Context(), "SET lock_timeout = '60s'")
	require.NoError(t, err)
	_, err = builder.Exec(t.Context(), "CREATE INDEX CONCURRENTLY ON behavior (increment)")
	require.NoError(t, err)
	require.ErrorIs(t, <-rebuildErr, errYieldedLock)
}
