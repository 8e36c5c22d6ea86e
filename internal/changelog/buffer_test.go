package changelog

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/spill"
)

const testBlockSize = 1 << 20

// fillBuffer appends blocks of one position each until the buffer is full, and returns the last position.
func fillBuffer(t *testing.T, buffer *blockBuffer) change.Position {
	cancelledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	for position := buffer.getStatus().storedRange.Through; ; position++ {
		block := segment.Block{After: position, End: segment.Point{Position: position + 1}}
		block.Payload = make([]byte, testBlockSize)
		block.Payload[0] = byte(position)
		if err := buffer.appendBlock(cancelledCtx, block); err != nil {
			return position
		}
	}
}

func newTestBuffer(t *testing.T, directory string) *blockBuffer {
	disk := &spill.Quota{Directory: directory, MaxSize: bufferMemorySize + 8*testBlockSize, FreeSpaceDivisor: freeSpaceDivisor}
	buffer := newBlockBuffer(segment.Point{}, disk)
	t.Cleanup(func() { buffer.close(errBufferClosed) })
	return buffer
}

func TestBufferSpillsToItsLimitOrContinuesWithoutADisk(t *testing.T) {
	for directory, expectedCount := range map[string]int{t.TempDir(): 40, filepath.Join(t.TempDir(), "missing"): 32} {
		buffer := newTestBuffer(t, directory)
		require.EqualValues(t, expectedCount, fillBuffer(t, buffer))
		require.EqualValues(t, bufferMemorySize, buffer.memorySize)
		// Nothing is acknowledged, as in a transaction that is larger than the buffer.
		for position := range change.Position(100) {
			block, err := buffer.readBlock(t.Context(), position)
			require.NoError(t, err)
			require.EqualValues(t, position, block.Payload[0])
			require.True(t, buffer.seekApplier(0, position+1))
			require.EqualValues(t, expectedCount, fillBuffer(t, buffer)-position-1)
		}
		require.False(t, buffer.seekApplier(0, 0))
	}
}

func TestBufferKeepsBlocksForTheApplierAndEachLease(t *testing.T) {
	buffer := newTestBuffer(t, t.TempDir())
	fillBuffer(t, buffer)
	buffer.renewLease("c", 10)
	buffer.seekApplier(0, 30)
	buffer.setAppliedPosition(20)
	require.EqualValues(t, 9, buffer.getStatus().storedRange.After)
	buffer.renewLease("c", 40)
	require.EqualValues(t, 19, buffer.getStatus().storedRange.After)
	require.True(t, buffer.seekApplier(0, 20))
	require.False(t, buffer.seekApplier(1, 20))
}
