package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestSchemaVersionChangesOnlyWithDefinitions(t *testing.T) {
	t.Parallel()
	connection := pgtest.Connect(t, pgtest.Start(t).DSN())
	require.NoError(t, control.Install(t.Context(), connection, control.StatePrimary))
	var version string
	changesVersion := func(statement string) bool {
		previousVersion := version
		_, err := connection.Exec(t.Context(), statement)
		require.NoError(t, err, statement)
		version, err = catalog.ReadSchemaVersion(t.Context(), connection)
		require.NoError(t, err)
		return version != previousVersion
	}
	for _, statement := range []string{
		"CREATE TABLE item (id serial PRIMARY KEY, name text); CREATE TABLE empty (); CREATE ROLE app",
		"ALTER ROLE app RENAME TO reader",
		"GRANT SELECT ON item TO reader", "GRANT UPDATE (name) ON item TO reader",
		"ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader",
		"ALTER TABLE item ALTER id SET DEFAULT 0", "ALTER TABLE item ADD CHECK (id > 0)",
		"ALTER SEQUENCE item_id_seq CYCLE",
		"CREATE INDEX item_name ON item (name)", "ALTER INDEX item_name RENAME TO by_name", "DROP INDEX by_name",
		"CREATE POLICY own ON item", "ALTER POLICY own ON item USING (false)",
		"ALTER TABLE item ENABLE ROW LEVEL SECURITY",
		"CREATE VIEW one AS SELECT 1 AS n", "CREATE OR REPLACE VIEW one AS SELECT 2 AS n",
		"CREATE TYPE state AS ENUM ()", "ALTER TYPE state ADD VALUE 'a'",
		"CREATE FUNCTION get_one() RETURNS int RETURN 1", "ALTER FUNCTION get_one STRICT", "CREATE SCHEMA billing",
		"CREATE EXTENSION hstore",
		"CREATE TRIGGER skip BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"ALTER TABLE item DISABLE TRIGGER skip",
		"CREATE UNLOGGED TABLE cache ()", "ALTER TABLE cache SET LOGGED", "ALTER TABLE cache INHERIT empty",
		"CREATE CAST (state AS int) WITH INOUT",
	} {
		require.True(t, changesVersion(statement), statement)
	}
	for _, statement := range []string{
		"TRUNCATE item RESTART IDENTITY", "VACUUM ANALYZE",
		"CREATE TEMP TABLE scratch (id serial PRIMARY KEY CHECK (id > 0))",
	} {
		require.False(t, changesVersion(statement), statement)
	}
}

func TestStateVersionNamesWhatChanged(t *testing.T) {
	t.Parallel()
	connection := pgtest.Connect(t, pgtest.Start(t).DSN())
	require.NoError(t, control.Install(t.Context(), connection, control.StatePrimary))
	listChanges := func(statement string) []string {
		earlier, err := catalog.ReadStateVersion(t.Context(), connection)
		require.NoError(t, err)
		_, err = connection.Exec(t.Context(), statement)
		require.NoError(t, err, statement)
		later, err := catalog.ReadStateVersion(t.Context(), connection)
		require.NoError(t, err)
		return later.ListChanges(earlier)
	}
	require.Equal(t, []string{catalog.PartSchema, catalog.PartAccess}, listChanges("CREATE ROLE app; CREATE ROLE team"))
	require.Equal(t, []string{catalog.PartSchema}, listChanges("CREATE UNLOGGED TABLE cache (n int)"))
	for _, statement := range []string{
		"GRANT team TO app", "REVOKE team FROM app", "ALTER ROLE app PASSWORD 'secret'", "ALTER ROLE app LOGIN",
		"ALTER ROLE app SET jit = off", "ALTER ROLE ALL SET jit = off", "ALTER DATABASE postgres SET jit = off",
		"ALTER DATABASE postgres CONNECTION LIMIT 50", "REVOKE CONNECT ON DATABASE postgres FROM PUBLIC",
		"GRANT SET ON PARAMETER log_statement TO app",
	} {
		require.Equal(t, []string{catalog.PartAccess}, listChanges(statement), statement)
	}
	require.Empty(t, listChanges("SELECT lo_create(0)"))
	require.Empty(t, listChanges("INSERT INTO cache VALUES (1); ALTER DATABASE template1 SET jit = off; ANALYZE"))
}
