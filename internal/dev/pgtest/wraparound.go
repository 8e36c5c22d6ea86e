package pgtest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// StartBeforeWraparound starts a server whose 32-bit transaction IDs wrap around after remainingCount transactions, from
// epoch 2 to epoch 3.
func StartBeforeWraparound(t testing.TB, remainingCount uint64) *Server {
	server := Start(t)
	Exec(t, server.DSN(), "VACUUM FREEZE")
	server.RunWhileStopped(t, func() { require.NoError(t, server.SetNextXID(t.Context(), 3<<32-remainingCount)) })
	return server
}
