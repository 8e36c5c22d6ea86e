package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func TestRequirementThatATransactionAssignsIsChecked(t *testing.T) {
	const (
		readSQL, isolatedSQL   = "TABLE item", "BEGIN ISOLATION LEVEL REPEATABLE READ"
		reachedSQL, pendingSQL = "SET lagproof.min_position = 3", "SET lagproof.min_position = 4"
		isBehind, isLate       = pgerrcode.CannotConnectNow, pgerrcode.ActiveSQLTransaction
	)
	cases := map[string]struct {
		expected   string
		statements []string
	}{
		"SET":               {isBehind, []string{"BEGIN", pendingSQL}},
		"SET LOCAL":         {isBehind, []string{"BEGIN", "SET LOCAL lagproof.min_position = 4"}},
		"after a query":     {isBehind, []string{"BEGIN", readSQL, pendingSQL}},
		"local set_config":  {isBehind, []string{"BEGIN", "SELECT set_config('lagproof.min_position', '4', true)"}},
		"function":          {isBehind, []string{"BEGIN", "SELECT require_position()"}},
		"function, chained": {isBehind, []string{isolatedSQL, "SELECT require_position()", "COMMIT AND CHAIN"}},
		"other, chained":    {"", []string{isolatedSQL, "SELECT set_config('app.tenant', '1', false)", "COMMIT AND CHAIN"}},
		"staleness":         {isBehind, []string{"BEGIN", "SET LOCAL lagproof.max_staleness = '1s'"}},
		"restored":          {isBehind, []string{"BEGIN", pendingSQL, "SAVEPOINT a", reachedSQL, readSQL, "ROLLBACK TO a"}},
		"old snapshot":      {isLate, []string{isolatedSQL, readSQL, reachedSQL}},
		"reached":           {"", []string{"BEGIN", reachedSQL, readSQL}},
		"before snapshot":   {"", []string{isolatedSQL, "SAVEPOINT a", reachedSQL, readSQL, reachedSQL}},
		"chained":           {"", []string{isolatedSQL, readSQL, "COMMIT AND CHAIN", reachedSQL}},
		"other setting":     {"", []string{isolatedSQL, "SELECT set_config('app.tenant', '1', false)"}},
		"undone":            {"", []string{"BEGIN", "SAVEPOINT a", pendingSQL, "ROLLBACK TO a"}},
		"local in the past": {"", []string{"BEGIN", "SET LOCAL lagproof.min_position = 4", "COMMIT"}},
	}
	forEachMode(t, 4, func(t *testing.T, mode func(*config.Gateway)) {
		f := startFixture(t, mode, withReadTimeout(0))
		agent := f.installFence(targetSite, control.StateCopying)
		executeSQL(t, agent, "CREATE FUNCTION public.require_position() RETURNS text RETURN set_config('lagproof.min_position', '4', false)")
		executeSQL(t, agent, advanceSQL, 3, "1min")
		for name, test := range cases {
			t.Run(name, func(t *testing.T) {
				for _, isExtended := range []bool{false, true} {
					reader := pgtest.Connect(t, f.getReadDSN("lagproof.max_staleness=1h"))
					runStatement := func(sql string) error {
						if isExtended {
							return reader.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err
						}
						return trySQL(reader, sql)
					}
					for _, sql := range test.statements {
						require.NoError(t, runStatement(sql), sql)
					}
					err := runStatement(readSQL)
					require.NoError(t, runStatement("ROLLBACK"))
					require.Equal(t, test.expected, postgres.GetSQLState(err), "isExtended = %t: %v", isExtended, err)
				}
			})
		}
		reader := pgtest.Connect(t, f.getReadDSN("lagproof.max_staleness=1h"))
		requireSQLState(t, isLate, trySQL(reader, pendingSQL+";"+readSQL))
		executeSQL(t, reader, "BEGIN")
		executeSQL(t, reader, "SELECT set_config($1, $2, true)", "lagproof.min_position", "4")
		requireSQLState(t, isBehind, trySQL(reader, readSQL))
	})
}

// No agent runs. A trigger on the primary's markers shows the commit that an applier would then record.
func TestStaleReplicaMakesAnIdlePrimaryCommit(t *testing.T) {
	f := startFixture(t, withReadTimeout(testTimeout))
	primary, replica := f.installFence(sourceSite, control.StatePrimary), f.installFence(targetSite, control.StateCopying)
	executeSQL(t, primary, `CREATE SEQUENCE public.marker_count;
		CREATE FUNCTION public.count_marker() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('public.marker_count'); RETURN NULL; END $$;
		CREATE TRIGGER count_marker AFTER INSERT ON lagproof.marker FOR EACH ROW EXECUTE FUNCTION public.count_marker();
		ALTER TABLE lagproof.marker ENABLE ALWAYS TRIGGER count_marker`)
	f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	executeSQL(t, replica, advanceSQL, 1, "90min")
	reader := pgtest.Connect(t, f.getReadDSN("lagproof.max_staleness=2h"))
	executeSQL(t, reader, "SET lagproof.max_staleness = '1h'")
	result := startSQL(reader, "TABLE item")
	waitUntil(t, func() bool { return queryValue[bool](t, primary, "SELECT is_called FROM public.marker_count") })
	executeSQL(t, replica, advanceSQL, 2, "0s")
	require.NoError(t, <-result)
}
