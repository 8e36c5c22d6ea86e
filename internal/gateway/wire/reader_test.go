package wire_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

var testLimits = wire.Limits{BufferSize: 16, StreamedTypes: "d", MaxBufferedSize: 200}

// chunkReader returns at most size bytes from each Read.
type chunkReader struct {
	io.Reader
	size int
}

func (r chunkReader) Read(buffer []byte) (int, error) {
	return r.Reader.Read(buffer[:min(len(buffer), r.size)])
}

// readMessages reassembles the frames of input until the first error.
func readMessages(input []byte, chunkSize int) (messages [][]byte, err error) {
	reader := wire.NewReader(chunkReader{bytes.NewReader(input), chunkSize}, testLimits)
	for {
		frame, err := reader.ReadFrame()
		if err != nil {
			return messages, err
		}
		if !frame.IsContinuation {
			messages = append(messages, nil)
		}
		messages[len(messages)-1] = append(messages[len(messages)-1], frame.Bytes...)
	}
}

func TestFramesReassembleForAnyReadSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var expected [][]byte
		for _, size := range rapid.SliceOf(rapid.IntRange(0, 195)).Draw(t, "sizes") {
			header := wire.AppendHeader(nil, rapid.SampledFrom([]byte("dQ")).Draw(t, "type"), size)
			expected = append(expected, append(header, rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "body")...))
		}
		actual, err := readMessages(bytes.Join(expected, nil), rapid.IntRange(1, 300).Draw(t, "chunkSize"))
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, expected, actual)
	})
}

func TestInvalidLengthsAreRefusedFromTheHeader(t *testing.T) {
	for header, expected := range map[string]error{
		"Q\x00\x00\x00\x03": wire.ErrMalformed, "d\xff\xff\xff\xff": wire.ErrMalformed,
		"Q\x00\x00\x01\x00": wire.ErrTooLarge,
	} {
		_, err := readMessages([]byte(header), len(header))
		require.ErrorIs(t, err, expected)
	}
	_, _, err := wire.ReadStartupPacket(bytes.NewBufferString("GET / HTTP/1.1"))
	require.ErrorIs(t, err, wire.ErrMalformed)
}

func FuzzReader(f *testing.F) {
	f.Add(
		wire.AppendMessages(nil, &pgproto3.Parse{Query: "SELECT 1"},
			&pgproto3.CopyData{Data: make([]byte, 40)}, &pgproto3.Sync{}),
		uint8(7),
	)
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		messages, _ := readMessages(input, 1+int(chunkSize))
		require.True(t, bytes.HasPrefix(input, bytes.Join(messages, nil)))
		wire.IsEndOfBatch(input, wire.Parse, wire.Execute)
		if _, body, err := wire.ReadStartupPacket(bytes.NewReader(input)); err == nil {
			require.True(t, bytes.HasPrefix(input[4:], body))
		}
	})
}
