package walscan

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

// A logged tuple has a header of 5 bytes, whose last is the offset of the values in the stored tuple. What follows
// the first 23 bytes of the stored tuple comes next.
const (
	loggedHeaderSize = 5
	storedHeaderSize = 23
)

// keyType describes how a type is stored.
type keyType struct {
	// alignment is that of a value that has no short length header.
	alignment  int
	decodeText func(*decoder) string
}

var keyTypes = map[uint32]keyType{
	pgtype.Int2OID: {2, func(data *decoder) string { return strconv.Itoa(int(int16(data.readUint16()))) }},
	pgtype.Int4OID: {4, func(data *decoder) string { return strconv.Itoa(int(int32(data.readUint32()))) }},
	pgtype.Int8OID: {8, func(data *decoder) string { return strconv.FormatInt(int64(data.readUint64()), 10) }},
	pgtype.UUIDOID: {1, func(data *decoder) string {
		return pgtype.UUID{Bytes: [16]byte(data.readBytes(16)), Valid: true}.String()
	}},
	pgtype.DateOID: {4, func(data *decoder) string {
		days := int32(data.readUint32())
		return formatTime(int64(days), math.MaxInt32, postgresEpoch.AddDate(0, 0, int(days)), "")
	}},
	pgtype.TimestampOID:   {8, func(data *decoder) string { return decodeTimestamp(data, "") }},
	pgtype.TimestamptzOID: {8, func(data *decoder) string { return decodeTimestamp(data, "+00") }},
	pgtype.TextOID:        {4, decodeString},
	pgtype.VarcharOID:     {4, decodeString},
	pgtype.BPCharOID:      {4, decodeString},
}

func decodeTimestamp(data *decoder, zone string) string {
	microseconds := int64(data.readUint64())
	value := time.Unix(postgresEpoch.Unix()+microseconds/1e6, microseconds%1e6*1e3).UTC()
	return formatTime(microseconds, math.MaxInt64, value, value.Format(" 15:04:05.999999")+zone)
}

// formatTime prints the date of value, whose stored form is stored, as PostgreSQL does.
func formatTime(stored, infinity int64, value time.Time, timeOfDay string) string {
	year, suffix := value.Year(), timeOfDay
	switch {
	case stored == infinity:
		return "infinity"
	case stored == -infinity-1:
		return "-infinity"
	case year <= 0:
		year, suffix = 1-year, timeOfDay+" BC"
	}
	return fmt.Sprintf("%04d-%02d-%02d%s", year, value.Month(), value.Day(), suffix)
}

func hasShortHeader(data *decoder) bool { return len(data.data) > 0 && data.data[0]&1 != 0 }

func decodeString(data *decoder) string {
	if hasShortHeader(data) {
		return string(data.readBytes(int(data.readUint8()>>1) - 1))
	}
	header := data.readUint32()
	if isCompressed := header&3 != 0; isCompressed {
		return string(data.readBytes(-1))
	}
	return string(data.readBytes(int(header>>2) - 4))
}

// canDecodeKeys reports whether DecodeKeys knows the type of each key column of table.
func canDecodeKeys(table *catalog.Table) bool {
	return len(table.KeyColumns) > 0 && !table.HasFullIdentity &&
		!slices.ContainsFunc(table.KeyColumns, func(name string) bool {
			column, _ := table.FindColumn(name)
			return keyTypes[column.TypeOID].decodeText == nil
		})
}

// DecodeKeys returns the text of OldKeys. It omits a key that it cannot decode, so the result names every removed row
// only if its length is RemovedCount.
func (w Writes) DecodeKeys(table *catalog.Table) (keys []change.Tuple) {
	if !canDecodeKeys(table) {
		return nil
	}
	for _, oldKey := range w.OldKeys {
		if values, rest := decodeKey(table, oldKey); !rest.isTruncated && len(rest.data) == 0 && !w.needsConversion(values) {
			keys = append(keys, change.AppendTuple(nil, values...))
		}
	}
	return keys
}

func (w Writes) needsConversion(values []change.Value) bool {
	return w.HasOtherEncoding && slices.ContainsFunc(values, func(value change.Value) bool {
		return bytes.ContainsFunc(value.Data, func(r rune) bool { return r > unicode.MaxASCII })
	})
}

// decodeKey relies on every other column before the last key column being null, which takes no space.
func decodeKey(table *catalog.Table, oldKey []byte) (_ []change.Value, rest *decoder) {
	data := &decoder{data: oldKey}
	data.readBytes(int(data.readBytes(loggedHeaderSize)[loggedHeaderSize-1]) - storedHeaderSize)
	totalLength, values := len(data.data), make([]change.Value, len(table.KeyColumns))
	for _, column := range table.Columns {
		index := slices.Index(table.KeyColumns, column.Name)
		if index < 0 {
			continue
		}
		if offset := totalLength - len(data.data); !column.IsVariableLength || !hasShortHeader(data) {
			data.readBytes(alignOffset(offset, keyTypes[column.TypeOID].alignment) - offset)
		}
		values[index] = change.NewText(keyTypes[column.TypeOID].decodeText(data))
	}
	return values, data
}
