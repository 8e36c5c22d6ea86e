package capture

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestValueThatCannotBeSentStopsTheStreamWithARemedy(t *testing.T) {
	t.Parallel()
	for expectedRemedy, insertSQL := range map[string]string{
		"that lagproof check names": `INSERT INTO note (body) VALUES (E'\x9d')`,
		"a SELECT cannot output": `CREATE CAST (bigint AS timestamp) WITHOUT FUNCTION;
			INSERT INTO note (created_at) VALUES ((-9e18)::bigint::timestamp)`,
	} {
		server := pgtest.Start(t)
		pgtest.Exec(t, server.DSN(), "CREATE DATABASE legacy ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0")
		dsn := server.GetDSN("legacy")
		pgtest.Exec(
			t, dsn, "CREATE TABLE note (body text, created_at timestamp); CREATE PUBLICATION lagproof FOR TABLE note",
		)
		start, err := CreateSlot(t.Context(), pgtest.Connect(t, dsn), testSlot)
		require.NoError(t, err)
		pgtest.Exec(t, dsn, insertSQL)

		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		options := Options{
			Database: postgres.Database{DSN: dsn}, Slot: testSlot, SpoolDirectory: t.TempDir(), After: start,
		}
		err = NewStream(options).Run(ctx, func([]*change.Transaction) error { return nil })
		cancel()
		require.ErrorContains(t, err, expectedRemedy)
		require.ErrorContains(t, err, "pg_drop_replication_slot('"+testSlot+"')")
	}
}
