package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTerminalsMakeThePlannedChangesAndReportTheirScans(t *testing.T) {
	const transactionCount = 40_000
	terminals := &terminalWorkload{ReadsPerWrite: 3, TwoRowPercent: 10}
	buildTransaction := terminals.newBuilder(1, 1000, 0)
	changeCount := 0
	for index := range int64(transactionCount) {
		hasInsert := false
		for _, query := range buildTransaction(index, index).QueuedQueries {
			hasInsert = hasInsert || strings.HasPrefix(query.SQL, "INSERT")
			if !strings.HasPrefix(query.SQL, "SELECT") {
				changeCount++
			}
		}
		require.Equal(t, hasInsert, terminals.insertsScan(index), index)
	}
	require.InDelta(t, transactionCount/terminals.getTransactionsPerChange(), changeCount, 1)
}

func TestExamplePlansLoad(t *testing.T) {
	for _, path := range []string{"bench.yaml", "local.yaml", "one_log.yaml"} {
		_, err := loadPlan(path, t.TempDir())
		require.NoError(t, err, path)
	}
}
