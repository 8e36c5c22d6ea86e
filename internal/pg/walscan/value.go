package walscan

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/pg/snapshot"
)

const variableLength = -1

// storage is the typlen and the typalign of a type, in bytes.
type storage struct{ length, alignment int }

// storedTypes has the types whose stored values convertValue can print.
var storedTypes = map[uint32]storage{
	pgtype.BoolOID: {1, 1}, pgtype.Int2OID: {2, 2}, pgtype.Int4OID: {4, 4}, pgtype.Int8OID: {8, 8}, pgtype.UUIDOID: {16, 1},
	pgtype.DateOID: {4, 4}, pgtype.TimeOID: {8, 8}, pgtype.TimestampOID: {8, 8}, pgtype.TimestamptzOID: {8, 8},
	pgtype.TextOID: {variableLength, 4}, pgtype.VarcharOID: {variableLength, 4}, pgtype.BPCharOID: {variableLength, 4},
	pgtype.JSONOID: {variableLength, 4}, pgtype.ByteaOID: {variableLength, 4}, pgtype.NumericOID: {variableLength, 4},
}

// valueReader reads the values of a logged tuple. Alignment is relative to the first.
type valueReader struct {
	decoder
	totalLength int
	// attributeCount is the number of stored attributes. nullBitmap is nil if none is null.
	attributeCount int
	nullBitmap     []byte
}

func newValueReader(tuple []byte) *valueReader {
	// A logged tuple has the last 5 bytes of the stored header, which has 23, and everything that follows that.
	const storedHeaderSize, attributeCountMask, hasNull = 23, 0x07FF, 0x0001
	r := &valueReader{decoder: decoder{data: tuple}}
	r.attributeCount = int(r.readUint16() & attributeCountMask)
	flags, valuesOffset := r.readUint16(), int(r.readUint8())
	if bitmap := r.readBytes(valuesOffset - storedHeaderSize); flags&hasNull != 0 {
		r.nullBitmap, r.isTruncated = bitmap, r.isTruncated || 8*len(bitmap) < r.attributeCount
	}
	r.totalLength = len(r.data)
	return r
}

func (r *valueReader) isNull(index int) bool {
	return index/8 < len(r.nullBitmap) && r.nullBitmap[index/8]&(1<<(index%8)) == 0
}

// readValue returns a value without its length header. A compressed one is not isPlain.
func (r *valueReader) readValue(layout storage) (value []byte, isPlain bool) {
	if hasShortHeader := len(r.data) > 0 && r.data[0]&1 != 0; hasShortHeader && layout.length == variableLength {
		return r.readBytes(int(r.readUint8()>>1) - 1), true
	}
	offset := r.totalLength - len(r.data)
	r.readBytes(alignOffset(offset, layout.alignment) - offset)
	if layout.length != variableLength {
		return r.readBytes(layout.length), true
	}
	header := r.readUint32()
	return r.readBytes(int(header>>2) - 4), header&3 == 0
}

// isExhausted reports whether the values that were read fill the tuple exactly.
func (r *valueReader) isExhausted() bool { return !r.isTruncated && len(r.data) == 0 }

// convertValue returns the text of a stored value.
func convertValue(typeOID uint32, value []byte) (text []byte, isValid bool) {
	switch layout, isKnown := storedTypes[typeOID]; {
	case !isKnown:
		return nil, false
	case typeOID == pgtype.NumericOID:
		value = convertNumeric(value)
	case layout.length != variableLength && typeOID != pgtype.UUIDOID:
		value = slices.Clone(value)
		slices.Reverse(value)
	}
	return snapshot.ConvertBinaryValue(typeOID, value)
}

// convertNumeric returns the result of numeric_send for a stored numeric.
func convertNumeric(stored []byte) []byte {
	const formMask, shortForm, specialForm = 0xC000, 0x8000, 0xC000
	data := decoder{data: stored}
	var weight, sign, scale uint16
	switch header := data.readUint16(); header & formMask {
	case specialForm:
		sign = header
	case shortForm:
		// The bits after the form are the sign, six of the scale and seven of the signed weight.
		sign, scale, weight = header&0x2000<<1, header>>7&0x3F, uint16(int16(header<<9)>>9)
	default:
		sign, scale, weight = header&formMask, header&^formMask, data.readUint16()
	}
	var sent []byte
	for _, field := range []uint16{uint16(len(data.data) / 2), weight, sign, scale} {
		sent = binary.BigEndian.AppendUint16(sent, field)
	}
	for len(data.data) > 0 {
		sent = binary.BigEndian.AppendUint16(sent, data.readUint16())
	}
	return sent
}
