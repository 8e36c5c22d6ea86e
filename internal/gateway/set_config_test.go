package gateway_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestMovableFormsOfSetConfigSurviveACutover(t *testing.T) {
	const computedSQL = `SELECT set_config(key, value, $1) FROM json_each_text('{"app.region": "north"}')`
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		f.executeAtBothSites("CREATE FUNCTION get_sample() RETURNS int LANGUAGE sql AS '/* setseed(0.5) */ SELECT 1'")
		f.executeAtBothSites(`CREATE FUNCTION enter() RETURNS text LANGUAGE sql AS
			$$ SELECT set_config(k, v, false) FROM (VALUES ('app.tenant', 'north')) AS s (k, v); $$`)
		clients := map[string]*pgx.Conn{}
		for sql, arguments := range map[string][]any{
			"SELECT enter()": nil,
			"SELECT set_config($1::character varying, 'north', false)":                                              {"app.tenant"},
			"SELECT set_config($1::varchar(100), 'north', false)":                                                   {"app.tenant"},
			"SELECT set_config(CAST($1 AS pg_catalog.text), 'north', false)":                                        {"app.tenant"},
			"SELECT set_config(k, v, false) FROM (VALUES ('work_mem', '9MB'), ('app.tenant', 'north')) AS s (k, v)": nil,
			"SELECT get_sample(), set_config('app.tenant', 'north', false)":                                         nil,
		} {
			clients[sql] = f.connectClient()
			executeSQL(t, clients[sql], sql, arguments...)
			executeSQL(t, clients[sql], computedSQL, true)
		}
		lasting := f.connectClient()
		err := trySQL(lasting, computedSQL, false)
		f.cutOver(targetSite)
		for sql, client := range clients {
			require.Equal(t, "north", getSetting(t, client, "app.tenant"), sql)
		}
		require.ErrorContains(t, errors.Join(err, trySQL(lasting, "SELECT 1")), "gateway.custom_settings")
	})
}
