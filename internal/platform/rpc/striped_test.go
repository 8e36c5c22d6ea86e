package rpc_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/platform/rpc"
)

// slowConnection delays each read, as a full TCP window does, and fails after failAfter bytes unless that is zero.
type slowConnection struct {
	net.Conn
	byteCount *atomic.Int64
	failAfter int64
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Millisecond)
	size, err := c.Conn.Read(buffer[:min(len(buffer), 32<<10)])
	total := c.byteCount.Add(int64(size))
	if c.failAfter != 0 && total > c.failAfter {
		return 0, net.ErrClosed
	}
	return size, err
}

func buildMessage(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index%5*(128<<10)) }

func TestStripedStreamDeliversAnOrderedPrefixAndTheResult(t *testing.T) {
	const messageCount = 160
	caller, callee := startPair(t)
	countEndpoint.HandleStriped(callee.Server, func(_ context.Context, count int, send func([]byte) error) error {
		for index := range count {
			if err := send(buildMessage(index)); err != nil {
				return err
			}
		}
		return rpc.Errorf(rpc.CodeRefused, "no further message")
	})
	for failAfter, expectedCode := range map[int64]rpc.Code{0: rpc.CodeRefused, 1 << 20: ""} {
		var dialCount, secondaryByteCount atomic.Int64
		client := rpc.NewClient(caller.Identity, func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := caller.Dial(ctx, network, address)
			connectionNumber := dialCount.Add(1)
			if connectionNumber == 1 {
				return slowConnection{conn, new(atomic.Int64), 0}, err
			}
			return slowConnection{conn, &secondaryByteCount, failAfter}, err
		})
		var receivedCount int
		err := countEndpoint.ReceiveStriped(t.Context(), client, callee.Node, messageCount, func(message []byte) error {
			require.True(t, bytes.Equal(buildMessage(receivedCount), message), "message %d", receivedCount)
			receivedCount++
			return nil
		})
		client.Close()
		require.Error(t, err)
		require.Equal(t, expectedCode, rpc.GetCode(err))
		require.Equal(t, failAfter == 0, receivedCount == messageCount)
		require.Greater(t, secondaryByteCount.Load(), int64(1<<20))
	}
}
