package socket_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/gateway/socket"
)

const testTimeout = 2 * time.Minute

func connectPair(t *testing.T, network, address string) (client net.Conn, server *socket.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), network, address)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	client, err = new(net.Dialer).DialContext(t.Context(), network, listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	server = &socket.Conn{}
	require.NoError(t, server.Open(accepted, socket.Client))
	require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	return client, server
}

func TestServeEchoesEveryByteAndSeesTheEndOfTheStream(t *testing.T) {
	for network, address := range map[string]string{"tcp": "127.0.0.1:0", "unix": filepath.Join(t.TempDir(), "s")} {
		for _, repeatCount := range []int{1, 2 << 20} {
			client, server := connectPair(t, network, address)
			expected := bytes.Repeat([]byte("0123456"), repeatCount)
			var tasks errgroup.Group
			tasks.Go(func() error {
				if _, err := client.Write(expected); err != nil {
					return err
				}
				return client.(interface{ CloseWrite() error }).CloseWrite()
			})
			if repeatCount == 1 {
				// The data and the end of the stream then share one notification.
				require.NoError(t, tasks.Wait())
			}
			tasks.Go(func() error {
				defer func() { _ = server.Close() }()
				buffer := make([]byte, 50_000)
				return server.Serve(socket.HandlerFunc(func() error {
					byteCount, err := server.Read(buffer)
					if err == nil {
						_, err = server.Write(buffer[:byteCount])
					}
					if err == nil {
						err = server.WaitUntilFlushed(server)
					}
					return err
				}))
			})
			actual, err := io.ReadAll(client)
			require.NoError(t, err)
			require.ErrorIs(t, tasks.Wait(), io.EOF)
			require.True(t, bytes.Equal(expected, actual))
		}
	}
}

// A login that saw itself on a worker would suspend instead of waiting for its permit, and nothing would resume it.
func TestBlockingReaderIsNeverOnAWorker(t *testing.T) {
	client, server := connectPair(t, "tcp", "127.0.0.1:0")
	defer func() { _ = server.Close() }()
	buffer := make([]byte, 1)
	for range 2000 {
		_, err := client.Write(buffer)
		require.NoError(t, err)
		for range 10_000 {
			if server.IsOnWorker() {
				t.Fatal("IsOnWorker is true outside Serve")
			}
		}
		_, err = server.Read(buffer)
		require.NoError(t, err)
	}
}

func TestInputIsUnhandledUntilTheHandlerReturns(t *testing.T) {
	client, server := connectPair(t, "unix", filepath.Join(t.TempDir(), "s"))
	defer func() { _ = server.Close() }()
	require.False(t, server.HasUnhandledInput())
	buffer := make([]byte, 1)
	_, err := client.Write(buffer)
	require.NoError(t, err)
	require.True(t, server.HasUnhandledInput())
	var isUnhandledAfterRead bool
	require.ErrorIs(t, server.Serve(socket.HandlerFunc(func() error {
		if _, err := server.Read(buffer); err != nil {
			return err
		}
		isUnhandledAfterRead = server.HasUnhandledInput()
		return io.EOF
	})), io.EOF)
	require.True(t, isUnhandledAfterRead)
	require.False(t, server.HasUnhandledInput())
}

// startHandler serves server until the test ends.
func startHandler(t *testing.T, server *socket.Conn, handle socket.HandlerFunc) {
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = server.Serve(handle) })
	t.Cleanup(func() {
		_ = server.Close()
		tasks.Wait()
	})
}

func TestHandlerRunsAfterEveryResumeAndNeverConcurrently(t *testing.T) {
	const peerCount = 4
	_, server := connectPair(t, "tcp", "127.0.0.1:0")
	requests := make(chan chan struct{}, peerCount)
	var runningCount atomic.Int32
	startHandler(t, server, func() error {
		defer runningCount.Add(-1)
		if runningCount.Add(1) != 1 {
			t.Error("the handler runs concurrently with itself")
		}
		select {
		case answered := <-requests:
			if len(requests)%2 == 1 {
				server.Detach()
			}
			close(answered)
			return nil
		default:
			_, err := server.Read([]byte{0})
			return err
		}
	})
	var tasks errgroup.Group
	for range peerCount {
		_, peer := connectPair(t, "tcp", "127.0.0.1:0")
		tasks.Go(func() error {
			defer func() { _ = peer.Close() }()
			for index := range 2000 {
				answered := make(chan struct{})
				requests <- answered
				server.ResumeWith(peer)
				select {
				case <-answered:
				case <-time.After(testTimeout):
					return fmt.Errorf("the handler did not run after call %d of ResumeWith", index)
				}
			}
			return nil
		})
	}
	require.NoError(t, tasks.Wait())
}

func TestContinuousInputOfAResumedConnectionDoesNotStarveItsPeer(t *testing.T) {
	const pollDelay = 50 * time.Millisecond
	client, server := connectPair(t, "tcp", "127.0.0.1:0")
	peerClient, peer := connectPair(t, "tcp", "127.0.0.1:0")
	startHandler(t, peer, func() error {
		_, err := io.Copy(peer, peer)
		return err
	})
	var isResumed atomic.Bool
	writeToPeer := sync.OnceFunc(func() { _, _ = peerClient.Write([]byte{0}) })
	startHandler(t, server, func() error {
		_, err := server.Read([]byte{0})
		if isResumed.Load() && errors.Is(err, syscall.EAGAIN) {
			// The connection's own loop sees this input before the handler returns.
			_, _ = client.Write([]byte{0})
			time.Sleep(pollDelay)
			writeToPeer()
		}
		return err
	})
	time.Sleep(pollDelay)
	isResumed.Store(true)
	server.ResumeWith(peer)
	_, err := peerClient.Read([]byte{0})
	require.NoError(t, err)
}
