package dump

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPgDumpDSNOmitsThePasswordAndWhatLibpqRejects(t *testing.T) {
	t.Parallel()
	for dsn, expected := range map[string]string{
		"postgres://app:s%40cret@a:1,b:2/db?sslmode=require":          "postgres://app@a:1,b:2/db?sslmode=require",
		"postgresql://a:1/db?password=secret&options=-c%20x.y%3D1":    "postgresql://a:1/db?options=-c%20x.y%3D1",
		"postgres://app:se?c#ret@[::1]:1/db":                          "postgres://app@[::1]:1/db?",
		"postgres://app@/db?host=/run/a+b&search_path=app":            "postgres://app@/db?host=/run/a+b",
		"postgres://a/db?pool_max_conns=4&TimeZone=UTC&port=1":        "postgres://a/db?port=1",
		`host=a password='se\'c ret' user=app`:                        "host=a user=app",
		"password = secret host=a":                                    "host=a",
		`dbname='my password=db' statement_timeout=5s user = my\ app`: `dbname='my password=db' user = my\ app`,
	} {
		actual, err := buildPgDumpDSN(dsn)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestAdaptedScriptOmitsOnlyTheInternalColumnOption(t *testing.T) {
	t.Parallel()
	const header, prefix = "\nSET client_encoding\n", `ALTER TABLE ONLY "public"."item" ALTER COLUMN "id" SET `
	require.Equal(t, header, AdaptScript(header+prefix+"(pg_attver=7);"))
	for _, options := range []string{
		"(n_distinct=5);", "(pg_attver=7, n_distinct=5);", "(n_distinct=5, pg_attver=7);",
	} {
		require.Equal(t, header+prefix+"(n_distinct=5);", AdaptScript(header+prefix+options))
	}
}
