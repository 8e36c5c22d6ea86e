package catalog_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestFingerprintCacheEqualsAFullRead(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pool, err := postgres.NewPool(postgres.Database{DSN: dsn}, "test", 1)
	require.NoError(t, err)
	defer pool.Close()
	cache := catalog.FingerprintCache{Pool: pool}
	var previous []catalog.Fingerprint
	for _, statement := range []string{
		`CREATE SCHEMA other; CREATE TYPE other.color AS ENUM ('red'); CREATE TABLE pair (x integer);
		CREATE TABLE other.parent (id integer NOT NULL) PARTITION BY LIST (id); CREATE TABLE child (id integer NOT NULL);
		CREATE FUNCTION twice(integer) RETURNS integer IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
		CREATE TABLE derived (x integer, y integer GENERATED ALWAYS AS (twice(x)) STORED);
		CREATE TABLE item (id integer NOT NULL, colors other.color[], pair pair); CREATE PUBLICATION lagproof`,
		"ALTER PUBLICATION lagproof ADD TABLE item",
		"ALTER PUBLICATION lagproof SET (publish = 'insert')",
		"ALTER PUBLICATION lagproof DROP TABLE item",
		"ALTER TABLE item ADD PRIMARY KEY (id)",
		"ALTER TABLE item DROP CONSTRAINT item_pkey",
		"ALTER TABLE item ADD amount integer DEFAULT 1",
		"UPDATE pg_attribute SET atthasmissing = false WHERE attname = 'amount'",
		"ALTER TYPE other.color RENAME VALUE 'red' TO 'blue'",
		"ALTER TYPE other.color RENAME TO hue",
		"ALTER TABLE pair ADD y integer",
		"ALTER TABLE other.parent ATTACH PARTITION child DEFAULT",
		"ALTER TABLE other.parent RENAME TO root",
		"ALTER SCHEMA other RENAME TO another",
		"ALTER TABLE another.root DETACH PARTITION child",
		"CREATE OR REPLACE FUNCTION twice(integer) RETURNS integer IMMUTABLE LANGUAGE sql AS 'SELECT 3 * $1'",
		`CREATE TRIGGER lagproof_fence BEFORE UPDATE ON item EXECUTE FUNCTION suppress_redundant_updates_trigger();
		ALTER TABLE item ENABLE ALWAYS TRIGGER lagproof_fence`,
		"ALTER TABLE item DISABLE TRIGGER lagproof_fence",
		"TRUNCATE item",
		"CREATE TABLE registry (relation regclass)",
		"CREATE VIEW constant AS SELECT 1",
		"DROP TABLE item",
	} {
		pgtest.Exec(t, dsn, statement)
		require.NoError(t, cache.Read(t.Context(), func(transaction pgx.Tx, cached []catalog.Fingerprint) error {
			expected, err := catalog.LoadFingerprints(t.Context(), transaction, nil)
			require.NoError(t, err)
			require.Equal(t, expected, cached, statement)
			require.NotEqual(t, previous, cached, statement)
			previous = cached
			return nil
		}))
	}
}
