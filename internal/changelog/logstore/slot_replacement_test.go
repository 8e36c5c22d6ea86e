package logstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/logtest"
)

func TestWritesAfterAStartWaitForTheNewSlotOnlyBriefly(t *testing.T) {
	t.Parallel()
	for _, hasLongTransaction := range []bool{false, true} {
		t.Run(fmt.Sprint("long transaction ", hasLongTransaction), func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			cluster := startSingleStore(t, primary.DSN())
			cluster.stopStores()
			primary.Restart(t)
			// The wrapper records whether the slot preceded the confirmation.
			pgtest.Exec(t, primary.DSN(), dropSlotsSQL+`; CREATE SCHEMA test; CREATE TABLE test.confirmation (has_slot boolean);
				ALTER FUNCTION lagproof.confirm_start RENAME TO confirm_start_unobserved;
				CREATE FUNCTION lagproof.confirm_start() RETURNS void LANGUAGE sql AS $$
					INSERT INTO test.confirmation SELECT count(confirmed_flush_lsn) > 0 FROM pg_replication_slots;
					SELECT lagproof.confirm_start_unobserved() $$`)
			blocker := pgtest.Connect(t, primary.DSN())
			if hasLongTransaction {
				_, err := blocker.Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
				require.NoError(t, err)
			}
			cluster.startStore(logtest.FirstStore)
			cluster.InsertRows(1)
			_, err := blocker.Exec(t.Context(), "COMMIT")
			require.NoError(t, err)
			cluster.waitForReopenedGeneration()
			require.Equal(t, []bool{!hasLongTransaction},
				pgtest.QueryValue[[]bool](t, primary.DSN(), "SELECT array_agg(has_slot) FROM test.confirmation"))
		})
	}
}
