package preflight_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

func TestWhatANewerVersionLacksIsNamed(t *testing.T) {
	t.Parallel()
	oldServer, newServer := pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18))
	pgtest.Exec(t, oldServer.DSN(), `
		CREATE VIEW checkpoint_count AS SELECT checkpoints_timed FROM pg_stat_bgwriter;
		CREATE VIEW locale AS SELECT daticulocale FROM pg_database;
		CREATE VIEW still_valid AS SELECT upper(datname), buffers_clean FROM pg_database, pg_stat_bgwriter;
		CREATE FUNCTION run_in_parallel() RETURNS int SET force_parallel_mode = on SET "DateStyle" = ISO RETURN 1;
		CREATE UNLOGGED TABLE cache (id int) PARTITION BY LIST (id);
		CREATE TABLE lease (term interval, "system_user" text);
		INSERT INTO lease VALUES ('178956970 years 7 mons 2147483647 days 2562047788:00:54.775807');
		CREATE TABLE long_lease AS SELECT ARRAY[term - '1 microsecond'] FROM lease;
		CREATE EXTENSION citext VERSION '1.5'`)
	pgtest.Exec(t, newServer.DSN(), "CREATE EXTENSION citext")
	source := inspectDatabase(t, oldServer.DSN(), preflight.Options{IsPrimary: true}).Facts

	findings := preflight.Compare(source, inspectDatabase(t, newServer.DSN(), preflight.Options{}).Facts)
	require.ElementsMatch(t,
		[]string{
			"public.checkpoint_count", "public.locale", "function public.run_in_parallel()",
			"public.cache", "public.lease",
		},
		listObjects(findings, preflight.SeverityError))
	require.Equal(t, []string{"the name system_user", "extension citext"},
		listObjects(findings, preflight.SeverityWarning))
	require.Empty(t, preflight.Compare(source,
		inspectDatabase(t, oldServer.CreateDatabase(t), preflight.Options{}).Facts))
}

func TestStandbyThatDoesNotSynchronizeSlotsIsAWarning(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithVersion(18))
	waitForWarning := func(isExpected bool) {
		require.Eventually(t, func() bool {
			findings := inspectDatabase(t, server.DSN(), preflight.Options{}).Findings
			return slices.Contains(listObjects(findings, preflight.SeverityWarning), "a failover") == isExpected
		}, time.Minute, 50*time.Millisecond)
	}
	standby := server.StartStandby(t)
	waitForWarning(false)
	pgtest.Exec(t, standby.DSN(), "ALTER SYSTEM SET sync_replication_slots = off")
	pgtest.Exec(t, standby.DSN(), "SELECT pg_reload_conf()")
	waitForWarning(true)
}

func TestUnlimitedSlotSizeCanBeAllowed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("max_slot_wal_keep_size", "-1"))
	options := preflight.Options{IsPrimary: true}
	require.Contains(t, listObjects(inspectDatabase(t, server.DSN(), options).Findings, preflight.SeverityError),
		"max_slot_wal_keep_size")
	options.Schema.AllowUnlimitedSlotSize = true
	require.Contains(t, listObjects(inspectDatabase(t, server.DSN(), options).Findings, preflight.SeverityWarning),
		"max_slot_wal_keep_size")
}
