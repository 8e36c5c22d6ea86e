package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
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

func TestDateLiteralKeepsTheSettingsOfItsParse(t *testing.T) {
	const dateSQL = "SELECT date '01/02/2020'"
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		clients := []*pgx.Conn{pgtest.Connect(t, f.getCopyDSN(sourceSite)), f.connectClient()}
		for _, client := range clients {
			executeSQL(t, client, "SET DateStyle = 'ISO, DMY'")
			prepareStatement(t, client, "first", dateSQL)
			prepareStatement(t, client, "zoned", "SELECT extract(epoch FROM timestamptz '1970-01-01 09:00')::int")
			executeSQL(t, client, "SET DateStyle = 'ISO, MDY'; SET TimeZone = 'Asia/Tokyo'")
			prepareStatement(t, client, "second", dateSQL)
		}
		for _, phase := range []topology.CutoverPhase{topology.CutoverAborted, topology.CutoverCommitted} {
			require.NoError(t, f.beginAttempt(targetSite, testTimeout))
			f.decideAttempt(phase)
			executeSQL(t, f.connectClient(), "SELECT 1")
			for _, client := range clients {
				executeSQL(t, client, "BEGIN; SET LOCAL DateStyle = 'German, YMD'")
				require.Equal(t, "01.02.2020", executePrepared(t, client, "first"), phase)
				require.Equal(t, "German, YMD", getSetting(t, client, "DateStyle"))
				executeSQL(t, client, "COMMIT")
				require.Equal(t, "2020-01-02", executePrepared(t, client, "second"), phase)
				require.Equal(t, "32400", executePrepared(t, client, "zoned"), phase)
				require.Equal(t, "Asia/Tokyo", getSetting(t, client, "TimeZone"))
			}
		}
	})
}

func TestSQLPrepareKeepsItsSettingsAcrossCutovers(t *testing.T) {
	f := startFixture(t)
	f.executeAtBothSites(`CREATE SCHEMA north; CREATE TABLE north.shipment AS SELECT 1 AS id; CREATE TABLE north.moved AS SELECT 2 AS id;
		CREATE TABLE shipment AS SELECT 'other type' AS id`)
	client := f.connectClient()
	executeSQL(t, client, "SET search_path = north; SET DateStyle = 'ISO, DMY'")
	executeSQL(t, client, `PREPARE plain (int) AS SELECT id FROM shipment WHERE id > $1; PREPARE moved AS TABLE moved;
		PREPARE escaped AS SELECT length('a\\b')`)
	require.NoError(t, client.PgConn().ExecParams(t.Context(), "PREPARE bound AS SELECT date '01/02/2020'", nil, nil, nil, nil).Read().Err)
	executeSQL(t, client, "RESET ALL")
	executeSQL(t, client, "BEGIN; SET LOCAL search_path = north; PREPARE inline AS TABLE shipment; COMMIT")
	requireSQLState(t, pgerrcode.DuplicatePreparedStatement, trySQL(client, "PREPARE bound AS SELECT date '01/02/2020'"))
	executeSQL(t, client, "SET standard_conforming_strings = off; SET search_path = north")
	f.executeAtBothSites("ALTER TABLE north.moved SET SCHEMA public")
	for _, site := range []string{targetSite, sourceSite} {
		executeSQL(t, client, "RESET search_path")
		f.cutOver(site)
		require.Equal(t, "2", executePrepared(t, client, "moved"))
		require.Equal(t, `"$user", public`, getSetting(t, client, "search_path"))
		executeSQL(t, client, "SET search_path = north")
		require.Equal(t, 1, queryValue[int](t, client, "EXECUTE plain (0)", pgx.QueryExecModeExec))
		for name, expected := range map[string]string{"inline": "1", "escaped": "4", "bound": "2020-02-01"} {
			require.Equal(t, expected, executePrepared(t, client, name), name)
		}
	}
}

func TestSQLPrepareOnATemporaryTableIsAMoveBlocker(t *testing.T) {
	f := startFixture(t)
	const createSQL = "BEGIN; CREATE TEMP TABLE shipment (id int) ON COMMIT DROP;"
	blocked, movable := f.connectClient(), f.connectClient()
	executeSQL(t, blocked, createSQL+"PREPARE store (int) AS INSERT INTO shipment VALUES ($1); COMMIT")
	executeSQL(t, movable, createSQL+"PREPARE constant AS SELECT 1; COMMIT")
	waitUntil(t, func() bool {
		status, err := gateway.InspectEndpoint.Call(t.Context(), f.env.Client, f.env.Node, gateway.InspectRequest{TargetSite: targetSite})
		return err == nil && status.Shards[0].UnmovableCount == 1
	})
	f.cutOver(targetSite)
	requireSQLState(t, pgerrcode.AdminShutdown, trySQL(blocked, "SELECT 1"))
	require.Equal(t, "1", executePrepared(t, movable, "constant"))
}

func TestSettingThatExecuteNamesSurvivesACutover(t *testing.T) {
	f := startFixture(t)
	client, computing := f.connectClient(), f.connectClient()
	const prepareSQL = "PREPARE assign AS SELECT set_config($1, $2, false);"
	executeSQL(t, client, prepareSQL+"EXECUTE assign ('app.first', 'north')")
	executeSQL(t, client, "EXECUTE assign ('app.second', 'north')")
	prepareStatement(t, client, "parsed", "SELECT set_config($2, $1, false)")
	executeSQL(t, client, "EXECUTE parsed ('north', 'app.third')")
	executeSQL(t, computing, prepareSQL+"EXECUTE assign ('app.' || 'first', 'north')")
	f.cutOver(targetSite)
	for _, name := range []string{"app.first", "app.second", "app.third"} {
		require.Equal(t, "north", getSetting(t, client, name), name)
	}
	requireSQLState(t, pgerrcode.AdminShutdown, trySQL(computing, "SELECT 1"))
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
		require.Equal(t, "3", executePrepared(t, changed, "escaped"))
		require.Equal(t, "2", executePrepared(t, changed, "plain"))
		// Only in session mode does the server convert the text to the new encoding.
		expected := map[string]string{
			config.PoolModeSession: "1", config.PoolModeTransaction: pgerrcode.InvalidSQLStatementName,
		}
		require.Equal(t, expected[f.Config.Gateway.PoolMode], executePrepared(t, changed, "encoded"))
	})
}

func TestStatementWithADateLiteralOpensNoTransactionBlock(t *testing.T) {
	forEachMode(t, 1, func(t *testing.T, option func(*config.Gateway)) {
		t.Parallel()
		server := pgtest.Start(t, pgtest.WithVersion(18))
		pgtest.Exec(t, server.DSN(), `CREATE TABLE closed_day (day date); CREATE PROCEDURE close_day(day date) LANGUAGE plpgsql AS
			'BEGIN INSERT INTO closed_day VALUES (day); COMMIT; END'`)
		f := startGateway(t, server, server.DSN(), server.DSN(), option)
		client, other := f.connectClient(), f.connectClient()
		prepareStatement(t, client, "call", "CALL close_day('01/02/2020')")
		executeSQL(t, client, "SET DateStyle = 'ISO, DMY'")
		executeSQL(t, other, "SELECT 1")
		pipeline := client.PgConn().StartPipeline(t.Context())
		for _, sql := range []string{"SELECT 1", "BEGIN", "ROLLBACK"} {
			sendBatches(t, pipeline, sql)
			pipeline.SendQueryPrepared("call", nil, nil, nil)
			require.NoError(t, pipeline.Sync())
		}
		// Only the call inside the client's transaction cannot commit.
		requireSQLState(t, pgerrcode.InvalidTransactionTermination, readFirstError(pipeline))
		_ = pipeline.Close()
		require.Equal(t, 2, queryValue[int](t, other, "SELECT count(*) FROM closed_day WHERE day = '2020-01-02'"))

		// asyncpg ends a Parse with Flush, and may continue with a Query.
		client.PgConn().Frontend().Send(&pgproto3.Parse{Name: "unsynchronized", Query: "SELECT date '2020-01-01'"})
		require.NoError(t, client.PgConn().Exec(t.Context(), "DELETE FROM closed_day").Close())
		require.Zero(t, pgtest.QueryValue[int](t, server.DSN(), "SELECT count(*) FROM closed_day"))
	})
}
