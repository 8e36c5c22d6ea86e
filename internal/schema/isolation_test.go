package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/install"
)

// beginWithSnapshot returns a connection to the source in a transaction that has taken its first snapshot.
func (m *migration) beginWithSnapshot(t *testing.T, isolationLevel string) *pgx.Conn {
	t.Helper()
	connection := pgtest.Connect(t, m.sourceServer.DSN())
	_, err := connection.Exec(t.Context(), "BEGIN ISOLATION LEVEL "+isolationLevel+"; SELECT 1")
	require.NoError(t, err)
	return connection
}

func TestDDLAfterConcurrentDDLKeepsRowsAndSchemas(t *testing.T) {
	const createSQL = "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 100);"
	cases := []struct {
		setup, concurrent, statement string
		// expectedState is the SQLSTATE under a transaction snapshot.
		expectedState string
	}{
		{"", createSQL, "ALTER TABLE item ADD note text", pgerrcode.SerializationFailure},
		{"", createSQL, "CREATE UNIQUE INDEX ON item (id)", pgerrcode.SerializationFailure},
		{
			createSQL, "ALTER TABLE item ADD code int NOT NULL DEFAULT 0", "ALTER TABLE item DROP CONSTRAINT item_pkey",
			pgerrcode.SerializationFailure,
		},
		{
			createSQL, "CREATE UNIQUE INDEX ON item (id)", "ALTER TABLE item DROP CONSTRAINT item_pkey",
			pgerrcode.SerializationFailure,
		},
		{"", createSQL, "CREATE INDEX ON item (id)", ""},
		{
			createSQL, "TRUNCATE item; INSERT INTO item SELECT generate_series(1, 100)",
			"ALTER TABLE item ADD note text", pgerrcode.SerializationFailure,
		},
		{
			createSQL + "CREATE TYPE state AS ENUM ('a')", "ALTER TABLE item ADD state state",
			"ALTER TYPE state RENAME VALUE 'a' TO 'b'", pgerrcode.FeatureNotSupported,
		},
		{
			createSQL, "CREATE TABLE unrelated (id int PRIMARY KEY)",
			"ALTER TABLE item ADD token uuid DEFAULT gen_random_uuid()", "",
		},
		{createSQL, "CREATE ROLE reader_{{index}}", "GRANT SELECT ON item TO reader_{{index}}", ""},
	}
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, "", version)
		m.transferSchema(t)
		for levelIndex, isolationLevel := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
			for caseIndex, testCase := range cases {
				schemaName := fmt.Sprintf("case_%d_%d", levelIndex, caseIndex)
				expand := func(sql string) string {
					return "SET search_path = " + schemaName + "; " + strings.ReplaceAll(sql, "{{index}}", schemaName)
				}
				m.execOnSource(t, "CREATE SCHEMA "+schemaName+"; "+expand(testCase.setup))
				connection := m.beginWithSnapshot(t, isolationLevel)
				m.execOnSource(t, expand(testCase.concurrent))
				_, err := connection.Exec(t.Context(), expand(testCase.statement)+"; COMMIT")
				if levelIndex == 0 || testCase.expectedState == "" {
					require.NoError(t, err, schemaName)
				} else {
					require.Equal(t, testCase.expectedState, postgres.GetSQLState(err), "%s: %v", schemaName, err)
				}
				require.NoError(t, connection.Close(t.Context()))
				require.Equal(
					t, 100, pgtest.QueryValue[int](t, m.sourceServer.DSN(), "SELECT count(*) FROM "+schemaName+".item"),
					schemaName,
				)
			}
		}
		m.replicateDDL(t, "")
		m.requireEqualSchemas(t)
	})
}

func TestDDLFailsUnderASnapshotThatPrecedesTheInstallation(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "")
	connection := m.beginWithSnapshot(t, "REPEATABLE READ")
	callEndpoint(t, m.source, install.Endpoint)
	_, err := connection.Exec(t.Context(), "CREATE TABLE item ()")
	require.Equal(t, pgerrcode.SerializationFailure, postgres.GetSQLState(err))
}

func TestCaptureAddsNoConflictBetweenSerializableTransactions(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "")
	callEndpoint(t, m.source, install.Endpoint)
	connections := []*pgx.Conn{m.beginWithSnapshot(t, "SERIALIZABLE"), m.beginWithSnapshot(t, "SERIALIZABLE")}
	for _, statement := range []string{
		"CREATE TABLE item_%d (id int PRIMARY KEY)", "ALTER TABLE item_%d ADD note text", "COMMIT -- %d",
	} {
		for index, connection := range connections {
			_, err := connection.Exec(t.Context(), fmt.Sprintf(statement, index))
			require.NoError(t, err)
		}
	}
}

func TestResendingRowsWritesNoRowOfThePrimary(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE payment (amount int); INSERT INTO payment VALUES (-1), (1);
		CREATE FUNCTION is_positive(int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
		CREATE ROLE clerk; ALTER TABLE payment OWNER TO clerk, ADD CHECK (is_positive(amount)) NOT VALID;
		ALTER TABLE payment ADD CHECK (amount > 0) NOT VALID`, pgtest.WithSetting("max_prepared_transactions", "1"))
	callEndpoint(t, m.source, install.Endpoint)
	connection := pgtest.Connect(t, m.sourceServer.DSN())
	_, err := connection.Exec(t.Context(),
		"BEGIN; ALTER TABLE payment ADD token uuid DEFAULT gen_random_uuid(); CREATE TABLE archive AS TABLE payment")
	require.NoError(t, err)
	var insertedCount int
	require.NoError(
		t,
		connection.QueryRow(t.Context(),
			"SELECT pg_stat_get_xact_tuples_inserted('archive'::regclass)").Scan(&insertedCount),
	)
	require.Equal(t, 2, insertedCount)
	_, err = connection.Exec(t.Context(), "PREPARE TRANSACTION 'archive'")
	require.NoError(t, err)
	m.execOnSource(t, "COMMIT PREPARED 'archive'")
	require.Equal(
		t, 2,
		pgtest.QueryValue[int](t, m.sourceServer.DSN(),
			"SELECT count(*) FROM payment JOIN archive USING (amount, token)"),
	)
}
