package capture

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestValueThatCannotBeSentStopsTheStreamAsUndecodable(t *testing.T) {
	t.Parallel()
	for expectedCode, insertSQL := range map[string]string{
		"22P05": `INSERT INTO note (body) VALUES (E'\x9d')`,
		"22P07": `CREATE TYPE size AS (width int, height int);
			DO $$ DECLARE sizes size[] := '{"(1,2)"}'; BEGIN ALTER TYPE size ALTER ATTRIBUTE height TYPE bigint;
				ALTER TABLE note ADD sizes size[]; INSERT INTO note (sizes) VALUES (sizes); END $$`,
		"22008": `CREATE CAST (bigint AS timestamp) WITHOUT FUNCTION;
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
		require.ErrorContains(t, err, expectedCode)
		require.ErrorIs(t, err, ErrUndecodable)
	}
}
