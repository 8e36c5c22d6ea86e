package schema_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/topology"
)

func TestParameterGrantsAndGrantOptionsFollowThePrimary(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE loader; GRANT SET ON PARAMETER session_replication_role, "app.odd$name" TO loader;
		GRANT CONNECT ON DATABASE postgres TO loader WITH GRANT OPTION`)
	m.transferSchema(t)
	const privilegesSQL = `SELECT concat_ws(' ', has_parameter_privilege('loader', 'session_replication_role', 'SET'),
		has_parameter_privilege('loader', 'app.odd$name', 'SET'), has_database_privilege('loader', 'postgres', 'CONNECT WITH GRANT OPTION'))`
	require.Equal(t, "t t t", pgtest.QueryValue[string](t, m.targetServer.DSN(), privilegesSQL))

	m.execOnSource(
		t,
		"REVOKE SET ON PARAMETER session_replication_role FROM loader; "+
			"REVOKE GRANT OPTION FOR CONNECT ON DATABASE postgres FROM loader",
	)
	require.Equal(t, schema.Status{}, callEndpoint(t, m.target, schema.CheckCutoverEndpoint))
	require.Equal(t, "f t f", pgtest.QueryValue[string](t, m.targetServer.DSN(), privilegesSQL))
}

func TestMissingMembershipOfAPreexistingRoleBlocksCutover(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const rolesSQL = "CREATE ROLE app LOGIN; CREATE ROLE team; CREATE ROLE reader; CREATE ROLE unrelated;"
		m := newMigration(t, rolesSQL+`CREATE TABLE invoice (); GRANT SELECT ON invoice TO reader;
			GRANT reader TO team; GRANT team, unrelated, pg_write_all_data TO app`, version)
		pgtest.Exec(t, m.targetServer.DSN(), rolesSQL+"GRANT reader TO team")
		m.transferSchema(t)
		require.Equal(t, []string{"role:app:member_of:pg_write_all_data", "role:app:member_of:team"},
			listConditionNames(t, m.target))

		pgtest.Exec(t, m.targetServer.DSN(), "GRANT team, pg_write_all_data TO app")
		require.Empty(t, listConditionNames(t, m.target))

		m.execOnSource(t, "REVOKE team FROM app; ALTER ROLE app NOLOGIN")
		require.Equal(t, []string{"role:app:login", "role:app:member_of:team"}, listConditionNames(t, m.target))
	})
}

func TestStatusShowsAMembershipThatWasRevokedOnTheTarget(t *testing.T) {
	t.Parallel()
	const rolesSQL = "CREATE ROLE app LOGIN; GRANT pg_write_all_data TO app"
	m := newMigration(t, rolesSQL)
	pgtest.Exec(t, m.targetServer.DSN(), rolesSQL)
	m.transferSchema(t)
	require.NotEmpty(t, m.targetService.GetStatus().TargetBlockers, "nothing has been compared yet")
	m.requireEqualSchemas(t)
	require.Empty(t, m.targetService.GetStatus().ListBlockers())

	pgtest.Exec(t, m.targetServer.DSN(), "REVOKE pg_write_all_data FROM app")
	_, err := m.target.Topology.Update(t.Context(), func(state *topology.State) error {
		state.Phase = topology.PhaseRunning
		return nil
	})
	require.NoError(t, err)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _ = m.targetService.Run(t.Context()) })
	require.Eventually(t, func() bool {
		return strings.Contains(fmt.Sprint(m.targetService.GetStatus().Conditions),
			`run GRANT "pg_write_all_data" TO "app"`)
	}, time.Minute, 10*time.Millisecond)
}

func TestUncapturedOwnersPrivilegesAndEventTriggersBlockCutover(t *testing.T) {
	t.Parallel()
	m := newMigrationBetween(t, `CREATE ROLE former; CREATE ROLE app; CREATE SCHEMA billing AUTHORIZATION former;
		CREATE TYPE state AS ENUM (); CREATE TYPE pair AS (n int); CREATE TYPE span AS RANGE (subtype = int);
		ALTER TYPE state OWNER TO former; ALTER TYPE span OWNER TO former;
		CREATE TABLE invoice (); GRANT SELECT ON invoice TO app;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app; ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
		CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
		CREATE EVENT TRIGGER restored ON sql_drop WHEN TAG IN ('DROP TABLE') EXECUTE FUNCTION log_ddl()`,
		pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18)))
	m.transferSchema(t)
	require.Empty(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers())

	m.replicateDDL(t, `REASSIGN OWNED BY former TO app; CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION log_ddl();
		SET lagproof.agent = on; GRANT SELECT ON invoice TO app WITH GRANT OPTION; REVOKE USAGE ON TYPE pair FROM PUBLIC;
		ALTER DEFAULT PRIVILEGES IN SCHEMA billing GRANT USAGE ON SEQUENCES TO app`)
	blockers := callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()
	expectedPrefixes := []string{"default privileges of postgres on sequences in billing is missing",
		"event trigger audit is missing",
		"relation public.invoice has", "schema billing has", "type public.pair has", "type public.span has",
		"type public.state has"}
	require.Len(t, blockers, len(expectedPrefixes))
	for index, prefix := range expectedPrefixes {
		require.Contains(t, blockers[index], prefix)
	}
}

func TestRestoreWithoutSuperuserAcceptsPreparedExtensionsAndDelegatedGrants(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const extensionSQL = `CREATE ROLE migrator LOGIN CREATEROLE PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO migrator;
			GRANT SET ON PARAMETER session_replication_role TO migrator;
			CREATE SCHEMA extensions AUTHORIZATION migrator; CREATE EXTENSION pg_buffercache SCHEMA extensions;`
		m := newMigration(t, extensionSQL+
			`CREATE ROLE lead; CREATE ROLE app; CREATE TABLE invoice (); ALTER TABLE invoice OWNER TO migrator;
			GRANT SELECT ON invoice TO lead WITH GRANT OPTION; SET ROLE lead; GRANT SELECT ON invoice TO app`, version)
		pgtest.Exec(t, m.targetServer.DSN(), extensionSQL)
		m.Config.Shards[0].Copies["target"] = m.targetServer.GetRoleDSN("migrator", "secret")
		require.NotContains(t, fmt.Sprint(callEndpoint(t, m.target, schema.CheckEndpoint).Findings), "is not empty")
		m.transferSchema(t)
		require.Empty(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers())
		require.Contains(
			t,
			pgtest.QueryValue[string](t, m.targetServer.DSN(),
				"SELECT relacl::text FROM pg_class WHERE relname = 'invoice'"),
			"app=r/lead",
		)
	})
}
