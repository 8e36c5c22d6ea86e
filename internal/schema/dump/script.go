package dump

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// loadSearchPathEditor returns an edit that gives each function of script a search_path for the duration of the
// restore. The script has none, and the server parses the bodies of the functions that an index, a generated column
// or a partition key calls.
func loadSearchPathEditor(ctx context.Context, connection *pgx.Conn) (func(script string) []byte, error) {
	rows, _ := connection.Query(ctx, "SELECT * FROM lagproof.list_dump_edits()")
	var replacements, finalStatements []string
	var line, newLine, finalStatement string
	_, err := pgx.ForEachRow(rows, []any{&line, &newLine, &finalStatement}, func() error {
		replacements = append(replacements, "--\n\n"+line+"\n", "--\n\n"+newLine+"\n")
		finalStatements = append(finalStatements, finalStatement)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the functions without a search_path: %w", err)
	}
	return func(script string) []byte {
		return []byte(strings.NewReplacer(replacements...).Replace(script) + strings.Join(finalStatements, "\n"))
	}, nil
}

// identitiesScriptQuery returns the statements that tell a target which replica identities uninstall must restore.
const identitiesScriptQuery = `
	SELECT coalesce(string_agg(format('INSERT INTO lagproof.replica_identity VALUES (%L::regclass, %L, %L);',
		oid::regclass, original_clause, installed_identity), ''), '')
	FROM lagproof.replica_identity JOIN pg_class ON oid = table_oid`

// publicSchemaScriptQuery returns the statements that a pg_dump before version 15 omits, because it assumes that schema
// public has the owner and the privileges of its own version on the target.
const publicSchemaScriptQuery = `
	SELECT coalesce(string_agg(format('DO %L;', format('BEGIN %s; EXCEPTION WHEN insufficient_privilege OR undefined_object THEN NULL; END', statement)), ''), '')
	FROM pg_namespace, unnest(ARRAY[
		CASE WHEN has_schema_privilege('public', oid, 'CREATE') THEN 'GRANT CREATE ON SCHEMA public TO PUBLIC' END,
		'ALTER SCHEMA public OWNER TO ' || nspowner::regrole]) AS statement
	WHERE nspname = 'public' AND statement IS NOT NULL AND current_setting('server_version_num')::integer < 150000`

// nullableColumnsScriptQuery returns the statements that pg_dump omits for a child that has dropped an inherited
// NOT NULL, which PostgreSQL allows before version 18.
const nullableColumnsScriptQuery = `
	WITH RECURSIVE required_column (table_oid, column_name, is_nullable) AS (
		SELECT attrelid, attname, false FROM pg_attribute
		WHERE attnotnull AND attnum > 0 AND attrelid IN (SELECT inhparent FROM pg_inherits)
		UNION
		SELECT attrelid, attname, NOT attnotnull FROM required_column JOIN pg_inherits ON inhparent = table_oid
		JOIN pg_attribute ON attrelid = inhrelid AND attname = column_name)
	SELECT coalesce(string_agg(format('ALTER TABLE ONLY %s ALTER %I DROP NOT NULL;', oid::regclass, column_name), ''), '')
	FROM required_column JOIN pg_class ON oid = table_oid
	WHERE is_nullable AND relpersistence <> 't' AND NOT relispartition AND current_setting('server_version_num')::integer < 180000`

var (
	restrictPattern     = regexp.MustCompile(`(?m)^\\restrict (\w+)$`)
	eventTriggerPattern = regexp.MustCompile(`(?m)^(CREATE|ALTER) EVENT TRIGGER "[!~]?lagproof_\w+" [^;]*;$`)
	// Only its owner may comment on an extension, and a superuser can have created it on the target beforehand.
	extensionCommentPattern = regexp.MustCompile(`(?m)^--\n\nCOMMENT ON EXTENSION ("[^"]*")+ IS ('[^']*')+;$`)
	// A provider's role can own schema public on the target. The comparison before a cutover names a different owner.
	publicSchemaPattern = regexp.MustCompile(`(?m)^(--\n\n|-- \*not\* creating schema, .*\n+)` +
		`(COMMENT ON SCHEMA "public" IS (?:'[^']*')+;|ALTER SCHEMA "public" OWNER TO (?:"[^"]*")+;)$`)
	// Only a superuser may set the session's user. The current role determines the grantor just as well.
	delegatedGrantPattern = regexp.MustCompile(
		`(?m)^SET SESSION AUTHORIZATION (".*";\n(?:GRANT .*\n)+)RESET SESSION AUTHORIZATION;$`,
	)
	// Some minor releases give each column the internal option pg_attver. A pg_dump that does not know it prints it.
	columnVersionPattern = regexp.MustCompile(
		`(?m)^ALTER .* ALTER COLUMN .* SET \(pg_attver=\d+\);$|^(ALTER .* ALTER COLUMN .* SET \(.*?)(?:pg_attver=\d+, |, pg_attver=\d+)`)
)

// AdaptScript removes what a target must not run from pg_dump's output: psql meta-commands, a setting that
// servers before version 17 lack, lagproof's own event triggers, and statements that needlessly require a superuser.
func AdaptScript(script string) string {
	if match := restrictPattern.FindStringSubmatch(script); match != nil {
		script = strings.NewReplacer(match[0], "", `\unrestrict `+match[1], "").Replace(script)
	}
	header, body, _ := strings.Cut(script, "\nSET client_encoding")
	header = strings.Replace(header, "SET transaction_timeout = 0;", "", 1)
	body = extensionCommentPattern.ReplaceAllString(body, "")
	body = publicSchemaPattern.ReplaceAllStringFunc(body, func(entry string) string {
		match := publicSchemaPattern.FindStringSubmatch(entry)
		block := "BEGIN " + match[2] + " EXCEPTION WHEN insufficient_privilege THEN NULL; END"
		return match[1] + "DO " + postgres.QuoteLiteral(block) + ";"
	})
	body = columnVersionPattern.ReplaceAllString(body, "$1")
	body = delegatedGrantPattern.ReplaceAllString(body, "SET ROLE ${1}RESET ROLE;")
	return header + "\nSET client_encoding" + eventTriggerPattern.ReplaceAllString(body, "")
}
