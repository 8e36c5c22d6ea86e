package catalog

import (
	_ "embed"
	"strings"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// ControlSchemaName is the schema of lagproof's own objects.
	ControlSchemaName = "lagproof"
	// PublicationPattern matches every publication that capture reads. The set is fixed at installation.
	PublicationPattern = `^lagproof(_[1-9]|_1[0-5])?$`
	// LoadPublicationName is the one of them that holds the tables of a target while they load. It then omits inserts.
	LoadPublicationName = "lagproof_15"
)

// UserSchemaCondition selects the rows of pg_namespace that belong to the application. The schema of
// pg_repack holds only the work tables of a run.
const UserSchemaCondition = `nspname !~ '^pg_' AND nspname NOT IN ('information_schema', '` + ControlSchemaName + `')
	AND (nspname <> 'repack' OR (SELECT count(*) FROM pg_catalog.pg_extension WHERE extname = 'pg_repack') = 0)`

const canOwnerCallFunctionsSQL = `true = ALL (
	SELECT has_function_privilege(relowner, function_oid, 'EXECUTE') FROM ({{relation_functions}}) AS called)`

var (
	//go:embed sql/common.sql
	commonSQL string
	//go:embed sql/tables.sql
	tablesSQL string
	//go:embed sql/type_definitions.sql
	typeDefinitionsSQL string
	//go:embed sql/fingerprints.sql
	fingerprintsSQL string
	//go:embed sql/can_act_as_owner.sql
	canActAsOwnerSQL string

	tablesQuery = strings.Replace(WithUserTables(tablesSQL), "{{table_filter}}", "true", 1)
	tableQuery  = strings.Replace(WithUserTables(tablesSQL),
		"{{table_filter}}", "nspname = $1 AND relname = $2", 1)
	tablesByOIDQuery  = strings.Replace(WithUserTables(tablesSQL), "{{table_filter}}", "oid = ANY ($1)", 1)
	fingerprintsQuery = WithUserTables(typeDefinitionsSQL + fingerprintsSQL)
)

// WithUserTables prefixes query with the common table expressions usable_key and user_table,
// which sql/common.sql describes.
func WithUserTables(query string) string {
	return ExpandSQL(commonSQL + query)
}

// ExpandSQL replaces the placeholders in the text of a SQL file.
func ExpandSQL(text string) string {
	return strings.NewReplacer(
		"{{user_schema}}", UserSchemaCondition,
		"{{lossless_encodings}}", losslessEncodingPattern,
		"{{text_hash_tables}}", textHashTablesSQL,
		"{{later_keywords}}", laterKeywords,
		"{{unquote_keywords}}", unquoteKeywordsArguments,
		"{{publication_pattern}}", PublicationPattern,
		"{{is_own_setting}}", OwnSettingCondition,
		"{{publish_option}}", publishOptionSQL,
		"{{load_publication}}", LoadPublicationName,
		"{{safe_sqlstate_pattern}}", postgres.SafeSQLStatePattern,
		"{{table_functions}}", formatUserFunctionsQuery("SELECT oid FROM selected_table"),
		"{{relation_functions}}", formatUserFunctionsQuery("SELECT relation"),
	).Replace(strings.NewReplacer(
		"{{can_act_as_owner}}", "("+canActAsOwnerSQL+" AND "+canOwnerCallFunctionsSQL+")",
		"{{can_read_as_owner}}", canActAsOwnerSQL,
	).Replace(text))
}

// publishOptionSQL is the option "publish" of a row of pg_publication.
const publishOptionSQL = `concat_ws(', ', CASE WHEN pubinsert THEN 'insert' END, CASE WHEN pubupdate THEN 'update' END,
	CASE WHEN pubdelete THEN 'delete' END, CASE WHEN pubtruncate THEN 'truncate' END)`

// OwnSettingCondition selects the rows of pg_options_to_table that lagproof.set_read_only has stored.
const OwnSettingCondition = "(option_name = 'default_transaction_read_only' AND option_value IN ('YeS', 'nO'))"
