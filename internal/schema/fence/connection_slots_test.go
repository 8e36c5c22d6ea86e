package fence_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestUnconfirmedWriterGivesUpItsSlotOnAFullServer(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), "GRANT pg_signal_backend TO lagproof")
		require.NoError(t, database.AlterSystem(t.Context(), "max_connections", "23"))
		database.Restart(t)
		agent := database.connectAgent()
		for range 17 {
			database.connect("application")
		}
		writer := database.connect("application")
		require.Equal(t, pgerrcode.AdminShutdown, postgres.GetSQLState(execute(writer, insertSQL)))
		require.NoError(t, fence.ConfirmStart(t.Context(), agent))
		require.NoError(t, execute(database.connect("superuser"), insertSQL))
	})
}
