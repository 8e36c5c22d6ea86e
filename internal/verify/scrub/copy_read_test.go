package scrub

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

func TestRangeOfWhichTheCopyMissedARowIsNotHashed(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, "CREATE TABLE bill (id int PRIMARY KEY); INSERT INTO bill SELECT generate_series(1, 1000)")
	conn := pgtest.Connect(t, dsn)
	definition, err := catalog.LoadTable(t.Context(), conn, change.TableName{Schema: "public", Table: "bill"})
	require.NoError(t, err)
	layout, err := rowhash.NewLayout(nil, definition.Name, definition.KeyColumns, definition.KeyColumns)
	require.NoError(t, err)
	table := digestindex.Table{Definition: &digestindex.Definition{Catalog: definition}, Layout: layout}
	owner := &scheduler{service: &Service{env: &host.Environment{Logger: slog.New(slog.DiscardHandler)}}}
	requested := snapshot.Range{Start: 5, End: 300}
	readRange := func(tuples snapshot.Range) error {
		read := &copyRead{scheduler: owner, table: table, requested: requested}
		read.chunk, err = digestindex.NewChunk(table)
		require.NoError(t, err)
		require.NoError(t, snapshot.Read(t.Context(), conn, definition, func(reader *snapshot.Reader) error {
			return read.readCounted(t.Context(), reader, func() error { return reader.ReadRange(t.Context(), tuples, read.chunk.AddRow) })
		}))
		return read.failure
	}
	require.NoError(t, readRange(requested))
	require.EqualError(t, readRange(snapshot.Range{Start: 6, End: 300}), "the read returned 264 of 265 rows")
}
