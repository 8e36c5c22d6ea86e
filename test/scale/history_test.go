package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newSerialHistory returns transactions 1 to 12 of ten changes each. Transaction N runs in second N and
// ends at position 10 * N. Probes follow transactions 2 and 8.
func newSerialHistory() *history {
	serial := &history{}
	for requestID := int64(1); requestID <= 12; requestID++ {
		sentAt := time.Duration(requestID) * time.Second
		transaction := acknowledgedTransaction{interval{sentAt, sentAt + 1}, requestID, 10}
		serial.transactions = append(serial.transactions, transaction)
		if requestID == 2 || requestID == 8 {
			serial.probes = append(serial.probes, positionProbe{interval{sentAt + 2, sentAt + 3}, 10 * requestID})
		}
	}
	return serial
}

func TestCheckLoss(t *testing.T) {
	for name, test := range map[string]struct {
		lostIDs       []int64
		finalPosition int64
		expectedError string
	}{
		"exact loss":                 {[]int64{6, 7, 8, 9, 10}, 50, ""},
		"one transaction too many":   {[]int64{5, 6, 7, 8, 9, 10}, 50, "from 40 to 40; promote reported 50"},
		"one transaction too few":    {[]int64{7, 8, 9, 10}, 50, "from 60 to 60; promote reported 50"},
		"no loss":                    {nil, 50, "transaction 9 survives"},
		"survivor after a lost one":  {[]int64{6, 8, 9, 10}, 50, "transaction 7 survives"},
		"loss in an earlier step":    {[]int64{1, 6, 7, 8, 9, 10}, 50, "transaction 1 is lost"},
		"loss on the new primary":    {[]int64{6, 7, 8, 9, 10, 12}, 50, "transaction 12 is lost"},
		"position after every probe": {[]int64{10}, 90, "no two probes enclose"},
	} {
		t.Run(name, func(t *testing.T) {
			isLost := map[int64]bool{}
			for _, requestID := range test.lostIDs {
				isLost[requestID] = true
			}
			serial := newSerialHistory()
			err := serial.checkLoss(isLost, test.finalPosition, serial.startTime.Add(10500*time.Millisecond))
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
