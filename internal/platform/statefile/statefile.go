// Package statefile stores small files atomically and durably, readable only by their owner.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"lagproof.dev/lagproof/internal/platform/version"
)

// ErrCorrupt reports a state file that fails its checksum or cannot be parsed.
var ErrCorrupt = errors.New("state file is corrupt")

type envelope struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint32          `json:"checksum"`
	Value         json.RawMessage `json:"value"`
}

// computeChecksum covers the version too, so that damage to it is not taken for another release's file.
func computeChecksum(formatVersion int, encodedValue []byte) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %s", formatVersion, encodedValue))
}

// Save replaces path with value as checksummed JSON of the given format version.
func Save(path string, formatVersion int, value any) error {
	encodedValue, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	content, err := json.Marshal(envelope{formatVersion, computeChecksum(formatVersion, encodedValue), encodedValue})
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteAtomically(path, content)
}

// Load reads what Save wrote into value. It returns false and no error if path does not exist.
func Load(path string, formatVersion int, value any) (isFound bool, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	var stored envelope
	if json.Unmarshal(content, &stored) != nil ||
		computeChecksum(stored.FormatVersion, stored.Value) != stored.Checksum {
		return false, fmt.Errorf("%s: %w", path, ErrCorrupt)
	}
	if stored.FormatVersion != formatVersion {
		return false, version.NewFormatError(path, stored.FormatVersion, formatVersion)
	}
	if err := json.Unmarshal(stored.Value, value); err != nil {
		return false, fmt.Errorf("decode %s: %w", path, err)
	}
	return true, nil
}

// WriteAtomically replaces path with content, creating its directory. After a crash the file is old or new, never
// partial.
func WriteAtomically(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := CreateDirectory(directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(directory)
}

// CreateDirectory durably creates directory and its missing parents.
func CreateDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the creations, renames and deletions in directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// WriteEncoded is WriteAtomically for the result of encode.
func WriteEncoded(path string, encode func() ([]byte, error)) error {
	content, err := encode()
	if err != nil {
		return err
	}
	return WriteAtomically(path, content)
}
