package runstore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLookupReadsOneDataPageAmongLargeRuns(t *testing.T) {
	const keyCount, runCount = 30_000, 3
	f, files := newFixture(t), &countingFileSystem{FS: vfs.Default}
	f.options.FileSystem = files
	require.NoError(t, f.reopenStore())
	var keys []string
	for number := range keyCount {
		keys = append(keys, fmt.Sprintf("%06d", number))
	}
	// The key count of a merge is only an upper bound, which lets these runs be written like large ones.
	for runNumber := uint64(1); runNumber <= runCount; runNumber++ {
		run, err := f.store.createRun(span{runNumber, runNumber}, 2*maxSmallRunLength, func(writer *runWriter) error {
			for index := int(runNumber) - 1; index < keyCount; index += runCount {
				f.expected[keys[index]] = fmt.Sprint("value of run ", runNumber)
				require.NoError(t, writer.addPair([]byte(keys[index]), []byte(f.expected[keys[index]])))
			}
			return nil
		})
		require.NoError(t, err)
		require.Empty(t, run.filter)
		run.rejectsNoWait.Store(true)
		f.store.Publish(run, keyCount)
	}
	snapshot := f.store.OpenSnapshot()
	defer snapshot.Close()
	// This also loads the index pages.
	f.requireContent(snapshot, f.expected, append(keys, "absent")...)

	files.readCount.Store(0)
	for _, key := range keys {
		values, err := findValues(snapshot, key)
		require.NoError(t, err)
		require.Equal(t, f.expected[key], values[0])
	}
	require.InDelta(t, 1, float64(files.readCount.Load())/keyCount, 0.05)
}
