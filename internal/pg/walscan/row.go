package walscan

import (
	"math/big"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/change"
)

// Attribute describes how a column, which can be a dropped one, is stored.
type Attribute struct {
	Name string `json:"name"`
	// TypeOID is that of the base type for a domain.
	TypeOID uint32 `json:"type_oid"`
	// Length is -1 for a type of variable length.
	Length    int `json:"length"`
	Alignment int `json:"alignment"`
}

// AttributeSQL is the Attribute, as JSON, of the row of pg_attribute in scope.
const AttributeSQL = `jsonb_build_object('name', attname, 'length', attlen,
	'type_oid', (SELECT coalesce(nullif(typbasetype, 0), oid)::bigint FROM pg_type WHERE oid = atttypid),
	'alignment', 1 << (strpos('csid', attalign::text) - 1))`

// DecodeUpdatedKeys returns keys of updated rows that had attributes. It omits a key that it cannot decode.
func (w Writes) DecodeUpdatedKeys(attributes []Attribute, keyColumns []string) (keys []change.Tuple) {
	for _, row := range w.updatedRows {
		if values := decodeRowKey(row, attributes, keyColumns); values != nil && !w.needsConversion(values) {
			keys = append(keys, change.AppendTuple(nil, values...))
		}
	}
	return keys
}

// decodeRowKey takes the first bytes of a logged row. It returns nil unless they hold the whole key.
func decodeRowKey(row []byte, attributes []Attribute, keyColumns []string) []change.Value {
	const attributeCountMask, hasNullsFlag = 0x07FF, 0x0001
	data := &decoder{data: row}
	attributeCount, flags := int(data.readUint16()&attributeCountMask), data.readUint16()
	presentBits := data.readBytes(int(data.readUint8()) - storedHeaderSize)
	totalLength, values, missingCount := len(data.data), make([]change.Value, len(keyColumns)), len(keyColumns)
	for number, attribute := range attributes[:min(len(attributes), attributeCount)] {
		if data.isTruncated || missingCount == 0 {
			break
		}
		if flags&hasNullsFlag != 0 && presentBits[number/8]&(1<<(number%8)) == 0 {
			continue
		}
		if offset := totalLength - len(data.data); attribute.Length >= 0 || !hasShortHeader(data) {
			data.readBytes(alignOffset(offset, attribute.Alignment) - offset)
		}
		decodeText := keyTypes[attribute.TypeOID].decodeText
		if attribute.TypeOID == pgtype.NumericOID {
			decodeText = decodeNumeric
		}
		if index := slices.Index(keyColumns, attribute.Name); index >= 0 && decodeText != nil {
			values[index] = change.NewText(decodeText(data))
			missingCount--
		} else {
			skipValue(data, attribute.Length)
		}
	}
	if data.isTruncated || missingCount > 0 {
		return nil
	}
	return values
}

func skipValue(data *decoder, length int) {
	const externalHeader, externalSize = 0x01, 18
	switch {
	case length >= 0:
		data.readBytes(length)
	case !hasShortHeader(data):
		data.readBytes(int(data.readUint32()>>2) - 4)
	case data.data[0] == externalHeader:
		data.readBytes(externalSize)
	default:
		data.readBytes(int(data.data[0] >> 1))
	}
}

// decodeNumeric reads the short form, which has every finite value of up to 63 decimal places and 256 integer digits.
func decodeNumeric(data *decoder) string {
	const formMask, shortForm, negativeFlag, base = 0xC000, 0x8000, 0x2000, 10000
	content := &decoder{data: []byte(decodeString(data))}
	header := content.readUint16()
	if header&formMask != shortForm {
		return string(data.readBytes(-1))
	}
	// The weight is a signed number of 7 bits.
	scale, exponent, value := int(header>>7&0x3F), int64(int8(header<<1)>>1)+1, new(big.Rat)
	for ; len(content.data) > 0; exponent-- {
		value.Add(value.Mul(value, big.NewRat(base, 1)), big.NewRat(int64(content.readUint16()), 1))
	}
	factor := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(base), big.NewInt(max(exponent, -exponent)), nil))
	if exponent < 0 {
		factor.Inv(factor)
	}
	if header&negativeFlag != 0 {
		factor.Neg(factor)
	}
	return value.Mul(value, factor).FloatString(scale)
}
