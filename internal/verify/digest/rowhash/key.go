package rowhash

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"lagproof.dev/lagproof/internal/change"
)

// unhashedSuffixLength is the number of final key bytes that HashKey ignores. Runs of 100 consecutive
// integer keys therefore stay adjacent in the digest index. See journal/decisions/digest-index.md.
const unhashedSuffixLength = 2

// HashKey returns the hash that assigns an encoded key to a range.
func HashKey(key []byte) uint32 {
	return uint32(xxhash.Sum64(key[:max(0, len(key)-unhashedSuffixLength)]) >> 32)
}

func appendKeyValue(key []byte, value change.Value) []byte {
	return append(binary.AppendUvarint(key, uint64(len(value.Data))), value.Data...)
}

// EncodeKey is the inverse of DecodeKey.
func (l *Layout) EncodeKey(key change.Tuple) ([]byte, error) {
	values := key.AppendValues(nil)
	if expectedCount := max(1, len(l.keyIndexes)); len(values) != expectedCount {
		return nil, fmt.Errorf("key has %d values, expected %d", len(values), expectedCount)
	}
	if l.IsKeyless() {
		var digest Digest
		err := digest.UnmarshalText(values[0].Data)
		return digest[:], err
	}
	return appendKeyValues(nil, values), nil
}

func appendKeyValues(key []byte, values []change.Value) []byte {
	for _, value := range values {
		key = appendKeyValue(key, value)
	}
	return key
}

// CompareKeys orders two results of DecodeKey like their encodings.
func CompareKeys(a, b change.Tuple) int {
	var values [4]change.Value
	var bufferA, bufferB [64]byte
	encodedA := appendKeyValues(bufferA[:0], a.AppendValues(values[:0]))
	return bytes.Compare(encodedA, appendKeyValues(bufferB[:0], b.AppendValues(values[:0])))
}

// DecodeKey returns the values of the key columns or, for a keyless table, the row digest in hexadecimal.
func (l *Layout) DecodeKey(encoded []byte) (change.Tuple, error) {
	if l.IsKeyless() {
		if len(encoded) != DigestSize {
			return nil, fmt.Errorf("key of a keyless table has %d bytes, expected %d", len(encoded), DigestSize)
		}
		return change.AppendTuple(nil, change.NewText(Digest(encoded).String())), nil
	}
	buffer := make([]byte, 0, 2+len(encoded)+4*len(l.keyIndexes))
	values := make([]change.Value, 0, 4)
	for range l.keyIndexes {
		length, lengthSize := binary.Uvarint(encoded)
		if lengthSize <= 0 || length > uint64(len(encoded)-lengthSize) {
			return nil, errors.New("encoded key is truncated")
		}
		end := lengthSize + int(length)
		values = append(values, change.Value{Kind: change.ValueText, Data: encoded[lengthSize:end]})
		encoded = encoded[end:]
	}
	return change.AppendTuple(buffer, values...), nil
}
