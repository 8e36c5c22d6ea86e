package preflight_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/schema/preflight"
)

func TestWALKeepSizeOfTheStandbyMustCoverAFailover(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	busySource := preflight.Facts{Volume: preflight.Volume{WALBytesPerSecond: 10 << 20}}
	require.Empty(t, preflight.CheckWALRetention(busySource, inspectDatabase(t, server.DSN(), options).Facts))

	// The standby keeps 64MB, and the server nothing.
	facts := inspectDatabase(t, server.GetFailoverDSN(server.StartStandby(t)), options).Facts
	require.Empty(t, preflight.CheckWALRetention(preflight.Facts{}, facts))
	require.Regexp(t, "is 64MB.*at least 600MB", preflight.CheckWALRetention(busySource, facts))
	facts = inspectDatabase(t, server.DSN(), options).Facts
	require.Regexp(t, "is 0MB.*at least 64MB", preflight.CheckWALRetention(preflight.Facts{}, facts))
}
