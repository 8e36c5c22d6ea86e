package standbyslot

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

func newStandbySlot(t *testing.T, primary, standby *pgtest.Server) *standbySlot {
	database := postgres.Database{DSN: standby.DSN()}
	addresses, err := postgres.ListAddresses(database)
	require.NoError(t, err)
	return &standbySlot{
		primary: pgtest.Connect(t, primary.DSN()), standby: pgtest.Connect(t, standby.DSN()), database: database, address: addresses[0],
		name: "log", candidateName: "log_candidate", canKeepSlotsSQL: control.FormatCanKeepSlots(false),
	}
}

// A standby sends no feedback in its first seconds, which hot_standby_feedback = off imitates.
func TestCreationOfASlotDoesNotStopTheReplay(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.WithVersion(16), pgtest.WithSetting("autovacuum", "off"), pgtest.WithSetting("max_standby_streaming_delay", "-1"))
	pgtest.Exec(t, primary.DSN(), "CREATE TABLE item AS SELECT generate_series(1, 2) AS id")
	standby := primary.StartStandby(t)
	require.NoError(t, standby.AlterSystem(t.Context(), "hot_standby_feedback", "off"))
	require.NoError(t, primary.WaitUntil(t.Context(), "(SELECT bool_and(xmin IS NULL) FROM pg_replication_slots)"))
	waitForReplay := func() {
		lsn := pgtest.QueryValue[string](t, primary.DSN(), "SELECT pg_log_standby_snapshot()::text")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, standby.WaitUntil(ctx, "pg_last_wal_replay_lsn() >= '"+lsn+"'"))
	}
	execute := func(connection *pgx.Conn, sql string) {
		_, err := connection.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	first, second := pgtest.Connect(t, primary.DSN()), pgtest.Connect(t, primary.DSN())
	execute(first, "BEGIN; DELETE FROM item WHERE id = 1")
	waitForReplay()

	slot := newStandbySlot(t, primary, standby)
	slot.canLogSnapshot = true
	var creation errgroup.Group
	creation.Go(func() error { return slot.createCandidate(t.Context()) })
	require.NoError(t, standby.WaitUntil(t.Context(), "EXISTS (SELECT FROM pg_replication_slots WHERE restart_lsn IS NOT NULL)"))
	execute(second, "BEGIN; SELECT pg_current_xact_id()")
	execute(first, "COMMIT")
	execute(first, "VACUUM (TRUNCATE false) item")
	execute(second, "COMMIT")
	waitForReplay()
	require.NoError(t, creation.Wait())
}

func TestSlotFollowsThePrimarysAndResumesAfterAPromotion(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.WithVersion(16))
	standby := primary.StartStandby(t)
	slot := newStandbySlot(t, primary, standby)
	execute := func(sql string) { pgtest.Exec(t, primary.DSN(), sql) }
	const (
		createSlotSQL  = "SELECT pg_create_logical_replication_slot('log', 'pgoutput')"
		advanceSlotSQL = "SELECT pg_replication_slot_advance('log', pg_current_wal_flush_lsn())"
		listSlotsSQL   = `SELECT coalesce(string_agg(slot_name || ' ' || confirmed_flush_lsn, ', '), '')
			FROM pg_replication_slots WHERE slot_type = 'logical'`
	)
	listSlots := func(server *pgtest.Server) string { return pgtest.QueryValue[string](t, server.DSN(), listSlotsSQL) }
	synchronizeUntilEqual := func(sql string) {
		require.Eventually(t, func() bool {
			execute(sql)
			require.NoError(t, slot.synchronize(t.Context()))
			return listSlots(standby) == listSlots(primary)
		}, time.Minute, 20*time.Millisecond)
	}
	setSlotLimit := func(value string) {
		require.NoError(t, standby.AlterSystem(t.Context(), "max_slot_wal_keep_size", value))
		require.NoError(t, standby.WaitUntil(t.Context(), "current_setting('max_slot_wal_keep_size') = '"+value+"'"))
	}
	execute("CREATE TABLE item (id int); CREATE PUBLICATION items FOR TABLE item")
	execute(createSlotSQL)
	setSlotLimit("-1")
	require.NoError(t, slot.synchronize(t.Context()))
	require.Empty(t, listSlots(standby))

	setSlotLimit("1GB")
	synchronizeUntilEqual(advanceSlotSQL)
	execute("SELECT pg_drop_replication_slot('log')")
	synchronizeUntilEqual("SELECT")
	execute(createSlotSQL)
	execute("INSERT INTO item VALUES (1)")
	synchronizeUntilEqual(advanceSlotSQL)

	execute("INSERT INTO item VALUES (2), (3)")
	synchronizeUntilEqual("SELECT")
	require.NoError(t, standby.Promote(t.Context()))
	execute("SELECT pg_drop_replication_slot('log')")
	require.ErrorIs(t, slot.synchronize(t.Context()), errPromoted)
	require.Equal(t, 2, pgtest.QueryValue[int](t, standby.DSN(), `
		SELECT count(*) FROM pg_logical_slot_peek_binary_changes('log', NULL, NULL, 'proto_version', '1', 'publication_names', 'items')
		WHERE get_byte(data, 0) = ascii('I')`))
}
