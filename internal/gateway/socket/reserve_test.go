package socket_test

import (
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway/socket"
)

// The limit applies to the whole process, so this test is not parallel.
func TestOpenLeavesDescriptorsForTheCallsOfOtherNodes(t *testing.T) {
	_, first := connectPair(t, "tcp", "127.0.0.1:0")
	defer func() { _ = first.Close() }()
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: original.Max}))
	t.Cleanup(func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) })

	var err error
	for err == nil {
		var connection net.PacketConn
		if connection, err = new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0"); err == nil {
			opened := &socket.Conn{}
			err = opened.Open(connection.(net.Conn), socket.Client)
			t.Cleanup(func() { _ = opened.Close() })
		}
	}
	require.ErrorIs(t, err, syscall.EMFILE)
	for range 32 {
		file, err := os.Open(os.DevNull)
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
	}
}
