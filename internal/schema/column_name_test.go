package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestColumnWhoseNameHasNoWordIsNamedOnlyByAStatementThatHasIt(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE parcel (id int PRIMARY KEY, "#" int, "%" int, "default" int, "a""b""c" int);
		INSERT INTO parcel VALUES (1)`)
	m.transferSchema(t)
	const summarySQL = `SELECT jsonb_path_query_first(lagproof.summarize_resent_tables(
		'ALTER TABLE parcel ALTER "%" TYPE bigint USING 1, ALTER "a""b""c" TYPE bigint', ARRAY['parcel'::regclass]),
		'$.*.column_names')::text`
	require.JSONEq(t, `["id", "#", "default"]`, pgtest.QueryValue[string](t, m.sourceServer.DSN(), summarySQL))

	require.True(t, pgtest.QueryValue[bool](t, m.targetServer.DSN(),
		`SELECT lagproof.list_names(' COLUMN "#"') && lagproof.list_names('CREATE UNIQUE INDEX i ON parcel ("#")')`))
}
