package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestExplainAnalyzeCreatesNoRelationOnAReadEndpoint(t *testing.T) {
	f := startFixture(t, withReadTimeout(testTimeout))
	executeSQL(t, f.installFence(targetSite, control.StateCopying), advanceSQL, 1, "0s")
	client := pgtest.Connect(t, f.getReadDSN(""))
	for _, statement := range []string{
		"CREATE TABLE stray AS SELECT 1", "SELECT 1 INTO stray", "CREATE MATERIALIZED VIEW stray AS SELECT 1",
	} {
		sql := "EXPLAIN ANALYZE " + statement
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction, trySQL(client, sql))
		requireSQLState(t, pgerrcode.ReadOnlySQLTransaction,
			client.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err)
		executeSQL(t, client, "EXPLAIN "+statement)
	}
	require.True(t, queryValue[bool](t, client, "SELECT to_regclass('stray') IS NULL"))
}

func TestExplainAnalyzeCreatesOnlyTemporaryTablesOnThePrimary(t *testing.T) {
	f := startFixture(t)
	client := pgtest.Connect(t, f.getDSN(""))
	requireSQLState(t, pgerrcode.FeatureNotSupported, trySQL(client, "EXPLAIN ANALYZE CREATE TABLE stray AS SELECT 1"))
	require.True(t, queryValue[bool](t, client, "SELECT to_regclass('stray') IS NULL"))
	executeSQL(t, client, "EXPLAIN ANALYZE CREATE TEMPORARY TABLE scratch ON COMMIT DROP AS SELECT 1")
}
