package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestPreparedFetchMovesWithoutItsCursor(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithVersion(18))
	f := startGateway(t, server, server.DSN(), server.CreateDatabase(t))
	client := f.connectClient()
	for _, site := range []string{targetSite, sourceSite, targetSite} {
		executeSQL(t, client, "BEGIN; DECLARE items CURSOR FOR SELECT 7")
		require.Equal(t, 7, queryValue[int](t, client, "/* cached */ FETCH 1 FROM items"))
		executeSQL(t, client, "COMMIT")
		f.cutOver(site)
	}
}

func TestDefaultOfALibraryThatOneSiteLoadsEndsNoSession(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		pgtest.Exec(t, f.server.DSN(), `CREATE ROLE terminal LOGIN PASSWORD 't';
			ALTER ROLE terminal SET auto_explain.log_min_duration = '5s';
			ALTER DATABASE postgres SET session_preload_libraries = auto_explain`)
		first := pgtest.Connect(t, f.getRoleDSN("terminal", "t", ""))
		f.cutOver(targetSite)
		executeSQL(t, first, "SELECT 1")
		second := pgtest.Connect(t, f.getRoleDSN("terminal", "t", ""))
		f.cutOver(sourceSite)
		executeSQL(t, second, "SELECT 1")
	})
}
