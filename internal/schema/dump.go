package schema

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

// dump is the primary's schema as of one snapshot.
type dump struct {
	// Script and History are in the client_encoding of the primary's session.
	Script []byte `json:"Script"`
	// Snapshot is the text of pg_current_snapshot().
	Snapshot string `json:"Snapshot"`
	// History holds the captured statements whose effect Script includes.
	History         [][]byte           `json:"History"`
	PopulatedViews  []change.TableName `json:"PopulatedViews"`
	Access          access             `json:"Access"`
	ExtensionTables []extensionTable   `json:"ExtensionTables"`
	Exclusions      []string           `json:"exclusions,omitempty"`
}

var errSchemaChanged = rpc.Errorf(rpc.CodeUnavailable, "the schema changed while pg_dump ran")

// dumper serves dumpEndpoint.
type dumper struct {
	*Service
	// gateMutex serializes the dumps for which DDL waits.
	gateMutex sync.Mutex
	// discardedCount is the number of dumps that DDL has invalidated since the last usable one.
	discardedCount atomic.Int64
}

func (d *dumper) createDump(ctx context.Context, connection *pgx.Conn) (result dump, err error) {
	// A transaction that was open during the installation can have created a table since.
	if err := d.installRemainingTables(ctx, connection); err != nil {
		return result, err
	}
	attemptDump := func(lockSQL string) error {
		transaction, err := connection.BeginTx(ctx, pgx.TxOptions{
			BeginQuery: "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; " + lockSQL,
		})
		if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback(ctx) }()
		result, err = d.dumpCurrentSnapshot(ctx, connection, func() error { return endDumpSnapshot(ctx, transaction) })
		return err
	}
	if d.discardedCount.Load() < maxUngatedDumpCount {
		err = attemptDump("")
	} else {
		d.gateMutex.Lock()
		defer d.gateMutex.Unlock()
		err = runBehindDumpGate(ctx, connection, attemptDump)
	}
	if errors.Is(err, errSchemaChanged) {
		d.discardedCount.Add(1)
	} else {
		d.discardedCount.Store(0)
	}
	return result, err
}

// endDumpSnapshot commits transaction, and returns an error if a definition of its snapshot has changed.
func endDumpSnapshot(ctx context.Context, transaction pgx.Tx) error {
	var alterationCount int
	var touchedRows []string
	if err := transaction.QueryRow(ctx, dumpVersionQuery, true).Scan(&alterationCount, &touchedRows); err != nil {
		return err
	}
	if err := transaction.Commit(ctx); err != nil {
		return err
	}
	var isChanged bool
	err := transaction.Conn().QueryRow(ctx, `
		SELECT alteration_count <> $2 AND EXISTS (SELECT unnest($3::text[]) EXCEPT SELECT unnest(row_versions))
		FROM (`+dumpVersionQuery+`) AS latest (alteration_count, row_versions)`,
		false, alterationCount, touchedRows).Scan(&isChanged)
	if err == nil && isChanged {
		err = errSchemaChanged
	}
	return err
}

// dumpVersionQuery tells whether a dump is usable. pg_dump lists objects as of its snapshot, but the server prints
// their definitions from the latest catalog.
//
//go:embed dump_version.sql
var dumpVersionQuery string

func (s *Service) installRemainingTables(ctx context.Context, connection *pgx.Conn) error {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	return s.installTables(ctx, connection, false)
}

// dumpCurrentSnapshot calls endSnapshot once every definition has been read.
func (s *Service) dumpCurrentSnapshot(
	ctx context.Context, connection *pgx.Conn, endSnapshot func() error,
) (result dump, err error) {
	var snapshotName string
	if err := connection.QueryRow(ctx, "SELECT pg_export_snapshot(), pg_current_snapshot()::text").Scan(
		&snapshotName, &result.Snapshot,
	); err != nil {
		return result, fmt.Errorf("export a snapshot: %w", err)
	}
	if result.History, err = ddl.LoadHistory(ctx, connection); err != nil {
		return result, err
	}
	if result.Exclusions, err = catalog.LoadExclusions(ctx, connection, nil); err != nil {
		return result, err
	}
	if result.PopulatedViews, err = catalog.LoadPopulatedMaterializedViews(ctx, connection); err != nil {
		return result, err
	}
	if result.ExtensionTables, err = listExtensionTables(ctx, connection); err != nil {
		return result, err
	}
	if result.Access, err = loadAccess(ctx, connection); err != nil {
		return result, err
	}
	var identitiesScript, nullableColumnsScript string
	if err := connection.QueryRow(ctx, identitiesScriptQuery).Scan(&identitiesScript); err != nil {
		return result, fmt.Errorf("read lagproof.replica_identity: %w", err)
	}
	if err := connection.QueryRow(ctx, nullableColumnsScriptQuery).Scan(&nullableColumnsScript); err != nil {
		return result, fmt.Errorf("list the inherited columns without NOT NULL: %w", err)
	}
	var publicSchemaScript string
	if err := connection.QueryRow(ctx, publicSchemaScriptQuery).Scan(&publicSchemaScript); err != nil {
		return result, fmt.Errorf("read the owner and the privileges of schema public: %w", err)
	}
	setSearchPaths, err := loadSearchPathEditor(ctx, connection)
	if err != nil {
		return result, err
	}
	script, err := runPgDump(ctx, s.environment.Config.Schema.PgDump, connection, snapshotName, endSnapshot)
	if err != nil {
		return result, err
	}
	result.Script = setSearchPaths(script + publicSchemaScript + nullableColumnsScript + identitiesScript)
	return result, nil
}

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

// runPgDump calls onOutput at the first output, which pg_dump writes after its last query. Unless the script fits into
// the pipe, pg_dump then still holds its locks, so a statement that has waited for them cannot precede that call.
func runPgDump(
	ctx context.Context, program string, connection *pgx.Conn, snapshotName string, onOutput func() error,
) (string, error) {
	command, err := newPgDumpCommand(ctx, program, connection, "--snapshot="+snapshotName)
	if err != nil {
		return "", err
	}
	var standardError bytes.Buffer
	output := &notifyingWriter{onFirstWrite: sync.OnceValue(onOutput)}
	command.Stdout, command.Stderr = output, &standardError
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("run %s (schema.pg_dump): %w: %s", program, err, bytes.TrimSpace(standardError.Bytes()))
	}
	return adaptScript(output.text.String()), output.onFirstWrite()
}

// newPgDumpCommand returns the command that dumps the application's schema from the database of connection.
func newPgDumpCommand(ctx context.Context, program string, connection *pgx.Conn, arguments ...string) (*exec.Cmd, error) {
	connectionConfig, encoding := connection.Config(), connection.PgConn().ParameterStatus("client_encoding")
	dsn, err := buildPgDumpDSN(connectionConfig.ConnString())
	if err != nil {
		return nil, err
	}
	sessionAttributes := "primary"
	if dialect.GetVersion(connection.PgConn()) < 14 {
		sessionAttributes = "read-write"
	}
	command := exec.CommandContext(ctx, program, "--schema-only", "--encoding="+encoding,
		"--quote-all-identifiers", "--no-password",
		"--no-publications", "--no-subscriptions", "--no-tablespaces", "--exclude-schema="+control.SchemaName,
		"--no-blobs", "--dbname="+dsn)
	command.Args = append(command.Args, arguments...)
	command.Env = append(os.Environ(), "PGPASSWORD="+connectionConfig.Password, "PGTARGETSESSIONATTRS="+sessionAttributes,
		"PGAPPNAME="+connectionConfig.RuntimeParams["application_name"],
		"PGOPTIONS=-c standard_conforming_strings=on -c default_transaction_read_only=off -c lc_monetary=C")
	return command, nil
}

// notifyingWriter collects text. onFirstWrite must return its first result again at each later call.
type notifyingWriter struct {
	text         strings.Builder
	onFirstWrite func() error
}

func (w *notifyingWriter) Write(data []byte) (int, error) {
	_ = w.onFirstWrite()
	return w.text.Write(data)
}

var (
	uriPattern         = regexp.MustCompile(`(?s)^(postgres(?:ql)?://)(?:([^:@/]*)(?::[^@/]*)?(@))?([^?]*)\??(.*)$`)
	keywordPairPattern = regexp.MustCompile(`([^\s=]+)\s*=\s*('(?:[^'\\]|\\.)*'|(?:[^\s\\]|\\.)*)`)
)

// buildPgDumpDSN returns dsn without its password, which must not appear in a process's arguments, and without
// the server settings and driver options that pgx accepts as parameters and libpq rejects.
func buildPgDumpDSN(dsn string) (string, error) {
	parsed, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return "", fmt.Errorf("build the connection string of pg_dump: %w", err)
	}
	isRemoved := func(parameter string) bool {
		name, _, _ := strings.Cut(parameter, "=")
		name = strings.TrimSpace(name)
		_, isSetting := parsed.RuntimeParams[name]
		return name == "password" || name == "target_session_attrs" || (isSetting && name != "options")
	}
	if match := uriPattern.FindStringSubmatch(dsn); match != nil {
		return strings.Join(match[1:5], "") + "?" +
			strings.Join(slices.DeleteFunc(strings.Split(match[5], "&"), isRemoved), "&"), nil
	}
	return strings.Join(slices.DeleteFunc(keywordPairPattern.FindAllString(dsn, -1), isRemoved), " "), nil
}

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

// adaptScript removes what a target must not run from pg_dump's output: psql meta-commands, a setting that
// servers before version 17 lack, lagproof's own event triggers, and statements that needlessly require a superuser.
func adaptScript(script string) string {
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
