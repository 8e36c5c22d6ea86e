package schema_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/install"
)

func TestInstallationDefersTheFenceBehindALongTransaction(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE idle (n int PRIMARY KEY); CREATE TABLE busy (n int PRIMARY KEY) PARTITION BY LIST (n);
		CREATE TABLE busy_1 PARTITION OF busy FOR VALUES IN (1); CREATE TABLE busy_2 PARTITION OF busy FOR VALUES IN (2)`)
	writer := pgtest.Connect(t, m.sourceServer.DSN())
	_, err := writer.Exec(t.Context(), "BEGIN; INSERT INTO busy VALUES (1)")
	require.NoError(t, err)

	m.transferSchema(t)
	expectedTables := []string{"public.busy", "public.busy_1"}
	require.Equal(t, expectedTables, callEndpoint(t, m.source, schema.CheckCutoverEndpoint).UnfencedTables)
	require.Empty(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).UnfencedTables)
	require.Equal(t, 3, pgtest.QueryValue[int](t, m.sourceServer.DSN(),
		"SELECT count(*) FROM pg_publication_tables WHERE schemaname = 'public'"))
	// DDL that does not wait for writers must not wait for the fence's lock either.
	m.execOnSource(t, "SET lock_timeout = '20s'; ALTER TABLE busy_1 SET (fillfactor = 90); ALTER TABLE busy_1 RESET (fillfactor)")

	_, err = install.FencesEndpoint.Call(t.Context(), m.source.Client, m.source.Node, time.Second)
	require.Equal(t, rpc.CodeRefused, rpc.GetCode(err))
	require.ErrorContains(t, err, "the fence of public.busy, public.busy_1 cannot be created")

	_, err = writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	callEndpoint(t, m.source, install.FencesEndpoint)
	require.Empty(t, callEndpoint(t, m.source, schema.CheckCutoverEndpoint).UnfencedTables)
	m.requireEqualSchemas(t)
}

func TestInstallationCancelsAVacuumThatPreventsWraparound(t *testing.T) {
	t.Parallel()
	source := pgtest.Start(t, pgtest.WithSetting("autovacuum_naptime", "1s"))
	// The cost settings keep the worker on the table for minutes. Each exception block uses a transaction ID.
	m := newMigrationBetween(t, `CREATE TABLE item (id int PRIMARY KEY) WITH (autovacuum_enabled = off,
			autovacuum_freeze_max_age = 100000, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
		INSERT INTO item SELECT generate_series(1, 200000);
		DO $$ BEGIN FOR id IN 1..100100 LOOP
			BEGIN INSERT INTO item VALUES (0); RAISE no_data_found; EXCEPTION WHEN no_data_found THEN END;
		END LOOP; END $$`, source, source)
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, source.DSN(), `SELECT EXISTS (SELECT FROM pg_stat_activity JOIN pg_locks USING (pid)
			WHERE relation = 'item'::regclass AND query LIKE 'autovacuum: %public.item (to prevent wraparound)')`)
	}, time.Minute, 50*time.Millisecond)

	callEndpoint(t, m.source, install.Endpoint)
	require.Empty(t, callEndpoint(t, m.source, schema.CheckCutoverEndpoint).UnfencedTables)
}
