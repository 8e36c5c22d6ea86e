package gateway

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/upstream"
)

func TestResponseThatWaitsForALargeMessageLeavesItsEventLoop(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	for name, isResponseFirst := range map[string]bool{"response first": true, "message first": false} {
		t.Run(name, func(t *testing.T) {
			dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
			require.NoError(t, err)
			source := &server{Connection: &upstream.Connection{Socket: &socket.Conn{}}}
			defer func() { _ = source.Socket.Close() }()
			require.NoError(t, source.Socket.Open(dialed, socket.Server))
			client := &session{server: source, isTerminated: true}

			var tasks sync.WaitGroup
			defer tasks.Wait()
			client.mutex.Lock()
			defer client.mutex.Unlock()
			if !isResponseFirst {
				client.beginLargeMessageLocked()
			}
			started := make(chan struct{})
			tasks.Go(func() {
				_ = source.Socket.Serve(socket.HandlerFunc(func() error {
					close(started)
					client.handleServerInput(source)
					return io.EOF
				}))
			})
			if <-started; isResponseFirst {
				// The handler must have passed its check of hasLargeMessage.
				time.Sleep(50 * time.Millisecond)
				client.beginLargeMessageLocked()
			}
			require.Eventually(t, func() bool { return !source.Socket.IsOnWorker() }, 2*time.Minute, time.Millisecond)
		})
	}
}
