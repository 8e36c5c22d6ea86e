package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

const unreplicatedDataSQL = `
	CREATE TABLE photo (id int PRIMARY KEY, image oid);
	INSERT INTO photo VALUES (1, lo_from_bytea(0, 'pixels'));
	CREATE UNLOGGED TABLE thumbnail (photo_id int REFERENCES photo);
	INSERT INTO thumbnail VALUES (1);`

func TestStartRefusesUnreplicatedDataBeforeAnyChange(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{InitSQL: unreplicatedDataSQL + `
		CREATE RULE ignore AS ON DELETE TO thumbnail DO NOTHING; ALTER TABLE thumbnail ENABLE ALWAYS RULE ignore`})
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "SELECT lo_create(7)")
	report := cluster.Run("check").RequireExit(t, harness.ExitRefused).Stdout
	refusal := cluster.Run("start").RequireExit(t, harness.ExitRefused).Stderr
	for _, name := range []string{"public.thumbnail has rule ignore", "large object 7"} {
		require.Contains(t, report, name)
		require.Contains(t, refusal, name)
	}
	require.Contains(t, cluster.Run("check", "--plan").Stdout, "-- Lock: SHARE ROW EXCLUSIVE on public.photo")
	for _, site := range harness.Sites {
		require.Empty(t, listLagproofObjects(t, cluster.GetDSN(0, site)), site)
	}
}

func TestExcludedObjectsAreListedAndStayEmpty(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL:  unreplicatedDataSQL,
		Settings: []string{"schema.exclude=[public.thumbnail, pg_catalog.pg_largeobject]"},
	})
	gatewayDSN := cluster.GetGatewayDSN(0)
	pgtest.Exec(t, gatewayDSN, `DELETE FROM thumbnail; TRUNCATE photo CASCADE; ALTER TABLE thumbnail ADD width int;
		INSERT INTO photo VALUES (2); INSERT INTO thumbnail VALUES (2); CREATE UNLOGGED TABLE upload AS SELECT 1 AS id`)
	cluster.RequireMatch()
	require.Contains(t, cluster.MustRun("report", "--json").Stdout, "public.thumbnail")
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-a"),
		"SELECT count(width) + count(*) FROM thumbnail"))
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-a"), "SELECT count(*) FROM pg_largeobject_metadata"))

	pgtest.Exec(t, gatewayDSN, "ALTER TABLE upload SET LOGGED")
	cluster.CutOver("cloud-a")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies("public.thumbnail")
}

func TestRewriteWithoutResentRowsIsAMismatchUntilRepaired(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE token (id int PRIMARY KEY, secret text); " +
			"INSERT INTO token SELECT generate_series(1, 200)",
		Settings: []string{"repair.mode=manual"},
	})
	for _, statement := range []string{
		"ALTER TABLE token ALTER secret TYPE text USING random()",
		"ALTER TABLE token ALTER id TYPE uuid USING gen_random_uuid()",
	} {
		pgtest.Exec(t, cluster.GetGatewayDSN(0), "SET lagproof.resend_rewritten_rows = off; "+statement)
		cluster.Verify().RequireExit(t, harness.ExitMismatch)
		cluster.MustRun("repair", "--from", "onprem", "--timeout", harness.Timeout.String())
		cluster.WaitForMatch()
		cluster.RequireIdenticalCopies()
	}

	t.Run("resent rows leave those that the primary lacks in the quarantine", func(t *testing.T) {
		replicaDSN := cluster.GetDSN(0, "cloud-a")
		pgtest.Exec(t, cluster.GetGatewayDSN(0), `CREATE ROLE billing; GRANT CREATE ON SCHEMA public TO billing; SET ROLE billing;
			CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END';
			CREATE TABLE invoice (id int PRIMARY KEY); CREATE TABLE rekeyed (id int PRIMARY KEY); CREATE TABLE event (id int CHECK (is_valid(id)));
			INSERT INTO invoice VALUES (2), (3); INSERT INTO rekeyed TABLE invoice; INSERT INTO event VALUES (2), (2), (3)`)
		cluster.WaitForMatch()
		pgtest.Exec(t, replicaDSN, `SET lagproof.bypass_fence = on; INSERT INTO invoice VALUES (1); UPDATE invoice SET id = 2 WHERE id = 2;
			INSERT INTO rekeyed VALUES (1); INSERT INTO event VALUES (1), (2)`)
		pgtest.Exec(t, cluster.GetGatewayDSN(0), `ALTER TABLE invoice ADD number int GENERATED ALWAYS AS IDENTITY UNIQUE;
			ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey, ADD number serial PRIMARY KEY; ALTER TABLE event ADD number serial;
			INSERT INTO invoice VALUES (4)`)
		harness.WaitUntil(t, "cloud-a has applied the statements", func() bool {
			return pgtest.QueryValue[bool](t, replicaDSN, "SELECT count(*) > 0 FROM invoice WHERE id = 4")
		})
		for table, expected := range map[string]string{"invoice": "1 2 3", "rekeyed": "1 2 3", "event": "1 2 2 2 3"} {
			require.Equal(t, expected, pgtest.QueryValue[string](t, replicaDSN,
				"SELECT string_agg(row_values ->> 'id', ' ' ORDER BY row_values ->> 'id') FROM lagproof.quarantine WHERE table_name = $1", table), table)
		}
		require.Empty(t, cluster.MustRun("quarantine", "export", "--unproven", "--site", "cloud-b").Stdout)
		harness.WaitUntil(t, "the rows block a cutover", func() bool {
			return strings.Contains(cluster.Run("accept").Stdout, "11 rows of public.event, public.invoice, public.rekeyed")
		})
		// The table has a function of its owner, and two of the three saved rows with ID 2.
		requireStdout(t, restoreRows(t, cluster, cluster.MustRun("quarantine", "export", "--site", "cloud-a", "--table", "public.event").Stdout),
			"Restored 2 rows, and skipped 3")
		cluster.WaitForMatch()
		cluster.RequireIdenticalCopies()
	})
}

func TestAmbiguousEncodingsAreMismatches(t *testing.T) {
	t.Parallel()
	// Each table has the columns (id, a, b). The corruption keeps its row count.
	cases := map[string]struct{ columnType, key, rows, corruption string }{
		"moved_boundary":   {"text", "PRIMARY KEY", "(1, 'ab', 'c')", "a = 'a', b = 'bc'"},
		"moved_null":       {"int", "PRIMARY KEY", "(1, 5, NULL)", "a = b, b = a"},
		"null_marker":      {"text", "PRIMARY KEY", `(1, '\N', '')`, "a = NULL"},
		"empty_to_null":    {"bytea", "PRIMARY KEY", "(1, '', '')", "b = NULL"},
		"exchanged_rows":   {"int", "PRIMARY KEY", "(1, 7, 0), (2, -7, 0)", "a = -a"},
		"even_bit_flips":   {"int", "PRIMARY KEY", "(1, 0, 0), (2, 0, 0), (3, 0, 0), (4, 0, 0)", "a = 1"},
		"cancelling_twins": {"int", "", "(1, 1, 1), (1, 1, 1)", "a = 2"},
		"last_float_bit":   {"float8", "PRIMARY KEY", "(1, 1, 0)", "a = a + 2 ^ -52"},
		"numeric_scale":    {"numeric", "PRIMARY KEY", "(1, 1.0, 0)", "a = 1.00"},
	}
	var setup, corruption strings.Builder
	expectedTables := map[string]bool{}
	for name, testCase := range cases {
		fmt.Fprintf(&setup, "CREATE TABLE %s (id int %s, a %s, b %[3]s); INSERT INTO %[1]s VALUES %[4]s;",
			name, testCase.key, testCase.columnType, testCase.rows)
		fmt.Fprintf(&corruption, "UPDATE %s SET %s;", name, testCase.corruption)
		expectedTables["public."+name] = true
	}
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: setup.String(), Settings: []string{"repair.mode=manual"},
	})
	cluster.WriteBypassingFence(0, "cloud-b", corruption.String())
	cluster.Verify().RequireExit(t, harness.ExitMismatch)

	reportedTables := map[string]bool{}
	for _, mismatch := range cluster.ListMismatches() {
		require.Equal(t, "cloud-b", mismatch.Site)
		reportedTables[mismatch.Table] = true
	}
	require.Equal(t, expectedTables, reportedTables)
}
