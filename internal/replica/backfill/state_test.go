package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

// The move overwrites the row that was read, possibly with an incomplete one.
func TestKeyThatWasReadStaysQueuedAfterAnotherMoveToIt(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, "CREATE SCHEMA lagproof;"+createStateSQL)
	pgtest.Exec(
		t, dsn, "INSERT INTO lagproof.copy_queue (table_oid, row_key, is_read) VALUES (1, 'a', true), (1, 'b', true)",
	)
	conn, definition := pgtest.Connect(t, dsn), &catalog.Table{OID: 1}
	state := copyState{definition.OID: {definition: definition}}

	require.NoError(t, (&partialCopy{tables: state}).RecordMoves(t.Context(), conn, []apply.Move{
		{Table: definition, PreviousKey: []byte("c"), Key: []byte("a")},
	}))
	require.NoError(t, state.consolidateTables(t.Context(), conn))
	require.Equal(
		t, []string{"a"},
		pgtest.QueryValue[[]string](t, dsn, "SELECT array_agg(encode(row_key, 'escape')) FROM lagproof.copy_queue"),
	)
}
