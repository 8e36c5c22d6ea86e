package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
)

const ownedObjectsSQL = `
	CREATE ROLE contractor; CREATE ROLE billing; CREATE ROLE analyst;
	CREATE SCHEMA depot AUTHORIZATION contractor; GRANT USAGE, CREATE ON SCHEMA depot TO analyst;
	SET ROLE contractor; CREATE TABLE depot.tariff (id int PRIMARY KEY); GRANT SELECT ON depot.tariff TO analyst`

// A restore of the primary changes owners and grants without a marker, and the replica then has the only correct ones.
func TestReplicaKeepsOwnersAndGrantsThatThePrimaryLostOutsideTheLog(t *testing.T) {
	t.Parallel()
	m := newMigration(t, ownedObjectsSQL)
	m.transferSchema(t)
	m.execOnTarget(t, "UPDATE lagproof.position SET state = 'streaming'")
	require.Empty(t, listConditionNames(t, m.target))
	expectedSchema := dumpSchema(t, m.targetServer, "--schema=depot")

	m.execOnSource(t, `SET session_replication_role = replica;
		UPDATE pg_class SET relowner = 'billing'::regrole, relacl = NULL WHERE oid = 'depot.tariff'::regclass`)
	require.NotEmpty(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers())
	require.Equal(t, expectedSchema, dumpSchema(t, m.targetServer, "--schema=depot"))
}

func TestReassignedSchemaPublicBlocksACutover(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE ROLE former; CREATE ROLE successor; ALTER SCHEMA public OWNER TO former")
	m.transferSchema(t)
	m.execOnTarget(t, "UPDATE lagproof.position SET state = 'streaming'")
	require.Empty(t, listConditionNames(t, m.target))

	m.execOnSource(t, "REASSIGN OWNED BY former TO successor")
	require.Contains(t, listConditionNames(t, m.target), "schema:owner_of_schema_public")
}

func TestDDLOfANewOwnerOrRenamedRoleIsReplayed(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, ownedObjectsSQL, version)
		m.transferSchema(t)
		m.replicateDDL(t, `REASSIGN OWNED BY contractor TO billing; SET ROLE billing; ALTER TABLE depot.tariff ADD note text

			ALTER ROLE analyst RENAME TO auditor; SET ROLE auditor; CREATE TABLE depot.finding ()`)
		require.Empty(t, m.queryTarget(t, failureErrorsSQL))
		require.Equal(t, "0", m.queryTarget(t, "SELECT count(note)::text FROM depot.tariff, depot.finding"))
	})
}

func TestRestoreNeedsNoOwnershipOfSchemaPublic(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		const rolesSQL = `CREATE ROLE migrator LOGIN CREATEROLE PASSWORD 'secret'; CREATE ROLE provider;
			ALTER DATABASE postgres OWNER TO migrator; GRANT SET ON PARAMETER session_replication_role TO migrator;
			GRANT ALL ON SCHEMA public TO PUBLIC;`
		m := newMigration(t, rolesSQL+`ALTER SCHEMA public OWNER TO migrator; COMMENT ON SCHEMA public IS 'it''s \ $$';
			CREATE TABLE invoice (); ALTER TABLE invoice OWNER TO migrator`, version)
		pgtest.Exec(t, m.targetServer.DSN(), rolesSQL+"ALTER SCHEMA public OWNER TO provider")
		m.Config.Shards[0].Copies["target"] = m.targetServer.GetRoleDSN("migrator", "secret")
		m.transferSchema(t)
		require.Contains(t, listConditionNames(t, m.target), "schema:owner_of_schema_public")

		pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; REVOKE CREATE ON SCHEMA public FROM PUBLIC")
		require.Contains(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()[0], "schema public has")
	})
}
