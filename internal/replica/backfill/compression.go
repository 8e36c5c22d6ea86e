package backfill

import (
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

const (
	blockSize = 256 << 10
	// maxBlockSize allows for a block that ends with the largest row that PostgreSQL can send.
	maxBlockSize = blockSize + 1<<30
)

// The options are constant and valid, so the constructors cannot fail.
var (
	blockEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(blockSize))
	blockDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlockSize))
)

// prefersS2 reports whether the donor's work limits a lane and the link has room, given how long its last chunk took in each.
// S2 takes a fifth of the processor time of zstd, and its blocks are up to twice as large.
func prefersS2(rowsDuration, linkDuration, targetLatency time.Duration) bool {
	return 2*rowsDuration > targetLatency && 4*linkDuration < rowsDuration
}

// compressBlock returns the compressed form of rows, for which it reuses buffer.
func compressBlock(buffer, rows []byte, usesS2 bool) []byte {
	if usesS2 {
		return s2.Encode(buffer, rows)
	}
	return blockEncoder.EncodeAll(rows, buffer[:0])
}

func decompressBlock(block []byte, usesS2 bool) ([]byte, error) {
	if usesS2 {
		return s2.Decode(nil, block)
	}
	return blockDecoder.DecodeAll(block, nil)
}
