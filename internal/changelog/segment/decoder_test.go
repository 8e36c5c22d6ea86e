package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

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
