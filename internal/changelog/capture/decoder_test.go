package capture

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

const (
	messageSeparator = "|"
	testLSN          = "\x00\x00\x00\x00\x00\x00\x01\x00"
	testTime         = "\x00\x00\x00\x00\x00\x00\x00\x01"
	testXID          = "\x00\x00\x00\x07"
	testOID          = "\x00\x00\x40\x00"
	testTuple        = "\x00\x01t\x00\x00\x00\x015"
	testRelation     = testOID + "public\x00item\x00d\x00\x01\x01id\x00\x00\x00\x00\x17\xff\xff\xff\xff"
	testBegin        = "B" + testLSN + testTime + testXID
	testCommit       = "\x00" + testLSN + testLSN + testTime
)

func decodeMessages(t *testing.T, directory string, input []byte) (changeCount int, err error) {
	messages := newDecoder(Options{SpoolDirectory: directory}, func(batch []*change.Transaction) error {
		for _, fragment := range batch {
			require.NotEmpty(t, fragment.Changes)
			for _, row := range fragment.Changes {
				require.NotEmpty(t, describeChange(row))
				changeCount++
			}
		}
		return nil
	})
	messages.spools.selectAborted = func(xids []uint32) ([]uint32, error) { return xids, nil }
	defer messages.close()
	messages.handleStart()
	for message := range bytes.SplitSeq(input, []byte(messageSeparator)) {
		if err := messages.decodeMessage(message); err != nil {
			return changeCount, err
		}
	}
	err = messages.output.flushBatch()
	return changeCount, err
}

var decoderCases = []struct {
	messages            []string
	expectedChangeCount int
	expectedError       string
}{
	{messages: []string{
		testBegin, "R" + testRelation, "I" + testOID + "N" + testTuple,
		"U" + testOID + "K" + testTuple + "N" + testTuple,
		"D" + testOID + "O" + testTuple, "T\x00\x00\x00\x01\x00" + testOID, "C" + testCommit,
	}, expectedChangeCount: 4},
	{messages: []string{
		"S" + testXID + "\x01", "R" + testXID + testRelation, "I" + testXID + testOID + "N" + testTuple,
		"I\x00\x00\x00\x08" + testOID + "N" + testTuple, "E", "c" + testXID + testCommit,
	}, expectedChangeCount: 1},
	{
		messages:      []string{"S" + testXID + "\x01", "E", "A" + testXID + testXID, "c" + testXID + testCommit},
		expectedError: "out of order",
	},
	{messages: []string{testBegin, "I" + testOID + "N" + testTuple}, expectedError: "before its description"},
	{
		messages:      []string{testBegin, "R" + testRelation, "I" + testOID + "N\x00\x00"},
		expectedError: "do not match table public.item",
	},
	{messages: []string{testBegin[:9]}, expectedError: "truncated"},
	{messages: []string{"?"}, expectedError: "unknown pgoutput message"},
}

func TestDecoderValidatesMessages(t *testing.T) {
	t.Parallel()
	for _, testCase := range decoderCases {
		changeCount, err := decodeMessages(t, t.TempDir(), []byte(strings.Join(testCase.messages, messageSeparator)))
		if testCase.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, testCase.expectedError)
		}
		require.Equal(t, testCase.expectedChangeCount, changeCount)
	}
}

func FuzzDecoder(f *testing.F) {
	for _, testCase := range decoderCases {
		f.Add([]byte(strings.Join(testCase.messages, messageSeparator)))
	}
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, input []byte) { _, _ = decodeMessages(t, directory, input) })
}
