package schema_test

import (
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

//go:embed testdata/properties.sql
var propertiesSQL string

// propertyChanges maps the name of a condition to a statement that causes it in testdata/properties.sql.
var propertyChanges = map[string]string{
	"schema:extension_citext":                     "ALTER EXTENSION citext UPDATE TO '1.6'",
	"schema:columns_of_public.cents":              "ALTER TYPE cents ADD ATTRIBUTE currency text",
	"schema:validation_of_positive_on_public.fee": "ALTER TABLE fee VALIDATE CONSTRAINT positive",
	"schema:relation_public.payroll":              "DROP VIEW payroll",
	"schema:cast_from_public.cents_to_integer":    "DROP CAST (cents AS int)",
	"schema:operator_public.###(integer,integer)": "DROP OPERATOR ### (int, int); " +
		"CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = int4mi)",
	"schema:aggregate_public.total(integer)": "CREATE OR REPLACE AGGREGATE total (int) (SFUNC = int4pl, " +
		"STYPE = int, INITCOND = '1')",
	"schema:collation_public.german": "DROP COLLATION german; CREATE COLLATION german (provider = " +
		"icu, locale = 'sv')",
	"schema:text_search_configuration_public.invoices": "ALTER TEXT SEARCH CONFIGURATION invoices DROP " +
		"MAPPING FOR email",
	"schema:foreign_server_ledger": "ALTER SERVER ledger OPTIONS (SET dbname 'other')",
	"schema:user_mapping_of_public_on_ledger": "ALTER USER MAPPING FOR PUBLIC SERVER ledger OPTIONS (SET " +
		"password 'second secret')",
	"schema:foreign_table_public.entry": "ALTER FOREIGN TABLE entry ALTER id OPTIONS " +
		"(column_name 'other')",
}

func TestDifferingPropertiesAreNamedAndEqualOnesAreNot(t *testing.T) {
	t.Parallel()
	m := newMigrationBetween(t, propertiesSQL, pgtest.Start(t, pgtest.WithVersion(15)),
		pgtest.Start(t, pgtest.WithVersion(18)))
	// The composite types of an extension belong to the role that created it.
	pgtest.Exec(t, m.targetServer.DSN(),
		"CREATE ROLE installer SUPERUSER; SET ROLE installer; CREATE EXTENSION tablefunc")
	m.transferSchema(t)
	require.Empty(t, listConditionNames(t, m.target))

	for _, statement := range propertyChanges {
		m.execOnSource(t, "SET lagproof.agent = on; "+statement)
	}
	// A replica adopts a pending detach of the primary, so only one of its own remains a difference.
	pgtest.Exec(t, m.targetServer.DSN(),
		"UPDATE pg_inherits SET inhdetachpending = true WHERE inhrelid = 'old_reading'::regclass")
	expectedNames := append(slices.Collect(maps.Keys(propertyChanges)), "schema:detachment_of_public.old_reading")
	require.ElementsMatch(t, expectedNames, listConditionNames(t, m.target))
	require.NotContains(t, fmt.Sprint(m.targetService.GetStatus()), "secret")
}
