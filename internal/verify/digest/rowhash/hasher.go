package rowhash

import (
	"crypto/sha256"
	"fmt"
	"hash"

	"lagproof.dev/lagproof/internal/change"
)

// wideRowLength is the text length from which a row may have out-of-line values. It is half of
// PostgreSQL's TOAST threshold, because the stored form of a value can be longer than its text.
const wideRowLength = 1000

// The byte after the table key separates the digests of values from those of rows.
const (
	domainRow   = 'r'
	domainValue = 'v'
)

// Row is a hashed tuple. Its slices are valid until the Hasher hashes another row.
type Row struct {
	// Key is the encoded key.
	Key   []byte
	Image Image
	// Digest is not set if IsPartial.
	Digest Digest
	// IsPartial is true if Image has an unknown column.
	IsPartial bool
	// IsWide is true if PostgreSQL is likely to store a value of the row out of line.
	IsWide bool
}

// Hasher hashes rows without allocating. It is not safe for concurrent use.
type Hasher struct {
	valueHash          hash.Hash
	values, oldValues  []change.Value
	key, image, buffer []byte
}

// NewHasher returns a Hasher.
func NewHasher() *Hasher {
	return &Hasher{valueHash: sha256.New()}
}

// HashRow hashes tuple. oldTuple may be nil; it supplies the unchanged values that it contains.
func (h *Hasher) HashRow(binding *Binding, tuple, oldTuple change.Tuple) (Row, error) {
	h.values, h.oldValues = tuple.AppendValues(h.values[:0]), oldTuple.AppendValues(h.oldValues[:0])
	for index, oldValue := range h.oldValues[:min(len(h.oldValues), len(h.values))] {
		if h.values[index].Kind == change.ValueUnchanged && oldValue.Kind == change.ValueText {
			h.values[index] = oldValue
		}
	}
	return h.HashValues(binding, h.values)
}

// HashValues is HashRow for the values of a tuple.
func (h *Hasher) HashValues(binding *Binding, values []change.Value) (Row, error) {
	if err := binding.checkLength(values); err != nil {
		return Row{}, err
	}
	row := h.buildImage(binding, values)
	if !row.IsPartial {
		row.Digest = h.HashImage(binding.layout, row.Image)
	}
	if binding.layout.IsKeyless() {
		h.key = append(h.key[:0], row.Digest[:]...)
	} else {
		h.key = binding.appendKey(h.key[:0], values)
	}
	row.Key = h.key
	return row, nil
}

// AppendKey appends the encoded key of a tuple of a table that has key columns.
func (h *Hasher) AppendKey(buffer []byte, binding *Binding, tuple change.Tuple) ([]byte, error) {
	h.values = tuple.AppendValues(h.values[:0])
	if err := binding.checkLength(h.values); err != nil {
		return nil, err
	}
	return binding.appendKey(buffer, h.values), nil
}

// HashImage returns the digest of the row that image describes.
func (h *Hasher) HashImage(layout *Layout, image Image) Digest {
	h.buffer = append(append(append(h.buffer[:0], layout.tableKey[:]...), domainRow), image...)
	return HashBytes(h.buffer)
}

func (b *Binding) checkLength(values []change.Value) error {
	if len(values) != b.tupleColumnCount {
		return fmt.Errorf("tuple has %d columns, expected %d", len(values), b.tupleColumnCount)
	}
	return nil
}

func (b *Binding) appendKey(key []byte, values []change.Value) []byte {
	for _, index := range b.layout.keyIndexes {
		key = appendKeyValue(key, values[b.tupleIndexes[index]])
	}
	return key
}

func (h *Hasher) buildImage(binding *Binding, values []change.Value) Row {
	var isPartial, hasLongValue bool
	image, textLength := h.image[:0], 0
	lineage, trimmedLength := &binding.layout.lineage, 0
	for index, tupleIndex := range binding.tupleIndexes {
		value, addedIndex := values[tupleIndex], index-len(lineage.OriginalColumns)
		textLength += len(value.Data)
		if addedIndex >= 0 && isMissingValue(value, lineage.MissingValues[addedIndex]) {
			image = append(image, tagMissing)
			continue
		}
		switch {
		case value.Kind == change.ValueNull:
			image = append(image, tagNull)
		case value.Kind == change.ValueUnchanged:
			image, isPartial = append(image, tagUnknown), true
		case len(value.Data) <= maxInlineLength:
			image = append(append(image, byte(len(value.Data))), value.Data...)
		default:
			image, hasLongValue = append(append(image, tagDigest), h.hashValue(binding.layout, value.Data)...), true
		}
		trimmedLength = len(image)
	}
	image = image[:trimmedLength]
	h.image = image
	return Row{Image: image, IsPartial: isPartial, IsWide: isPartial || hasLongValue && textLength >= wideRowLength}
}

// hashValue returns the digest of data in the Hasher's buffer.
func (h *Hasher) hashValue(layout *Layout, data []byte) []byte {
	h.buffer = append(append(h.buffer[:0], layout.tableKey[:]...), domainValue)
	h.valueHash.Reset()
	h.valueHash.Write(h.buffer)
	h.valueHash.Write(data)
	h.buffer = h.valueHash.Sum(h.buffer[:0])
	return h.buffer[:DigestSize]
}
