package digestindex

import (
	"encoding/binary"
	"fmt"

	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// Origin says how the index obtained the digest of a row.
type Origin uint8

// Origins.
const (
	OriginWAL Origin = iota
	// OriginBuild is the first scrub of the copy.
	OriginBuild
	// OriginRewrite is the scrub that follows a change of the table's definition or storage.
	OriginRewrite
	// OriginScrub means that the stored row differed from what the WAL had written.
	OriginScrub
	// OriginUnreadable means that PostgreSQL could not read the stored row.
	OriginUnreadable
	// OriginUnexplained means that the row was absent or different after a gap that provably did not write it.
	OriginUnexplained
	// originAbsentAfterGap is replaced when the gap pass ends.
	originAbsentAfterGap
)

var originNames = []string{"wal", "build", "rewrite", "scrub", "unreadable", "unexplained"}

// IsDamage reports whether the origin is evidence of storage damage, or does not exclude it.
func (o Origin) IsDamage() bool { return o >= OriginScrub }

func (o Origin) String() string {
	if int(o) < len(originNames) {
		return originNames[o]
	}
	return fmt.Sprintf("origin %d", o)
}

// row is the index entry of one key. The zero value is an absent entry.
//
// Its encoding is a byte with the flags and origin, the digest, pass as a uvarint, count and readCount
// as varints if flagHasCounts is set, and the image or its checksums.
type row struct {
	digest rowhash.Digest
	// count is the number of stored rows with the key. It exceeds 1 only in a keyless or damaged table.
	count int64
	// readCount is, in a keyless table, the value that count should have according to the scrub pass.
	readCount int64
	// pass is the last scrub pass during which every column of the row was read or written.
	pass   uint32
	origin Origin
	// isQueued is true if the row must be read by key before the table can be compared.
	isQueued bool
	// isRead is true if the page scan of pass found this version, so that another occurrence is a duplicate.
	isRead bool
	// hasDuplicate is true if storage damage has, or may have, left several rows with this key.
	hasDuplicate bool
	// keepsImage is true for a row that may have out-of-line values. The encoding of another row
	// replaces image with its checksums.
	keepsImage bool
	image      rowhash.Image
	checksums  []byte
}

const (
	originMask       = 0x07
	flagIsQueued     = 0x08
	flagIsRead       = 0x10
	flagHasDuplicate = 0x20
	flagHasCounts    = 0x40
	flagKeepsImage   = 0x80
)

var errTruncatedRow = fmt.Errorf("%w: row is truncated", ErrCorrupt)

// isAbsent is false for the tombstone of a row that storage damage removed.
func (r *row) isAbsent() bool {
	return r.count == 0 && r.readCount == 0 && !r.isQueued && !r.origin.IsDamage()
}

// hasDigest is false while a column of the row is unknown.
func (r *row) hasDigest() bool { return !r.isQueued || r.hasDuplicate }

func (r *row) getSum() hashtree.Sum { return hashtree.NewSum(r.digest, r.count) }

// needsImage reports whether the row that replaces previous may have an out-of-line value. storesImages is the
// table's.
func needsImage(isWide, storesImages bool, previous *row) bool {
	return isWide || storesImages || previous.keepsImage
}

func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// appendRow appends nothing for an absent row.
func appendRow(buffer []byte, r *row) []byte {
	if r.isAbsent() {
		return buffer
	}
	hasCounts := r.count != 1 || r.readCount != 0
	buffer = append(buffer, byte(r.origin)|getFlag(r.isQueued, flagIsQueued)|getFlag(r.isRead, flagIsRead)|
		getFlag(r.hasDuplicate, flagHasDuplicate)|getFlag(hasCounts, flagHasCounts)|getFlag(
		r.keepsImage, flagKeepsImage,
	))
	buffer = binary.AppendUvarint(append(buffer, r.digest[:]...), uint64(r.pass))
	if hasCounts {
		buffer = binary.AppendVarint(binary.AppendVarint(buffer, r.count), r.readCount)
	}
	if r.keepsImage {
		return append(buffer, r.image...)
	}
	return r.appendChecksums(buffer)
}

func (r *row) appendChecksums(buffer []byte) []byte {
	return append(r.image.AppendChecksums(buffer), r.checksums...)
}

// decodeRow returns a row whose slices alias value. Of a stack, it returns the newest.
func decodeRow(value []byte) (row, error) {
	if startsWithOperand(value) {
		value, _ = splitOperand(value)
	}
	if len(value) == 0 {
		return row{}, nil
	}
	if len(value) <= 1+rowhash.DigestSize {
		return row{}, errTruncatedRow
	}
	flags := value[0]
	r := row{
		digest: rowhash.Digest(value[1:]), count: 1, origin: Origin(flags & originMask),
		isQueued: flags&flagIsQueued != 0, isRead: flags&flagIsRead != 0, hasDuplicate: flags&flagHasDuplicate != 0,
	}
	value = value[1+rowhash.DigestSize:]
	pass, size := binary.Uvarint(value)
	if size > 0 && flags&flagHasCounts != 0 {
		value = value[size:]
		if r.count, size = binary.Varint(value); size > 0 {
			value = value[size:]
			r.readCount, size = binary.Varint(value)
		}
	}
	if size <= 0 {
		return row{}, errTruncatedRow
	}
	r.pass, r.keepsImage = uint32(pass), flags&flagKeepsImage != 0
	if r.keepsImage {
		r.image = value[size:]
	} else {
		r.checksums = value[size:]
	}
	return r, nil
}

// An undo record is a 4-byte key length, a 2-byte value length, the row key from keyHashOffset on,
// and the encoded row without its image.
const undoHeaderSize = 6

func appendUndoRecord(buffer, rowKey []byte, previous row) []byte {
	start, suffix := len(buffer), rowKey[keyHashOffset:]
	previous.keepsImage = false
	buffer = append(append(binary.BigEndian.AppendUint32(buffer, uint32(len(suffix))), 0, 0), suffix...)
	valueStart := len(buffer)
	buffer = appendRow(buffer, &previous)
	binary.BigEndian.PutUint16(buffer[start+4:], uint16(len(buffer)-valueStart))
	return buffer
}

// decodeUndoRecords calls visit with each whole record, its key suffix and its encoded row.
func decodeUndoRecords(data []byte, visit func(record, keySuffix, value []byte)) error {
	for len(data) > 0 {
		if len(data) < undoHeaderSize {
			return errTruncatedRow
		}
		keyEnd := undoHeaderSize + int(binary.BigEndian.Uint32(data))
		end := keyEnd + int(binary.BigEndian.Uint16(data[4:]))
		if end > len(data) || keyEnd < undoHeaderSize+keyOffset-keyHashOffset {
			return errTruncatedRow
		}
		visit(data[:end], data[undoHeaderSize:keyEnd], data[keyEnd:end])
		data = data[end:]
	}
	return nil
}
