package apply_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestBacklogIsAppliedWhileTheServerRefusesAdditionalConnections(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	pgtest.Exec(t, target.options.Database.DSN, `CREATE ROLE limited LOGIN PASSWORD 'secret' CONNECTION LIMIT 1 IN ROLE pg_read_all_data, pg_write_all_data;
		GRANT SET ON PARAMETER session_replication_role TO limited`)
	target.options.Database.DSN += "&user=limited&password=secret"
	target.options.Config.BatchSize = 1
	var transactions [][]change.Change
	for index := range 40 {
		transactions = append(transactions, []change.Change{insertItem(strconv.Itoa(index), strconv.Itoa(index))})
	}
	require.NoError(t, target.applyTransactions(0, transactions...))
	require.Equal(t, apply.RowCounts{Written: 40}, target.counts)
}
