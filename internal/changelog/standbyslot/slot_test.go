package standbyslot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestSlotFollowsThePrimarysAndResumesAfterAPromotion(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.WithVersion(16))
	standby := primary.StartStandby(t)
	slot := &standbySlot{
		primary: pgtest.Connect(t, primary.DSN()), standby: pgtest.Connect(t, standby.DSN()),
		name: "log", candidateName: "log_candidate", canKeepSlotsSQL: control.FormatCanKeepSlots(false),
	}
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
