package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// distantConn counts and delays the requests of the gateway's own connections that name a terminal's role.
type distantConn struct {
	net.Conn
	requestCount *atomic.Int64
}

func (c distantConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("terminal")) {
		c.requestCount.Add(1)
		time.Sleep(200 * time.Millisecond)
	}
	return c.Conn.Write(data)
}

func TestConcurrentLoginsAndACutoverShareTheirAccessChecks(t *testing.T) {
	t.Parallel()
	const clientCount = 30
	server := pgtest.Start(t)
	for index := range clientCount {
		pgtest.Exec(t, server.DSN(), fmt.Sprintf("CREATE ROLE terminal%d LOGIN PASSWORD 'a'", index))
	}
	writeAccessRules(t, server, "host all terminal0 127.0.1.0/24 reject\nhost all all 127.0.0.0/8 scram-sha-256")
	f := newFixture(t, server, server.DSN(), server.CreateDatabase(t))
	var requestCount atomic.Int64
	var hasMonitors atomic.Bool
	dial := f.env.Dial
	f.env.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil || hasMonitors.Load() {
			return connection, err
		}
		return distantConn{connection, &requestCount}, nil
	}
	f.startService()
	require.NoError(t, f.prepareAttempt(targetSite))
	hasMonitors.Store(true)

	var logins errgroup.Group
	results := make([]error, clientCount)
	for index := range clientCount {
		logins.Go(func() error {
			dsn := f.getRoleDSN(fmt.Sprint("terminal", index), "a", "sslmode=disable")
			results[index] = connectFrom(t, fmt.Sprint("127.0.1.", 1+index), dsn)
			return nil
		})
	}
	require.NoError(t, logins.Wait())
	require.ErrorContains(t, results[0], "pg_hba.conf rejects")
	require.Equal(t, make([]error, clientCount-1), results[1:])
	// Without sharing, each login has a request for its rules and at least one for its password.
	require.Less(t, requestCount.Swap(0), int64(2*clientCount-1))
	require.NoError(t, f.prepareAttempt(targetSite))
	require.Less(t, requestCount.Load(), int64(clientCount-1))
	require.Positive(t, requestCount.Load())
}

func TestIdleConnectionsYieldToALoginAtTheLimitOfItsRole(t *testing.T) {
	f := startFixture(t, withPoolSize(8))
	pgtest.Exec(t, f.server.DSN(), "CREATE ROLE alice LOGIN PASSWORD 'a' CONNECTION LIMIT 6")
	for index := range 12 {
		client := pgtest.Connect(t, f.getRoleDSN("alice", "a", fmt.Sprint("work_mem=", 1000+index)))
		postgres.Close(client)
	}
}

func TestPasswordChangeLetsAnOpenTransactionCommit(t *testing.T) {
	f := startFixture(t, withPoolSize(2))
	pgtest.Exec(t, f.server.DSN(), "CREATE ROLE alice LOGIN PASSWORD 'a'; CREATE TABLE item (id int); GRANT ALL ON item TO alice")
	busy, idle := pgtest.Connect(t, f.getRoleDSN("alice", "a", "")), pgtest.Connect(t, f.getRoleDSN("alice", "a", ""))
	executeSQL(t, busy, "BEGIN; INSERT INTO item VALUES (1)")
	pgtest.Exec(t, f.server.DSN(), "ALTER ROLE alice PASSWORD 'a'")
	_, err := idle.WaitForNotification(t.Context())
	requireSQLState(t, pgerrcode.InvalidPassword, err)
	executeSQL(t, busy, "SELECT pg_sleep(0.5); COMMIT")
	_, err = busy.WaitForNotification(t.Context())
	requireSQLState(t, pgerrcode.InvalidPassword, err)
	require.Equal(t, 1, pgtest.QueryValue[int](t, f.server.DSN(), "SELECT count(*) FROM item"))
}

func TestRoleWithAVerifierLogsInUnderTheMethodPassword(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		pgtest.Exec(t, f.server.DSN(), "CREATE ROLE alice LOGIN PASSWORD 'a'")
		writeAccessRules(t, f.server, "host all alice all password\nhost all all all scram-sha-256")
		client := pgtest.Connect(t, f.getRoleDSN("alice", "a", ""))
		f.cutOver(targetSite)
		require.Equal(t, "alice", queryValue[string](t, client, "SELECT current_user"))
		requireLoginFailure(t, pgerrcode.InvalidPassword, f.getRoleDSN("alice", "b", ""))
	})
}
