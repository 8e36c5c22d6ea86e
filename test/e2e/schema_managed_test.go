package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// restrictNodeRoleSQL leaves lagproof's role what the administrator of a managed service has: no SUPERUSER,
// no event triggers and no access to pg_authid.
const restrictNodeRoleSQL = `
	CREATE ROLE provider_admin SUPERUSER LOGIN; CREATE ROLE provider_iam;
	ALTER ROLE lagproof NOSUPERUSER CREATEROLE CREATEDB;
	GRANT pg_monitor, pg_signal_backend TO lagproof;
	GRANT SET ON PARAMETER session_replication_role TO lagproof;
	DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO lagproof', current_database()); END $$`

const applicationOwnerSQL = `
	CREATE ROLE freight LOGIN PASSWORD 'secret'; CREATE ROLE provider_iam; CREATE ROLE analyst IN ROLE provider_iam;
	DO $$ DECLARE table_name text; BEGIN
		EXECUTE format('ALTER DATABASE %I OWNER TO freight', current_database());
		FOR table_name IN SELECT tablename FROM pg_tables WHERE schemaname = 'public' LOOP
			EXECUTE format('ALTER TABLE %I OWNER TO freight', table_name);
		END LOOP;
	END $$`

func TestMigrationUnderLoadToManagedTargets(t *testing.T) {
	t.Parallel()
	options := migrationOptions
	options.ShardCount = 1
	options.Arguments = append([]string{
		"--postgres-bin", pgtest.GetBinDirectory(t, 18), "--postgres-bin", "onprem:" + pgtest.GetBinDirectory(t, 15),
	},
		options.Arguments...)
	cluster := harness.Start(t, options)
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), applicationOwnerSQL)
	for _, site := range harness.Sites[1:] {
		pgtest.Exec(t, cluster.GetDSN(0, site), restrictNodeRoleSQL)
		pgtest.Exec(t, cluster.GetDSN(0, site),
			"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'lagproof'")
	}

	migrateUnderLoad(t, cluster, func(site string) {
		if site == "onprem" {
			acceptWhenNamed(t, cluster, "passwords:epoch_2")
			acceptWhenNamed(t, cluster, "setting:custom")
			return
		}
		pgtest.Exec(t, cluster.GetGatewayDSN(0), "ALTER TABLE invoice ADD note text DEFAULT 'by a superuser'")
		cluster.RequireMatch()
		acceptWhenNamed(t, cluster, "role:analyst:member_of:provider_iam")
		if site == "cloud-a" {
			harness.WaitUntil(t, "the dry run names the remote logins", func() bool {
				refusal := cluster.Run("cutover", "--to", site, "--dry-run").RequireExit(t, harness.ExitRefused)
				return strings.Contains(refusal.Stdout+refusal.Stderr, "would refuse every login from another host")
			})
		}
		acceptWhenNamed(t, cluster, "gateway:remote_logins")
	})
	require.False(t, pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-a"),
		"SELECT pg_has_role('lagproof', 'provider_iam', 'MEMBER')"))
}

func acceptWhenNamed(t *testing.T, cluster *harness.Cluster, name string) {
	t.Helper()
	harness.WaitUntil(t, "a condition is called "+name, func() bool {
		return strings.Contains(cluster.MustRun("accept").Stdout, name)
	})
	cluster.MustRun("accept", name)
}
