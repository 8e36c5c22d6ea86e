package schema_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
)

func TestServerWideAndTargetOnlyPropertiesAreNamed(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE shared LOGIN; ALTER ROLE shared SET statement_timeout = '5s'; ALTER ROLE shared SET work_mem = '9MB';
		ALTER ROLE ALL SET app.region = 'secret value'; ALTER DATABASE postgres CONNECTION LIMIT 200`)
	pgtest.Exec(t, m.targetServer.DSN(), "CREATE ROLE shared LOGIN BYPASSRLS; CREATE ROLE provider LOGIN")
	m.transferSchema(t)
	pgtest.Exec(t, m.targetServer.DSN(), "CREATE ROLE intruder; ALTER DATABASE postgres SET app.tenant = 1")
	require.ElementsMatch(t, []string{
		"role:intruder", "role:shared:bypassrls", "role:shared:setting:statement_timeout",
		"database:setting:app.tenant", "database:connection_limit", "database:all_roles_setting:app.region",
	}, listConditionNames(t, m.target))
	require.NotContains(t, fmt.Sprint(m.targetService.GetStatus()), "secret value")
}

func TestCopiedRoleThatWasAlteredOnAReplicaIsRestored(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(
			t,
			`CREATE ROLE team; CREATE ROLE "odd: ""name" LOGIN NOINHERIT CONNECTION LIMIT 5 VALID UNTIL '2099-01-01' IN ROLE team`,
			version,
		)
		m.transferSchema(t)
		pgtest.Exec(t, m.targetServer.DSN(), `ALTER ROLE "odd: ""name" NOLOGIN INHERIT CREATEDB CONNECTION LIMIT 1 VALID UNTIL 'infinity';
			GRANT team, pg_monitor TO "odd: ""name" WITH ADMIN OPTION`)
		require.Empty(t, listConditionNames(t, m.target))
		const roleSQL = `SELECT concat_ws(' ', rolcanlogin, rolinherit, rolcreatedb, rolconnlimit, rolvaliduntil, roleid::regrole, admin_option)
			FROM pg_roles JOIN pg_auth_members ON member = pg_roles.oid WHERE rolname ~ '^odd' ORDER BY roleid`
		require.Equal(t, "t f f 5 2099-01-01 00:00:00+00 team f",
			pgtest.QueryValue[string](t, m.targetServer.DSN(), roleSQL))
	})
}

func TestRoleCreatedOnADemotedPrimaryIsNotCopied(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item ()")
	m.transferSchema(t)
	m.execOnSource(t, "SELECT setval('lagproof.accepted_epoch', 0); CREATE ROLE stale LOGIN")
	require.Contains(
		t, fmt.Sprint(callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()), "fence is not open",
	)
	require.False(t, pgtest.QueryValue[bool](t, m.targetServer.DSN(), "SELECT to_regrole('stale') IS NOT NULL"))
}

// Only version 15 lets a role grant a group of which it is no member.
func TestOwnRoleDoesNotJoinAnAuthenticationGroup(t *testing.T) {
	t.Parallel()
	m := newMigration(
		t, "CREATE ROLE rds_iam; CREATE ROLE staff IN ROLE rds_iam; CREATE ROLE analyst LOGIN IN ROLE staff",
		pgtest.WithVersion(15),
	)
	pgtest.Exec(t, m.targetServer.DSN(), `CREATE ROLE rds_iam; CREATE ROLE migrator LOGIN CREATEROLE PASSWORD 'secret';
		ALTER DATABASE postgres OWNER TO migrator; GRANT SET ON PARAMETER session_replication_role TO migrator`)
	m.Config.Shards[0].Copies["target"] = m.targetServer.GetRoleDSN("migrator", "secret")
	m.transferSchema(t)
	require.Contains(t, listConditionNames(t, m.target), "role:staff:member_of:rds_iam")
	require.False(t, pgtest.QueryValue[bool](t, m.targetServer.DSN(),
		"SELECT pg_has_role('migrator', 'rds_iam', 'MEMBER')"))
}
