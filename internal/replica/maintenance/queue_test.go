package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

func TestBuildsOfATableRunTogetherOnlyIfTheyMayBlockTheApplier(t *testing.T) {
	for name, testCase := range map[string]struct {
		heapBytes            int64
		maxLogSize           config.ByteSize
		isCaughtUp, expected bool
	}{
		"default settings": {heapBytes: 8 << 30, maxLogSize: config.NewDefault().Log.MaxSize, isCaughtUp: true, expected: true},
		"large heap":       {heapBytes: 9 << 30, isCaughtUp: true},
		"small log":        {heapBytes: 1 << 30, maxLogSize: 1 << 30, isCaughtUp: true},
		"backlog":          {heapBytes: 1 << 20},
	} {
		queue := NewQueue(&host.Environment{Config: &config.Config{Log: config.Log{MaxSize: testCase.maxLogSize}}})
		table := &tableWork{ExactTable: postdata.ExactTable{OID: 1, HeapBytes: testCase.heapBytes}}
		queue.builds = []*task{{table: table, buildID: 1}, {table: table, buildID: 2}}
		if testCase.isCaughtUp {
			queue.RecordCaughtUp()
		}
		require.NotNil(t, queue.takeTask(), name)
		require.Equal(t, testCase.expected, queue.takeTask() != nil, name)
	}
}

func TestLargeTableIsFrozenBeforeItsBuildsAndOnlyAnalyzedAfterThem(t *testing.T) {
	queue := NewQueue(&host.Environment{Config: &config.Config{}})
	queue.FreezeLoadedRows(1)
	table := &tableWork{ExactTable: postdata.ExactTable{OID: 1, SizeBytes: minEarlyFreezeBytes}, buildCount: 1}
	queue.queueEarlyFreezeLocked(table)
	queue.builds = append(queue.builds, &task{table: table, buildID: 1})
	queue.SetSlotFull(true)
	require.Nil(t, queue.takeTask())
	queue.SetSlotFull(false)
	for _, expectedSQL := range []string{freezeSQL, "", analyzeSQL} {
		next := queue.takeTask()
		require.Equal(t, expectedSQL, next.vacuumSQL)
		require.Nil(t, queue.takeTask())
		queue.completeTask(next, nil)
	}
	require.True(t, queue.IsIdle())
}
