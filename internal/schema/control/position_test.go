package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestEmptyPositionTableNamesTheRemedy(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, `CREATE SCHEMA lagproof; CREATE TABLE lagproof.format (version int);
		CREATE TABLE lagproof.position (state text, position int8, applied_position int8, previous_position int8,
			generation int8, epoch int8, is_checkpoint bool, commit_time timestamptz)`)
	_, err := control.ReadPosition(t.Context(), pgtest.Connect(t, dsn))
	require.ErrorContains(t, err, "create the database again")
}
