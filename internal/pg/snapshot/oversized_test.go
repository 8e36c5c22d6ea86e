package snapshot_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

func TestReadNamesAnOversizedRowWithoutItsTextKey(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, `
		CREATE TABLE attachment (owner text PRIMARY KEY, content bytea);
		INSERT INTO attachment VALUES ('a', 'x'), ('secret', repeat(repeat('x', 1024), 540 * 1024)::bytea)`)
	conn, ctx := pgtest.Connect(t, dsn), t.Context()
	tables, err := catalog.LoadTables(ctx, conn, nil)
	require.NoError(t, err)
	ignoreRow := func([]change.Value) error { return nil }
	for name, read := range map[string]func(*snapshot.Reader) error{
		"copy": func(r *snapshot.Reader) error {
			return r.CopyRange(ctx, snapshot.WholeTable, snapshot.CopyText, io.Discard)
		},
		"keys": func(r *snapshot.Reader) error { return r.ReadKeys(ctx, []snapshot.Key{{"a"}, {"secret"}}, ignoreRow) },
	} {
		err := snapshot.Read(ctx, conn, tables[0], read)
		var oversized *catalog.OversizedRowError
		require.ErrorAs(t, err, &oversized, name)
		require.Equal(t, "secret", oversized.Row.Key)
		require.ErrorContains(t, err, "table public.attachment has a row at ctid (0,2)")
		require.NotContains(t, err.Error(), "secret")
	}
}
