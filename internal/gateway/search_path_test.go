package gateway_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

const processSQL = "SELECT pg_backend_pid()"

func TestCompiledFunctionDoesNotServeAClientWithOtherSchemas(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites(`CREATE TABLE invoice (amount numeric(12, 1));
		CREATE SCHEMA japan CREATE TABLE invoice (amount numeric(12, 0));
		CREATE SCHEMA france CREATE TABLE invoice (amount numeric(12, 2));
		CREATE FUNCTION convert_amount(price numeric) RETURNS text LANGUAGE plpgsql AS
			'DECLARE total invoice.amount%TYPE := price; BEGIN RETURN total; END'`)
	executeSQL(t, f.connectClient(), "CREATE ROLE france; CREATE ROLE clerk; ALTER SCHEMA france OWNER TO france")
	convertAmount := func(client *pgx.Conn) string {
		return queryValue[string](t, client, "SELECT convert_amount(12.34)")
	}
	unchanged, japan, france := f.connectClient(), f.connectClient(), f.connectClient()
	require.Equal(t, "12.3", convertAmount(unchanged))
	executeSQL(t, japan, "SET search_path = japan, public")
	executeSQL(t, france, "SET ROLE france")
	for range 2 {
		require.Equal(t, "12", convertAmount(japan))
		require.Equal(t, "12.34", convertAmount(france))
		require.Equal(t, "12.3", convertAmount(unchanged))
	}
}

func TestFunctionTypesFollowALocalSearchPathAndLaterDDL(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites(`SET check_function_bodies = off;
		CREATE SCHEMA japan CREATE TABLE invoice (amount numeric(12, 0));
		CREATE SCHEMA france CREATE TABLE invoice (amount numeric(12, 2));
		CREATE FUNCTION convert_amount(price numeric) RETURNS text LANGUAGE plpgsql AS
			'DECLARE unused int; total CONSTANT invoice.amount%TYPE := price; BEGIN RETURN total; END'`)
	convertAmount := func(client *pgx.Conn, schema string) string {
		executeSQL(t, client, "BEGIN")
		executeSQL(t, client, "SET LOCAL search_path = public, "+schema)
		defer executeSQL(t, client, "COMMIT")
		return queryValue[string](t, client, "SELECT convert_amount(12.34)")
	}
	japan, france := f.connectClient(), f.connectClient()
	for range 2 {
		require.Equal(t, "12", convertAmount(japan, "japan"))
		require.Equal(t, "12.34", convertAmount(france, "france"))
	}

	// Both tables have the same type from now on, so clients share connections again.
	f.executeAtBothSites("ALTER TABLE japan.invoice ALTER amount TYPE numeric(12, 1); ALTER TABLE france.invoice ALTER amount TYPE numeric(12, 1)")
	waitUntil(t, func() bool { return convertAmount(france, "france") == "12.3" })
	require.Equal(t, queryValue[int](t, japan, processSQL), queryValue[int](t, france, processSQL))
}

func TestChangeOfSearchPathCostsNoLogin(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	f.executeAtBothSites(`SET check_function_bodies = off;
		CREATE SCHEMA north CREATE TABLE invoice (amount int); CREATE SCHEMA south CREATE TABLE invoice (amount int);
		CREATE TABLE parameters (id int);
		CREATE FUNCTION get_amount() RETURNS int LANGUAGE plpgsql AS 'DECLARE total invoice.amount%TYPE; item parameters; BEGIN RETURN total; END';
		CREATE FUNCTION north.get_row() RETURNS int LANGUAGE plpgsql SET search_path = north AS
			'DECLARE item invoice%ROWTYPE; BEGIN RETURN item.amount; END'`)
	first, second := f.connectClient(), f.connectClient()
	processID := queryValue[int](t, first, processSQL)
	for _, sql := range []string{"SET search_path = north", "SET search_path = south", "RESET search_path"} {
		executeSQL(t, first, sql)
		require.Equal(t, processID, queryValue[int](t, first, processSQL))
		require.Equal(t, processID, queryValue[int](t, second, processSQL))
	}
}

func TestFunctionTypesOfATableWithABuiltInTypesNameStayWithTheirClient(t *testing.T) {
	for name, declaration := range map[string]string{
		"column": "total line.amount%TYPE := price; BEGIN RETURN total", "row": "item line%ROWTYPE; BEGIN item.amount := price; RETURN item.amount",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, withPoolSize(1))
			f.executeAtBothSites(`SET check_function_bodies = off;
				CREATE SCHEMA japan CREATE TABLE line (amount numeric(12, 0));
				CREATE SCHEMA france CREATE TABLE line (amount numeric(12, 2));
				CREATE FUNCTION convert_amount(price numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE ` + declaration + "; END'")
			japan, france := f.connectClient(), f.connectClient()
			executeSQL(t, japan, "SET search_path = japan, public")
			executeSQL(t, france, "SET search_path = france, public")
			for range 3 {
				require.Equal(t, "12", queryValue[string](t, japan, "SELECT convert_amount(12.34)"))
				require.Equal(t, "12.34", queryValue[string](t, france, "SELECT convert_amount(12.34)"))
			}
		})
	}
}

func TestDateLiteralFollowsTheTimeZoneOfANewSearchPath(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		f.executeAtBothSites("CREATE SCHEMA tokyo")
		client := f.connectClient()
		executeSQL(t, client, "SET TimeZone = 'UTC'")
		prepareStatement(t, client, "zoned", "SELECT extract(epoch FROM timestamptz '1970-01-01 09:00')::int")
		executeSQL(t, client, "SET search_path = tokyo; SET TimeZone = 'Asia/Tokyo'")
		f.cutOver(targetSite)
		require.Equal(t, "0", executePrepared(t, client, "zoned"))
	})
}

func TestDateLiteralIsConvertedAgainExactlyWhenTheSearchPathDiffers(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		f.executeAtBothSites(`CREATE SCHEMA north; CREATE SCHEMA south; CREATE FUNCTION select_tenant(tenant text) RETURNS void
			LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET search_path = %I, public', tenant); END $$`)
		direct, client, other := pgtest.Connect(t, f.getCopyDSN(sourceSite)), f.connectClient(), f.connectClient()
		for _, connection := range []*pgx.Conn{direct, client} {
			executeSQL(t, connection, "SET search_path = north, public; SET TimeZone = 'UTC'")
			prepareStatement(t, connection, "zoned", "SELECT extract(epoch FROM timestamptz '1970-01-02 00:00')::int")
		}
		for index, sql := range []string{
			"SET search_path = north, public; SET TimeZone = 'Asia/Tokyo'",
			"BEGIN; SELECT select_tenant('south')",
			"ROLLBACK",
			"SET TimeZone = 'Asia/Dubai'",
			"BEGIN; SELECT set_config(name, 'north', true) FROM lower('SEARCH_PATH') AS name; SET LOCAL TimeZone = 'Asia/Kabul'",
			"COMMIT",
			"SET search_path = north; SET TimeZone = 'UTC'",
		} {
			executeSQL(t, direct, sql)
			executeSQL(t, client, sql)
			if client.PgConn().TxStatus() == 'I' {
				f.cutOver(map[string]string{sourceSite: targetSite, targetSite: sourceSite}[f.service.GetStatus().Shards[0].Site])
				executeSQL(t, other, "SELECT 1")
			}
			require.Equal(t, executePrepared(t, direct, "zoned"), executePrepared(t, client, "zoned"), "step %d: %s", index, sql)
		}
	})
}
