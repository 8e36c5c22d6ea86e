package dialect

import (
	"context"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
)

// rule replaces one construct on the versions before firstVersion.
type rule struct {
	firstVersion Version
	// marker is a part of every match of pattern. It spares most texts the regular expression.
	marker      string
	pattern     *regexp.Regexp
	replacement string
}

func newRule(firstVersion Version, marker, pattern, replacement string) rule {
	return rule{firstVersion, marker, regexp.MustCompile(pattern), replacement}
}

// newColumnRule gives a missing catalog column the value that describes the older behavior.
func newColumnRule(firstVersion Version, name, value string) rule {
	return newRule(firstVersion, name, `\b`+name+`\b`, value)
}

// newCallRule replaces a call whose arguments match argumentsPattern.
func newCallRule(firstVersion Version, name, argumentsPattern, replacement string) rule {
	return newRule(firstVersion, name, `(?:pg_catalog\.)?\b`+name+`\(`+argumentsPattern+`\)`, replacement)
}

const isSuperuserPrefix = "(SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname OPERATOR(pg_catalog.=) "

var rules = []rule{
	newColumnRule(15, "indnullsnotdistinct", "false"),
	newColumnRule(15, "datlocprovider", `'c'::pg_catalog."char"`),
	newRule(15, "prqual", `prqual IS NULL AND prattrs IS NULL`, "true"),
	newRule(15, "pg_stats_ext", `\binherited IS NOT NULL`, "num_nonnulls(n_distinct, dependencies, most_common_vals) > 0"),
	newRule(15, "pg_parameter_acl", `FROM pg_parameter_acl\b`,
		"FROM (SELECT '' AS parname, NULL::pg_catalog.aclitem[] AS paracl WHERE false) AS pg_parameter_acl"),
	newCallRule(15, "has_parameter_privilege", `session_user, [^,()]+, 'SET'`, isSuperuserPrefix+"session_user)"),
	newCallRule(15, "has_parameter_privilege", `[^,()]+, 'SET'`, isSuperuserPrefix+"current_user)"),
	// Every locale of the C library but C and POSIX has the version of that library.
	newCallRule(15, "pg_database_collation_actual_version", `oid`, `(SELECT pg_collation_actual_version(libc.oid)
		FROM pg_collation AS libc WHERE collprovider = 'c' AND collversion <> '' AND datcollate !~* '^(C|POSIX|C\..*)$$' LIMIT 1)`),
	// Of the flags, only the one that hides a setting from pg_settings can be inferred.
	newCallRule(15, "pg_settings_get_flags", `name`, `CASE
		WHEN pg_catalog.lower(name) OPERATOR(pg_catalog.=) ANY (
			SELECT pg_catalog.lower(shown.name) FROM pg_catalog.pg_show_all_settings() AS shown) THEN '{}'::pg_catalog.text[]
		WHEN pg_catalog.current_setting(name, true) IS NOT NULL THEN '{NO_SHOW_ALL}' END`),

	newColumnRule(14, "attcompression", "'p'"),
	newColumnRule(14, "inhdetachpending", "false"),
	newColumnRule(14, "prosqlbody", "NULL::pg_catalog.pg_node_tree"),
	newColumnRule(14, "rngmultitypid", "NULL::pg_catalog.oid"),
	newColumnRule(14, "typsubscript", "0::pg_catalog.regproc"),
	newCallRule(14, "pg_get_function_sqlbody", `[\w.]+`, "NULL::pg_catalog.text"),
	newRule(14, "anymultirange", `,anymultirange\b`, ""),
	newRule(14, "pg_read_all_data", `'\{pg_read_all_data,pg_write_all_data\}'`, "'{}'"),
	newRule(14, "pg_database_owner", `'pg_database_owner'::regrole`, "0"),
	newRule(14, "SET ", `SET (?:client_connection_check_interval|default_toast_compression) = [\w']+`, ""),
	newRule(14, "'proto_version'", `'proto_version', '2'`, "'proto_version', '1'"),
	newRule(14, "proto_version", `proto_version '2', streaming 'on'`, "proto_version '1'"),
	// Equal values with different texts get different hashes.
	newRule(14, "hash_record_extended", `hash_record_extended\(ROW\(([^()]*)\)`,
		`hashtextextended(ROW($1)::pg_catalog.text COLLATE pg_catalog."C"`),
	// The signal fails, with a warning, once the backend has ended.
	newCallRule(14, "pg_terminate_backend", `([\w.]+), (\d+)`, `CASE WHEN pg_catalog.pg_terminate_backend($1) THEN EXISTS (
		SELECT FROM pg_catalog.generate_series(10, $2, 10)
		WHERE pg_catalog.concat(pg_catalog.pg_terminate_backend($1), pg_catalog.pg_sleep(0.01)) OPERATOR(pg_catalog.=) 'f') END`),
	// The statement is the first argument of format.
	newRule(14, "OR REPLACE TRIGGER", `'CREATE OR REPLACE TRIGGER (\w+) ([A-Z ]+) ON %s`,
		`'DROP TRIGGER IF EXISTS $1 ON %s; CREATE TRIGGER $1 $2 ON %1$$s`),
	// A body in a string is parsed with the caller's search_path, so it must qualify every name. It ends the statement, or the
	// first argument of format.
	newRule(14, "LANGUAGE sql", `(LANGUAGE sql(?: STABLE| IMMUTABLE)?)\s+RETURN (%[^';]+)',`,
		"$1 AS $$sql_body$$ SELECT $2 $$sql_body$$',"),
	newRule(14, "LANGUAGE sql", `(LANGUAGE sql(?: STABLE| IMMUTABLE)?)\s+RETURN ([^;]+);`,
		"$1 AS $$sql_body$$ SELECT $2 $$sql_body$$;"),
}

// Adapt returns sql in the dialect of v. sql must be lagproof's own text: a name or value of the application in it
// could match a rule.
func (v Version) Adapt(sql string) string {
	if v >= Native {
		return sql
	}
	for _, next := range rules {
		if v < next.firstVersion && strings.Contains(sql, next.marker) {
			sql = next.pattern.ReplaceAllString(sql, next.replacement)
		}
	}
	return sql
}

// Adapter is an optional first argument of pgx's Exec, Query and QueryRow. It applies Adapt for the server that
// receives the statement.
var Adapter pgx.QueryRewriter = adapter{}

type adapter struct{}

func (adapter) RewriteQuery(_ context.Context, connection *pgx.Conn, sql string, arguments []any) (string, []any, error) {
	return GetVersion(connection.PgConn()).Adapt(sql), arguments, nil
}
