package e2e

import (
	"context"
	"net/url"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// getServerDSN reaches the first server of site, also while that is a standby.
func getServerDSN(t *testing.T, cluster *harness.Cluster, site string) string {
	return getHostDSN(t, cluster.GetDSN(0, site), 0)
}

func isInRecovery(t *testing.T, cluster *harness.Cluster, site string) bool {
	return pgtest.QueryValue[bool](t, getServerDSN(t, cluster, site), "SELECT pg_is_in_recovery()")
}

func requireNoRepairedRow(t *testing.T, cluster *harness.Cluster, sites ...string) {
	t.Helper()
	require.NotContains(t, cluster.ReadLog("onprem-0"), "repaired rows")
	require.Empty(t, cluster.ListMismatches())
	for _, site := range sites {
		require.Empty(t, cluster.MustRun("quarantine", "export", "--site", site).Stdout)
		require.True(t, refusesNextval(t, cluster, site), site)
	}
}

// cloud-a has a standby of its own, and cloud-b follows cloud-a. cloud-c lags, and the first command is killed while it waits.
func TestStandbysArePromotedUnderLoadAndNeedNoRepair(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Settings: []string{"repair.mode=manual"}})
	source := cluster.GetDSN(0, "onprem")
	insertIdleShipments(t, source)
	load := cluster.StartLoad(100)
	targets := []string{"cloud-a", "cloud-b", "cloud-c"}
	for index, upstream := range []string{"onprem", "cloud-a", "onprem"} {
		cluster.InjectFault("follow", targets[index]+"-0", upstream)
	}
	require.Contains(t, cluster.Run("start").RequireExit(t, harness.ExitRefused).Stderr, "needs --adopt")
	require.Contains(t, cluster.MustRun("check", "--adopt").Stdout, "Faster method:")
	pgtest.Exec(t, getServerDSN(t, cluster, "cloud-c"), "SELECT pg_wal_replay_pause()")

	ctx, kill := context.WithCancel(t.Context())
	command := exec.CommandContext(ctx, harness.GetBinaryPath(), "start", "--adopt", "--config", cluster.ConfigPath)
	require.NoError(t, command.Start())
	harness.WaitUntil(t, "the log covers cloud-b", func() bool {
		dsn := getServerDSN(t, cluster, "cloud-b")
		return pgtest.QueryValue[bool](t, dsn, "SELECT to_regclass('lagproof.log_anchor') IS NOT NULL") &&
			pgtest.QueryValue[bool](t, dsn, "SELECT EXISTS (SELECT FROM lagproof.log_anchor WHERE anchor -> 'position' > '100')")
	})
	kill()
	require.Error(t, command.Wait())
	for _, site := range targets {
		require.True(t, isInRecovery(t, cluster, site), "no standby is promoted before the log covers all")
	}

	// At the fork one transaction is open, two are prepared, and an index build waits for them.
	open := pgtest.Connect(t, source)
	_, err := open.Exec(t.Context(), "BEGIN; UPDATE shipment SET status = 'open' WHERE id = -1")
	require.NoError(t, err)
	pgtest.Exec(t, source, "BEGIN; UPDATE shipment SET status = 'committed' WHERE id = -2; PREPARE TRANSACTION 'committed'")
	pgtest.Exec(t, source, "BEGIN; DELETE FROM shipment WHERE id = -3; PREPARE TRANSACTION 'aborted'")
	builder, buildResult := pgtest.Connect(t, source), make(chan error, 1)
	go func() {
		_, err := builder.Exec(t.Context(), "CREATE INDEX CONCURRENTLY shipment_status ON shipment (status)")
		buildResult <- err
	}()
	harness.WaitUntil(t, "cloud-b has the invalid index", func() bool {
		return pgtest.QueryValue[bool](t, getServerDSN(t, cluster, "cloud-b"), "SELECT to_regclass('shipment_status') IS NOT NULL")
	})
	pgtest.Exec(t, getServerDSN(t, cluster, "cloud-c"), "SELECT pg_wal_replay_resume()")
	progress := cluster.MustRun("start", "--adopt").Stderr
	_, err = open.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	pgtest.Exec(t, source, "COMMIT PREPARED 'committed'")
	pgtest.Exec(t, source, "ROLLBACK PREPARED 'aborted'")
	require.NoError(t, <-buildResult)

	cluster.RequireMatch()
	for _, site := range targets {
		require.Contains(t, progress, "Adopted "+site+"/shard0. It continues from position ")
	}
	require.Contains(t, progress, "pg_drop_replication_slot('cloud_a_0')")
	requireNoRepairedRow(t, cluster, targets...)
	cluster.CutOver("cloud-a")
	load.WaitForCommits(100)
	require.Empty(t, load.StopAndVerify().FirstError)
}

// The state is that of a command which crashed right after the promotion.
func TestPromotedStandbyRefusesWritesAndIsAdoptedAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{"repair.mode=manual"}})
	insertIdleShipments(t, cluster.GetGatewayDSN(0))
	cluster.MustRun("region", "remove", "cloud-c")
	load := cluster.StartLoad(100)
	cluster.InjectFault("follow", "cloud-b-0", "onprem")
	cluster.InjectFault("follow", "cloud-c-0", "onprem")
	dsn := getServerDSN(t, cluster, "cloud-b")
	writer := pgtest.Connect(t, harness.AddEpochOption(dsn, 1))
	_, err := writer.Exec(t.Context(), "PREPARE write AS DELETE FROM shipment; EXPLAIN EXECUTE write; SET statement_timeout = '500ms'")
	require.NoError(t, err)
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "BEGIN; DELETE FROM shipment WHERE id = -3; PREPARE TRANSACTION 'inherited'")
	preparedLSN := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), "SELECT pg_current_wal_lsn()::text")
	harness.WaitUntil(t, "cloud-b has the prepared transaction", func() bool {
		return pgtest.QueryValue[bool](t, dsn, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", preparedLSN)
	})
	pgtest.Exec(t, dsn, "SELECT pg_promote()")
	require.Equal(t, "inherited", pgtest.QueryValue[string](t, dsn, "SELECT gid FROM pg_prepared_xacts"))
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "COMMIT PREPARED 'inherited'")
	for _, statement := range []string{"EXECUTE write", "DELETE FROM shipment WHERE id = -1", "CREATE TABLE note ()"} {
		_, err = writer.Exec(t.Context(), statement)
		require.ErrorContains(t, err, "statement timeout", "the fence delays %s until it refuses it", statement)
	}
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "ALTER TABLE invoice ADD note text")
	cluster.InjectFault("kill", "cloud-b-0")
	cluster.InjectFault("start", "cloud-b-0")

	require.Contains(t, cluster.MustRun("start", "--adopt").Stderr, "Adopted cloud-b/shard0. It continues from position ")
	require.Contains(t, cluster.MustRun("region", "add", "cloud-c", "--adopt").Stderr, "Promoted the standby cloud-c/shard0")
	require.Empty(t, load.StopAndVerify().FirstError)
	requireNoRepairedRow(t, cluster, "cloud-b", "cloud-c")
}

func TestStandbyThatMustNotBePromotedIsRefusedWithoutAnyChange(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		InitSQL:   "CREATE TABLE item (id int PRIMARY KEY)",
		Arguments: []string{"--postgres-setting", "archive_mode=on", "--postgres-setting", "archive_command=true"},
	})
	source := cluster.GetDSN(0, "onprem")
	requireRefusal := func(expected string) {
		t.Helper()
		require.Contains(t, cluster.Run("start", "--adopt").RequireExit(t, harness.ExitRefused).Stderr, expected)
		require.True(t, pgtest.QueryValue[bool](t, source, "SELECT to_regnamespace('lagproof') IS NULL"))
		require.True(t, isInRecovery(t, cluster, "cloud-b"))
	}
	alterSystem := func(dsn, assignment string) {
		pgtest.Exec(t, dsn, "ALTER SYSTEM SET "+assignment)
		pgtest.Exec(t, dsn, "SELECT pg_reload_conf()")
	}
	cluster.InjectFault("follow", "cloud-b-0", "cloud-c")
	requireRefusal("reaches a standby that is no copy of the primary's server")

	cluster.InjectFault("follow", "cloud-b-0", "onprem")
	standby := getServerDSN(t, cluster, "cloud-b")
	names := pgtest.QueryValue[string](t, source, "SHOW synchronous_standby_names")
	alterSystem(standby, "synchronous_standby_names = '"+names+"'")
	alterSystem(source, `synchronous_standby_names = 'ANY 1 (`+names+`, "Cloud_B_0")'`)
	alterSystem(standby, "archive_command = 'test -n %p'")
	alterSystem(source, "archive_command = 'test -n %p'")
	requireRefusal("no commit would return after its promotion")
	requireRefusal("its promotion could stop commits there")
	requireRefusal("a restore of the primary could follow")

	editSitesConfig(t, cluster, func(configuration *config.Config) {
		configuration.Shards[0].Copies["cloud-c"] = getHostDSN(t, source, 1)
	})
	cluster.InjectFault("restart", "cloud-c-0")
	requireRefusal("reaches the same database as shard shard0 at site onprem")
}

// getHostDSN keeps only the host of dsn that has hostIndex, and accepts a standby there.
func getHostDSN(t *testing.T, dsn string, hostIndex int) string {
	parsed, err := url.Parse(dsn)
	require.NoError(t, err)
	query := parsed.Query()
	query.Del("target_session_attrs")
	parsed.Host, parsed.RawQuery = strings.Split(parsed.Host, ",")[hostIndex], query.Encode()
	return parsed.String()
}
