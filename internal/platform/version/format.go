package version

import (
	"errors"
	"fmt"
)

// ErrOtherFormat reports stored data that only another release can read.
var ErrOtherFormat = errors.New("use the release that wrote it")

// NewFormatError returns the ErrOtherFormat of subject, such as a file's path.
func NewFormatError(subject string, storedVersion, readableVersion int) error {
	return fmt.Errorf("%s has format version %d; this release reads version %d; %w",
		subject, storedVersion, readableVersion, ErrOtherFormat)
}
