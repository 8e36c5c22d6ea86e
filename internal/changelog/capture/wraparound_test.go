package capture

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestTransactionIDsKeepTheirEpochAcrossAWraparound(t *testing.T) {
	t.Parallel()
	server := pgtest.StartBeforeWraparound(t, 1000)
	source := prepareSource(t, server, server.DSN())
	pgtest.Exec(t, source.dsn, `DO $$ BEGIN FOR step IN 1..2000 LOOP
		INSERT INTO item VALUES (pg_current_xact_id()::text::bigint); COMMIT; END LOOP; END $$`)
	fragments, _ := source.startReader(t, source.start).readToBarrier(t)
	expectedXIDs := pgtest.QueryValue[[]uint64](t, source.dsn, "SELECT array_agg(id ORDER BY id) FROM item")
	require.Len(t, fragments, len(expectedXIDs))
	require.Equal(t, []uint64{2, 3}, []uint64{expectedXIDs[0] >> 32, expectedXIDs[len(expectedXIDs)-1] >> 32})
	for index, fragment := range fragments {
		require.Equal(t, change.NewXID(expectedXIDs[index]), fragment.XID)
	}
}
