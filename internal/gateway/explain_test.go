package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/control"
	"lagproof.dev/lagproof/internal/pgtest"
)

func TestExplainAnalyzeCreatesNoPermanentRelation(t *testing.T) {
	f := startFixture(t, withReadTimeout(testTimeout))
	executeSQL(t, f.installFence(targetSite, control.StateCopying), advanceSQL, 1, "0s")
	for _, dsn := range []string{f.getDSN(""), f.getReadDSN("")} {
		client := pgtest.Connect(t, dsn)
		for _, statement := range []string{"CREATE TABLE stray AS SELECT 1", "SELECT 1 INTO stray", "CREATE MATERIALIZED VIEW stray AS SELECT 1"} {
			sql := "EXPLAIN ANALYZE " + statement
			requireSQLState(t, pgerrcode.FeatureNotSupported, trySQL(client, sql))
			requireSQLState(t, pgerrcode.FeatureNotSupported, client.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err)
			executeSQL(t, client, "EXPLAIN "+statement)
		}
		require.True(t, queryValue[bool](t, client, "SELECT to_regclass('stray') IS NULL"))

		executeSQL(t, client, "BEGIN")
		requireSQLState(t, pgerrcode.FeatureNotSupported, trySQL(client, "EXPLAIN ANALYZE SELECT 1 INTO stray"))
		requireSQLState(t, pgerrcode.InFailedSQLTransaction, trySQL(client, "SELECT 1"))
		executeSQL(t, client, "ROLLBACK")
	}
	executeSQL(t, f.connectClient(), "EXPLAIN ANALYZE CREATE TEMPORARY TABLE scratch AS SELECT 1")
}
