package loopback

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedOrListeningPortIsNotReservedAgain(t *testing.T) {
	t.Parallel()
	port, err := ReservePort(t.Context())
	require.NoError(t, err)
	other := &Port{Number: port.Number}
	require.ErrorIs(t, other.reserve(t.Context()), syscall.EADDRINUSE)

	listener, err := net.Listen("tcp", port.Address())
	require.NoError(t, err)
	port.Release()
	require.ErrorIs(t, other.reserve(t.Context()), syscall.EADDRINUSE)
	require.NoError(t, listener.Close())
}

func TestConfiguredPortsAreDisjointFromOtherPorts(t *testing.T) {
	t.Parallel()
	for range 20 {
		port, err := ReservePort(t.Context())
		require.NoError(t, err)
		port.Release()
		configured, err := ReserveConfiguredPort(t.Context())
		require.NoError(t, err)
		configured.Release()
		require.Equal(t, []int{0, 1}, []int{port.Number % 2, configured.Number % 2})
	}
}
