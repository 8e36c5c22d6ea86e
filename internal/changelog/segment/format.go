// Package segment stores a shard's committed changes in segment files.
//
// A segment is a header followed by blocks. Integers are little-endian.
//
//	point          generation(8) epoch(8) position(8) commit LSN(8) commit time(8) xid(4) is final(1)
//	segment header "LAGPLOG" version(1) start point(45) CRC-32C of the preceding bytes(4)
//	block header   payload size(4) payload CRC-32C(4) flags(1) after(8) end point(45)
//	block          block header(62) chain hash(16) payload
//
// A chain hash is the truncated SHA-256 of the previous chain hash and the block header; the first
// one is seeded with the segment header. It detects a damaged header, and a missing, repeated or
// foreign block. A payload is a compressed sequence of transaction fragments (see Builder).
//
// A segment begins and ends at transaction boundaries. Recovery keeps the longest valid prefix that
// ends at one, so a torn write and later corruption both leave a shorter segment, never wrong data.
package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"lagproof.dev/lagproof/internal/change"
)

const (
	segmentMagic      = "LAGPLOG"
	formatVersion     = 2
	pointSize         = 45
	segmentHeaderSize = len(segmentMagic) + 1 + pointSize + crc32.Size
	blockHeaderSize   = 17 + pointSize
	chainHashSize     = 16
	storedHeaderSize  = blockHeaderSize + chainHashSize

	flagPartial   = 1 << 0
	flagHasMarker = 1 << 1
)

// ErrCorrupt reports bytes that fail a checksum or cannot be decoded.
var ErrCorrupt = errors.New("corrupt change log data")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Point is a transaction boundary of the log, with the state needed to continue the log from it.
type Point struct {
	Generation uint64          `json:"generation"`
	Epoch      uint64          `json:"epoch"`
	Position   change.Position `json:"position"`
	Cursor     change.Cursor   `json:"cursor"`
	// IsFinal is set if the transaction ends with a change.MarkerFinal.
	IsFinal bool `json:"is_final"`
}

// Block holds the changes at positions (After, End.Position].
type Block struct {
	After change.Position
	End   Point
	// Partial is set if the block ends inside a transaction. Such a block holds no other transaction.
	Partial bool
	// HasMarker is set if a change of the block is a marker.
	HasMarker bool
	Payload   []byte
}

type chainHash [chainHashSize]byte

func extendChain(previous chainHash, header []byte) chainHash {
	var input [storedHeaderSize]byte
	digest := sha256.Sum256(append(append(input[:0], previous[:]...), header...))
	return chainHash(digest[:chainHashSize])
}

func appendPoint(buffer []byte, point Point) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, point.Generation)
	buffer = binary.LittleEndian.AppendUint64(buffer, point.Epoch)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(point.Position))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(point.Cursor.CommitLSN))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(point.Cursor.CommitMicroseconds))
	buffer = binary.LittleEndian.AppendUint32(buffer, point.Cursor.XID)
	return append(buffer, encodeFlag(point.IsFinal, 1))
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func parsePoint(data []byte) Point {
	return Point{
		Generation: binary.LittleEndian.Uint64(data),
		Epoch:      binary.LittleEndian.Uint64(data[8:]),
		Position:   change.Position(binary.LittleEndian.Uint64(data[16:])),
		Cursor: change.Cursor{
			CommitLSN:          change.LSN(binary.LittleEndian.Uint64(data[24:])),
			CommitMicroseconds: int64(binary.LittleEndian.Uint64(data[32:])),
			XID:                binary.LittleEndian.Uint32(data[40:]),
		},
		IsFinal: data[44] != 0,
	}
}

func encodeSegmentHeader(start Point) []byte {
	header := appendPoint(append([]byte(segmentMagic), formatVersion), start)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoliTable))
}

func parseSegmentHeader(header []byte) (Point, error) {
	body, checksum := header[:segmentHeaderSize-crc32.Size], header[segmentHeaderSize-crc32.Size:]
	if string(body[:len(segmentMagic)]) != segmentMagic ||
		crc32.Checksum(body, castagnoliTable) != binary.LittleEndian.Uint32(checksum) {
		return Point{}, fmt.Errorf("%w: invalid segment header", ErrCorrupt)
	}
	if version := body[len(segmentMagic)]; version != formatVersion {
		return Point{}, fmt.Errorf("segment has format version %d; this program reads version %d",
			version, formatVersion)
	}
	return parsePoint(body[len(segmentMagic)+1:]), nil
}

func (b *Block) appendHeader(buffer []byte) []byte {
	flags := encodeFlag(b.Partial, flagPartial) | encodeFlag(b.HasMarker, flagHasMarker)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(b.Payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(b.Payload, castagnoliTable))
	buffer = binary.LittleEndian.AppendUint64(append(buffer, flags), uint64(b.After))
	return appendPoint(buffer, b.End)
}

// blockHeader is a block whose payload has not been read.
type blockHeader struct {
	Block
	payloadSize     int64
	payloadChecksum uint32
}

func parseBlockHeader(data []byte) blockHeader {
	return blockHeader{
		payloadSize:     int64(binary.LittleEndian.Uint32(data)),
		payloadChecksum: binary.LittleEndian.Uint32(data[4:]),
		Block: Block{
			Partial:   data[8]&flagPartial != 0,
			HasMarker: data[8]&flagHasMarker != 0,
			After:     change.Position(binary.LittleEndian.Uint64(data[9:])),
			End:       parsePoint(data[17:]),
		},
	}
}

func (h blockHeader) attachPayload(payload []byte) (Block, error) {
	if int64(len(payload)) != h.payloadSize || crc32.Checksum(payload, castagnoliTable) != h.payloadChecksum {
		return Block{}, fmt.Errorf("%w: checksum mismatch in the block after position %d", ErrCorrupt, h.After)
	}
	h.Payload = payload
	return h.Block, nil
}

// AppendEncoding appends the block's network form, its header and payload, to buffer.
func (b *Block) AppendEncoding(buffer []byte) []byte {
	return append(b.appendHeader(buffer), b.Payload...)
}

// ParseBlock reverses AppendEncoding. The payload of the result aliases data.
func ParseBlock(data []byte) (Block, error) {
	if len(data) < blockHeaderSize {
		return Block{}, fmt.Errorf("%w: a block of %d bytes is shorter than its header", ErrCorrupt, len(data))
	}
	return parseBlockHeader(data).attachPayload(data[blockHeaderSize:])
}
