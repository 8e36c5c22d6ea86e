package segment

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/zstd"

	"lagproof.dev/lagproof/internal/change"
)

const (
	flagHasOld = 1 << 0
	flagHasNew = 1 << 1

	codecConcurrency = 4
)

var compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
	zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(codecConcurrency), zstd.WithWindowSize(1<<20))

// Builder encodes consecutive fragments of one epoch as a block. The zero value is empty.
//
//	fragment   differences from the previous xid, commit LSN and commit time; end LSN minus commit LSN;
//	           change count; changes
//	marker     'M', kind, token, payload
//	row change operation, relation index, relation (on first use in the block), tuple flags, tuples
//	relation   one string: OID, schema, table, has full identity, then for each column name, type, modifier, is key
//
// Integers are varints, and a string follows its length. In a block whose first xid has no epoch, the sums of xids wrap
// around at 32 bits.
type Builder struct {
	block           Block
	previous        change.Cursor
	previousXID     change.XID
	relationIndexes map[*change.Relation]int
	// changesFrame, if set, follows the compressed payload.
	changesFrame []byte
}

// NewBuilder returns an empty Builder with space for a payload of expectedSize bytes.
func NewBuilder(expectedSize int) *Builder {
	return &Builder{block: Block{Payload: make([]byte, 0, expectedSize)}}
}

// GetSize returns the uncompressed size of the payload so far.
func (b *Builder) GetSize() int { return len(b.block.Payload) }

// HasMarker reports whether a marker has been added.
func (b *Builder) HasMarker() bool { return b.block.HasMarker }

// AddFragment appends a fragment whose epoch, generation and position are assigned. One that HasMore
// must be alone in its block.
func (b *Builder) AddFragment(fragment *change.Transaction) {
	if b.relationIndexes == nil {
		b.block.After, b.relationIndexes = fragment.StartPosition, map[*change.Relation]int{}
	}
	b.block.End, b.block.Partial = GetEndPoint(fragment), fragment.HasMore

	cursor := b.block.End.Cursor
	payload := binary.AppendVarint(b.block.Payload, int64(fragment.XID-b.previousXID))
	payload = binary.AppendVarint(payload, int64(cursor.CommitLSN-b.previous.CommitLSN))
	payload = binary.AppendVarint(payload, cursor.CommitMicroseconds-b.previous.CommitMicroseconds)
	payload = binary.AppendVarint(payload, int64(fragment.EndLSN-fragment.CommitLSN))
	payload = binary.AppendVarint(payload, int64(len(fragment.Changes)))
	if compressed := fragment.Compressed; fragment.HasMore && compressed != nil && compressed.ChangeCount == len(fragment.Changes) {
		b.changesFrame = compressed.Data
		b.block.HasMarker = slices.ContainsFunc(fragment.Changes, func(row change.Change) bool { return row.Marker != nil })
	} else {
		for index := range fragment.Changes {
			payload = b.appendChange(payload, &fragment.Changes[index])
		}
	}
	b.block.Payload, b.previous, b.previousXID = payload, cursor, fragment.XID
}

// GetEndPoint returns the Point that follows a fragment, which must not be empty.
func GetEndPoint(fragment *change.Transaction) Point {
	marker := fragment.GetLastMarker()
	return Point{
		Generation: fragment.Generation, Epoch: fragment.Epoch, Position: fragment.EndPosition(),
		Cursor: fragment.GetCursor(), IsFinal: marker != nil && marker.Kind == change.MarkerFinal,
	}
}

func (b *Builder) appendChange(payload []byte, row *change.Change) []byte {
	payload = append(payload, byte(row.Operation))
	if marker := row.Marker; marker != nil {
		b.block.HasMarker = true
		return appendString(appendString(appendString(payload, marker.Kind), marker.Token), marker.Payload)
	}
	index, isDescribed := b.relationIndexes[row.Relation]
	if !isDescribed {
		index = len(b.relationIndexes)
		b.relationIndexes[row.Relation] = index
	}
	payload = binary.AppendVarint(payload, int64(index))
	if !isDescribed {
		payload = appendString(payload, encodeRelation(row.Relation))
	}
	payload = append(payload, encodeFlag(row.Old != nil, flagHasOld)|encodeFlag(row.New != nil, flagHasNew))
	return append(append(payload, row.Old...), row.New...)
}

func encodeRelation(relation *change.Relation) []byte {
	buffer := appendString(
		appendString(binary.AppendVarint(nil, int64(relation.OID)), relation.Name.Schema), relation.Name.Table,
	)
	buffer = append(buffer, encodeFlag(relation.HasFullIdentity, 1))
	for _, column := range relation.Columns {
		buffer = binary.AppendVarint(appendString(buffer, column.Name), int64(column.TypeOID))
		buffer = append(binary.AppendVarint(buffer, int64(column.TypeModifier)), encodeFlag(column.IsKey, 1))
	}
	return buffer
}

func appendString[Text ~string | ~[]byte](buffer []byte, text Text) []byte {
	return append(binary.AppendVarint(buffer, int64(len(text))), text...)
}

// BuildBlock compresses the fragments added so far.
func (b *Builder) BuildBlock() Block {
	block := b.block
	block.Payload = append(Compress(block.Payload), b.changesFrame...)
	return block
}

// TrimBlock returns the part of block that follows position after.
func TrimBlock(block Block, after change.Position) (Block, error) {
	fragments, err := new(Decoder).DecodeBlock(block)
	var builder Builder
	for _, fragment := range fragments {
		if fragment.EndPosition() <= after {
			continue
		}
		if fragment.StartPosition < after {
			fragment.Changes, fragment.StartPosition = fragment.Changes[after-fragment.StartPosition:], after
		}
		builder.AddFragment(fragment)
	}
	return builder.BuildBlock(), err
}
