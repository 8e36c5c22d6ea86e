package gateway

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// translateRow rewrites the IDs inside the binary values of a DataRow. It returns false until it has the row's last
// frame.
func (v *typeView) translateRow(frame *wire.Frame) bool {
	if v.columnTypes == nil || !v.isTranslating {
		return true
	}
	if !v.assembleRow(frame) {
		return false
	}
	const countSize = 2
	values := binaryValue(frame.Bytes[wire.HeaderSize:])
	values.take(countSize)
	for _, id := range v.columnTypes {
		v.translateValue(values.takeValue(), id)
	}
	return true
}

// assembleRow reports whether frame is the last of its message, and then replaces frame.Bytes with the whole message.
func (v *typeView) assembleRow(frame *wire.Frame) bool {
	if v.row = append(v.row, frame.Bytes...); frame.RemainingSize > 0 {
		return false
	}
	frame.Bytes, v.row = v.row, nil
	return true
}

// translateValue rewrites in place a binary value of the server's type id.
func (v *typeView) translateValue(value binaryValue, id uint32) {
	switch described := v.server.GetType(id); {
	case described.Kind == upstream.KindDomain:
		v.translateValue(value, described.BaseID)
	case described.Kind == upstream.KindComposite, id == pgtype.RecordOID:
		for value.takeInteger(); len(value) > 0; {
			fieldID := v.replaceID(&value)
			v.translateValue(value.takeValue(), fieldID)
		}
	case described.Kind == upstream.KindArray, id == pgtype.RecordArrayOID:
		const dimensionSize = 8
		dimensionCount := int(value.takeInteger())
		value.takeInteger()
		elementID := v.replaceID(&value)
		for value.take(dimensionCount * dimensionSize); len(value) > 0; {
			v.translateValue(value.takeValue(), elementID)
		}
	case described.Kind == upstream.KindRange:
		for value.take(1); len(value) > 0; {
			v.translateValue(value.takeValue(), described.BaseID)
		}
	}
}

// replaceID consumes and translates the ID at the start of value, and returns the server's.
func (v *typeView) replaceID(value *binaryValue) uint32 {
	field := *value
	id := value.takeInteger()
	if translated, isKnown := v.server.TranslateID(id, v.client); isKnown {
		binary.BigEndian.PutUint32(field, translated)
	}
	return id
}

// binaryValue is the unread part of a value in PostgreSQL's binary format. Reads beyond its end return less or 0.
type binaryValue []byte

func (b *binaryValue) take(size int) (taken binaryValue) {
	size = max(min(size, len(*b)), 0)
	taken, *b = (*b)[:size], (*b)[size:]
	return taken
}

func (b *binaryValue) takeInteger() uint32 {
	const size = 4
	if field := b.take(size); len(field) == size {
		return binary.BigEndian.Uint32(field)
	}
	return 0
}

// takeValue consumes a length and that many bytes. NULL has length -1.
func (b *binaryValue) takeValue() binaryValue { return b.take(int(int32(b.takeInteger()))) }
