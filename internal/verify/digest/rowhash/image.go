package rowhash

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// maxInlineLength is the longest value that enters an image as itself. It covers uuid and timestamptz.
const maxInlineLength = 40

// Column tags. A tag up to maxInlineLength is the length of the value that follows.
const (
	tagMissing = 0xFC
	tagNull    = 0xFD
	tagDigest  = 0xFE
	tagUnknown = 0xFF
)

// Image is the hash input of a row. For each column it has a tag byte, followed by a short value, by
// the digest of a longer value, or by nothing. The image of an update has an unknown column for each
// unchanged out-of-line value, which the image of the previous version supplies. An added column
// that has its missing value is only a tag, and an image never ends with one.
type Image []byte

// splitColumn returns the first column of a non-empty image and the other columns.
func (i Image) splitColumn() (column, remainder Image) {
	length := 1
	if tag := i[0]; tag <= maxInlineLength {
		length += int(tag)
	} else if tag == tagDigest {
		length += DigestSize
	}
	length = min(length, len(i))
	return i[:length], i[length:]
}

// HasUnknownColumn reports whether the image lacks the value of a column.
func (i Image) HasUnknownColumn() bool {
	for len(i) > 0 {
		if i[0] == tagUnknown {
			return true
		}
		_, i = i.splitColumn()
	}
	return false
}

// AppendChecksums appends a big-endian 16-bit checksum of each column to buffer. The checksums name the
// differing columns of rows whose digests differ; no verdict depends on them.
func (i Image) AppendChecksums(buffer []byte) []byte {
	for len(i) > 0 {
		var column Image
		column, i = i.splitColumn()
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(xxhash.Sum64(column)))
	}
	return buffer
}

// PadChecksums appends the checksums of the columns that an image omitted at its end, unless checksums is empty.
func (l *Layout) PadChecksums(checksums []byte) []byte {
	for len(checksums) > 0 && len(checksums) < 2*len(l.lineage.Columns) {
		checksums = Image{tagMissing}.AppendChecksums(checksums)
	}
	return checksums
}

// AppendMerged appends newer to buffer, replacing each of its unknown columns with that column of
// older. An empty older image supplies nothing.
func AppendMerged(buffer []byte, newer, older Image) Image {
	if len(older) == 0 {
		return append(buffer, newer...)
	}
	trimmedLength, missingColumn := len(buffer), Image{tagMissing}
	for len(newer) > 0 {
		var column Image
		column, newer = newer.splitColumn()
		olderColumn := missingColumn
		if len(older) > 0 {
			olderColumn, older = older.splitColumn()
		}
		if column[0] == tagUnknown {
			column = olderColumn
		}
		buffer = append(buffer, column...)
		if column[0] != tagMissing {
			trimmedLength = len(buffer)
		}
	}
	return buffer[:trimmedLength]
}

// NewUnreadableImage returns the image of a row that storage cannot return. Each of its columns differs from
// every readable value, and from the columns of an image with another nonce.
func (l *Layout) NewUnreadableImage(nonce uint64) Image {
	column := make([]byte, 1+DigestSize)
	column[0] = tagDigest
	binary.BigEndian.PutUint64(column[1:], nonce)
	return bytes.Repeat(column, len(l.lineage.Columns))
}
