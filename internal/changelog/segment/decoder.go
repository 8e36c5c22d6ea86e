package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/klauspost/compress/zstd"

	"lagproof.dev/lagproof/internal/change"
)

const maxCachedRelations = 1 << 16

var decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(codecConcurrency),
	zstd.WithDecoderMaxMemory(math.MaxInt32))

var errInvalidField = errors.New("a field is truncated or out of range")

// Decoder reverses Builder. Equal relations of different blocks share one pointer. The zero value is ready for use.
type Decoder struct {
	relations map[string]*change.Relation // by encoding
}

func (d *Decoder) newPayloadReader(data []byte, isCompressed bool) payloadReader {
	if d.relations == nil || len(d.relations) > maxCachedRelations {
		d.relations = map[string]*change.Relation{}
	}
	payload := payloadReader{cache: d.relations, data: data}
	if isCompressed {
		payload.data, payload.err = decompressor.DecodeAll(data, nil)
	}
	return payload
}

// DecodeBlock returns the fragments of block, or ErrCorrupt.
func (d *Decoder) DecodeBlock(block Block) ([]*change.Transaction, error) {
	payload := d.newPayloadReader(block.Payload, true)
	changes := make([]change.Change, payload.checkCount(int64(block.End.Position-block.After), 1, len(payload.data)))

	var fragments []*change.Transaction
	var cursor change.Cursor
	var xid change.XID
	for position := block.After; len(changes) > 0 && payload.err == nil; {
		xid = addXIDDifference(xid, payload.readInteger(), len(fragments) == 0)
		cursor.CommitLSN += change.LSN(payload.readInteger())
		cursor.CommitMicroseconds += payload.readInteger()
		fragment := &change.Transaction{
			Epoch: block.End.Epoch, Generation: block.End.Generation, StartPosition: position, XID: xid,
			CommitLSN: cursor.CommitLSN, EndLSN: cursor.CommitLSN + change.LSN(payload.readInteger()),
			CommitTime: time.UnixMicro(cursor.CommitMicroseconds),
		}
		count := payload.checkCount(payload.readInteger(), 1, len(changes))
		fragment.Changes, changes = changes[:count:count], changes[count:]
		for index := 0; index < count && payload.err == nil; index++ {
			payload.readChange(&fragment.Changes[index])
		}
		fragment.HasMore = block.Partial && len(changes) == 0
		fragments, position = append(fragments, fragment), fragment.EndPosition()
	}
	payload.checkCount(int64(len(payload.data)), 0, 0)
	if payload.err != nil {
		return nil, fmt.Errorf("%w: the block after position %d: %w", ErrCorrupt, block.After, payload.err)
	}
	return fragments, nil
}

// addXIDDifference keeps the epoch unknown throughout a block that began without one, where differences have 32 bits.
func addXIDDifference(previous change.XID, difference int64, isFirst bool) change.XID {
	sum := previous + change.XID(difference)
	if previous.HasEpoch() || isFirst && difference > math.MaxUint32 {
		return sum
	}
	return change.XID(uint32(sum))
}

// payloadReader reads the fields of one block. After the first error it returns zero values.
type payloadReader struct {
	data      []byte
	err       error
	relations []*change.Relation // by index in the block
	cache     map[string]*change.Relation
}

func (r *payloadReader) recordError(err error) {
	if r.err == nil && err != nil {
		r.data, r.err = nil, err
	}
}

func (r *payloadReader) checkCount(count int64, minimum, maximum int) int {
	if count < int64(minimum) || count > int64(maximum) {
		r.recordError(errInvalidField)
		return 0
	}
	return int(count)
}

func (r *payloadReader) readBytes(count int64) []byte {
	size := r.checkCount(count, 0, len(r.data))
	field := r.data[:size:size]
	r.data = r.data[size:]
	return field
}

func (r *payloadReader) readUint8() byte {
	if field := r.readBytes(1); len(field) == 1 {
		return field[0]
	}
	return 0
}

func (r *payloadReader) readInteger() int64 {
	value, size := binary.Varint(r.data)
	r.readBytes(int64(r.checkCount(int64(size), 1, binary.MaxVarintLen64)))
	return value
}

func (r *payloadReader) readString() []byte { return r.readBytes(r.readInteger()) }

func (r *payloadReader) readTuple(isPresent bool) (tuple change.Tuple) {
	if isPresent && r.err == nil {
		tuple, r.data, r.err = change.ParseTuple(r.data)
	}
	return tuple
}

func (r *payloadReader) readChange(row *change.Change) {
	row.Operation = change.Operation(r.readUint8())
	if row.Operation == change.OperationMarker {
		row.Marker = &change.Marker{
			Kind: change.MarkerKind(r.readString()), Token: string(r.readString()),
			Payload: append([]byte(nil), r.readString()...),
		}
		return
	}
	index := r.checkCount(r.readInteger(), 0, len(r.relations))
	if index == len(r.relations) {
		r.relations = append(r.relations, r.readRelation())
	}
	flags := r.readUint8()
	row.Relation, row.Old, row.New =
		r.relations[index], r.readTuple(flags&flagHasOld != 0), r.readTuple(flags&flagHasNew != 0)
	r.recordError(row.Validate())
}

func (r *payloadReader) readRelation() *change.Relation {
	encoding := r.readString()
	if cached := r.cache[string(encoding)]; cached != nil {
		return cached
	}
	fields := payloadReader{data: encoding}
	relation := &change.Relation{
		OID:             uint32(fields.readInteger()),
		Name:            change.TableName{Schema: string(fields.readString()), Table: string(fields.readString())},
		HasFullIdentity: fields.readUint8() != 0,
	}
	for len(fields.data) > 0 {
		relation.Columns = append(relation.Columns, change.Column{
			Name: string(fields.readString()), TypeOID: uint32(fields.readInteger()),
			TypeModifier: int32(fields.readInteger()), IsKey: fields.readUint8() != 0,
		})
	}
	r.recordError(fields.err)
	if r.err == nil {
		r.cache[string(encoding)] = relation
	}
	return relation
}
