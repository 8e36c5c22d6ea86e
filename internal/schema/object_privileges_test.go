package schema_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
)

const ownedObjectsSQL = `
	CREATE ROLE contractor; CREATE ROLE billing; CREATE ROLE analyst; CREATE ROLE intern;
	CREATE SCHEMA depot AUTHORIZATION contractor; GRANT USAGE, CREATE ON SCHEMA depot TO analyst;
	ALTER DEFAULT PRIVILEGES FOR ROLE analyst REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
	ALTER DEFAULT PRIVILEGES IN SCHEMA depot GRANT USAGE ON SEQUENCES TO analyst;
	SET ROLE contractor; SET search_path = depot;
	CREATE TABLE "Tariff" (id serial PRIMARY KEY, code int GENERATED ALWAYS AS IDENTITY, price int);
	CREATE TABLE scan (id int) PARTITION BY LIST (id); CREATE TABLE scan_1 PARTITION OF scan DEFAULT;
	CREATE VIEW price AS SELECT price FROM "Tariff"; CREATE STATISTICS prices ON id, price FROM "Tariff";
	CREATE TYPE pair AS (a int); CREATE TYPE span AS RANGE (subtype = float8); CREATE DOMAIN weight AS int;
	CREATE FUNCTION get_price(pair) RETURNS int RETURN 1; CREATE PROCEDURE reset_price() LANGUAGE sql AS '';
	CREATE COLLATION plain FROM "C";
	GRANT SELECT ON "Tariff", price TO analyst WITH GRANT OPTION; GRANT UPDATE (price) ON "Tariff" TO analyst;
	GRANT ALL ON scan, "Tariff_code_seq" TO analyst; GRANT EXECUTE ON FUNCTION get_price TO analyst;
	GRANT USAGE ON SCHEMA depot TO intern; GRANT SELECT ON scan_1 TO intern;
	CREATE POLICY visible ON "Tariff" TO analyst, intern USING (true)`

func TestReplicaFollowsReassignedOwnersAndRenamedRoles(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, ownedObjectsSQL, version)
		// The order of grants has no meaning.
		requireEqualPrivileges := func() {
			t.Helper()
			require.Empty(t, listConditionNames(t, m.target))
			require.ElementsMatch(t, strings.Split(dumpSchema(t, m.sourceServer, "--exclude-schema=lagproof"), "\n"),
				strings.Split(dumpSchema(t, m.targetServer, "--exclude-schema=lagproof"), "\n"))
		}
		m.transferSchema(t)
		m.execOnTarget(t, "UPDATE lagproof.position SET state = 'streaming'")
		requireEqualPrivileges()

		m.execOnSource(t, `ALTER TABLE depot.scan RENAME TO old_scan; CREATE TABLE depot.scan ();
			REASSIGN OWNED BY contractor TO billing`)
		require.NotEmpty(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers())
		require.Equal(t, "contractor", m.queryTarget(t, "SELECT tableowner::text FROM pg_tables WHERE tablename = 'scan'"),
			"the name denotes another table until the statements are replayed")

		// These statements need the privileges that the replica has yet to move.
		m.replicateDDL(t, `SET ROLE billing; ALTER TABLE depot."Tariff" ADD note text; DROP TABLE depot.scan_1`)
		require.Empty(t, m.queryTarget(t, failureErrorsSQL))
		requireEqualPrivileges()
		m.replicateDDL(t, "ALTER ROLE analyst RENAME TO auditor; SET ROLE auditor; CREATE TABLE depot.finding ()")
		require.Empty(t, m.queryTarget(t, failureErrorsSQL))
		requireEqualPrivileges()

		m.execOnSource(t, "ALTER ROLE intern RENAME TO former_intern; CREATE ROLE intern; REASSIGN OWNED BY billing TO CURRENT_USER")
		requireEqualPrivileges()
	})
}
