package gateway

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLoginSlotAlternatesBetweenTheOldestAndTheNewestWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, granted := loginSlots{freeCount: 1}, make(chan int, 5)
		require.True(t, slots.acquireSlot(t.Context()))
		abandoned, cancel := context.WithCancel(t.Context())
		for index, ctx := range []context.Context{t.Context(), t.Context(), t.Context(), t.Context(), abandoned} {
			go func() {
				if slots.acquireSlot(ctx) {
					granted <- index
				}
			}()
			synctest.Wait()
		}
		cancel()
		for _, expected := range []int{0, 3, 1, 2} {
			synctest.Wait()
			require.Empty(t, granted)
			slots.releaseSlot()
			require.Equal(t, expected, <-granted)
		}
	})
}
