package segment

import (
	"fmt"

	"github.com/klauspost/compress/zstd"

	"lagproof.dev/lagproof/internal/change"
)

// The changes of a large transaction are encoded and compressed before its commit LSN is known. The payload of its
// partial block is then two Zstandard frames, which decompress like one: the fragment's header, and those changes.

// zstdBlockHeaderSize is the size of the header of a block within a Zstandard frame.
const zstdBlockHeaderSize = 3

// AppendChanges appends the uncompressed encoding of changes, as the only fragment of a block has it, to buffer.
func AppendChanges(buffer []byte, changes []change.Change) []byte {
	builder := Builder{relationIndexes: map[*change.Relation]int{}}
	for index := range changes {
		buffer = builder.appendChange(buffer, &changes[index])
	}
	return buffer
}

// Compress returns data as one frame.
func Compress(data []byte) []byte { return compressor.EncodeAll(data, make([]byte, 0, len(data)/2)) }

// DecodeChanges reverses AppendChanges, and first Compress if isCompressed is set. The result may alias data.
func (d *Decoder) DecodeChanges(data []byte, changeCount int, isCompressed bool) ([]change.Change, error) {
	payload := d.newPayloadReader(data, isCompressed)
	changes := make([]change.Change, payload.checkCount(int64(changeCount), 1, len(payload.data)))
	for index := 0; index < len(changes) && payload.err == nil; index++ {
		payload.readChange(&changes[index])
	}
	if payload.checkCount(int64(len(payload.data)), 0, 0); payload.err != nil {
		return nil, fmt.Errorf("%w: %d changes of an open transaction: %w", ErrCorrupt, changeCount, payload.err)
	}
	return changes, nil
}

// GetChangesFrame returns the end of the payload that came from change.Transaction.Compressed, or nil if there is none.
func (b *Block) GetChangesFrame() []byte {
	var first zstd.Header
	if !b.Partial || first.Decode(b.Payload) != nil || !first.FirstBlock.OK || !first.FirstBlock.Last {
		return nil
	}
	if size := first.HeaderSize + zstdBlockHeaderSize + first.FirstBlock.CompressedSize; size < len(b.Payload) {
		return b.Payload[size:]
	}
	return nil
}
