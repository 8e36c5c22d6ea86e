// Package pebblestore opens Pebble databases that survive a full disk and report corruption to their
// owner. With Pebble's default options, both end the process.
package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// minFreeSpace is the free disk space at which a write that failed with ENOSPC is repeated.
	minFreeSpace          = 8 << 20
	freeSpacePollInterval = 250 * time.Millisecond
)

// ErrCorrupt reports a database that must be deleted.
var ErrCorrupt = errors.New("stored data is corrupt")

// NewOptions returns options under which a write waits for free disk space until ctx ends, and a corrupt
// file is passed to reportCorruption as ErrCorrupt.
func NewOptions(
	ctx context.Context, directory string, logger *slog.Logger, reportCorruption func(error),
) *pebble.Options {
	logger = logger.With("directory", directory)
	return &pebble.Options{
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		FS:                 vfs.OnDiskFull(vfs.Default, func() { waitForDiskSpace(ctx, directory, logger) }),
		Logger:             pebbleLogger{logger},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				reportCorruption(fmt.Errorf("%w: file %s", ErrCorrupt, info.Path))
			},
		},
	}
}

// Open opens or creates the database in directory.
func Open(directory string, options *pebble.Options) (*pebble.DB, error) {
	database, err := pebble.Open(directory, options)
	// Only a failed system call, as for a lock or on a full disk, can succeed later with the same files.
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if err != nil && (!isSystemError || errors.Is(err, syscall.ENOENT)) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return database, err
}

func waitForDiskSpace(ctx context.Context, directory string, logger *slog.Logger) {
	logger.Error("storage is waiting for free disk space")
	for host.Sleep(ctx, freeSpacePollInterval) == nil {
		if usage, err := vfs.Default.GetDiskUsage(directory); err == nil && usage.AvailBytes >= minFreeSpace {
			return
		}
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("storage", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble cannot be closed after a failed write of its log or manifest, which follows if the wait for
// space ends, as at SIGTERM. The process then exits, and the next Open recovers as after a crash.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	for _, argument := range arguments {
		if err, isError := argument.(error); isError && errors.Is(err, syscall.ENOSPC) {
			l.logger.Error("the process exits, because its storage cannot be closed on a full disk", "error", message)
			os.Exit(1)
		}
	}
	panic("storage: " + message)
}
