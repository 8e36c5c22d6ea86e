package schema_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/adoption"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

func TestAdoptionStopsTheSequences(t *testing.T) {
	t.Parallel()
	const setupSQL = "CREATE TABLE invoice (id serial); CREATE SEQUENCE ticket MAXVALUE 9 CYCLE"
	m := newMigration(t, setupSQL)
	pgtest.Exec(t, m.targetServer.DSN(), setupSQL)
	callEndpoint(t, m.source, install.Endpoint)
	connection, err := postgres.Connect(t.Context(), m.target.GetDatabase(), "test")
	require.NoError(t, err)
	defer postgres.Close(connection)
	require.NoError(t, pgx.BeginFunc(t.Context(), connection, func(transaction pgx.Tx) error {
		_, err := adoption.Adopt(t.Context(), m.target, transaction, adoption.Seed{})
		return err
	}))
	for _, name := range []string{"invoice_id_seq", "ticket"} {
		_, err := pgtest.Connect(t, m.targetServer.DSN()).Exec(t.Context(), "SELECT nextval($1)", name)
		require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(err), name)
	}
	require.NoError(t, postdata.Finish(t.Context(), m.target))
	require.Empty(t, listConditionNames(t, m.target))
}
