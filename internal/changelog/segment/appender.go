package segment

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lagproof.dev/lagproof/internal/platform/statefile"
)

// Appender writes consecutive blocks to a Log. Readers see a transaction as soon as its last block is
// appended; it is durable after Sync. An Appender is not safe for concurrent use, and after an error
// it can only be closed.
type Appender struct {
	log     *Log
	segment *segment
	file    *os.File // nil once closed
	next    location
	end     Point // the last transaction boundary appended
	buffer  []byte
}

// NewAppender starts a segment at start.
func (l *Log) NewAppender(start Point) (*Appender, error) {
	appender := &Appender{log: l, end: start}
	if err := appender.createSegment(); err != nil {
		return nil, err
	}
	return appender, nil
}

func (a *Appender) createSegment() error {
	path := filepath.Join(a.log.directory, fmt.Sprintf(activeNameFormat, a.end.Generation, a.end.Position))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	header := encodeSegmentHeader(a.end)
	if _, err = file.Write(header); err == nil {
		err = statefile.SyncDirectory(a.log.directory)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(path))
	}
	a.file, a.next = file, getFirstLocation(header, a.end)
	a.segment = &segment{path: path, after: a.end.Position, active: true}
	a.segment.extendTo(a.end, a.next)

	a.log.mutex.Lock()
	defer a.log.mutex.Unlock()
	a.log.insertLocked(a.segment)
	return nil
}

// AppendBlock writes block, which must directly follow the previous one.
func (a *Appender) AppendBlock(block Block) error {
	if block.After != a.next.position || block.End.Position <= block.After || block.End.Generation != a.end.Generation {
		return fmt.Errorf("block (%d, %d] of generation %d does not follow position %d of generation %d",
			block.After, block.End.Position, block.End.Generation, a.next.position, a.end.Generation)
	}
	a.buffer = block.appendHeader(a.buffer[:0])
	chain := extendChain(a.next.chain, a.buffer)
	a.buffer = append(a.buffer, chain[:]...)
	for _, data := range [][]byte{a.buffer, block.Payload} {
		if _, err := a.file.Write(data); err != nil {
			return err
		}
	}
	a.next = location{
		offset: a.next.offset + int64(storedHeaderSize+len(block.Payload)), position: block.End.Position, chain: chain,
	}
	if block.Partial {
		return nil
	}
	if err := a.publishBoundary(block.End); err != nil || a.next.offset < a.log.segmentBytes {
		return err
	}
	if err := a.Close(); err != nil {
		return err
	}
	return a.createSegment()
}

func (a *Appender) publishBoundary(end Point) error {
	a.log.mutex.Lock()
	defer a.log.mutex.Unlock()
	if !a.segment.active {
		return fmt.Errorf("%w: a reader found damage in %s", ErrCorrupt, a.segment.path)
	}
	a.end = end
	a.segment.extendTo(end, a.next)
	return nil
}

// Sync makes every appended block durable.
func (a *Appender) Sync() error { return a.file.Sync() }

// Close discards the blocks of an incomplete transaction, and seals the segment durably.
func (a *Appender) Close() error {
	if a.file == nil {
		return nil
	}
	// Only this Appender changes segment.size, so it may read the field without the mutex.
	err := errors.Join(a.file.Truncate(a.segment.size), a.file.Sync(), a.file.Close())
	a.file = nil

	a.log.mutex.Lock()
	defer a.log.mutex.Unlock()
	if !a.segment.active {
		return err
	}
	a.segment.active = false
	if err != nil {
		return errors.Join(err, a.log.recoverLocked(a.segment.path))
	}
	return a.segment.renameToSealed()
}
