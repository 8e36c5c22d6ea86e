package logstore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestSequencerEmitsNoEmptyFragment(t *testing.T) {
	t.Parallel()
	// A key lists the fragments of one transaction: r is a row change and p a change of lagproof.position.
	relations := map[rune]*change.Relation{'r': {}, 'p': {Name: control.PositionTable}}
	for input, expected := range map[string][]string{
		"p":        nil,
		"rpr p p":  {"(10, 12] false 0/7"},
		"p r p rr": {"(10, 11] true 0/0", "(11, 13] false 0/7"},
	} {
		var emitted []string
		sequence := sequencer{point: segment.Point{
			Generation: 1, Position: 10,
		}, emit: func(fragment *change.Transaction) error {
			emitted = append(emitted, fmt.Sprintf("(%d, %d] %t %s",
				fragment.StartPosition, fragment.EndPosition(), fragment.HasMore, fragment.EndLSN))
			return nil
		}}
		fragments := strings.Fields(input)
		for index, letters := range fragments {
			fragment := &change.Transaction{HasMore: true}
			if index == len(fragments)-1 {
				fragment = &change.Transaction{EndLSN: 7}
			}
			for _, letter := range letters {
				fragment.Changes = append(fragment.Changes, change.Change{Relation: relations[letter]})
			}
			require.NoError(t, sequence.addFragment(fragment))
		}
		require.Equal(t, expected, emitted, input)
	}
}

func TestSequencerStartsAtTheFirstEpochThatIsNotPast(t *testing.T) {
	t.Parallel()
	// The slot holds epochs 2 and 4 of its site.
	for row, expectedEpoch := range map[control.PositionRow]uint64{
		{State: control.StateStreaming, Epoch: 1}: 2,
		{State: control.StatePrimary, Epoch: 2}:   2,
		{State: control.StateStreaming, Epoch: 3}: 4,
		{State: control.StatePrimary, Epoch: 4}:   4,
	} {
		var emittedEpochs []uint64
		sequence := sequencer{firstEpoch: databaseState{row: row}.getFirstEpoch(), emit: func(fragment *change.Transaction) error {
			emittedEpochs = append(emittedEpochs, fragment.Epoch)
			return nil
		}}
		addMarker := func(kind change.MarkerKind, epoch uint64) error {
			marker := &change.Marker{Kind: kind, Payload: fmt.Appendf(nil, `{"epoch": %d, "generation": 1}`, epoch)}
			return sequence.addFragment(&change.Transaction{Changes: []change.Change{{Marker: marker}}})
		}
		require.NoError(t, addMarker(change.MarkerEpochStart, 2))
		require.NoError(t, addMarker(change.MarkerFinal, 2))
		if err := addMarker(change.MarkerEpochStart, 4); expectedEpoch == 2 {
			require.ErrorContains(t, err, "invalid epoch_start marker after epoch 2")
			require.Equal(t, []uint64{2, 2}, emittedEpochs, row)
		} else {
			require.NoError(t, err)
			require.Equal(t, []uint64{4}, emittedEpochs, row)
		}
	}
}
