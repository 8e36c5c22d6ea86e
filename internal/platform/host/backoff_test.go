package host_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/platform/host"
)

func TestBackoffDoublesUpToMaxAndResets(t *testing.T) {
	backoff := host.Backoff{Min: 2, Max: 9}
	for _, expected := range []time.Duration{2, 4, 8, 9, 9} {
		require.Equal(t, expected, backoff.GetDelay())
		require.Equal(t, expected, backoff.Advance())
	}
	backoff.Reset()
	require.Equal(t, backoff.Min, backoff.Advance())
}
