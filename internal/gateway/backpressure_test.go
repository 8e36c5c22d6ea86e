package gateway_test

import (
	"bytes"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

func TestPeersThatDoNotReadBlockNoOtherClient(t *testing.T) {
	f := startFixture(t, withPoolSize(3))
	// Connections are spread evenly, so these share the event loops of the blocked connections.
	others := make([]*pgx.Conn, 2*runtime.GOMAXPROCS(0))
	for index := range others {
		others[index] = f.connectClient()
	}

	reader := connectRawClient(t, f.getDSN(""))
	reader.Send(&pgproto3.Query{String: "SELECT generate_series(1, 1e9::int), repeat('x', 10000)"})
	require.NoError(t, reader.Flush())
	f.waitForWaitEvent("ClientWrite")

	writer := connectRawClient(t, f.getDSN(""))
	writer.Send(&pgproto3.Query{String: "SELECT pg_sleep(3600)"})
	require.NoError(t, writer.Flush())
	f.waitForWaitEvent("PgSleep")
	message := wire.AppendMessages(nil, &pgproto3.CopyData{Data: bytes.Repeat([]byte("x"), 1<<16)})
	// A write times out once the socket buffers between this client and the server are full.
	var err error
	for err == nil {
		require.NoError(t, writer.connection.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		_, err = writer.connection.Write(message)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	for _, other := range others {
		executeSQL(t, other, "SELECT 1")
	}
	f.waitForActiveCount(2)
	// The gateway's shutdown would wait for both transactions.
	executeSQL(
		t, others[0],
		"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event IN ('ClientWrite', 'PgSleep')",
	)
}
