package catalog_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func createDatabase(t *testing.T, server *pgtest.Server, schemaSQL string) (string, *pgx.Conn) {
	t.Helper()
	dsn := server.CreateDatabase(t)
	pgtest.Exec(t, dsn, schemaSQL)
	connection, err := postgres.Connect(t.Context(), postgres.Database{DSN: dsn}, "test")
	require.NoError(t, err)
	t.Cleanup(func() { postgres.Close(connection) })
	return dsn, connection
}

func TestLoadTablesChoosesKeys(t *testing.T) {
	t.Parallel()
	_, connection := createDatabase(t, pgtest.Start(t), `
		CREATE EXTENSION citext;
		CREATE TABLE composite (a int GENERATED ALWAYS AS IDENTITY, b citext, c varchar(9) UNIQUE, PRIMARY KEY (b, a) INCLUDE (c));
		CREATE UNIQUE INDEX composite_lower ON composite (lower(c));
		INSERT INTO composite (b) VALUES ('x');
		CREATE TABLE deferred (a int PRIMARY KEY DEFERRABLE);
		CREATE TABLE full_with_key (a int PRIMARY KEY, b int);
		ALTER TABLE full_with_key REPLICA IDENTITY FULL;
		CREATE TABLE generated_key (a int, b int GENERATED ALWAYS AS (a + 1) STORED PRIMARY KEY);
		CREATE TABLE index_identity (a int PRIMARY KEY, b int NOT NULL UNIQUE);
		ALTER TABLE index_identity REPLICA IDENTITY USING INDEX index_identity_b_key;
		CREATE TABLE parent (a int PRIMARY KEY) PARTITION BY HASH (a);
		CREATE TABLE leaf PARTITION OF parent FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE no_columns ();
		CREATE TABLE "Skipped" (a int);
		CREATE UNLOGGED TABLE unlogged (a int)`)

	tables, err := catalog.LoadTables(t.Context(), connection, []string{`public."Skipped"`})
	require.NoError(t, err)
	keys := map[string][]string{}
	for _, table := range tables {
		keys[table.Name.Table] = table.KeyColumns
	}
	require.Equal(t, map[string][]string{
		"composite": {"b", "a"}, "deferred": {}, "full_with_key": {"a"}, "generated_key": {},
		"index_identity": {"b"}, "leaf": {"a"}, "no_columns": {},
	}, keys)

	composite := tables[0]
	require.Equal(
		t,
		catalog.Column{
			Name: "a", SQLType: "integer", TypeOID: 23, IsNotNull: true, IsIdentityAlways: true,
			OperatorSchema: "pg_catalog",
		},
		composite.Columns[0],
	)
	require.Equal(t, "public", composite.Columns[1].OperatorSchema)
	require.Equal(
		t, catalog.Column{Name: "c", SQLType: "character varying(9)", TypeOID: 1043, IsVariableLength: true},
		composite.Columns[2],
	)
	require.Equal(t, []catalog.UniqueIndex{
		{Name: "composite_c_key", Columns: []string{"c"}, IsSimple: true},
		{Name: "composite_lower", Columns: []string{}},
	}, composite.UniqueIndexes)
	require.NoError(t, catalog.MeasureSizes(t.Context(), connection, tables))
	require.EqualValues(t, 1, composite.PageCount)
}

func TestKeyWithoutOverlapsIsNotUsable(t *testing.T) {
	t.Parallel()
	_, connection := createDatabase(t, pgtest.Start(t, pgtest.WithVersion(18)),
		"CREATE TABLE tariff (zone int4range, period daterange, PRIMARY KEY (zone, period WITHOUT OVERLAPS))")
	tables, err := catalog.LoadTables(t.Context(), connection, nil)
	require.NoError(t, err)
	require.Empty(t, tables[0].KeyColumns)
}

func TestFingerprintDetectsChangesWithoutRowEvents(t *testing.T) {
	t.Parallel()
	dsn, connection := createDatabase(t, pgtest.Start(t), `
		CREATE TYPE colour AS ENUM ('red');
		CREATE TYPE paint AS (colours colour[]);
		CREATE TABLE parent (id int PRIMARY KEY, coat paint) PARTITION BY LIST (id);
		CREATE TABLE wall (id int PRIMARY KEY, coat paint)`)
	loadFingerprint := func() catalog.Fingerprint {
		fingerprints, err := catalog.LoadFingerprints(t.Context(), connection, nil)
		require.NoError(t, err)
		require.Len(t, fingerprints, 1)
		return fingerprints[0]
	}

	previous := loadFingerprint()
	pgtest.Exec(t, dsn, "INSERT INTO wall VALUES (1); CREATE INDEX ON wall (id); ANALYZE wall")
	require.Equal(t, previous, loadFingerprint())
	for _, statement := range []string{
		"ALTER TYPE colour RENAME VALUE 'red' TO 'blue'",
		"ALTER TYPE paint ADD ATTRIBUTE gloss int",
		"ALTER TABLE wall ALTER id TYPE int USING id + 1",
		"ALTER TABLE parent ATTACH PARTITION wall FOR VALUES IN (2)",
		"ALTER TABLE parent ADD height int DEFAULT 3",
		"ALTER TABLE parent DROP height, ADD height int DEFAULT 4",
		"ALTER TYPE paint DROP ATTRIBUTE gloss, ADD ATTRIBUTE gloss int",
		"CREATE PUBLICATION lagproof FOR TABLE wall",
		"ALTER PUBLICATION lagproof SET (publish = 'insert')",
	} {
		pgtest.Exec(t, dsn, statement)
		current := loadFingerprint()
		require.NotEqual(t, previous, current, statement)
		previous = current
	}
}

func TestSequenceStatesAreTransferred(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	const schemaSQL = `
		CREATE SEQUENCE "Used"; CREATE SEQUENCE repositioned;
		DO $$ BEGIN FOR n IN 1..250 LOOP EXECUTE 'CREATE SEQUENCE filler' || n; END LOOP; END $$`
	_, source := createDatabase(t, server, schemaSQL+`; SELECT nextval('"Used"'), setval('repositioned', 40, false)`)
	targetDSN, target := createDatabase(t, server, schemaSQL)

	sequences, err := catalog.LoadSequences(t.Context(), source)
	require.NoError(t, err)
	require.Len(t, sequences, 252)
	require.NoError(t, catalog.SetSequences(t.Context(), target, sequences))
	require.Equal(t, []int64{2, 40, 1},
		pgtest.QueryValue[[]int64](t, targetDSN,
			`SELECT ARRAY[nextval('"Used"'), nextval('repositioned'), nextval('filler7')]`))
}

func TestMaterializedViewsAreInDependencyOrder(t *testing.T) {
	t.Parallel()
	_, connection := createDatabase(t, pgtest.Start(t), `
		CREATE MATERIALIZED VIEW c AS SELECT 1 AS n;
		CREATE VIEW b AS TABLE c;
		CREATE MATERIALIZED VIEW a AS TABLE b;
		CREATE MATERIALIZED VIEW unpopulated AS TABLE a WITH NO DATA`)
	names, err := catalog.LoadPopulatedMaterializedViews(t.Context(), connection)
	require.NoError(t, err)
	require.Equal(t, []change.TableName{{Schema: "public", Table: "c"}, {Schema: "public", Table: "a"}}, names)
}
