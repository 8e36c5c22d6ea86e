package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

const (
	// binaryHeader is the signature, the flags and the length of the header extension.
	binaryHeader = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	// A text COPY writes each of escapedCharacters as a backslash and the corresponding element of escapeLetters.
	escapeLetters     = `bfnrtv\`
	escapedCharacters = "\b\f\n\r\t\v\\"
)

var errTruncatedCopyRow = errors.New("a row of COPY data is truncated")

// ChooseCopyFormat returns CopyBinary if every value of table has a binary form that is the same on all supported
// servers, and that a CopyDecoder can convert to text.
func ChooseCopyFormat(table *catalog.Table) CopyFormat {
	needsText := func(column catalog.Column) bool { return binaryConverters[column.TypeOID] == nil }
	if table.HasUserCode || slices.ContainsFunc(table.GetWritableColumns(), needsText) {
		return CopyText
	}
	return CopyBinary
}

// CopyDecoder converts the output of Reader.CopyRange to the values that Reader.ReadRange returns.
type CopyDecoder struct {
	format     CopyFormat
	converters []binaryConverter
	values     []change.Value
	// buffers has the converted text of each column.
	buffers       [][]byte
	hasReadHeader bool
}

// NewCopyDecoder returns a decoder for one COPY of columns, in CopyText or the format of ChooseCopyFormat.
func NewCopyDecoder(columns []catalog.Column, format CopyFormat) *CopyDecoder {
	decoder := &CopyDecoder{format: format, values: make([]change.Value, len(columns)), buffers: make([][]byte, len(columns))}
	for _, column := range columns {
		decoder.converters = append(decoder.converters, binaryConverters[column.TypeOID])
	}
	return decoder
}

// DecodeRow passes the row of one Write to handle. The last Write of a binary COPY has no row.
func (d *CopyDecoder) DecodeRow(data []byte, handle RowHandler) error {
	if d.format == CopyText {
		return d.decodeTextRow(data, handle)
	}
	if !d.hasReadHeader {
		if data, d.hasReadHeader = bytes.CutPrefix(data, []byte(binaryHeader)); !d.hasReadHeader {
			return errors.New("the header of the binary COPY data is invalid")
		}
	}
	if string(data) == "\xff\xff" {
		return nil
	}
	return d.decodeBinaryRow(data, handle)
}

func (d *CopyDecoder) decodeBinaryRow(data []byte, handle RowHandler) error {
	if len(data) < 2 || int(binary.BigEndian.Uint16(data)) != len(d.values) {
		return fmt.Errorf("a row of COPY data does not have %d columns", len(d.values))
	}
	data = data[2:]
	for index, convert := range d.converters {
		if len(data) < 4 {
			return errTruncatedCopyRow
		}
		length := int(int32(binary.BigEndian.Uint32(data)))
		if data = data[4:]; length < 0 {
			d.values[index] = change.Value{Kind: change.ValueNull}
			continue
		} else if length > len(data) {
			return errTruncatedCopyRow
		}
		text, isValid := convert(d.buffers[index][:0], data[:length])
		if !isValid {
			return fmt.Errorf("column %d of a row of COPY data has an invalid value of %d bytes", index+1, length)
		}
		d.buffers[index], d.values[index], data = text, change.Value{Kind: change.ValueText, Data: text}, data[length:]
	}
	if len(data) > 0 {
		return fmt.Errorf("a row of COPY data has %d surplus bytes", len(data))
	}
	return handle(d.values)
}

func (d *CopyDecoder) decodeTextRow(data []byte, handle RowHandler) error {
	data, hasMore := bytes.CutSuffix(data, []byte{'\n'})
	for index := range d.values {
		if !hasMore {
			return errTruncatedCopyRow
		}
		var field []byte
		if field, data, hasMore = bytes.Cut(data, []byte{'\t'}); string(field) == `\N` {
			d.values[index] = change.Value{Kind: change.ValueNull}
			continue
		}
		text, err := appendUnescaped(d.buffers[index][:0], field)
		if err != nil {
			return err
		}
		d.buffers[index], d.values[index] = text, change.Value{Kind: change.ValueText, Data: text}
	}
	if hasMore {
		return fmt.Errorf("a row of COPY data has more than %d columns", len(d.values))
	}
	return handle(d.values)
}

func appendUnescaped(text, field []byte) ([]byte, error) {
	for {
		before, after, hasEscape := bytes.Cut(field, []byte{'\\'})
		if text = append(text, before...); !hasEscape {
			return text, nil
		}
		index := bytes.Index([]byte(escapeLetters), after[:min(1, len(after))])
		if index < 0 || len(after) == 0 {
			return nil, errors.New("a row of COPY data has an unknown escape sequence")
		}
		text, field = append(text, escapedCharacters[index]), after[1:]
	}
}
