package consumer_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/consumer"
)

func TestRestrictedPublicationKeepsItsTablesAndOptions(t *testing.T) {
	for _, version := range []int{13, 18} {
		t.Run(strconv.Itoa(version), func(t *testing.T) {
			t.Parallel()
			dsn := pgtest.Start(t, pgtest.WithVersion(version)).DSN()
			pgtest.Exec(t, dsn, `CREATE SCHEMA "Old depot"; CREATE TABLE "Old depot".item (); CREATE UNLOGGED TABLE cache ();
				CREATE TABLE scan (n int) PARTITION BY LIST (n); CREATE TABLE scan_1 PARTITION OF scan DEFAULT;
				CREATE PUBLICATION "All" FOR ALL TABLES WITH (publish = 'insert, delete', publish_via_partition_root)`)
			const describeSQL = `SELECT array_agg((schemaname, tablename, pubinsert, pubupdate, pubviaroot)::text ORDER BY tablename)
				FROM pg_publication_tables JOIN pg_publication USING (pubname)`
			expected := pgtest.QueryValue[[]string](t, dsn, describeSQL)
			pgtest.Exec(t, dsn, "CREATE SCHEMA lagproof; CREATE TABLE lagproof.marker ()")

			_, err := consumer.RestrictPublication(t.Context(), pgtest.Connect(t, dsn), "All")
			require.NoError(t, err)
			require.Equal(t, expected, pgtest.QueryValue[[]string](t, dsn, describeSQL))
		})
	}
}
