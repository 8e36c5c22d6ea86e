package e2e

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/managed"
	"lagproof.dev/lagproof/test/oracle"
)

const billingSQL = `
	CREATE ROLE billing LOGIN PASSWORD 'secret'; CREATE ROLE auditor; GRANT CREATE ON SCHEMA public TO billing;
	ALTER DATABASE app OWNER TO billing; SET ROLE billing;
	CREATE TABLE invoice (id int PRIMARY KEY, content oid NOT NULL);
	INSERT INTO invoice SELECT n, lo_from_bytea(0, convert_to(repeat(md5(n::text), 100), 'UTF8')) FROM generate_series(-200, -1) AS n;
	SELECT lo_create(1); GRANT SELECT ON LARGE OBJECT 1 TO auditor;
	CREATE UNLOGGED TABLE login_session (id int PRIMARY KEY, invoice_id int REFERENCES invoice);
	INSERT INTO login_session SELECT id, id FROM invoice;`

// billingTransactionSQL is transaction $1. It appends a byte to large object 1, and replaces an invoice and a session.
const billingTransactionSQL = `
	WITH ended AS (DELETE FROM login_session WHERE id = $1 - 200),
	removed AS (DELETE FROM invoice WHERE id = $1 - 200 RETURNING lo_unlink(content)),
	added AS (INSERT INTO invoice VALUES ($1, lo_from_bytea(0, int4send($1)))),
	begun AS (INSERT INTO login_session VALUES ($1, $1))
	SELECT lo_put(1, $1, 'x'), (SELECT count(*) FROM removed)`

func waitUntilEveryCopyIsEqual(t *testing.T, cluster *harness.Cluster, primarySite string, sites ...string) {
	t.Helper()
	for _, site := range sites {
		harness.WaitUntil(t, site+" has the primary's large objects and rows", func() bool {
			expectedDSN, actualDSN := cluster.GetDSN(0, primarySite), cluster.GetDSN(0, site)
			return oracle.CompareLargeObjects(t.Context(), expectedDSN, actualDSN) == nil &&
				oracle.CompareTables(t.Context(), expectedDSN, actualDSN) == nil
		})
	}
}

func TestOldBillingDatabaseMovesToAManagedServiceAndBack(t *testing.T) {
	t.Parallel()
	cluster := managed.AmazonRDS.Start(t, 14, harness.Options{
		InitSQL: billingSQL, Settings: []string{"gateway.allowed_networks=[127.0.0.0/8]"},
	})
	require.Contains(t, cluster.MustRun("check").Stdout, "includes a full scan of 201 large objects")
	client := pgtest.Connect(t, cluster.GetGatewayDSN(0))
	_, err := client.Exec(t.Context(), "SET ROLE billing")
	require.NoError(t, err)
	cluster.MustRun("start")

	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var load errgroup.Group
	transactionCount := 0
	load.Go(func() error {
		for ; loadContext.Err() == nil; transactionCount++ {
			if _, err := client.Exec(t.Context(), billingTransactionSQL, transactionCount); err != nil {
				return err
			} else if _, err := client.Exec(t.Context(), "SELECT pg_sleep(0.01)"); err != nil {
				return err
			}
		}
		return nil
	})
	cluster.RequireMatch()
	acceptWhenNamed(t, cluster, "schema:owner_of_schema_public")
	cluster.CutOver("cloud-a")
	acceptWhenNamed(t, cluster, "passwords:epoch_2")
	acceptWhenNamed(t, cluster, "setting:custom")
	cluster.CutOver("onprem")
	stopLoad()
	require.NoError(t, load.Wait())

	require.Equal(t, []int{transactionCount, 201, 200, 200}, pgtest.QueryValue[[]int](t, cluster.GetDSN(0, "onprem"), `
		SELECT ARRAY[length(replace(encode(lo_get(1), 'escape'), '\000', '')), (SELECT count(*) FROM pg_largeobject_metadata),
			(SELECT count(*) FROM login_session WHERE id >= $1 - 200), (SELECT count(*) FROM invoice WHERE id < 0 OR lo_get(content) = int4send(id))]`,
		transactionCount))
	waitUntilEveryCopyIsEqual(t, cluster, "onprem", harness.Sites[1:]...)
	require.NotContains(t, cluster.MustRun("status", "--all").Stdout, "replaced_large_object")
}

func TestUnloggedTablesFollowDDL(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: billingSQL})
	for _, script := range []string{
		"CREATE UNLOGGED TABLE scan AS SELECT n % 50 AS id FROM generate_series(1, 100) AS n",
		// The replicas still have the duplicates when the statement arrives.
		"DELETE FROM scan WHERE ctid NOT IN (SELECT min(ctid) FROM scan GROUP BY id); ALTER TABLE scan ADD PRIMARY KEY (id)",
		"DELETE FROM scan WHERE id < 10; ALTER TABLE scan SET LOGGED; INSERT INTO scan VALUES (100)",
		"INSERT INTO scan VALUES (101); ALTER TABLE scan SET UNLOGGED; INSERT INTO scan VALUES (102)",
		"TRUNCATE invoice CASCADE; INSERT INTO invoice VALUES (1, 1); INSERT INTO login_session VALUES (1, 1)",
	} {
		pgtest.Exec(t, cluster.GetGatewayDSN(0), "SET ROLE billing; "+script)
		waitUntilEveryCopyIsEqual(t, cluster, "onprem", harness.Sites[1:]...)
		cluster.RequireMatch()
	}
	cluster.CutOver("cloud-a")
	for _, statement := range []string{"DELETE FROM scan", "GRANT SELECT ON LARGE OBJECT 1 TO PUBLIC", "SELECT lo_unlink(1)"} {
		_, err := pgtest.Connect(t, cluster.GetDSN(0, "onprem")).Exec(t.Context(), "SET ROLE billing; "+statement)
		require.Regexp(t, "lagproof fence|permission denied for function", err, statement)
	}
	// The new primary reports its former delay until its next round.
	harness.WaitUntil(t, "status has the delays of the replicas alone", func() bool {
		return strings.Contains(cluster.MustRun("status").Stdout, "Large objects and unlogged tables: cloud-b is ")
	})
	cluster.MustRun("uninstall", "--unfence-old-primary")
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "SET ROLE billing; SELECT lo_unlink(1)")
}
