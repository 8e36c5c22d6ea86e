package snapshot

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// binaryConverter appends to text what the type's output function prints, under the settings of package postgres, for
// the result of its send function.
type binaryConverter func(text, value []byte) (_ []byte, isValid bool)

// binaryConverters omits the floating-point types, because PostgreSQL and strconv choose other digits for some values.
var binaryConverters = map[uint32]binaryConverter{
	pgtype.TextOID: appendText, pgtype.VarcharOID: appendText, pgtype.BPCharOID: appendText, pgtype.JSONOID: appendText,
	pgtype.JSONBOID: appendJSONB, pgtype.ByteaOID: appendBytea, pgtype.UUIDOID: appendUUID, pgtype.NumericOID: appendNumeric,
	pgtype.BoolOID: newIntegerConverter(1, appendBoolean), pgtype.Int2OID: newIntegerConverter(2, appendInteger),
	pgtype.Int4OID: newIntegerConverter(4, appendInteger), pgtype.Int8OID: newIntegerConverter(8, appendInteger),
	pgtype.DateOID: newIntegerConverter(4, appendDate), pgtype.TimeOID: newIntegerConverter(8, appendTime),
	pgtype.TimestampOID: newTimestampConverter(""), pgtype.TimestamptzOID: newTimestampConverter("+00"),
}

const (
	microsecondsPerDay = int64(24 * time.Hour / time.Microsecond)
	// epochDays is PostgreSQL's epoch, 2000-01-01, in days since 1970.
	epochDays = 10957
	// numericNegative is a value of the sign field. Each digit of a numeric stands for numericDigitWidth decimal ones.
	numericNegative   = 0x4000
	numericDigitWidth = 4
)

var specialNumerics = map[uint16]string{0xC000: "NaN", 0xD000: "Infinity", 0xF000: "-Infinity"}

// newIntegerConverter returns the converter of a type whose binary form is a signed integer of size bytes.
func newIntegerConverter(size int, appendNumber func([]byte, int64) []byte) binaryConverter {
	return func(text, value []byte) ([]byte, bool) {
		if len(value) != size {
			return nil, false
		}
		var padded [8]byte
		copy(padded[:], value)
		return appendNumber(text, int64(binary.BigEndian.Uint64(padded[:]))>>(64-8*size)), true
	}
}

func appendText(text, value []byte) ([]byte, bool) { return append(text, value...), true }

func appendJSONB(text, value []byte) ([]byte, bool) {
	value, hasVersion := bytes.CutPrefix(value, []byte{1})
	return append(text, value...), hasVersion
}

func appendBoolean(text []byte, number int64) []byte { return append(text, "ft"[number&1]) }
func appendInteger(text []byte, number int64) []byte { return strconv.AppendInt(text, number, 10) }

// hexDigitPairs has the two digits of each byte, in little-endian order.
var hexDigitPairs = func() (pairs [256]uint16) {
	for value := range pairs {
		pairs[value] = binary.LittleEndian.Uint16(hex.AppendEncode(nil, []byte{byte(value)}))
	}
	return pairs
}()

// appendBytea converts four bytes at a time, because hex.Encode takes as long as the hash of its result.
func appendBytea(text, value []byte) ([]byte, bool) {
	text = slices.Grow(append(text, `\x`...), 2*len(value))
	for ; len(value) >= 4; value = value[4:] {
		text = binary.LittleEndian.AppendUint64(text, uint64(hexDigitPairs[value[0]])|uint64(hexDigitPairs[value[1]])<<16|
			uint64(hexDigitPairs[value[2]])<<32|uint64(hexDigitPairs[value[3]])<<48)
	}
	return hex.AppendEncode(text, value), true
}

func appendUUID(text, value []byte) ([]byte, bool) {
	if len(value) != 16 {
		return nil, false
	}
	for _, group := range [][]byte{value[:4], value[4:6], value[6:8], value[8:10]} {
		text = append(hex.AppendEncode(text, group), '-')
	}
	return hex.AppendEncode(text, value[10:]), true
}

// appendNumeric reads the number of digits, the exponent of the first, the sign, the decimal scale and the digits.
func appendNumeric(text, value []byte) ([]byte, bool) {
	getField := func(index int) uint16 { return binary.BigEndian.Uint16(value[2*index:]) }
	if len(value) < 8 || len(value) != 8+2*int(getField(0)) {
		return nil, false
	}
	digitCount, weight, sign, scale := int(getField(0)), int(int16(getField(1))), getField(2), int(getField(3))
	if sign == numericNegative {
		text = append(text, '-')
	} else if sign != 0 {
		return append(text, specialNumerics[sign]...), specialNumerics[sign] != ""
	}
	getDigit := func(exponent int) int64 {
		if index := weight - exponent; index >= 0 && index < digitCount {
			return int64(getField(4 + index))
		}
		return 0
	}
	text = appendInteger(text, getDigit(max(weight, 0)))
	for exponent := weight - 1; exponent >= 0; exponent-- {
		text = appendPadded(text, getDigit(exponent), numericDigitWidth)
	}
	if scale == 0 {
		return text, true
	}
	text = append(text, '.')
	end := len(text) + scale
	for exponent := -1; len(text) < end; exponent-- {
		text = appendPadded(text, getDigit(exponent), numericDigitWidth)
	}
	return text[:end], true
}

// appendPadded appends number, which is not negative, with at least width digits.
func appendPadded(text []byte, number int64, width int) []byte {
	for limit := int64(10); width > 1; width, limit = width-1, limit*10 {
		if number < limit {
			text = append(text, '0')
		}
	}
	return appendInteger(text, number)
}

// appendCalendarDay returns the suffix with which the value of a day before the year 1 ends.
func appendCalendarDay(text []byte, days int64) (_ []byte, eraSuffix string) {
	year, month, day := time.Unix((days+epochDays)*24*60*60, 0).UTC().Date()
	if year <= 0 {
		year, eraSuffix = 1-year, " BC"
	}
	text = append(appendPadded(text, int64(year), 4), '-')
	text = append(appendPadded(text, int64(month), 2), '-')
	return appendPadded(text, int64(day), 2), eraSuffix
}

func appendInfinity(text []byte, number int64) []byte {
	if number < 0 {
		text = append(text, '-')
	}
	return append(text, "infinity"...)
}

func appendDate(text []byte, days int64) []byte {
	if days == math.MinInt32 || days == math.MaxInt32 {
		return appendInfinity(text, days)
	}
	text, eraSuffix := appendCalendarDay(text, days)
	return append(text, eraSuffix...)
}

func appendTime(text []byte, microseconds int64) []byte {
	seconds, fraction := microseconds/1e6, microseconds%1e6
	text = append(appendPadded(text, seconds/3600, 2), ':')
	text = append(appendPadded(text, seconds/60%60, 2), ':')
	if text = appendPadded(text, seconds%60, 2); fraction == 0 {
		return text
	}
	return bytes.TrimRight(appendPadded(append(text, '.'), fraction, 6), "0")
}

func newTimestampConverter(zoneSuffix string) binaryConverter {
	return newIntegerConverter(8, func(text []byte, microseconds int64) []byte {
		if microseconds == math.MinInt64 || microseconds == math.MaxInt64 {
			return appendInfinity(text, microseconds)
		}
		days, remainder := microseconds/microsecondsPerDay, microseconds%microsecondsPerDay
		if remainder < 0 {
			days, remainder = days-1, remainder+microsecondsPerDay
		}
		text, eraSuffix := appendCalendarDay(text, days)
		return append(append(appendTime(append(text, ' '), remainder), zoneSuffix...), eraSuffix...)
	})
}
