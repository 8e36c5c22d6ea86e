package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestTemporaryTableNeverVanishesUnderItsSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	other := f.connectClient()
	executeSQL(t, other, `CREATE TABLE rate AS SELECT 1 AS id;
		CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; END $$`)
	for _, sql := range []string{
		"CREATE TABLE pg_temp.rate ()", "DO $$ BEGIN CREATE TEMPORARY TABLE rate (); END $$",
		"SELECT run('CREATE TE' || 'MP TABLE rate ()')",
	} {
		client := f.connectClient()
		executeSQL(t, client, sql)
		executeSQL(t, other, "SELECT 1")
		require.Error(t, trySQL(client, "DELETE FROM rate"), sql)
		require.Equal(t, 1, queryValue[int](t, other, "SELECT count(*) FROM rate"))
	}
	executeSQL(t, other, "DO $$ BEGIN CREATE TEMPORARY TABLE rate (); DROP TABLE rate; END $$")
	client := f.connectClient()
	executeSQL(t, client, "CREATE TABLE pg_temp.rate ()")
	_, err := client.WaitForNotification(t.Context())
	requireSQLState(t, pgerrcode.FeatureNotSupported, err)
	executeSQL(t, other, "SELECT 1")
}

func TestStateThatAFunctionLeavesInTransactionModeIsKeptOrEndsItsSession(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	pgtest.Exec(t, f.server.DSN(), `
		CREATE FUNCTION claim() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN pg_try_advisory_lock(42); END $$;
		CREATE FUNCTION enter(tenant text, is_local boolean) RETURNS text RETURN set_config('app.tenant', tenant, is_local)`)
	client, other := f.connectClient(), f.connectClient()
	t.Run("setting", func(t *testing.T) {
		for _, isLocal := range []bool{true, false} {
			executeSQL(t, client, "SELECT enter('north', $1)", isLocal)
			require.True(t, queryValue[bool](t, other, "SELECT current_setting('app.tenant', true) IS NULL"))
		}
		require.Equal(t, "north", getSetting(t, client, "app.tenant"))
	})
	t.Run("lock", func(t *testing.T) {
		executeSQL(t, client, "SELECT pg_advisory_xact_lock(42)")
		requireSQLState(t, pgerrcode.TransactionResolutionUnknown, trySQL(client, "SELECT claim()"))
	})
}
