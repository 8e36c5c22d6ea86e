package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestRestoredStatementHasTheResultCheckOfADirectConnection(t *testing.T) {
	f := startFixture(t, withPoolSize(1))
	for _, site := range []string{sourceSite, targetSite} {
		pgtest.Exec(t, f.getCopyDSN(site), `CREATE TYPE state AS ENUM ('a'); CREATE TYPE phase AS ENUM ('a');
			CREATE TABLE early (value state); CREATE TABLE late (value state);
			CREATE TABLE event (day int) PARTITION BY LIST (day); CREATE TABLE event_1 PARTITION OF event DEFAULT`)
	}
	learned, plain, other := f.connectClient(), f.connectClient(), f.connectClient()
	executeSQL(t, learned, "SELECT 'state'::regtype")
	for name, sql := range map[string]string{"early": "TABLE early", "late": "TABLE late", "partition": "SELECT e, ARRAY[e] FROM event_1 e"} {
		_, err := learned.PgConn().Prepare(t.Context(), name, sql, nil)
		require.NoError(t, err)
		_, err = plain.PgConn().Prepare(t.Context(), name, sql, nil)
		require.NoError(t, err)
	}
	checkTypeChange := func(table string) {
		for _, isChanged := range []bool{false, true} {
			if isChanged {
				executeSQL(t, other, "ALTER TABLE "+table+" ALTER value TYPE phase USING value::text::phase")
			}
			for _, err := range []error{
				learned.PgConn().ExecPrepared(t.Context(), table, nil, nil, nil).Read().Err,
				plain.PgConn().ExecPrepared(t.Context(), table, nil, nil, nil).Read().Err,
			} {
				if isChanged {
					requireSQLState(t, pgerrcode.FeatureNotSupported, err)
				} else {
					require.NoError(t, err)
				}
			}
		}
	}
	checkTypeChange("early")
	f.cutOver(targetSite)
	checkTypeChange("late")
	require.NoError(t, learned.PgConn().ExecPrepared(t.Context(), "partition", nil, nil, nil).Read().Err)

	executeSQL(t, plain, "BEGIN; DECLARE report CURSOR FOR SELECT 1")
	_, err := plain.PgConn().Prepare(t.Context(), "fetch", "FETCH ALL FROM report", nil)
	require.NoError(t, err)
	executeSQL(t, plain, "COMMIT")
	executeSQL(t, other, "SELECT 1")
	executeSQL(t, plain, "BEGIN; DECLARE report CURSOR FOR SELECT 'a', 'b'")
	result := plain.PgConn().ExecPrepared(t.Context(), "fetch", nil, nil, nil).Read()
	require.NoError(t, result.Err)
	require.Equal(t, [][][]byte{{[]byte("a"), []byte("b")}}, result.Rows)
}
