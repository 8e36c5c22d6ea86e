package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseExpiresByEitherClock(t *testing.T) {
	t.Parallel()
	granted := newLease()
	now := granted.monotonicStart
	require.True(t, granted.isValid(now))
	require.Equal(t, now.Round(0), granted.wallStart, "wallStart must have no monotonic reading")

	afterSuspension := lease{monotonicStart: now, wallStart: granted.wallStart.Add(-time.Hour)}
	require.False(t, afterSuspension.isValid(now))
	afterBackwardStep := lease{monotonicStart: now.Add(-time.Hour), wallStart: granted.wallStart}
	require.False(t, afterBackwardStep.isValid(now))
}
