package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/topology"
)

func prepareStatement(t *testing.T, client *pgx.Conn, name, sql string) {
	t.Helper()
	_, err := client.PgConn().Prepare(t.Context(), name, sql, nil)
	require.NoError(t, err)
}

// executePrepared returns the statement's only value, or the SQLSTATE of its error.
func executePrepared(t *testing.T, client *pgx.Conn, name string) string {
	result := client.PgConn().ExecPrepared(t.Context(), name, nil, nil, nil).Read()
	if result.Err != nil {
		return postgres.GetSQLState(result.Err)
	}
	return string(result.Rows[0][0])
}

func TestCutoverAffectsADateLiteralLikeAnInvalidationOnADirectConnection(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		for _, phase := range []topology.CutoverPhase{topology.CutoverAborted, topology.CutoverCommitted} {
			clients := []*pgx.Conn{pgtest.Connect(t, f.getCopyDSN(sourceSite)), f.connectClient()}
			for _, client := range clients {
				executeSQL(t, client, "SET DateStyle = 'ISO, DMY'")
				prepareStatement(t, client, "first", "SELECT date '01/02/2020'")
				prepareStatement(t, client, "second", "SELECT date '01/02/2020'")
				executeSQL(t, client, "SET DateStyle = 'ISO, MDY'")
			}
			// This invalidates every prepared statement of the database.
			pgtest.Exec(t, f.getCopyDSN(sourceSite), "CREATE SCHEMA unrelated; DROP SCHEMA unrelated")
			require.NoError(t, f.beginAttempt(targetSite, testTimeout))
			f.decideAttempt(phase)
			for _, client := range clients {
				require.Equal(t, "2020-01-02", executePrepared(t, client, "first"), phase)
				executeSQL(t, client, "SET DateStyle = 'ISO, DMY'")
				require.Equal(t, "2020-02-01", executePrepared(t, client, "second"), phase)
			}
		}
	})
}

func TestStringLiteralOfAMovedStatementNeverChanges(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		changed, unchanged := pgtest.Connect(t, f.getDSN("client_encoding=UTF8")), f.connectClient()
		for _, client := range []*pgx.Conn{changed, unchanged} {
			executeSQL(t, client, "SET standard_conforming_strings = off")
			prepareStatement(t, client, "escaped", `SELECT length('a\nb')`)
			prepareStatement(t, client, "encoded", "SELECT length('ü')")
			prepareStatement(t, client, "plain", "SELECT length('ab')")
		}
		executeSQL(t, changed, "SET standard_conforming_strings = on; SET client_encoding = LATIN1")
		f.cutOver(targetSite)
		require.Equal(t, "3", executePrepared(t, unchanged, "escaped"))
		require.Equal(t, "1", executePrepared(t, unchanged, "encoded"))
		require.Equal(t, pgerrcode.InvalidSQLStatementName, executePrepared(t, changed, "escaped"))
		require.Equal(t, "2", executePrepared(t, changed, "plain"))
		// Only in session mode does the server convert the text to the new encoding.
		expected := map[string]string{
			config.PoolModeSession: "1", config.PoolModeTransaction: pgerrcode.InvalidSQLStatementName,
		}
		require.Equal(t, expected[f.Config.Gateway.PoolMode], executePrepared(t, changed, "encoded"))
	})
}
