package gateway_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestTableIDKeepsItsMeaningOrTheSessionEnds(t *testing.T) {
	forEachMode(t, 1, checkTableIDs)
}

func checkTableIDs(t *testing.T, mode func(*config.Gateway)) {
	t.Parallel()
	source, target := pgtest.Start(t), pgtest.Start(t)
	const invoiceSQL, refundSQL = "CREATE TABLE invoice (due int);", "CREATE TABLE refund (paid int);"
	pgtest.Exec(t, source.DSN(), invoiceSQL+refundSQL)
	pgtest.Exec(t, target.DSN(), refundSQL+invoiceSQL)
	f := startGateway(t, source, source.DSN(), target.DSN(), mode)
	readTableID := func(client *pgx.Conn, table string) uint32 {
		description, err := client.PgConn().Prepare(t.Context(), "", "TABLE "+table, nil)
		require.NoError(t, err)
		return description.Fields[0].TableOID
	}
	caching, late, ordinary := f.connectClient(), f.connectClient(), f.connectClient()
	var id uint32
	for _, client := range []*pgx.Conn{caching, late, ordinary} {
		id = readTableID(client, "invoice")
	}
	lookupSQL := fmt.Sprintf("SELECT attname::text FROM pg_attribute WHERE attrelid = %d AND attnum = 1", id)
	require.Equal(t, "due", queryValue[string](t, caching, lookupSQL))
	executeSQL(t, ordinary, "SELECT count(*) FROM pg_attribute")
	f.cutOver(targetSite)

	require.Equal(t, id, readTableID(ordinary, "refund"))
	requireSQLState(t, pgerrcode.AdminShutdown, trySQL(late, lookupSQL))
	executeSQL(t, caching, "TABLE invoice")
	requireSQLState(t, pgerrcode.TransactionResolutionUnknown, trySQL(caching, "INSERT INTO refund VALUES (1) RETURNING paid"))
	f.server = target
	fresh := f.connectClient()
	readTableID(fresh, "refund")
	require.Equal(t, "paid", queryValue[string](t, fresh, lookupSQL))
	executeSQL(t, fresh, "TABLE refund")
}
