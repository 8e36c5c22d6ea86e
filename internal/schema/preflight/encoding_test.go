package preflight_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

func TestCharactersThatChangeInUTF8AreRefused(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	for index, testCase := range []struct{ encoding, changedBytes, keptBytes string }{
		{"EUC_JP", "adf0", "a2e2"}, {"EUC_JIS_2004", "a9dcabdc", "abc4"}, {"EUC_TW", "8ea1a1a1", "a1a1"},
	} {
		name := fmt.Sprint("legacy", index)
		pgtest.Exec(t, server.DSN(),
			fmt.Sprintf("CREATE DATABASE %s ENCODING '%s' LOCALE 'C' TEMPLATE template0", name, testCase.encoding))
		pgtest.Exec(t, server.GetDSN(name), fmt.Sprintf(`
			CREATE TABLE changed AS SELECT convert_from('\x%s', '%s') AS name;
			CREATE TABLE kept AS SELECT convert_from('\x%s', '%[2]s') AS name`,
			testCase.changedBytes, testCase.encoding, testCase.keptBytes))
		report := inspectDatabase(t, server.GetDSN(name), options)
		require.Equal(t, []string{"public.changed"}, listObjects(report.Findings, preflight.SeverityError))
	}
}

func TestHashPartitionOnTextNeedsTheEncodingOfTheSource(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	for _, name := range []string{"legacy", "unconverted"} {
		pgtest.Exec(t, server.DSN(), "CREATE DATABASE "+name+" ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
	}
	pgtest.Exec(t, server.GetDSN("legacy"), `
		CREATE TABLE by_number (id int, city text) PARTITION BY HASH (id);
		CREATE TABLE by_number_0 PARTITION OF by_number FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE depot (city varchar) PARTITION BY HASH (city);
		CREATE TABLE depot_0 PARTITION OF depot FOR VALUES WITH (MODULUS 1, REMAINDER 0)`)
	listRefused := func(targetDSN string) []string {
		source := inspectDatabase(t, server.GetDSN("legacy"), options)
		target := inspectDatabase(t, targetDSN, preflight.Options{Durability: options.Durability})
		return listObjects(preflight.Compare(source.Facts, target.Facts), preflight.SeverityError)
	}
	require.Equal(t, []string{"public.depot_0"}, listRefused(server.DSN()))
	require.Empty(t, listRefused(server.GetDSN("unconverted")))
	options.Schema.Exclude = []string{"public.depot_0"}
	require.Empty(t, listRefused(server.DSN()))
}
