package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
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
