package schema_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
)

func TestInstallationWaitsUntilAutovacuumYields(t *testing.T) {
	t.Parallel()
	// The cost settings keep the worker on the table for minutes.
	source := pgtest.Start(t, pgtest.WithSetting("deadlock_timeout", "4s"), pgtest.WithSetting("autovacuum_naptime", "1s"))
	m := newMigrationBetween(t, `CREATE TABLE item (id int PRIMARY KEY) WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
		INSERT INTO item SELECT generate_series(1, 200000)`, source, source)
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, source.DSN(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'autovacuum: %public.item')")
	}, time.Minute, 50*time.Millisecond)

	m.Config.Schema.LockRetryTimeout = time.Nanosecond
	_, err := schema.InstallEndpoint.Call(t.Context(), m.source.Client, m.source.Node, rpc.Empty{})
	require.ErrorContains(t, err, "which yields only after deadlock_timeout")
	m.Config.Schema.LockRetryTimeout = 10 * time.Second
	callEndpoint(t, m.source, schema.InstallEndpoint)
}
