// Package compressed encodes the bulk messages of localization, repair and cutover: CBOR inside a Zstandard frame.
package compressed

import (
	"github.com/klauspost/compress/zstd"

	"lagproof.dev/lagproof/internal/platform/codec"
)

var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// Marshal encodes and compresses value.
func Marshal(value any) ([]byte, error) {
	encoded, err := codec.Marshal(value)
	return encoder.EncodeAll(encoded, nil), err
}

// Unmarshal is the inverse of Marshal.
func Unmarshal[T any](data []byte) (value T, err error) {
	if data, err = decoder.DecodeAll(data, nil); err == nil {
		err = codec.Unmarshal(data, &value)
	}
	return value, err
}
