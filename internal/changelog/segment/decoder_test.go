package segment

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

// Earlier releases stored 32-bit differences of 32-bit IDs.
func TestBlockWithoutEpochsWrapsAround(t *testing.T) {
	var payload []byte
	for _, xidDifference := range []int64{-2, 6, -5} {
		for _, field := range []int64{xidDifference, 0, 0, 0, 1} {
			payload = binary.AppendVarint(payload, field)
		}
		payload = append(payload, byte(change.OperationMarker), 0, 0, 0)
	}
	block, err := TrimBlock(Block{End: Point{Position: 3}, Payload: compressor.EncodeAll(payload, nil)}, 0)
	require.NoError(t, err)
	fragments, err := new(Decoder).DecodeBlock(block)
	require.NoError(t, err)
	require.Equal(t, []change.XID{1<<32 - 2, 4, 1<<32 - 1}, []change.XID{fragments[0].XID, fragments[1].XID, fragments[2].XID})
}

func FuzzDecodeBlock(f *testing.F) {
	blocks, _ := generateBlocks(8, 5)
	for _, block := range blocks {
		payload, err := decompressor.DecodeAll(block.Payload, nil)
		require.NoError(f, err)
		f.Add(payload, uint64(block.End.Position-block.After))
	}
	f.Fuzz(func(t *testing.T, payload []byte, changeCount uint64) {
		var decoder Decoder
		fragments, err := decoder.DecodeBlock(Block{
			End: Point{Position: change.Position(changeCount)}, Payload: compressor.EncodeAll(payload, nil),
		})
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		var builder Builder
		for _, fragment := range fragments {
			builder.AddFragment(fragment)
		}
		decodedAgain, err := decoder.DecodeBlock(builder.BuildBlock())
		require.NoError(t, err)
		require.Equal(t, fragments, decodedAgain)
	})
}

func FuzzParseBlock(f *testing.F) {
	blocks, _ := generateBlocks(9, 1)
	f.Add(blocks[0].AppendEncoding(nil))
	f.Add(blocks[0].AppendEncoding(nil)[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		block, err := ParseBlock(data)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		parsedAgain, err := ParseBlock(block.AppendEncoding(nil))
		require.NoError(t, err)
		require.Equal(t, block, parsedAgain)
	})
}
