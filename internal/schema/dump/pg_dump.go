package dump

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/schema/control"
)

// runPgDump calls onOutput at the first output, which pg_dump writes after its last query. Unless the script fits into
// the pipe, pg_dump then still holds its locks, so a statement that has waited for them cannot precede that call.
func runPgDump(
	ctx context.Context, program string, connection *pgx.Conn, snapshotName string, onOutput func() error,
) (string, error) {
	command, err := NewPgDumpCommand(ctx, program, connection, "--snapshot="+snapshotName)
	if err != nil {
		return "", err
	}
	var standardError bytes.Buffer
	output := &notifyingWriter{onFirstWrite: sync.OnceValue(onOutput)}
	command.Stdout, command.Stderr = output, &standardError
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("run %s (schema.pg_dump): %w: %s", program, err, bytes.TrimSpace(standardError.Bytes()))
	}
	return AdaptScript(output.text.String()), output.onFirstWrite()
}

// NewPgDumpCommand returns the command that dumps the application's schema from the database of connection.
func NewPgDumpCommand(ctx context.Context, program string, connection *pgx.Conn, arguments ...string) (*exec.Cmd, error) {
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
