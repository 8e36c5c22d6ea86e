package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

func TestLibraryThatFailsToLoadOmitsNoRowFromPreservation(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	// The planner evaluates the constant part of the index expression.
	server.ExecThenBreakLibrary(t, `
		CREATE TABLE item (id text PRIMARY KEY); INSERT INTO item VALUES ('a'); CREATE INDEX ON item ((id || soundex('b')))`)
	conn := pgtest.Connect(t, server.DSN())
	table, err := catalog.LoadTable(t.Context(), conn, change.TableName{Schema: "public", Table: "item"})
	require.NoError(t, err)
	keys := []snapshot.Key{snapshot.NewKey([]change.Value{{Kind: change.ValueText, Data: []byte("a")}})}
	err = readRowsAsJSON(t.Context(), conn, table, keys, func([]byte) error { return nil })
	require.ErrorContains(t, err, "could not load library")
}
