package runstore

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// A page is a sequence of records in ascending key order. A record is three uvarints (the length of the
// prefix that its key shares with the previous one, the length of the rest of the key, and the length
// of the value), the rest of the key, and the value.

const (
	// minPageSize is small because a lookup reads, checks and searches a whole page. See journal/decisions/digest-index.md.
	minPageSize = 512
	// maxSmallRunLength is the number of keys up to which a run has pages of minPageSize.
	maxSmallRunLength = 32 << 20
	// minPageLength keeps the index small when keys are long.
	minPageLength = 8
)

// getPageSize grows with the square root of keyCount, which bounds the root page at about 60,000 narrow records.
func getPageSize(keyCount int64) int {
	return minPageSize * (1 + int(math.Sqrt(float64(keyCount/maxSmallRunLength))))
}

func getSharedLength(a, b []byte) int {
	length, limit := 0, min(len(a), len(b))
	for ; length+8 <= limit; length += 8 {
		difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:])
		if difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

type pageBuilder struct {
	data, lastKey []byte
	recordCount   int
}

func (b *pageBuilder) addRecord(key, value []byte) {
	sharedLength := 0
	if b.recordCount > 0 {
		sharedLength = getSharedLength(b.lastKey, key)
	}
	data := binary.AppendUvarint(b.data, uint64(sharedLength))
	data = binary.AppendUvarint(data, uint64(len(key)-sharedLength))
	data = binary.AppendUvarint(data, uint64(len(value)))
	b.data = append(append(data, key[sharedLength:]...), value...)
	b.lastKey = append(b.lastKey[:0], key...)
	b.recordCount++
}

func (b *pageBuilder) isFull(pageSize int) bool {
	return len(b.data) >= pageSize && b.recordCount >= minPageLength
}

// takePage returns the page, which is valid until the next addRecord, and starts a new one.
func (b *pageBuilder) takePage() []byte {
	page := b.data
	b.data, b.recordCount = b.data[:0], 0
	return page
}

// pageIterator moves forward through a page whose checksum has been verified.
type pageIterator struct {
	// key and value are the current record if isValid, and remainder has the later ones.
	key, value, remainder []byte
	isValid               bool
}

// decodeHeader returns the lengths of the record at the start of data, whose key starts at keyOffset.
func decodeHeader(data []byte) (sharedLength, keyOffset, valueOffset, endOffset int) {
	if header := data[:3]; header[0]|header[1]|header[2] < 0x80 {
		return int(header[0]), 3, 3 + int(header[1]), 3 + int(header[1]) + int(header[2])
	}
	var lengths [3]int
	for index := range lengths {
		length, size := binary.Uvarint(data[keyOffset:])
		lengths[index], keyOffset = int(length), keyOffset+size
	}
	return lengths[0], keyOffset, keyOffset + lengths[1], keyOffset + lengths[1] + lengths[2]
}

// start moves to the first record of page.
func (i *pageIterator) start(page []byte) {
	i.remainder = page
	i.advance()
}

func (i *pageIterator) advance() {
	i.isValid = len(i.remainder) > 0
	if i.isValid {
		data := i.remainder
		sharedLength, keyOffset, valueOffset, endOffset := decodeHeader(data)
		i.key, i.value, i.remainder =
			append(i.key[:sharedLength], data[keyOffset:valueOffset]...), data[valueOffset:endOffset], data[endOffset:]
	}
}

// seekKey advances to the first record at or above target. It assembles no key of a record that it skips.
func (i *pageIterator) seekKey(target []byte) {
	if !i.isValid || bytes.Compare(i.key, target) >= 0 {
		return
	}
	// The previous key is below target, and shares matchedLength bytes with it.
	matchedLength := getSharedLength(i.key, target)
	for data := i.remainder; len(data) > 0; {
		// Most records are short, and are below target by their first unshared byte at the latest.
		if len(data) > 3 && data[0]|data[1]|data[2] < 0x80 {
			sharedLength := int(data[0])
			if sharedLength > matchedLength || sharedLength == matchedLength && data[3] < target[sharedLength] {
				data = data[3+int(data[1])+int(data[2]):]
				continue
			}
		}
		sharedLength, keyOffset, valueOffset, endOffset := decodeHeader(data)
		if sharedLength <= matchedLength {
			suffix, targetSuffix := data[keyOffset:valueOffset], target[sharedLength:]
			length := getSharedLength(suffix, targetSuffix)
			if length == len(targetSuffix) || length < len(suffix) && suffix[length] > targetSuffix[length] {
				i.key, i.value, i.remainder =
					append(
						append(i.key[:0], target[:sharedLength]...), suffix...,
					), data[valueOffset:endOffset], data[endOffset:]
				return
			}
			matchedLength = sharedLength + length
		}
		data = data[endOffset:]
	}
	i.isValid, i.remainder = false, nil
}
