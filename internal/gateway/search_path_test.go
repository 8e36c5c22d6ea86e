package gateway_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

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

	// A role without a schema of its own costs no login.
	const processSQL = "SELECT pg_backend_pid()"
	processID := queryValue[int](t, unchanged, processSQL)
	executeSQL(t, unchanged, "SET ROLE clerk")
	require.Equal(t, processID, queryValue[int](t, unchanged, processSQL))
}
