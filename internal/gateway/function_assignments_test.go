package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestPooledSessionContinuesWithTheAssignableSettingsOfAFunction(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), `CREATE ROLE terminal LOGIN PASSWORD 't';
		CREATE FUNCTION dynamic() RETURNS void LANGUAGE plpgsql AS
			$$ BEGIN EXECUTE 'SELECT set_config($1, $2, $3)' USING 'work_mem', '7MB', false; END $$;
		CREATE FUNCTION updating() RETURNS void LANGUAGE plpgsql AS
			$$ BEGIN UPDATE pg_settings SET setting = '7MB' WHERE name = 'work_mem'; END $$;
		CREATE FUNCTION privileged() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS
			$$ BEGIN SET temp_file_limit = '1GB'; SET work_mem = '7MB'; END $$`)
	f := startGateway(t, server, server.DSN(), server.DSN(), withPoolSize(1))
	for _, name := range []string{"dynamic", "updating", "privileged"} {
		t.Run(name, func(t *testing.T) {
			client, other := pgtest.Connect(t, f.getRoleDSN("terminal", "t", "")), pgtest.Connect(t, f.getRoleDSN("terminal", "t", ""))
			executeSQL(t, client, "SELECT "+name+"()")
			executeSQL(t, other, "SELECT 1")
			require.Equal(t, "7MB", getSetting(t, client, "work_mem"))
		})
	}
}

func TestLocalPositionThatAFunctionForwardsIsChecked(t *testing.T) {
	f := startFixture(t, withReadTimeout(0))
	agent := f.installFence(targetSite, control.StateCopying)
	executeSQL(t, agent, "CREATE FUNCTION public.set_local(name text, value text) RETURNS text RETURN set_config(name, value, true)")
	executeSQL(t, agent, advanceSQL, 3, "1min")
	reader := pgtest.Connect(t, f.getReadDSN("lagproof.max_staleness=1h"))
	executeSQL(t, reader, "BEGIN")
	executeSQL(t, reader, "SELECT set_local('lagproof.min_position', '4')")
	requireSQLState(t, pgerrcode.CannotConnectNow, trySQL(reader, "TABLE item"))
}
