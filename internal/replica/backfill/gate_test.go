package backfill

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

func addTestBarrier(t *testing.T, limits *gate, position change.Position) {
	require.NoError(t, limits.addBarrier(func() (barrier, error) { return barrier{Position: position}, nil }))
}

func TestApplierPassesNoPinnedFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newGate(barrier{Position: 10})
		go func() {
			for t.Context().Err() == nil {
				_, _ = limits.waitForNextBarrier(t.Context())
			}
		}()
		requireCurrent := func(expected change.Position) {
			synctest.Wait()
			current, _ := limits.getFloors()
			require.Equal(t, expected, current)
		}
		unpinFirst := limits.pinCurrent()
		addTestBarrier(t, limits, 20)
		unpinSecond := limits.pinLatest()
		addTestBarrier(t, limits, 30)
		requireCurrent(10)
		unpinFirst()
		requireCurrent(20)
		require.Nil(t, limits.pinFloor(19))
		unpinSecond()
		requireCurrent(30)
	})
}

func TestOnlyABarrierThatWasRequestedAfterAReadPassesIt(t *testing.T) {
	limits := newGate(barrier{Position: 10})
	var awaitedNumber int
	require.NoError(t, limits.addBarrier(func() (barrier, error) {
		awaitedNumber = limits.getNextNumber()
		return barrier{Position: 20}, nil
	}))
	addTestBarrier(t, limits, 30)
	for _, position := range []change.Position{20, 29, 30} {
		limits.recordCommit(position)
		passedNumber, _ := limits.passedNumber.Get()
		require.Equal(t, position == 30, passedNumber >= awaitedNumber)
	}
}
