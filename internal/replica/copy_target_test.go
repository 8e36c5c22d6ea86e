package replica_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestCopyChangesNothingInADatabaseThatIsNotEmpty(t *testing.T) {
	t.Parallel()
	const customerSQL = "CREATE TABLE customer (id int PRIMARY KEY);"
	for name, testCase := range map[string]struct{ targetSQL, emptyingSQL string }{
		"table": {customerSQL, "DROP TABLE customer"},
		"configuration table of an extension": {
			"CREATE EXTENSION citext;" + customerSQL + `ALTER EXTENSION citext ADD TABLE customer;
			UPDATE pg_extension SET extconfig = ARRAY['customer'::regclass::oid], extcondition = '{""}' WHERE extname = 'citext'`,
			"DROP EXTENSION citext",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
			target := cluster.targets[0]
			pgtest.Exec(t, target.DSN(), testCase.targetSQL)
			pgtest.Exec(t, target.DSN(), "INSERT INTO customer VALUES (1), (2)")
			cluster.startMigration()
			status := target.waitForStatus(t, func(status replica.Status) bool {
				return status.State == control.StateStreaming || strings.Contains(status.LastError, "customer")
			})
			require.Equal(t, 2, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM customer"))
			require.Contains(t, status.LastError, "is not empty")
			require.True(t, pgtest.QueryValue[bool](t, target.DSN(), "SELECT to_regnamespace('lagproof') IS NULL"))

			pgtest.Exec(t, target.DSN(), testCase.emptyingSQL)
			cluster.requireExactReplication()
		})
	}
}
