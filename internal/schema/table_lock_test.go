package schema_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/install"
)

func TestInstallationWaitsUntilAutovacuumYields(t *testing.T) {
	t.Parallel()
	// The cost settings keep the worker on the table for minutes.
	source := pgtest.Start(t, pgtest.WithSetting("deadlock_timeout", "4s"),
		pgtest.WithSetting("autovacuum_naptime", "1s"))
	m := newMigrationBetween(t, `CREATE TABLE item (id int PRIMARY KEY) WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
		INSERT INTO item SELECT generate_series(1, 200000)`, source, source)
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, source.DSN(),
			"SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'autovacuum: %public.item')")
	}, time.Minute, 50*time.Millisecond)

	m.Config.Schema.LockRetryTimeout = time.Nanosecond
	_, err := install.Endpoint.Call(t.Context(), m.source.Client, m.source.Node, rpc.Empty{})
	require.ErrorContains(t, err, "which yields only after deadlock_timeout")
	m.Config.Schema.LockRetryTimeout = 10 * time.Second
	callEndpoint(t, m.source, install.Endpoint)
}

func TestInstallationLocksTablesWithRowLockQueues(t *testing.T) {
	t.Parallel()
	// A table without a key needs ACCESS EXCLUSIVE, and the read before each write could deadlock with a lock upgrade.
	for name, columns := range map[string]string{"key": "id int PRIMARY KEY, n int", "keyless": "id int, n int"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMigration(t, "CREATE TABLE hot ("+columns+"); INSERT INTO hot VALUES (1, 0)")
			// The queue of 24 writers takes at least 1.2 s to drain, which exceeds deadlock_timeout.
			const writeSQL = "SELECT n FROM hot; UPDATE hot SET n = n + 1; SELECT pg_sleep(0.05)"
			var commitCount atomic.Int64
			var stopWriters []func()
			for range 24 {
				writer := pgtest.Connect(t, m.sourceServer.DSN())
				stopWriters = append(stopWriters, hosttest.Start(t, func(ctx context.Context) error {
					for ; ctx.Err() == nil; commitCount.Add(1) {
						if _, err := writer.Exec(context.WithoutCancel(ctx), writeSQL); err != nil {
							return err
						}
					}
					return nil
				}))
			}
			require.Eventually(t, func() bool { return commitCount.Load() > 10 }, time.Minute, 10*time.Millisecond)

			m.Config.Schema.MaxLockTimeout, m.Config.Schema.LockRetryTimeout = 100*time.Millisecond, 3*time.Second
			_, err := install.Endpoint.Call(t.Context(), m.source.Client, m.source.Node, rpc.Empty{})
			if name == "key" {
				require.NoError(t, err)
				require.Equal(t, []string{"public.hot"}, callEndpoint(t, m.source, schema.CheckCutoverEndpoint).UnfencedTables)
			} else {
				require.ErrorContains(t, err, "could not lock public.hot within schema.max_lock_timeout (100ms)")
			}

			m.Config.Schema.MaxLockTimeout, m.Config.Schema.LockRetryTimeout = 5*time.Second, time.Minute
			callEndpoint(t, m.source, install.Endpoint)
			// On a busy machine, one writer can look like a long transaction.
			require.Eventually(t, func() bool {
				_, err := install.FencesEndpoint.Call(t.Context(), m.source.Client, m.source.Node, 5*time.Second)
				return err == nil
			}, 2*time.Minute, 10*time.Millisecond)
			var writers sync.WaitGroup
			for _, stopWriter := range stopWriters {
				writers.Go(stopWriter)
			}
			writers.Wait()
			require.Equal(t, commitCount.Load(),
				pgtest.QueryValue[int64](t, m.sourceServer.DSN(), "SELECT n::int8 FROM hot"))
		})
	}
}

func TestLockTimeoutDoesNotGrowBehindALongTransaction(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE busy (n int)") // Without a key, the lock cannot be deferred.
	_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(),
		"BEGIN; INSERT INTO busy VALUES (1); SELECT pg_sleep(1)")
	require.NoError(t, err)
	m.Config.Schema.MaxLockTimeout, m.Config.Schema.LockRetryTimeout = time.Second, 3*time.Second
	results := make(chan error, 1)
	go func() {
		_, err := install.Endpoint.Call(t.Context(), m.source.Client, m.source.Node, rpc.Empty{})
		results <- err
	}()
	attempts := map[string]bool{}
	for observer := pgtest.Connect(t, m.sourceServer.DSN()); len(results) == 0; time.Sleep(5 * time.Millisecond) {
		var query string
		require.NoError(t, observer.QueryRow(t.Context(),
			"SELECT coalesce(max(query), '') FROM pg_stat_activity WHERE wait_event = 'relation'").Scan(&query))
		if query != "" {
			attempts[query] = true
		}
	}
	require.ErrorContains(t, <-results, "could not lock public.busy within")
	require.Len(t, attempts, 1, "every attempt has the same lock timeout")
}
