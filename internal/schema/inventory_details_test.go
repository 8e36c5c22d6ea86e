package schema_test

import (
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema"
)

var (
	//go:embed testdata/catalog_columns.txt
	catalogColumnsText string
	//go:embed testdata/details.sql
	detailsSQL string
)

func TestEveryCatalogColumnIsClassified(t *testing.T) {
	t.Parallel()
	isClassified := map[string]bool{}
	for line := range strings.Lines(catalogColumnsText) {
		if !strings.HasPrefix(line, "  ") {
			require.Regexp(t, `^(#|\n|(compared|copied|omitted): \w)`, line)
			continue
		}
		names := strings.Fields(line)
		isClassified[names[0]] = len(names) == 1
		for _, column := range names[1:] {
			require.NotContains(t, isClassified, names[0]+"."+column)
			isClassified[names[0]+"."+column] = true
		}
	}
	for _, version := range []int{15, 16, 17, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			columns := pgtest.QueryValue[[]string](t, pgtest.Start(t, pgtest.WithVersion(version)).DSN(), `
				SELECT array_agg(relname || '.' || attname) FROM pg_class JOIN pg_attribute ON attrelid = oid
				WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND attnum > 0 AND attname <> 'oid'`)
			require.NotEmpty(t, columns)
			require.Empty(t, slices.DeleteFunc(columns, func(column string) bool {
				catalogName, _, _ := strings.Cut(column, ".")
				return isClassified[column] || isClassified[catalogName]
			}))
		})
	}
}

// detailChanges maps the name of a condition, without its kind, to a statement that causes it in testdata/details.sql.
var detailChanges = map[string]string{
	"details_of_function_public.get_net(integer,integer)": "DROP FUNCTION get_net; " +
		"CREATE FUNCTION get_net(tax int, gross int) RETURNS int LANGUAGE sql AS 'SELECT gross - tax'",
	"details_of_function_public.is_paid(integer)": "ALTER FUNCTION is_paid LEAKPROOF",
	"details_of_sequence_public.owned":            "ALTER SEQUENCE owned OWNED BY customer.id",
	"details_of_sequence_public.started":          "ALTER SEQUENCE started START 500",
	"details_of_sequence_public.cached":           "ALTER SEQUENCE cached CACHE 20",
	"details_of_sequence_public.logged":           "ALTER SEQUENCE logged SET UNLOGGED",
	"row_type_of_public.office":                   "ALTER TABLE office NOT OF",
	"details_of_domain_public.reference":          `DROP DOMAIN reference; CREATE DOMAIN reference AS text COLLATE "C"`,
	"details_of_range_type_public.span":           "ALTER TYPE span_multirange RENAME TO spans",
	"base_type_public.token":                      "REVOKE USAGE ON TYPE token FROM PUBLIC",
	"details_of_aggregate_public.total(integer)": "CREATE OR REPLACE AGGREGATE total (int) " +
		"(SFUNC = int4pl, STYPE = int, FINALFUNC = int4abs, FINALFUNC_MODIFY = READ_WRITE)",
	"details_of_operator_family_public.by_value_USING_hash": "ALTER OPERATOR CLASS by_value USING hash OWNER TO billing",
	"details_of_collation_public.plain":                     "ALTER COLLATION plain OWNER TO billing",
	"details_of_foreign_server_payroll":                     "REVOKE USAGE ON FOREIGN SERVER payroll FROM PUBLIC",
	"details_of_foreign_data_wrapper_remote":                "GRANT USAGE ON FOREIGN DATA WRAPPER remote TO billing",
	"details_of_language_plpgsql":                           "REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC",
	"details_of_default_privileges_of_billing_on_r": "ALTER DEFAULT PRIVILEGES FOR ROLE billing " +
		"REVOKE DELETE ON TABLES FROM billing",
	"access_method_archive":                "CREATE ACCESS METHOD archive TYPE TABLE HANDLER heap_tableam_handler",
	"text_search_template_public.verbatim": "CREATE TEXT SEARCH TEMPLATE verbatim (LEXIZE = dsimple_lexize)",
	// SECURITY LABEL needs a provider's library.
	"security_label_of_anon_on_table_column_public.customer.name": "INSERT INTO pg_seclabel " +
		"VALUES ('customer'::regclass, 'pg_class'::regclass, 2, 'anon', 'MASKED WITH VALUE NULL')",
}

func TestDifferingDetailsAreNamedAndEqualOnesAreNot(t *testing.T) {
	t.Parallel()
	m := newMigrationBetween(t, detailsSQL, pgtest.Start(t, pgtest.WithVersion(15)),
		pgtest.Start(t, pgtest.WithVersion(18)))
	m.transferSchema(t)
	require.Empty(t, listConditionNames(t, m.target))

	for _, statement := range detailChanges {
		m.execOnSource(t, "SET lagproof.agent = on; "+statement)
	}
	names := listConditionNames(t, m.target)
	for index, name := range names {
		names[index] = strings.TrimPrefix(name, "schema:")
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(detailChanges)), names)

	m.execOnSource(t, `SET lagproof.agent = on; ALTER TABLE customer ALTER name TYPE text COLLATE "C"`)
	blockers := callEndpoint(t, m.target, schema.CheckCutoverEndpoint).ListBlockers()
	require.Contains(t, strings.Join(blockers, "\n"), "column public.customer.name")
}
