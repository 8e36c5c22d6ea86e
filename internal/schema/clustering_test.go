package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/reconcile"
)

func TestRestoredPrimaryAdoptsOnlyLaterClusteredIndexes(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY, name text UNIQUE); CLUSTER item USING item_pkey")
	m.transferSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), "UPDATE lagproof.position SET state = 'streaming', applied_position = 20")
	m.replicateDDL(t, "CLUSTER item USING item_name_key")
	m.requireEqualSchemas(t)

	m.execOnSource(t, "CLUSTER item USING item_pkey; SELECT setval('lagproof.accepted_epoch', -1), setval('lagproof.confirmed_run', 1)")
	callEndpoint(t, m.target, schema.CheckCutoverEndpoint)
	received := []reconcile.ReceivedClustering{callEndpoint(t, m.target, reconcile.ReceivedClusteringEndpoint)}
	connection := pgtest.Connect(t, m.sourceServer.DSN())
	_, err := connection.Exec(t.Context(), "SET lagproof.agent = on")
	require.NoError(t, err)
	restoreIndex := func(fork, end change.Position) string {
		require.NoError(t, reconcile.RestoreClustering(t.Context(), connection, received, fork, end))
		return pgtest.QueryValue[string](t, m.sourceServer.DSN(), "SELECT indexrelid::regclass::text FROM pg_index WHERE indisclustered")
	}
	require.Equal(t, "item_pkey", restoreIndex(20, 20), "the backup may be later than the replica's indexes")
	require.Equal(t, "item_pkey", restoreIndex(10, 30), "the replica may lack logged DDL")
	require.Equal(t, "item_name_key", restoreIndex(10, 20))
}
