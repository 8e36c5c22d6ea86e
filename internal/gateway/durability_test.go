package gateway_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestCancelledSynchronousWaitIsNotReportedAsSuccess(t *testing.T) {
	f, standby := startFixtureWithStandby(t)
	const insertSQL, silenceSQL, silentOption = "INSERT INTO item VALUES (1)", "SET client_min_messages = error", "client_min_messages=error"
	executeSQL(t, f.connectClient(), `CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; END $$;
		CREATE FUNCTION silence() RETURNS void LANGUAGE sql AS 'SET LOCAL client_min_messages = error';
		CREATE TABLE script AS SELECT 'SET client_min_messages = error' AS sql;
		CREATE ROLE silent LOGIN SUPERUSER PASSWORD 'secret'; ALTER ROLE silent SET client_min_messages = error`)
	cases := map[string]struct {
		dsn, sql string
		setup    []string
		// usesCancelRequest selects a cancel request through the gateway instead of pg_cancel_backend.
		usesCancelRequest bool
		// minWait is how long the commit waits before it is cancelled.
		minWait time.Duration
	}{
		"default level":     {dsn: f.getDSN(""), sql: insertSQL},
		"cancel request":    {dsn: f.getDSN(""), sql: insertSQL, usesCancelRequest: true},
		"startup parameter": {dsn: f.getDSN(silentOption), sql: insertSQL},
		"role default":      {dsn: f.getRoleDSN("silent", "secret", ""), sql: insertSQL},
		"SET":               {dsn: f.getDSN(""), setup: []string{silenceSQL}, sql: insertSQL},
		"lock holder": {
			dsn: f.getDSN(""), setup: []string{"SELECT pg_advisory_lock(1)", silenceSQL}, sql: insertSQL,
		},
		"stored SET": {
			dsn: f.getDSN(""), setup: []string{"SELECT run(sql) FROM script"}, sql: insertSQL, minWait: time.Second,
		},
		"SET in the query": {dsn: f.getDSN(""), sql: silenceSQL + ";" + insertSQL},
		"SET LOCAL": {
			dsn: f.getDSN(""), setup: []string{"BEGIN", "SET LOCAL client_min_messages = error", insertSQL},
			sql: "COMMIT",
		},
		"function":    {dsn: f.getDSN(""), sql: "SELECT silence();" + insertSQL, minWait: time.Second},
		"dynamic SQL": {dsn: f.getDSN(""), sql: "SELECT run('" + silenceSQL + "');" + insertSQL},
		"RESET ALL":   {dsn: f.getDSN(silentOption), sql: "RESET ALL;" + insertSQL},
		"after SHOW": {
			dsn: f.getDSN(silentOption), setup: []string{"BEGIN", "SHOW client_min_messages", insertSQL}, sql: "COMMIT",
		},
		"stored SET, cancel": {
			dsn: f.getDSN(""), sql: "SELECT run(sql) FROM script;" + insertSQL, usesCancelRequest: true,
		},
	}
	clients := map[string]*pgx.Conn{}
	for name, test := range cases {
		clients[name] = pgtest.Connect(t, test.dsn)
		for _, sql := range test.setup {
			executeSQL(t, clients[name], sql)
		}
	}
	observer := pgtest.Connect(t, f.server.DSN())
	standby.RunWhileStopped(t, func() {
		results := map[string]<-chan error{}
		for name, test := range cases {
			sql := fmt.Sprintf("%s -- %s", test.sql, name)
			results[name] = startSQL(clients[name], sql)
			const waitingSQL = " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = $1"
			waitUntil(t, func() bool { return queryValue[bool](t, observer, "SELECT count(*) > 0"+waitingSQL, sql) })
			time.Sleep(test.minWait)
			if test.usesCancelRequest {
				require.NoError(t, clients[name].PgConn().CancelRequest(t.Context()))
			} else {
				executeSQL(t, observer, "SELECT pg_cancel_backend(pid)"+waitingSQL, sql)
			}
		}
		for name, result := range results {
			t.Run(name, func(t *testing.T) { requireSQLState(t, pgerrcode.TransactionResolutionUnknown, <-result) })
		}
	})
}

// The retry finds its row and writes nothing, so PostgreSQL does not make it wait for the standby.
func TestRetryOfACancelledCommitIsNotAcknowledgedBeforeTheStandbyHasIt(t *testing.T) {
	f, standby := startFixtureWithStandby(t)
	const firstSQL, secondSQL = "INSERT INTO item VALUES (1) ON CONFLICT DO NOTHING", "INSERT INTO item VALUES (2) " +
		"ON CONFLICT DO NOTHING"
	first, second, observer := f.connectClient(), f.connectClient(), pgtest.Connect(t, f.server.DSN())
	executeSQL(t, first, "CREATE UNIQUE INDEX ON item (id)")
	var retryResult <-chan error
	standby.RunWhileStopped(t, func() {
		result := startSQL(first, firstSQL)
		f.waitForWaitEvent("SyncRep")
		require.NoError(t, first.PgConn().CancelRequest(t.Context()))
		requireSQLState(t, pgerrcode.TransactionResolutionUnknown, <-result)
		retryResult = startSQL(f.connectClient(), firstSQL)
		f.waitForWaitEvent("transactionid")

		result = startSQL(second, secondSQL)
		waitUntil(t, func() bool {
			return queryValue[bool](t, observer,
				"SELECT count(pg_cancel_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' "+
					"AND query = $1",
				secondSQL)
		})
		requireSQLState(t, pgerrcode.TransactionResolutionUnknown, <-result)
		requireSQLState(t, pgerrcode.TransactionResolutionUnknown, trySQL(f.connectClient(), secondSQL))
		require.Empty(t, retryResult)
	})
	// The retry may end with 08007 too, if the standby is slow to reconnect.
	<-retryResult
	waitUntil(t, func() bool { return trySQL(f.connectClient(), secondSQL) == nil })
}

func TestCancelledCommitIsAcknowledgedByNoGateway(t *testing.T) {
	f, standby := startFixtureWithStandby(t, setShortQueueTimeout)
	other := startGateway(t, f.server, f.getCopyDSN(sourceSite), f.server.DSN(), setShortQueueTimeout)
	const callSQL = "SELECT record_item()"
	client, observer := f.connectClient(), pgtest.Connect(t, f.server.DSN())
	executeSQL(t, observer, `CREATE UNIQUE INDEX ON item (id); CREATE FUNCTION record_item() RETURNS void LANGUAGE sql
		AS 'SET client_min_messages = error; INSERT INTO item VALUES (1) ON CONFLICT DO NOTHING'`)
	retries := map[string]*pgx.Conn{
		callSQL: other.connectClient(), "INSERT INTO item VALUES (1) ON CONFLICT DO NOTHING": other.connectClient(),
	}
	standby.RunWhileStopped(t, func() {
		results := map[string]<-chan error{"suppressed warning": startSQL(client, callSQL)}
		waitUntil(t, func() bool {
			return queryValue[bool](t, observer, "SELECT count(pg_cancel_backend(pid)) > 0 FROM pg_stat_activity "+
				"WHERE wait_event = 'SyncRep' AND query = $1", callSQL)
		})
		for sql, retry := range retries {
			results["retry with "+sql] = startSQL(retry, sql)
		}
		for name, result := range results {
			t.Run(name, func(t *testing.T) { requireSQLState(t, pgerrcode.TransactionResolutionUnknown, <-result) })
		}
	})
}

func TestCommitsAreConfirmedWhileNoNewConnectionCanBeOpened(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	f := newFixture(t, server, server.DSN(), server.DSN())
	var isExhausted atomic.Bool
	dial := f.env.Dial
	f.env.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isExhausted.Load() {
			return nil, syscall.EMFILE
		}
		return dial(ctx, network, address)
	}
	f.startService()
	client := f.connectClient()
	isExhausted.Store(true)
	executeSQL(t, client, "CREATE TABLE item (id int)")
}
