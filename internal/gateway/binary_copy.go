package gateway

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	// The header of a binary COPY is its signature, the flags and the length of an empty extension.
	binaryCopySignature  = "PGCOPY\n\xff\r\n\x00"
	binaryCopyHeaderSize = len(binaryCopySignature) + 8
	// maxValueDepth bounds the search of nested arrays and records.
	maxValueDepth = 16
)

// checkCopyRow handles a CopyData message. It returns false until it has the last frame of a row that it must check.
// COPY does not describe its columns, and a bytea can look like an array, so the IDs in it cannot be translated.
func (v *typeView) checkCopyRow(frame *wire.Frame) (isComplete bool, err error) {
	if !v.isTranslating || !v.isCopyBinary {
		return true, nil
	}
	if !v.assembleRow(frame) {
		return false, nil
	}
	values := binaryValue(frame.Bytes[wire.HeaderSize:])
	if bytes.HasPrefix(values, []byte(binaryCopySignature)) {
		values.take(binaryCopyHeaderSize)
	}
	const countSize = 2
	for values.take(countSize); len(values) > 0; {
		if v.mayHaveChangedID(values.takeValue(), maxValueDepth) {
			return false, newLateError(errTypeIDsChanged)
		}
	}
	return true, nil
}

// mayHaveChangedID reports whether the whole of value parses as an array or a record with a type that the client knows by
// another ID, or as a range or multirange of such values.
func (v *typeView) mayHaveChangedID(value binaryValue, depth int) bool {
	const minSize, dimensionSize, maxDimensionCount, maxFieldCount = 12, 8, 6, 1664
	if len(value) < minSize || depth == 0 {
		return false
	}
	if slices.ContainsFunc(splitRange(value), func(part binaryValue) bool { return v.mayHaveChangedID(part, depth-1) }) {
		return true
	}
	isChanged := func(id uint32) bool {
		translated, _ := v.server.TranslateID(id, v.client)
		return translated != id
	}
	mayNest := func(id uint32) bool {
		return protocol.IsUserType(id) || id == pgtype.RecordOID || id == pgtype.RecordArrayOID
	}
	count, hasChangedID, isValid := value.takeInteger(), false, true
	checkNested := func(id uint32) {
		const lengthSize, nullLength = 4, -1
		hasLength := len(value) >= lengthSize
		length := int(int32(value.takeInteger()))
		isValid = isValid && hasLength && nullLength <= length && length <= len(value)
		nested := value.take(length)
		hasChangedID = hasChangedID || isValid && mayNest(id) && v.mayHaveChangedID(nested, depth-1)
	}
	// The flags of an array are 0 or 1, and a record has the ID of its first field there.
	if array := value; count <= maxDimensionCount && array.takeInteger() <= 1 {
		elementID := array.takeInteger()
		if count == 0 || len(array) <= int(count)*dimensionSize {
			return count == 0 && len(array) == 0 && isChanged(elementID)
		}
		for value = array[count*dimensionSize:]; isValid && len(value) > 0; {
			checkNested(elementID)
		}
		return isValid && (hasChangedID || isChanged(elementID))
	}
	for ; isValid && 0 < count && count <= maxFieldCount; count-- {
		id := value.takeInteger()
		checkNested(id)
		hasChangedID = hasChangedID || isChanged(id)
	}
	return isValid && len(value) == 0 && hasChangedID
}

// splitRange returns the bounds of value if it parses as a range, and otherwise its ranges if it parses as a multirange.
func splitRange(value binaryValue) []binaryValue {
	const infiniteBoundFlags = 0x18
	if bounds := splitValues(value[1:], 2-bits.OnesCount8(value[0]&infiniteBoundFlags)); bounds != nil {
		return bounds
	}
	count := value.takeInteger()
	return splitValues(value, int(count))
}

// splitValues returns nil unless values consists of count values that are not empty, each after its length.
func splitValues(values binaryValue, count int) (parts []binaryValue) {
	for range count {
		length := int(values.takeInteger())
		if length == 0 || length > len(values) {
			return nil
		}
		parts = append(parts, values.take(length))
	}
	if len(values) > 0 {
		return nil
	}
	return parts
}
