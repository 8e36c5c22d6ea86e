// Package codec is the CBOR encoding of RPC messages and of stored records, keyed by json struct tags.
// Its options are part of the stored formats.
package codec

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoding, _ = cbor.DecOptions{
		MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid,
	}.DecMode()
)

// Marshal encodes value.
func Marshal(value any) ([]byte, error) { return encoding.Marshal(value) }

// Unmarshal decodes what Marshal encoded.
func Unmarshal(data []byte, value any) error { return decoding.Unmarshal(data, value) }
