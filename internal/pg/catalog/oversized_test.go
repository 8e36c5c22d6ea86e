package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

func TestOversizedRowIsFoundByTheSumOfItsTextSizes(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, `
		CREATE TABLE attachment (id int PRIMARY KEY, "100%" bytea, note text);
		INSERT INTO attachment VALUES (1, NULL, repeat('x', 900000)), (2, repeat('x', 400000)::bytea, repeat('x', 300000))`)
	transaction, err := pgtest.Connect(t, dsn).Begin(t.Context())
	require.NoError(t, err)
	name := change.TableName{Schema: "public", Table: "attachment"}

	found, skipped, err := catalog.FindOversizedRows(t.Context(), transaction, nil, 1_000_000, time.Minute)
	require.NoError(t, err)
	require.Empty(t, skipped)
	expected := catalog.OversizedRow{Table: name, RowID: "(0,2)", Key: "2", HasSurrogateKey: true, TextSize: 1_100_000}
	require.Equal(t, []catalog.OversizedRow{expected}, found)

	_, skipped, err = catalog.FindOversizedRows(t.Context(), transaction, nil, 1_000_000, -time.Second)
	require.NoError(t, err)
	require.Equal(t, []change.TableName{name}, skipped)
}
