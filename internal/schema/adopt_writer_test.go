package schema_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/adoption"
)

func TestAdoptionDoesNotDeadlockWithAWriterOfTheInheritedFence(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY)")
	m.transferSchema(t)
	writer := pgtest.Connect(t, m.targetServer.DSN())
	_, err := writer.Exec(t.Context(), "BEGIN; LOCK invoice IN ROW EXCLUSIVE MODE")
	require.NoError(t, err)
	connection, err := postgres.Connect(t.Context(), m.target.GetDatabase(), "test")
	require.NoError(t, err)
	defer postgres.Close(connection)
	var adopter errgroup.Group
	adopter.Go(func() error {
		return pgx.BeginFunc(t.Context(), connection, func(transaction pgx.Tx) error {
			_, err := adoption.Adopt(t.Context(), m.target, transaction, adoption.Seed{})
			return err
		})
	})
	require.NoError(t, m.targetServer.WaitUntil(t.Context(), "EXISTS (SELECT FROM pg_locks WHERE locktype = 'relation' AND NOT granted)"))
	_, writeError := writer.Exec(t.Context(), "INSERT INTO invoice VALUES (1)")
	require.NoError(t, adopter.Wait())
	require.Equal(t, pgerrcode.ReadOnlySQLTransaction, postgres.GetSQLState(writeError), writeError)
}
