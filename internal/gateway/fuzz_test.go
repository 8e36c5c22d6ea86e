package gateway_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// FuzzSession sends arbitrary bytes, before or after a login, and checks that another client of the same
// single server connection is unaffected.
func FuzzSession(f *testing.F) {
	server := pgtest.Start(f)
	pgtest.Exec(f, server.DSN(), "CREATE ROLE application LOGIN PASSWORD 'secret'")
	started := startGateway(f, server, server.DSN(), server.DSN(), withPoolSize(1))
	dsn := started.getRoleDSN("application", "secret", "sslmode=disable&statement_timeout=5s")
	other := pgtest.Connect(f, dsn)

	parameters := map[string]string{"user": "application", "database": hosttest.ShardName}
	f.Add(false, wire.AppendMessages(nil, &pgproto3.GSSEncRequest{}, &pgproto3.CancelRequest{
		SecretKey: []byte("1234"),
	}))
	f.Add(false, wire.AppendMessages(nil,
		&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: parameters},
		&pgproto3.SASLInitialResponse{AuthMechanism: "SCRAM-SHA-256", Data: []byte("n,,n=,r=a")},
		&pgproto3.SASLResponse{}))
	f.Add(true, wire.AppendMessages(nil, &pgproto3.Parse{Name: "a", Query: "SELECT set_config($1, '5MB', false)"},
		&pgproto3.Describe{ObjectType: 'S', Name: "a"},
		&pgproto3.Bind{PreparedStatement: "a", Parameters: [][]byte{[]byte("work_mem")}},
		&pgproto3.Execute{}, &pgproto3.Flush{}, &pgproto3.Close{ObjectType: 'S', Name: "a"}, &pgproto3.Sync{},
		&pgproto3.Bind{PreparedStatement: "a"}))
	f.Add(true, wire.AppendMessages(nil, &pgproto3.Query{String: "CREATE TEMP TABLE t (a int); COPY t FROM STDIN"},
		&pgproto3.Sync{}, &pgproto3.CopyData{Data: []byte("1")}, &pgproto3.CopyDone{}, &pgproto3.FunctionCall{}))
	f.Fuzz(func(t *testing.T, isLoggedIn bool, input []byte) {
		var socket net.Conn
		if isLoggedIn {
			socket = pgtest.Connect(t, dsn).PgConn().Conn()
		} else {
			var err error
			socket, err = new(net.Dialer).DialContext(t.Context(), "tcp", started.env.Node.GatewayAddress)
			require.NoError(t, err)
		}
		_ = socket.SetDeadline(time.Now().Add(10 * time.Millisecond))
		_, _ = socket.Write(input)
		_, _ = io.Copy(io.Discard, socket)
		require.NoError(t, socket.Close())
		require.Equal(t, "4MB", getSetting(t, other, "work_mem"))
		waitUntil(t, func() bool { return started.service.GetStatus().ClientCount == 1 })
	})
}
