package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadIntervalFollowsLagAndShrinksWhenTheSenderBlocks(t *testing.T) {
	t.Parallel()
	pacer := readPacer{maxInterval: maxReadInterval, sendTime: time.Now()}
	for range 1000 {
		pacer.recordMessage(pacer.sendTime.Add(time.Millisecond))
	}
	for lag, expected := range map[time.Duration]time.Duration{
		-time.Hour: minReadInterval, 20 * time.Millisecond: 10 * time.Millisecond, time.Hour: maxReadInterval,
	} {
		require.Equal(t, expected, pacer.chooseInterval(pacer.sendTime.Add(-lag), false))
	}
	require.Equal(t, busyReadInterval, pacer.chooseInterval(pacer.sendTime, true))
	pacer.recordMessage(pacer.sendTime.Add(maxReadInterval / 2))
	require.Equal(t, maxReadInterval/2, pacer.chooseInterval(time.Time{}, false))
}
