package catalog_test

import (
	_ "embed"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

//go:embed testdata/generation_expressions.txt
var generationExpressions string

func TestGenerationExpressionsAreEqualAcrossVersions(t *testing.T) {
	t.Parallel()
	describeExpressions := func(version int) (texts []string) {
		_, connection := createDatabase(t, pgtest.Start(t, pgtest.WithVersion(version)), "")
		for expression := range strings.Lines(generationExpressions) {
			_, err := connection.Exec(t.Context(), `DROP TABLE IF EXISTS public.item;
				CREATE TABLE public.item (s text, x xml, t timestamp, n int, j jsonb, a int[],
					null_count int GENERATED ALWAYS AS (num_nulls(`+expression+`)) STORED)`)
			require.NoError(t, err, expression)
			tables, err := catalog.LoadTables(t.Context(), connection, nil)
			require.NoError(t, err)
			expressions, err := catalog.LoadGenerationExpressions(t.Context(), connection, tables)
			require.NoError(t, err)
			texts = append(texts, catalog.NormalizeGenerationExpressions(expressions[tables[0].OID]))
		}
		return texts
	}
	expected := describeExpressions(15)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(expected))), len(expected))
	require.Equal(t, strings.Join(expected, "\n"), strings.Join(describeExpressions(18), "\n"))
}
