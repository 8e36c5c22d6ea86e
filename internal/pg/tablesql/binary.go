package tablesql

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/pg/catalog"
)

// postgresEpoch is the zero of binary dates and timestamps.
var postgresEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

const secondsPerDay = 24 * 60 * 60

// binaryType converts the text form of a type, under the pinned session settings, to its binary form.
type binaryType struct {
	name string
	size int
	// appendValue fails on a special value, such as infinity or a year BC, which only the server parses.
	appendValue func(array, text []byte) ([]byte, error)
}

// binaryTypes are the common types that cost less to parse here than in the server; see journal/decisions/pipelined-apply.md.
var binaryTypes = map[uint32]binaryType{
	pgtype.Int2OID:        newIntegerType("int2", 2),
	pgtype.Int4OID:        newIntegerType("int4", 4),
	pgtype.Int8OID:        newIntegerType("int8", 8),
	pgtype.UUIDOID:        {"uuid", 16, appendUUID},
	pgtype.DateOID:        {"date", 4, appendDate},
	pgtype.TimestampOID:   {"timestamp", 8, appendTimestamp},
	pgtype.TimestamptzOID: {"timestamptz", 8, appendTimestamp},
}

func newIntegerType(name string, size int) binaryType {
	return binaryType{name, size, func(array, text []byte) ([]byte, error) {
		value, err := strconv.ParseInt(string(text), 10, 8*size)
		var encoded [8]byte
		binary.BigEndian.PutUint64(encoded[:], uint64(value))
		return append(array, encoded[8-size:]...), err
	}}
}

func appendUUID(array, text []byte) ([]byte, error) {
	value, err := uuid.ParseBytes(text)
	return append(array, value[:]...), err
}

func appendDate(array, text []byte) ([]byte, error) {
	value, err := time.Parse(time.DateOnly, string(text))
	return binary.BigEndian.AppendUint32(array, uint32((value.Unix()-postgresEpoch.Unix())/secondsPerDay)), err
}

func appendTimestamp(array, text []byte) ([]byte, error) {
	value, err := time.Parse(time.DateTime, string(bytes.TrimSuffix(text, []byte("+00"))))
	return binary.BigEndian.AppendUint64(array, uint64(value.UnixMicro()-postgresEpoch.UnixMicro())), err
}

// GetTypedParameters is GetParameters with as many arrays as possible in the binary form of their column's type.
// It also returns the element types, for FormatTypedInputRows.
func (r *InputRows) GetTypedParameters(columns []catalog.Column) (parameters [][]byte, elementTypes []string) {
	for index, textArray := range r.GetParameters() {
		array, elementType := r.convertArray(textArray, columns[index].TypeOID)
		parameters, elementTypes = append(parameters, array), append(elementTypes, elementType)
	}
	return parameters, elementTypes
}

// convertArray returns textArray itself unless it can convert every element.
func (r *InputRows) convertArray(textArray []byte, typeOID uint32) (array []byte, elementType string) {
	target, isSupported := binaryTypes[typeOID]
	if !isSupported {
		return textArray, textType
	}
	array = append(make([]byte, 0, arrayHeaderSize+r.rowCount*(4+target.size)), textArray[:arrayHeaderSize]...)
	binary.BigEndian.PutUint32(array[arrayTypeOffset:], typeOID)
	for remaining := textArray[arrayHeaderSize:]; len(remaining) > 0; {
		length := binary.BigEndian.Uint32(remaining)
		remaining = remaining[4:]
		if length == nullLength {
			array = binary.BigEndian.AppendUint32(array, nullLength)
			continue
		}
		var err error
		array, err = target.appendValue(binary.BigEndian.AppendUint32(array, uint32(target.size)), remaining[:length])
		if err != nil {
			return textArray, textType
		}
		remaining = remaining[length:]
	}
	return array, target.name
}
