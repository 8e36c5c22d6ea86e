package ddl

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func installSplitter(t testing.TB) *pgx.Conn {
	t.Helper()
	dsn := pgtest.Start(t, pgtest.WithSetting("statement_timeout", "30s")).DSN()
	pgtest.Exec(t, dsn, "CREATE SCHEMA lagproof;"+statementSQL)
	return pgtest.Connect(t, dsn)
}

func listCapturedStatements(
	t *testing.T, connection *pgx.Conn, script string, hasStandardStrings bool,
) (statements []string) {
	t.Helper()
	require.NoError(t, connection.QueryRow(t.Context(), `
		WITH RECURSIVE captured (statement, end_offset) AS (
			SELECT NULL::text, 0
			UNION ALL
			SELECT next.statement, next.end_offset
			FROM captured, lagproof.read_captured_statement($1, captured.end_offset, $2) AS next WHERE next.statement IS NOT NULL)
		SELECT ARRAY(SELECT statement FROM captured WHERE end_offset > 0)`, []byte(script), hasStandardStrings).Scan(&statements))
	return statements
}

func TestOnlyStatementsThatFireEventTriggersAreCaptured(t *testing.T) {
	t.Parallel()
	connection := installSplitter(t)
	require.Equal(t, []string{
		"CREATE USER MAPPING FOR a SERVER b", "grant all on database to a", "COMMENT ON TABLE role IS ''",
	},
		listCapturedStatements(t, connection, `
			CREATE USER mapping; CREATE USER MAPPING FOR a SERVER b; ALTER SYSTEM RESET ALL;; GRANT a TO b;
			GRANT ALL ON DATABASE d TO a; grant all on database to a; COMMENT ON ROLE a IS ''; COMMENT ON TABLE role IS '' -- end`,
			true))
	require.Equal(t, []string{"DROP TABLE b"},
		listCapturedStatements(t, connection, `SELECT 'a\'; DROP TABLE a'; DROP TABLE b`, false))
}

// FuzzStatementBoundaries embeds arbitrary text in each kind of quoting between two statements.
func FuzzStatementBoundaries(f *testing.F) {
	connection := installSplitter(f)
	for _, seed := range []string{
		"", "; DROP TABLE x;", `\'; \\`, `"$$ $a$ (`, "é$ü$ -- /* \n", strings.Repeat("ab;", 400), "BEGIN ATOMIC",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) || strings.ContainsRune(text, 0) || strings.Contains(text, "$tág") {
			t.Skip()
		}
		listCapturedStatements(t, connection, text, true)

		first := "COMMENT ON TABLE " + postgres.QuoteIdentifier(text) + " IS " + postgres.QuoteLiteral(text)
		second := "CREATE FUNCTION a$b$() AS $tág$" + text + "$tág$"
		comment := strings.NewReplacer("\n", "", "\r", "").Replace(text)
		require.Equal(t, []string{first, second},
			listCapturedStatements(t, connection, first+"; --"+comment+"\n"+second, true))
	})
}
