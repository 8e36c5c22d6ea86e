package schema_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/dump"
	"lagproof.dev/lagproof/internal/schema/install"
)

// runAroundEachDump makes the source commit beforeSQL between the snapshot of each dump and the start of pg_dump,
// and afterSQL as soon as pg_dump has released its locks.
func (m *migration) runAroundEachDump(t *testing.T, beforeSQL, afterSQL string) {
	t.Helper()
	binDirectory := m.sourceServer.Config().BinDirectory
	formatCommand := func(sql string) string {
		return fmt.Sprintf("%s/psql -Xq -v ON_ERROR_STOP=1 '%s' >&2 <<'SQL'\n%s\nSQL\n",
			binDirectory, m.sourceServer.DSN(), sql)
	}
	m.Config.Schema.PgDump = filepath.Join(t.TempDir(), "pg_dump")
	script := "#!/bin/sh -e\n" + formatCommand(beforeSQL) + binDirectory + "/pg_dump \"$@\"\n" + formatCommand(afterSQL)
	require.NoError(t, os.WriteFile(m.Config.Schema.PgDump, []byte(script), 0o700)) //nolint:gosec // It is a program.
}

func TestDumpIsDiscardedOnlyIfItsDefinitionsChanged(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE invoice (id int PRIMARY KEY, amount int CHECK (amount > 0));
		CREATE VIEW batch AS SELECT 1 AS number; CREATE FUNCTION get_rate() RETURNS int RETURN 1;
		-- The script must be larger than a pipe's buffer.
		DO $$ BEGIN EXECUTE format('COMMENT ON TABLE invoice IS %L', repeat('x', 2000000)); END $$`)
	callEndpoint(t, m.source, install.Endpoint)
	for _, sql := range []string{
		"ALTER TABLE invoice RENAME amount TO total;",
		"ALTER TABLE invoice RENAME total TO amount; ALTER TABLE invoice RENAME amount TO total;",
		"ALTER VIEW batch RENAME TO current_batch;",
	} {
		m.runAroundEachDump(t, sql, "")
		_, err := dump.Restore(t.Context(), m.target, nil)
		require.ErrorContains(t, err, "the schema changed while pg_dump ran", sql)
	}

	m.runAroundEachDump(t, `CREATE OR REPLACE VIEW current_batch AS SELECT 2 AS number;
		CREATE OR REPLACE VIEW current_batch AS SELECT 3 AS number, max(id) FROM invoice;
		CREATE OR REPLACE FUNCTION get_rate() RETURNS int RETURN 2;
		CREATE TABLE staging (id int); ALTER TABLE staging ADD PRIMARY KEY (id); DROP TABLE staging;`,
		"ALTER TABLE invoice RENAME total TO amount;")
	m.transferSchema(t)
	require.NoError(t, m.replayHistory(t))
	m.requireEqualSchemas(t)
}

func TestRestoreKeepsNullableColumnsOfChildrenAndStopsSequences(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE invoice (id serial PRIMARY KEY, amount int NOT NULL);
		CREATE TABLE draft () INHERITS (invoice); CREATE TABLE old_draft () INHERITS (draft);
		CREATE TABLE signed_draft () INHERITS (draft);
		ALTER TABLE draft ALTER amount DROP NOT NULL; ALTER TABLE signed_draft ALTER amount SET NOT NULL`,
		pgtest.WithVersion(15))
	m.restoreSchema(t)
	require.Equal(t, []string{"draft", "old_draft"}, pgtest.QueryValue[[]string](t, m.targetServer.DSN(),
		"SELECT array_agg(attrelid::regclass::text ORDER BY attrelid::regclass::text) FROM pg_attribute "+
			"WHERE attname = 'amount' AND NOT attnotnull"))
	_, err := pgtest.Connect(t, m.targetServer.DSN()).Exec(t.Context(), "SELECT nextval('invoice_id_seq')")
	require.ErrorContains(t, err, "2200H")
}

func TestDDLWaitsForTheDumpAfterItHasInvalidatedThree(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TYPE state_0 AS ENUM ('open'); CREATE TABLE invoice (state state_0)")
	callEndpoint(t, m.source, install.Endpoint)
	const renameSQL = `SET lock_timeout = '1s'; CREATE TEMPORARY TABLE scratch (); DROP TABLE scratch;
		DO $$ BEGIN ALTER TYPE state_%d RENAME TO state_%d; EXCEPTION WHEN lock_not_available THEN END $$;`
	for index := range 3 {
		m.runAroundEachDump(t, fmt.Sprintf(renameSQL, index, index+1), "")
		_, err := dump.Restore(t.Context(), m.target, nil)
		require.ErrorContains(t, err, "the schema changed while pg_dump ran")
	}
	m.runAroundEachDump(t, fmt.Sprintf(renameSQL, 3, 4), "")
	m.transferSchema(t)
	m.execOnSource(t, "ALTER TYPE state_3 RENAME TO state_4")
	require.NoError(t, m.replayHistory(t))
	m.requireEqualSchemas(t)
}
