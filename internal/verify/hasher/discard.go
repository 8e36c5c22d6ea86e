package hasher

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"lagproof.dev/lagproof/internal/platform/statefile"
)

// DiscardIndex makes the hasher delete its index before it uses it again, also after a crash.
func (s *Service) DiscardIndex() error {
	if err := statefile.WriteAtomically(s.getDiscardMarkerPath(), nil); err != nil {
		return err
	}
	s.discardCount.Update(func(count *int) { *count++ })
	return nil
}

func (s *Service) getDiscardMarkerPath() string { return s.indexDirectory + ".discarded" }

// removeDiscardedIndex does the work of earlier calls of DiscardIndex. The returned context ends at the next one.
func (s *Service) removeDiscardedIndex(parent context.Context) (context.Context, context.CancelFunc, error) {
	ctx, cancel := context.WithCancel(parent)
	_, discarded := s.discardCount.Get()
	go func() {
		select {
		case <-discarded:
			cancel()
		case <-ctx.Done():
		}
	}()
	_, err := os.Stat(s.getDiscardMarkerPath())
	if errors.Is(err, fs.ErrNotExist) {
		return ctx, cancel, nil
	}
	if err == nil {
		err = s.removeIndex()
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = os.Remove(s.getDiscardMarkerPath())
	}
	return ctx, cancel, err
}
