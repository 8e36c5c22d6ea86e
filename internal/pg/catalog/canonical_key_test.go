package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

func TestHasCanonicalKey(t *testing.T) {
	t.Parallel()
	dsn, connection := createDatabase(t, pgtest.Start(t), `CREATE EXTENSION citext; CREATE TYPE state AS ENUM ();
		CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE DOMAIN amount AS numeric; CREATE DOMAIN cents AS numeric(9, 2); CREATE DOMAIN label AS text COLLATE caseless;
		CREATE DOMAIN nested_amount AS amount; CREATE DOMAIN nested_cents AS cents;
		CREATE FUNCTION compare_absolute(int, int) RETURNS int IMMUTABLE RETURN btint4cmp(abs($1), abs($2));
		CREATE FUNCTION is_absolute_equal(int, int) RETURNS boolean IMMUTABLE RETURN abs($1) = abs($2);
		CREATE OPERATOR = (LEFTARG = int, RIGHTARG = int, FUNCTION = is_absolute_equal);
		CREATE OPERATOR CLASS absolute_ops FOR TYPE int USING btree AS OPERATOR 3 public.=, FUNCTION 1 compare_absolute(int, int)`)
	hasCanonicalKey := func(definition string) bool {
		pgtest.Exec(t, dsn, "DROP TABLE IF EXISTS item; CREATE TABLE item "+definition)
		tables, err := catalog.LoadTables(t.Context(), connection, nil)
		require.NoError(t, err)
		return tables[0].HasCanonicalKey
	}
	for expected, keyTypes := range map[bool][]string{
		true: {
			"bigint", "uuid", "text", "varchar(9)", "char(2)", "numeric(10)", "timestamptz", "cents",
			"nested_cents", "state",
		},
		false: {
			"numeric", "amount", "nested_amount", "bpchar", "float8", "interval", "jsonb", "numeric[]",
			"citext", "text COLLATE caseless", "label",
		},
	} {
		for _, keyType := range keyTypes {
			require.Equal(
				t, expected,
				hasCanonicalKey(fmt.Sprintf("(a int, b %s, c numeric, PRIMARY KEY (a, b) INCLUDE (c))", keyType)),
				keyType,
			)
		}
	}
	require.True(t, hasCanonicalKey("(a numeric)"))
	require.False(t, hasCanonicalKey(`(a int NOT NULL); CREATE UNIQUE INDEX item_key ON item (a absolute_ops);
		ALTER TABLE item REPLICA IDENTITY USING INDEX item_key`))
}
