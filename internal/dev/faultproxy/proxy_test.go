package faultproxy_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/faultproxy"
)

type proxyLinks struct{ Forward, Backward *faultproxy.Link }

// startEchoProxy returns the links of a proxy to an echo server, and a function that connects through it.
func startEchoProxy(t testing.TB) (proxyLinks, func() net.Conn) {
	t.Helper()
	var config net.ListenConfig
	echo, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = echo.Close() })
	go func() {
		for {
			connection, err := echo.Accept()
			if err != nil {
				return
			}
			go func() {
				_, _ = io.Copy(connection, connection)
				_ = connection.Close()
			}()
		}
	}()
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	links := proxyLinks{Forward: faultproxy.NewLink(), Backward: faultproxy.NewLink()}
	proxy := faultproxy.Proxy{
		TargetAddress: echo.Addr().String(),
		SelectLinks:   func(net.Addr) (_, _ *faultproxy.Link) { return links.Forward, links.Backward },
	}
	go proxy.Serve(t.Context(), listener)
	return links, func() net.Conn {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
}

func sendRandomBytes(connection net.Conn, byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.Read(data)
	go func() { _, _ = connection.Write(data) }()
	return data
}

func requireEcho(t *testing.T, connection net.Conn, expected []byte) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestHeldDataArrivesIntactAfterHeal(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]faultproxy.Conditions{"stall": {IsStalled: true}, "delay": {Delay: time.Hour}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			links, connect := startEchoProxy(t)
			links.Backward.Update(func(conditions *faultproxy.Conditions) { *conditions = fault })
			connection := connect()
			data := sendRandomBytes(connection, 8<<20)
			require.Eventually(t, func() bool { return links.Forward.GetByteCount() > 0 },
				time.Minute, time.Millisecond)
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
			_, err := connection.Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)

			links.Backward.Update(func(conditions *faultproxy.Conditions) { *conditions = faultproxy.Conditions{} })
			requireEcho(t, connection, data)
		})
	}
}

func TestDelayAndBandwidthAreLowerBoundsOnTransferTime(t *testing.T) {
	t.Parallel()
	for _, fault := range []faultproxy.Conditions{{Delay: 300 * time.Millisecond}, {BytesPerSecond: 2 << 20}} {
		links, connect := startEchoProxy(t)
		links.Forward.Update(func(conditions *faultproxy.Conditions) { *conditions = fault })
		connection, startedAt := connect(), time.Now()
		requireEcho(t, connection, sendRandomBytes(connection, 1<<20))
		require.GreaterOrEqual(t, time.Since(startedAt), 300*time.Millisecond)
	}
}

func TestCutClosesOpenAndNewConnections(t *testing.T) {
	t.Parallel()
	links, connect := startEchoProxy(t)
	open := connect()
	requireEcho(t, open, sendRandomBytes(open, 10))
	links.Forward.Update(func(conditions *faultproxy.Conditions) { conditions.IsCut = true })
	for _, connection := range []net.Conn{open, connect()} {
		_, err := connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
	links.Forward.Update(func(conditions *faultproxy.Conditions) { conditions.IsCut = false })
	healed := connect()
	requireEcho(t, healed, sendRandomBytes(healed, 10))
}

func BenchmarkEchoThroughHealthyLink(b *testing.B) {
	_, connect := startEchoProxy(b)
	connection := connect()
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	data := make([]byte, 1<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		_, err := connection.Write(data)
		require.NoError(b, err)
	}
}
