package repair

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestBatchOfLargeRowsAfterSmallOnesIsBoundedByBytes(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, `CREATE TABLE document (id int PRIMARY KEY, body text);
		INSERT INTO document SELECT n, repeat('x', CASE WHEN n > 25 THEN 3000000 ELSE 1 END) FROM generate_series(1, 45) AS n`)
	conn, err := postgres.Connect(t.Context(), postgres.Database{DSN: dsn}, "test")
	require.NoError(t, err)
	defer postgres.Close(conn)
	part := &tableBatch{Table: change.TableName{Schema: "public", Table: "document"}}
	for id := range 45 {
		part.Items = append(part.Items, item{Key: change.AppendTuple(nil, change.NewText(strconv.Itoa(id+1)))})
	}
	parts, err := (&Service{}).readBatch(t.Context(), conn, batch{part}, urgentReads)
	require.NoError(t, err)
	require.Less(t, parts.countBytes(), 2*urgentReads.batchBytes)
	require.Greater(t, parts.countItems(), 25)
	for _, read := range parts[0].Items {
		require.Len(t, read.Rows, 1)
	}
}
