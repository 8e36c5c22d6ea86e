package catalog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

func TestDefinitionsAreEqualAcrossVersionsForEveryNewKeyword(t *testing.T) {
	t.Parallel()
	servers := []*pgtest.Server{pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18))}
	const keywordsSQL = "SELECT array_agg(word) FROM pg_get_keywords() WHERE catcode <> 'U'"
	oldKeywords := pgtest.QueryValue[[]string](t, servers[0].DSN(), keywordsSQL)
	var script strings.Builder
	for _, keyword := range pgtest.QueryValue[[]string](t, servers[1].DSN(), keywordsSQL) {
		if !slices.Contains(oldKeywords, keyword) {
			script.WriteString(strings.ReplaceAll(`CREATE SCHEMA "K"; CREATE DOMAIN "K"."K" AS int; CREATE TYPE "K".pair AS (a "K"."K");
				CREATE FUNCTION "K"."K"("K" int) RETURNS int IMMUTABLE RETURN "K";
				CREATE TABLE "K".parent ("K" int, typed "K"."K"[], pair "K".pair, doubled int GENERATED ALWAYS AS ("K"."K"("K")) STORED);
				CREATE TABLE "K".child () INHERITS ("K".parent);`, "K\"", keyword+`"`))
		}
	}
	require.Contains(t, script.String(), "system_user")

	describeTables := func(server *pgtest.Server, literal string) (descriptions []string) {
		_, connection := createDatabase(t, server, script.String()+
			fmt.Sprintf("CREATE TABLE quoted (label text GENERATED ALWAYS AS ('%s') STORED)", literal))
		tables, err := catalog.LoadTables(t.Context(), connection, nil)
		require.NoError(t, err)
		expressions, err := catalog.LoadGenerationExpressions(t.Context(), connection, tables)
		require.NoError(t, err)
		fingerprints, err := catalog.LoadFingerprints(t.Context(), connection, nil)
		require.NoError(t, err)
		for _, fingerprint := range fingerprints {
			descriptions = append(descriptions,
				fingerprint.Name.String()+fingerprint.SchemaDigest+expressions[fingerprint.OID])
		}
		return descriptions
	}
	expected := describeTables(servers[0], "json")
	require.Equal(t, expected, describeTables(servers[1], "json"))
	require.NotEqual(t, expected, describeTables(servers[1], `"json"`))
}
