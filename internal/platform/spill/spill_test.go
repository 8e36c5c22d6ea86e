package spill

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExtentsOutliveTheWriterAndDetectDamage(t *testing.T) {
	t.Parallel()
	var writer Writer
	directory := t.TempDir()
	first, err := writer.Write(directory, []byte("first"))
	require.NoError(t, err)
	second, err := writer.Write(directory, []byte("second"))
	require.NoError(t, err)
	writer.Close()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	_, err = first.file.WriteAt([]byte{0}, 1)
	require.NoError(t, err)
	_, err = first.Read()
	require.ErrorIs(t, err, ErrDamaged)
	first.Release()
	data, err := second.Read()
	require.NoError(t, err)
	require.Equal(t, "second", string(data))

	second.Release()
	require.Eventually(t, func() bool {
		_, err := second.Read()
		return err != nil
	}, time.Minute, time.Millisecond, "the file is not closed after the release of its last extent")
}
