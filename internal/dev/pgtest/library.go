package pgtest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExecThenBreakLibrary creates the immutable C function soundex(text), runs sql, and then replaces the function's library
// by a file that no new connection can load.
func (s *Server) ExecThenBreakLibrary(t testing.TB, sql string) {
	t.Helper()
	library, err := os.ReadFile(QueryValue[string](t, s.DSN(),
		"SELECT setting || '/fuzzystrmatch.so' FROM pg_config WHERE name = 'PKGLIBDIR'"))
	require.NoError(t, err)
	path := filepath.Join(s.Config().DataDirectory, "soundex.so")
	require.NoError(t, os.WriteFile(path, library, 0o644))
	Exec(t, s.DSN(), "CREATE FUNCTION soundex(text) RETURNS text IMMUTABLE STRICT LANGUAGE C AS './soundex.so'; "+sql)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, []byte("another version"), 0o644))
}
