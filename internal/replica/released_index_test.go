package replica_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func (c *testCluster) waitUntilSourceSatisfies(query string) {
	c.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for !pgtest.QueryValue[bool](c.t, c.source.DSN(), query) {
		require.True(c.t, time.Now().Before(deadline), query)
		time.Sleep(5 * time.Millisecond)
	}
}

// startIndexDrop returns while DROP INDEX CONCURRENTLY is in its second wait, in which the index receives no entries.
func (c *testCluster) startIndexDrop(indexName string) (finish func()) {
	ctx := c.t.Context()
	startReader := func() pgx.Tx {
		reader, err := pgtest.Connect(c.t, c.source.DSN()).Begin(ctx)
		require.NoError(c.t, err)
		_, err = reader.Exec(ctx, "LOCK TABLE customer IN ACCESS SHARE MODE")
		require.NoError(c.t, err)
		return reader
	}
	firstReader := startReader()
	result := pgtest.Connect(c.t, c.source.DSN()).PgConn().Exec(ctx, "DROP INDEX CONCURRENTLY "+indexName)
	c.waitUntilSourceSatisfies("SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'virtualxid'")
	secondReader := startReader()
	require.NoError(c.t, firstReader.Commit(ctx))
	c.waitUntilSourceSatisfies("SELECT NOT indisready FROM pg_index WHERE indexrelid = '" + indexName + "'::regclass")
	return func() {
		require.NoError(c.t, secondReader.Commit(ctx))
		require.NoError(c.t, result.Close())
	}
}

func TestDuplicatesDuringAConcurrentIndexDropAreKept(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `CREATE TABLE customer (id int PRIMARY KEY, email text, phone text, code text);
		CREATE UNIQUE INDEX email ON customer (email); CREATE UNIQUE INDEX "Phone" ON customer (phone);
		CREATE UNIQUE INDEX code ON customer (code); INSERT INTO customer VALUES (1, 'a', 'b')`)
	cluster.startMigration()
	cluster.requireExactReplication()
	target := cluster.targets[0]

	finishDrop := cluster.startIndexDrop("email")
	pgtest.Exec(t, cluster.source.DSN(), "INSERT INTO customer VALUES (2, 'a')")
	cluster.requireExactReplication()
	finishDrop()

	// This time the replica meets the duplicate after the primary has a new index of the same name.
	target.stopService()
	finishDrop = cluster.startIndexDrop(`"Phone"`)
	pgtest.Exec(t, cluster.source.DSN(), "UPDATE customer SET phone = 'b' WHERE id = 2")
	finishDrop()
	pgtest.Exec(t, cluster.source.DSN(), `CREATE UNIQUE INDEX "Phone" ON customer (phone, id)`)
	target.startService(t)
	cluster.requireExactReplication()

	// An index that the primary enforces still evicts a diverged row.
	pgtest.Exec(t, target.DSN(), "SET lagproof.agent = on; INSERT INTO customer (id, code) VALUES (9, 'c')")
	pgtest.Exec(t, cluster.source.DSN(), "INSERT INTO customer (id, code) VALUES (3, 'c')")
	cluster.waitForCheckpoint(control.StateStreaming)
	require.Equal(t, "9 code", pgtest.QueryValue[string](t, target.DSN(),
		"SELECT concat_ws(' ', row_values ->> 'id', to_regclass('code')) FROM lagproof.quarantine"))
}
