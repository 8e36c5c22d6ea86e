package schema_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
)

const unusualKeysSQL = `
	CREATE TABLE no_key (n int);
	CREATE TABLE deferrable_key (n int PRIMARY KEY DEFERRABLE);
	CREATE TABLE generated_key (n int, id int GENERATED ALWAYS AS (n * 2) STORED PRIMARY KEY);
	CREATE TABLE no_identity (n int PRIMARY KEY);
	ALTER TABLE no_identity REPLICA IDENTITY NOTHING;
	CREATE TABLE unique_key (n int NOT NULL UNIQUE);
	CREATE TABLE partitioned (n int) PARTITION BY LIST (n);
	CREATE TABLE only_partition PARTITION OF partitioned DEFAULT;
	ALTER TABLE partitioned REPLICA IDENTITY FULL`

func runPsql(t *testing.T, server *pgtest.Server, script string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), filepath.Join(server.Config().BinDirectory, "psql"), "-X",
		"-v", "ON_ERROR_STOP=1", server.DSN())
	command.Stdin = strings.NewReader(script)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
}

func TestInstallationKeepsUpdatesAndDeletesWorking(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, unusualKeysSQL, version)
		callEndpoint(t, m.source, install.Endpoint)
		m.execOnSource(
			t, "CREATE TABLE dropped_key (n int PRIMARY KEY); ALTER TABLE dropped_key DROP CONSTRAINT dropped_key_pkey",
		)
		for _, table := range []string{
			"no_key", "deferrable_key", "generated_key", "no_identity", "unique_key", "partitioned", "dropped_key",
		} {
			m.execOnSource(t, strings.ReplaceAll(
				"INSERT INTO T VALUES (1); UPDATE T SET n = 2; DELETE FROM T ", " T ", " "+table+" ",
			))
		}
	})
}

// A table that an agent created later, without waiting for the standby, could be lost in a failover.
func TestInstallationCreatesTheQuarantine(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (n int PRIMARY KEY)")
	callEndpoint(t, m.source, install.Endpoint)
	require.Zero(t, pgtest.QueryValue[int](t, m.sourceServer.DSN(), "SELECT count(*) FROM lagproof.quarantine"))
}

func TestInstallationYieldsToALongTransaction(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE busy (n int); CREATE TABLE idle (n int)")
	writer := pgtest.Connect(t, m.sourceServer.DSN())
	_, err := writer.Exec(t.Context(), "BEGIN; INSERT INTO busy VALUES (1)")
	require.NoError(t, err)

	m.Config.Schema.LockRetryTimeout = time.Second
	results := make(chan error, 1)
	go func() {
		_, err := install.Endpoint.Call(t.Context(), m.source.Client, m.source.Node, rpc.Empty{})
		results <- err
	}()
	// Behind a lock request without a timeout, these writes would wait for the open transaction for ever.
	for len(results) == 0 {
		m.execOnSource(t, "SET lock_timeout = '20s'; INSERT INTO busy VALUES (2); DELETE FROM busy WHERE n = 2")
	}
	err = <-results
	require.Equal(t, rpc.CodeRefused, rpc.GetCode(err))
	require.ErrorContains(t, err, "could not lock public.busy within")

	_, err = writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	m.transferSchema(t)
	m.requireEqualSchemas(t)
}

func TestPlanIsEquivalentToInstallationAndCanBeUndone(t *testing.T) {
	t.Parallel()
	m := newMigration(t, unusualKeysSQL)
	manualServer := m.targetServer
	pgtest.Exec(t, manualServer.DSN(), unusualKeysSQL)
	originalDump := dumpSchema(t, manualServer)

	steps := callEndpoint(t, m.source, install.PlanEndpoint)
	require.Equal(t, originalDump, dumpSchema(t, m.sourceServer), "planning changes nothing")
	callEndpoint(t, m.source, install.Endpoint)
	for _, step := range steps {
		runPsql(t, manualServer, "SET lagproof.agent = on;\n"+step.FormatScript())
	}
	require.Equal(t, dumpSchema(t, m.sourceServer), dumpSchema(t, manualServer))
	for _, step := range slices.Backward(steps) {
		runPsql(t, manualServer, step.UndoSQL)
	}
	require.Equal(t, originalDump, dumpSchema(t, manualServer))
}

func callUninstall(t *testing.T, environment *host.Environment, request uninstall.Request) {
	t.Helper()
	_, err := uninstall.Endpoint.Call(t.Context(), environment.Client, environment.Node, request)
	require.NoError(t, err)
}

func TestUninstallAndEmergencySQLRestoreTheOriginalSchema(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, unusualKeysSQL, version)
		originalDump := dumpSchema(t, m.sourceServer)
		m.transferSchema(t)
		// The fixture has no replica service, which ends the state copying.
		pgtest.Exec(t, m.targetServer.DSN(),
			"SET lagproof.agent = on; UPDATE lagproof.position SET state = 'streaming', position = applied_position")
		servers := []*pgtest.Server{m.sourceServer, m.targetServer}
		for _, server := range servers {
			pgtest.Exec(t, server.DSN(),
				"SELECT pg_create_logical_replication_slot(name, 'pgoutput') FROM "+
					"unnest('{lagproof_log_1,unrelated}'::name[]) AS name")
		}
		m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })

		callUninstall(t, m.target, uninstall.Request{KeepsFence: true})
		_, err := pgtest.Connect(t, m.targetServer.DSN()).Exec(t.Context(), "INSERT INTO no_key VALUES (1)")
		require.Equal(t, pgerrcode.ReadOnlySQLTransaction, postgres.GetSQLState(err))

		callUninstall(t, m.target, uninstall.Request{})
		callUninstall(t, m.target, uninstall.Request{})
		runPsql(t, m.sourceServer, uninstall.EmergencySQL)
		for _, server := range servers {
			// The script also succeeds where lagproof has been removed.
			runPsql(t, server, uninstall.EmergencySQL)
			require.Equal(t, originalDump, dumpSchema(t, server))
			require.Equal(t, []string{"unrelated"},
				pgtest.QueryValue[[]string](t, server.DSN(),
					"SELECT array_agg(slot_name::text) FROM pg_replication_slots"))
		}
	})
}

func TestUninstallRefusesAFenceThatContradictsTheTopology(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)")
	m.transferSchema(t)
	m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	m.execOnSource(t, "SELECT pg_create_logical_replication_slot('lagproof_log_1', 'pgoutput')")
	for _, state := range []string{"mode = 'replica', epoch = 2", "mode = 'open', epoch = 2", "mode = 'held', epoch = 1"} {
		m.execOnSource(t, "SET lagproof.agent = on; UPDATE lagproof.fence SET "+state)
		_, err := uninstall.Endpoint.Call(t.Context(), m.source.Client, m.source.Node, uninstall.Request{})
		require.ErrorContains(t, err, "contradicts the coordinator", state)
		require.True(t, pgtest.QueryValue[bool](t, m.sourceServer.DSN(),
			"SELECT EXISTS (SELECT FROM pg_replication_slots) AND to_regclass('lagproof.fence') IS NOT NULL"))
	}
}

func TestUninstallSurvivesTheTerminationOfItsSessionWhileItDropsASlot(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)")
	m.transferSchema(t)
	m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	dsn := m.sourceServer.DSN()
	waitUntil := func(condition string) {
		require.Eventually(t, func() bool { return pgtest.QueryValue[bool](t, dsn, condition) },
			time.Minute, 10*time.Millisecond)
	}
	// A suspended backend holds the slot, so that uninstall waits for its termination.
	_, err := pgtest.Connect(t, dsn).Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
	require.NoError(t, err)
	holder := pgtest.Connect(t, dsn).PgConn()
	creation := holder.Exec(t.Context(), "SELECT pg_create_logical_replication_slot('lagproof_log_1', 'pgoutput')")
	waitUntil("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid')")
	require.NoError(t, syscall.Kill(int(holder.PID()), syscall.SIGSTOP))
	resumeHolder := sync.OnceFunc(func() { require.NoError(t, syscall.Kill(int(holder.PID()), syscall.SIGCONT)) })
	defer resumeHolder()

	result := make(chan error, 1)
	go func() {
		_, err := uninstall.Endpoint.Call(t.Context(), m.source.Client, m.source.Node, uninstall.Request{})
		result <- err
	}()
	waitUntil("SELECT count(pg_terminate_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'BackendTermination'")
	resumeHolder()
	require.Error(t, creation.Close())
	require.NoError(t, <-result)
	require.Zero(t, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM pg_replication_slots"))
}
