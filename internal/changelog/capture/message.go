package capture

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// postgresEpochMicroseconds is 2000-01-01 UTC as Unix time.
const postgresEpochMicroseconds = 946684800_000000

var errTruncatedMessage = errors.New("pgoutput message is truncated")

// fieldReader reads the fields of a pgoutput message without allocating. After the first error it
// returns zero values.
type fieldReader struct {
	data []byte
	err  error
}

var zeroField [8]byte

func (r *fieldReader) readFixed(size int) []byte {
	if len(r.data) < size {
		r.data, r.err = nil, errTruncatedMessage
		return zeroField[:size]
	}
	field := r.data[:size]
	r.data = r.data[size:]
	return field
}

func (r *fieldReader) readUint8() byte     { return r.readFixed(1)[0] }
func (r *fieldReader) readUint16() uint16  { return binary.BigEndian.Uint16(r.readFixed(2)) }
func (r *fieldReader) readUint32() uint32  { return binary.BigEndian.Uint32(r.readFixed(4)) }
func (r *fieldReader) readUint64() uint64  { return binary.BigEndian.Uint64(r.readFixed(8)) }
func (r *fieldReader) readLSN() change.LSN { return change.LSN(r.readUint64()) }

func (r *fieldReader) readTime() time.Time {
	return time.UnixMicro(int64(r.readUint64()) + postgresEpochMicroseconds)
}

func (r *fieldReader) readString() string {
	text, remainder, isTerminated := bytes.Cut(r.data, []byte{0})
	r.data = remainder
	if !isTerminated {
		r.err = errTruncatedMessage
	}
	return string(text)
}

// readTuple returns the next tuple, which aliases the message, if its tag is firstTag or secondTag.
func (r *fieldReader) readTuple(firstTag, secondTag byte) change.Tuple {
	if len(r.data) == 0 || (r.data[0] != firstTag && r.data[0] != secondTag) {
		return nil
	}
	var tuple change.Tuple
	tuple, r.data, r.err = change.ParseTuple(r.data[1:])
	return tuple
}

func (r *fieldReader) readRelation() *change.Relation {
	relation := &change.Relation{
		OID:             r.readUint32(),
		Name:            change.TableName{Schema: r.readString(), Table: r.readString()},
		HasFullIdentity: r.readUint8() == 'f',
	}
	for count := r.readUint16(); count > 0 && r.err == nil; count-- {
		relation.Columns = append(relation.Columns, change.Column{
			IsKey: r.readUint8()&1 != 0, Name: r.readString(), TypeOID: r.readUint32(),
			TypeModifier: int32(r.readUint32()),
		})
	}
	return relation
}
