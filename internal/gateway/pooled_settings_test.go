package gateway_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestResetSettingOfALibraryIsNotRestoredAsEmpty(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites("CREATE EXTENSION pg_trgm")
	clients := []*pgx.Conn{f.connectClient(), f.connectClient()}
	for _, expression := range []string{"1", "similarity('a', 'b')", "1"} {
		for _, client := range clients {
			executeSQL(t, client, "BEGIN; SET LOCAL pg_trgm.similarity_threshold = 0.5; SELECT "+expression+"; COMMIT")
		}
	}
	require.Equal(t, "0.3", queryValue[string](t, clients[0], "SELECT show_limit()::text"))
}

func TestRevokedRoleEndsOnlyItsOwnSessions(t *testing.T) {
	f := startFixture(t, withPoolSize(2))
	pgtest.Exec(t, f.server.DSN(),
		"CREATE ROLE north; CREATE ROLE south; CREATE ROLE terminal LOGIN PASSWORD 't' IN ROLE north, south")
	connectAs := func(role string) *pgx.Conn {
		return pgtest.Connect(t, f.getRoleDSN("terminal", "t", "sslmode=disable&role="+role))
	}
	// The gateway checks the login of an arbitrary session, which should be one of these.
	var revoked *pgx.Conn
	for range 30 {
		revoked = connectAs("north")
	}
	valid := connectAs("south")
	executeSQL(t, valid, "BEGIN")
	pgtest.Exec(t, f.server.DSN(), "REVOKE north FROM terminal")
	waitUntil(t, func() bool { return trySQL(revoked, "SELECT 1") != nil })
	waitUntil(t, func() bool { return f.service.GetStatus().ClientCount <= 1 })
	executeSQL(t, valid, "COMMIT")
}

func TestSettingThatOnlyTheCurrentRoleMayAssignIsRestored(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		pgtest.Exec(t, f.server.DSN(), `CREATE ROLE reporting; GRANT SET ON PARAMETER temp_file_limit TO reporting;
			CREATE ROLE terminal LOGIN NOINHERIT PASSWORD 't' IN ROLE reporting`)
		client := pgtest.Connect(t, f.getRoleDSN("terminal", "t", ""))
		executeSQL(t, client, "SET ROLE reporting; SET temp_file_limit = '1GB'")
		f.cutOver(targetSite)
		require.Equal(t, "1GB", getSetting(t, client, "temp_file_limit"))
	})
}
