package rpc

import "lagproof.dev/lagproof/internal/platform/codec"

// Marshal and Unmarshal forward to package codec.
var Marshal, Unmarshal = codec.Marshal, codec.Unmarshal
