package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestDropNotNullReplacesOnlyTheIdentityThatLagproofChose(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE ROLE depot; CREATE SCHEMA depot AUTHORIZATION depot;
			CREATE TABLE tag (code text NOT NULL UNIQUE, note text NOT NULL);
			CREATE TABLE chosen (code text NOT NULL UNIQUE); ALTER TABLE chosen REPLICA IDENTITY USING INDEX chosen_code_key;
			CREATE TABLE seal (code text NOT NULL UNIQUE);
			SET ROLE depot; CREATE TABLE depot.tag ("Code" text NOT NULL UNIQUE);
			CREATE TABLE depot.label (code text NOT NULL UNIQUE) PARTITION BY LIST (code);
			CREATE TABLE depot.label_1 PARTITION OF depot.label DEFAULT`, version)
		m.transferSchema(t)
		m.replicateDDL(t, `ALTER TABLE tag ALTER note DROP NOT NULL; -- ALTER TABLE tag ALTER code DROP NOT NULL
			SELECT 'ALTER TABLE tag ALTER code DROP NOT NULL'

			SET ROLE depot; ALTER TABLE tag ADD note text, ALTER COLUMN "Code" DROP NOT NULL; CREATE INDEX ON tag (note)

			SET ROLE depot; ALTER TABLE tag ADD weight int; RESET ROLE; ALTER TABLE public.seal ALTER code DROP NOT NULL

			DO $$ BEGIN EXECUTE format('ALTER TABLE IF EXISTS %s ALTER code DROP NOT NULL', 'depot.label'); END $$`)
		_, err := pgtest.Connect(t, m.sourceServer.DSN()).Exec(t.Context(), "ALTER TABLE chosen ALTER code DROP NOT NULL")
		require.ErrorContains(t, err, "used as replica identity")
		m.requireEqualSchemas(t)
		for _, dsn := range []string{m.sourceServer.DSN(), m.targetServer.DSN()} {
			require.Equal(t, "depot.label_1 f DEFAULT, depot.tag f DEFAULT, seal f DEFAULT, tag i DEFAULT", pgtest.QueryValue[string](t, dsn, `
				SELECT string_agg(concat_ws(' ', oid::regclass, relreplident, original_clause), ', ' ORDER BY oid::regclass::text)
				FROM lagproof.replica_identity JOIN pg_class ON oid = table_oid AND relreplident = installed_identity`))
		}
	})
}

func TestDropOfANotNullConstraintReplacesTheIdentityThatLagproofChose(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE tag (code text NOT NULL UNIQUE, note text NOT NULL, CHECK (code <> ''));
		CREATE TABLE seal (code text CONSTRAINT "Has code" NOT NULL UNIQUE);
		CREATE TABLE label (code text NOT NULL UNIQUE) PARTITION BY LIST (code);
		CREATE TABLE label_1 PARTITION OF label DEFAULT`, pgtest.WithVersion(18))
	m.transferSchema(t)
	m.replicateDDL(t, `ALTER TABLE tag DROP CONSTRAINT tag_note_not_null, DROP CONSTRAINT tag_code_check

		ALTER TABLE seal DROP CONSTRAINT IF EXISTS "Has code"

		DO $$ BEGIN ALTER TABLE label DROP CONSTRAINT label_code_not_null; END $$`)
	m.requireEqualSchemas(t)
	require.Equal(t, "label_1 f, seal f, tag i", m.queryTarget(t, `
		SELECT string_agg(concat_ws(' ', relname, relreplident), ', ' ORDER BY relname)
		FROM lagproof.replica_identity JOIN pg_class ON oid = table_oid AND relreplident = installed_identity`))
}
