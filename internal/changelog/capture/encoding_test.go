package capture

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestByteWithoutAUnicodeCharacterStopsTheStreamWithARemedy(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), "CREATE DATABASE legacy ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0")
	dsn := server.GetDSN("legacy")
	pgtest.Exec(t, dsn, "CREATE TABLE note (body text); CREATE PUBLICATION lagproof FOR TABLE note")
	start, err := CreateSlot(t.Context(), pgtest.Connect(t, dsn), testSlot)
	require.NoError(t, err)
	pgtest.Exec(t, dsn, `INSERT INTO note VALUES (E'\x9d')`)

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err = NewStream(Options{Database: postgres.Database{DSN: dsn}, Slot: testSlot, SpoolDirectory: t.TempDir(), After: start}).Run(ctx, func([]*change.Transaction) error { return nil })
	require.ErrorContains(t, err, "pg_drop_replication_slot('"+testSlot+"')")
}
