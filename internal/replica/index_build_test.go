package replica_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

func TestFailedIndexBuildIsRetriedWhileTheLogIsApplied(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `
		CREATE TABLE item (id int PRIMARY KEY, code int, padding char(900) DEFAULT '') WITH (fillfactor = 10);
		INSERT INTO item SELECT id, id FROM generate_series(1, 4200) AS id`)
	cluster.startMigration()
	cluster.requireExactReplication()
	target := cluster.targets[0]
	writeCode := func(code string) {
		pgtest.Exec(t, target.DSN(), "SET lagproof.bypass_fence = on; BEGIN READ WRITE; UPDATE item SET code = "+code+" WHERE id = 6; COMMIT")
	}
	// The snapshot of this reader delays the end of the build.
	reader := pgtest.Connect(t, target.DSN())
	_, err := reader.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	require.NoError(t, err)
	writeCode("5")
	pgtest.Exec(t, cluster.source.DSN(), "CREATE UNIQUE INDEX CONCURRENTLY code ON item (code)")
	target.waitForStatus(t, func(status replica.Status) bool {
		return len(status.Conditions) == 1 && strings.Contains(status.Conditions[0].Message, "index public.code has failed")
	})
	writeCode("6")
	pgtest.Exec(t, cluster.source.DSN(), "CREATE UNIQUE INDEX CONCURRENTLY pair ON item (code, id)")
	pgtest.Exec(t, cluster.source.DSN(), "UPDATE item SET code = -code")
	cluster.requireExactReplication()
	names, err := ddl.ListUnenforcedIndexes(t.Context(), pgtest.Connect(t, target.DSN()))
	require.NoError(t, err)
	require.Contains(t, names, "pair")

	require.NoError(t, reader.Close(t.Context()))
	target.waitForStatus(t, func(status replica.Status) bool { return len(status.Conditions) == 0 })
	require.Equal(t, "code=t item_pkey=t pair=t", pgtest.QueryValue[string](t, target.DSN(),
		"SELECT string_agg(concat(indexrelid::regclass, '=', indisvalid), ' ' ORDER BY indexrelid::regclass::text) "+
			"FROM pg_index WHERE indrelid = 'item'::regclass"))
}
