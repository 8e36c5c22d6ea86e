package runstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lagproof.dev/lagproof/internal/platform/pebblestore"
)

// A run file is a sequence of blocks, each followed by a CRC-32C that also covers its offset and the
// run's numbers:
//
//   - data pages, and after each group of them an index page, which maps the upper bound of each to its location,
//     followed by its filter if the run has page filters
//   - the root page, which does the same for the index pages
//   - the filter
//   - the footer
const (
	formatVersion = 2
	checksumSize  = 4
	// maxCachedIndexSize is the size up to which the index pages of a run stay in memory.
	maxCachedIndexSize = 32 << 20
	maxDescriptorCount = 16
	bytesPerDescriptor = 1 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type footer struct {
	Version      int64
	KeyCount     int64
	Root, Filter location
}

// location is a block with its checksum.
type location struct{ Offset, Length int64 }

func appendLocation(buffer []byte, block location) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(block.Offset)), uint64(block.Length))
}

func decodeLocation(encoded []byte) (block location, pageFilter filter) {
	offset, offsetSize := binary.Uvarint(encoded)
	length, lengthSize := binary.Uvarint(encoded[offsetSize:])
	return location{Offset: int64(offset), Length: int64(length)}, encoded[offsetSize+lengthSize:]
}

// span is the writes, numbered from 1, whose result a run holds. It names the file.
type span struct{ first, last uint64 }

const fileNameFormat = "%d-%d.run"

func (s span) getFileName() string { return fmt.Sprintf(fileNameFormat, s.first, s.last) }

func (s span) computeChecksum(offset int64, data []byte) uint32 {
	return crc32.Update(uint32(offset)+uint32(s.first<<20+s.last<<8), castagnoliTable, data)
}

// Run is an immutable file of pairs in key order. An empty value is a deletion.
type Run struct {
	span
	path string
	// files has several descriptors of a large run, because concurrent reads of one contend in the kernel.
	files          []vfs.File
	keyCount, size int64
	filter         filter
	// indexPages has the root page's records. Their keys are in upperBounds.
	indexPages  []indexPage
	upperBounds []byte
	indexSize   int64
	// rejectsNoWait is true on a file system without RWF_NOWAIT, such as tmpfs. Every page is then read ahead.
	rejectsNoWait atomic.Bool
	// referenceCount counts the store and its snapshots.
	referenceCount atomic.Int32
	// The other fields are guarded by the store's mutex. abandonedMergeCount counts the merges that started at this
	// run.
	isMerging           bool
	abandonedMergeCount int
}

type indexPage struct {
	location
	boundStart, boundEnd uint32
	cached               atomic.Pointer[[]byte]
}

func openRun(fileSystem vfs.FS, path string, numbers span) (*Run, error) {
	fileInfo, err := fileSystem.Stat(path)
	if err != nil {
		return nil, err
	}
	run := &Run{span: numbers, path: path, size: fileInfo.Size()}
	run.referenceCount.Store(1)
	for range min(maxDescriptorCount, run.size/bytesPerDescriptor+1) {
		file, err := fileSystem.Open(path, vfs.RandomReadsOption)
		if err != nil {
			run.release()
			return nil, err
		}
		run.files = append(run.files, file)
	}
	if err := run.loadFooter(); err != nil {
		run.release()
		return nil, err
	}
	return run, nil
}

func (r *Run) loadFooter() error {
	var stored footer
	footerLength := int64(binary.Size(stored) + checksumSize)
	encoded, err := r.readBlock(location{Offset: max(0, r.size-footerLength), Length: footerLength})
	if err != nil {
		return err
	}
	if _, err := binary.Decode(encoded, binary.LittleEndian, &stored); err != nil || stored.Version != formatVersion {
		return fmt.Errorf("%w: file %s has format version %d, expected %d",
			pebblestore.ErrCorrupt, r.path, stored.Version, formatVersion)
	}
	r.keyCount = stored.KeyCount
	if r.filter, err = r.readBlock(stored.Filter); err != nil {
		return err
	}
	rootPage, err := r.readBlock(stored.Root)
	var root pageIterator
	for root.start(rootPage); root.isValid; root.advance() {
		boundStart := uint32(len(r.upperBounds))
		block, _ := decodeLocation(root.value)
		r.upperBounds, r.indexSize = append(r.upperBounds, root.key...), r.indexSize+block.Length
		r.indexPages = append(r.indexPages, indexPage{
			location: block, boundStart: boundStart, boundEnd: uint32(len(r.upperBounds)),
		})
	}
	return err
}

func (r *Run) getMemorySize() int64 {
	const indexPageOverhead = 64
	size := int64(len(r.filter) + len(r.upperBounds) + indexPageOverhead*len(r.indexPages))
	if r.indexSize <= maxCachedIndexSize {
		size += r.indexSize
	}
	return size
}

func (r *Run) release() {
	if r.referenceCount.Add(-1) == 0 {
		for _, file := range r.files {
			_ = file.Close()
		}
	}
}

func (r *Run) getUpperBound(pageNumber int) []byte {
	return r.upperBounds[r.indexPages[pageNumber].boundStart:r.indexPages[pageNumber].boundEnd]
}

// findIndexPage returns the first page from startNumber on whose upper bound is at least key. It is fastest for a near
// one.
func (r *Run) findIndexPage(startNumber int, key []byte) int {
	isReached := func(offset int) bool {
		return startNumber+offset >= len(r.indexPages) || bytes.Compare(r.getUpperBound(startNumber+offset), key) >= 0
	}
	length := 1
	for ; !isReached(length - 1); length *= 2 {
		startNumber += length
	}
	return startNumber + sort.Search(length-1, isReached)
}

// getFile chooses the descriptor by offset, because concurrent readers have different key ranges.
func (r *Run) getFile(offset int64) vfs.File { return r.files[offset*int64(len(r.files))/(r.size+1)] }

func (r *Run) readAt(buffer []byte, offset int64) error {
	_, err := r.getFile(offset).ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: file %s ends before offset %d",
			pebblestore.ErrCorrupt, r.path, offset+int64(len(buffer)))
	}
	return err
}

// verifyBlock returns the block at offset without its checksum.
func (r *Run) verifyBlock(block []byte, offset int64) ([]byte, error) {
	data := block[:len(block)-checksumSize]
	if r.computeChecksum(offset, data) != binary.LittleEndian.Uint32(block[len(data):]) {
		return nil, fmt.Errorf("%w: file %s has a wrong checksum at offset %d", pebblestore.ErrCorrupt, r.path, offset)
	}
	return data, nil
}

func (r *Run) readBlock(block location) ([]byte, error) {
	buffer := make([]byte, block.Length)
	if err := r.readAt(buffer, block.Offset); err != nil {
		return nil, err
	}
	return r.verifyBlock(buffer, block.Offset)
}

// readIndexPage serves a scan, which visits each page once and so caches none.
func (r *Run) readIndexPage(page *indexPage) ([]byte, error) {
	if cached := page.cached.Load(); cached != nil {
		return *cached, nil
	}
	return r.readBlock(page.location)
}

func (r *Run) cacheIndexPage(page *indexPage, data []byte) {
	if r.indexSize <= maxCachedIndexSize {
		page.cached.Store(new(bytes.Clone(data)))
	}
}
