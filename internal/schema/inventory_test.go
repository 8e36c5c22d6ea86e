package schema_test

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

//go:embed testdata/expressions.sql
var expressionsSQL string

// differingStatements maps each object of testdata/expressions.sql to a statement that changes its meaning.
var differingStatements = map[string]string{
	"column public.invoice.status": "ALTER TABLE invoice ALTER status SET DEFAULT 'paid'",
	"column public.invoice.amount": "ALTER TABLE invoice ALTER amount SET NOT NULL",
	"constraint bounded on public.invoice": "ALTER TABLE invoice DROP CONSTRAINT bounded, " +
		"ADD CONSTRAINT bounded CHECK (amount BETWEEN 0 AND 100 OR amount <> 7)",
	"constraint parent on public.invoice": "ALTER TABLE invoice DROP CONSTRAINT parent, " +
		"ADD CONSTRAINT parent FOREIGN KEY (parent_id) REFERENCES invoice ON DELETE CASCADE",
	"constraint currency_check on domain": "ALTER DOMAIN currency DROP CONSTRAINT currency_check; " +
		"ALTER DOMAIN currency ADD CHECK (VALUE IN ('EUR', 'GBP'))",
	"index public.unpaid": "DROP INDEX unpaid; CREATE INDEX unpaid ON invoice (upper(json) DESC) " +
		"INCLUDE (id) WHERE status IN ('open', 'late')",
	"policy own_rows on public.invoice": "ALTER POLICY own_rows ON invoice USING (true)",
	"relation public.summary": "CREATE OR REPLACE VIEW summary AS SELECT status, 'sum' AS kind, " +
		"sum(amount) FROM invoice GROUP BY status UNION SELECT NULL, 'none', 0",
	"relation public.receipt_number": "ALTER SEQUENCE receipt_number INCREMENT 2",
	"rule keep_paid on public.invoice": "CREATE OR REPLACE RULE keep_paid AS ON DELETE TO invoice DO " +
		"INSTEAD NOTHING",
	"trigger unchanged on public.invoice": "CREATE OR REPLACE TRIGGER unchanged BEFORE UPDATE ON invoice FOR EACH " +
		"ROW WHEN (true) EXECUTE FUNCTION suppress_redundant_updates_trigger()",
	"type public.channel":  "ALTER TYPE channel ADD VALUE 'phone'",
	"type public.currency": "ALTER DOMAIN currency SET DEFAULT 'USD'",
	"function public.count_open(integer)": "CREATE OR REPLACE FUNCTION count_open(minimum int DEFAULT 1) RETURNS " +
		"bigint BEGIN ATOMIC SELECT count(*) FROM invoice; END",
	"function public.get_rate(numeric)": "CREATE OR REPLACE FUNCTION get_rate(rate numeric DEFAULT 0.3) RETURNS " +
		"numeric LANGUAGE sql AS 'SELECT rate'",
}

func TestDifferingExpressionsBlockCutoverAndEqualOnesDoNot(t *testing.T) {
	t.Parallel()
	for _, targetVersion := range []int{15, 18} {
		t.Run(fmt.Sprint("15 to ", targetVersion), func(t *testing.T) {
			t.Parallel()
			m := newMigrationBetween(t, expressionsSQL, pgtest.Start(t, pgtest.WithVersion(15)),
				pgtest.Start(t, pgtest.WithVersion(targetVersion)))
			m.transferSchema(t)
			require.Empty(t, callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers())

			for _, statement := range differingStatements {
				pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.bypass_fence = on; "+statement)
			}
			dumpBefore := dumpSchema(t, m.targetServer)
			blockers := callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()
			for object := range differingStatements {
				assert.Contains(t, strings.Join(blockers, "\n"), object)
			}
			require.Len(t, blockers, len(differingStatements))
			require.Equal(t, dumpBefore, dumpSchema(t, m.targetServer), "the comparison changes nothing")
		})
	}
}

func TestExtensionKeepsItsVersionOnANewerServer(t *testing.T) {
	t.Parallel()
	// Version 1.2 has replaced this function.
	m := newMigrationBetween(t,
		"CREATE EXTENSION postgres_fdw; REVOKE EXECUTE ON FUNCTION postgres_fdw_get_connections FROM PUBLIC",
		pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18)))
	m.transferSchema(t)
	require.Equal(
		t, "1.1",
		pgtest.QueryValue[string](t, m.targetServer.DSN(),
			"SELECT extversion FROM pg_extension WHERE extname = 'postgres_fdw'"),
	)
}

func TestViewThatWasComputedFromIncompleteRowsBlocksCutover(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE share (weight int); CREATE MATERIALIZED VIEW ratio AS SELECT 1 / weight FROM share;
		CREATE MATERIALIZED VIEW emptied AS TABLE share`)
	m.restoreSchema(t)
	m.replicateDDL(t, "REFRESH MATERIALIZED VIEW ratio; REFRESH MATERIALIZED VIEW emptied WITH NO DATA")
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; INSERT INTO share VALUES (0)")
	require.NoError(t, postdata.Finish(t.Context(), m.target))
	blockers := callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()
	require.Len(t, blockers, 1)
	require.Contains(t, blockers[0], "materialized view public.ratio has not been refreshed")
}
