package pebblestore

import (
	"log/slog"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedCommitOnAFullDiskEndsTheProcessWithoutAStackTrace(t *testing.T) {
	const directoryVariable = "PEBBLESTORE_TEST_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		var isFull atomic.Bool
		options := NewOptions(t.Context(), directory, slog.Default(), func(error) {})
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite {
				return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
			}
			return nil
		}))
		database, err := Open(directory, options)
		require.NoError(t, err)
		isFull.Store(true)
		t.Fatal("the commit returned", database.Set([]byte("key"), nil, pebble.Sync))
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	command.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "cannot be closed on a full disk")
	require.NotContains(t, string(output), "goroutine")
}
