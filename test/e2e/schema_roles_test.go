package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestRollbackKeepsRoleChangesAndNamesThoseOfTheOldPrimary(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE invoice (id int PRIMARY KEY); CREATE ROLE billing_admin; GRANT ALL ON invoice TO billing_admin;
		CREATE ROLE clerk LOGIN PASSWORD 'old' IN ROLE billing_admin; CREATE ROLE former LOGIN IN ROLE billing_admin;
		CREATE ROLE replicator LOGIN REPLICATION`})
	cluster.CutOver("cloud-a")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), `REVOKE billing_admin FROM clerk; ALTER ROLE clerk PASSWORD 'new'; DROP ROLE former, replicator;
		DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET app.currency = EUR', current_database()); END $$`)
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "CREATE ROLE stale LOGIN")

	harness.WaitUntil(t, "the refusal names both roles", func() bool {
		refusal := cluster.Run("cutover", "--to", "onprem", "--timeout", "5s").RequireExit(t, harness.ExitRefused).String()
		return strings.Contains(refusal, "accept role:stale") && strings.Contains(refusal, "accept role:replicator:login")
	})
	require.False(t, pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-b"), "SELECT to_regrole('stale') IS NOT NULL"))
	// A standby of the old primary could depend on the replication role, so lagproof has left it alone.
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "DROP ROLE stale")
	cluster.MustRun("accept", "role:replicator:login", "role:replicator:replication")

	const accessSQL = `SELECT concat_ws(' ', pg_has_role('clerk', 'billing_admin', 'MEMBER'), current_setting('app.currency', true),
		EXISTS (SELECT FROM pg_roles WHERE rolname = 'former' AND (rolcanlogin OR pg_has_role(oid, 'billing_admin', 'MEMBER'))), rolpassword)
		FROM pg_authid WHERE rolname = 'clerk'`
	expected := pgtest.QueryValue[string](t, cluster.GetDSN(0, "cloud-a"), accessSQL)
	require.True(t, strings.HasPrefix(expected, "f eur f "), expected)
	cluster.CutOver("onprem")
	require.Equal(t, expected, pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), accessSQL))
	harness.WaitUntil(t, "cloud-b has the same roles", func() bool {
		return pgtest.QueryValue[string](t, cluster.GetDSN(0, "cloud-b"), accessSQL) == expected
	})
}

func TestValuesThatChangeWithoutARowEventAreMismatches(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1); " +
			"CREATE TABLE lease (id int PRIMARY KEY, term interval)",
		Settings: []string{"repair.mode=manual"},
		Arguments: []string{
			"--postgres-bin", pgtest.GetBinDirectory(t, 18), "--postgres-bin",
			"onprem:" + pgtest.GetBinDirectory(t, 15),
		},
	})
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "ALTER TABLE account ADD credit int DEFAULT 5")
	cluster.RequireMatch()
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-b"),
		"UPDATE pg_attribute SET attmissingval = array_in('{9}', atttypid, -1) WHERE attname = 'credit'")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)

	// From version 17 on, this text means infinity.
	pgtest.Exec(t, cluster.GetGatewayDSN(0),
		"INSERT INTO lease VALUES (1, '178956970 years 7 mons 2147483647 days 2562047788:00:54.775807')")
	harness.WaitUntil(t, "both tables have a mismatch", func() bool {
		tables := map[string]bool{}
		for _, mismatch := range cluster.ListMismatches() {
			tables[mismatch.Table] = true
		}
		return tables["public.account"] && tables["public.lease"]
	})
}
