package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/catalog"
	"lagproof.dev/lagproof/internal/pgtest"
)

func TestCanEqualKeysDiffer(t *testing.T) {
	t.Parallel()
	connection := pgtest.Connect(t, pgtest.Start(t).DSN())
	_, err := connection.Exec(t.Context(), `CREATE DOMAIN amount AS numeric; CREATE DOMAIN cents AS numeric(9, 2); CREATE TYPE state AS ENUM ();
		CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)`)
	require.NoError(t, err)
	for keyType, expected := range map[string]bool{
		"bigint": false, "varchar(9)": false, "char(2)": false, "numeric(10)": false, "cents": false, "state": false,
		"numeric": true, "amount": true, "bpchar": true, "float8": true, "interval": true, "numeric[]": true, "text COLLATE caseless": true,
	} {
		_, err := connection.Exec(t.Context(), fmt.Sprintf("DROP TABLE IF EXISTS item; CREATE TABLE item (a int, b %s, c numeric, PRIMARY KEY (a, b))", keyType))
		require.NoError(t, err)
		tables, err := catalog.LoadTables(t.Context(), connection, nil)
		require.NoError(t, err)
		canDiffer, err := catalog.CanEqualKeysDiffer(t.Context(), connection, tables[0])
		require.NoError(t, err)
		require.Equal(t, expected, canDiffer, keyType)
	}
}
