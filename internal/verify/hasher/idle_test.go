package hasher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

func TestServerIsIdleOnlyIfEveryEndedTransactionIsACheckpoint(t *testing.T) {
	t.Parallel()
	var detector idleDetector
	require.False(t, detector.isIdleUntil(snapshot.Snapshot{}))
	detector.advance(snapshot.Snapshot{XMin: 8, XMax: 10, InProgress: []uint64{8}})
	for xid, kind := range map[change.XID]change.MarkerKind{
		9: change.MarkerCheckpoint, 10: change.MarkerCheckpoint, 11: change.MarkerDDL, 12: change.MarkerBarrier,
	} {
		transaction := &change.Transaction{XID: change.NewXID(uint64(xid)), Changes: []change.Change{{Marker: &change.Marker{Kind: kind}}}}
		detector.observeTransaction(transaction)
		detector.observeTransaction(transaction)
	}
	for text, expected := range map[string]bool{
		"8:10:8": true, "8:11:8": true, "8:13:8,11": true, "10:10:": false, "8:12:8": false, "8:14:8,11": false,
	} {
		current, err := snapshot.Parse(text)
		require.NoError(t, err)
		require.Equal(t, expected, detector.isIdleUntil(current), text)
	}
}

func TestLogAnchorExplainsOnlyItsOwnTransaction(t *testing.T) {
	t.Parallel()
	current := snapshot.Snapshot{XMin: 11, XMax: 11}
	for xid, expected := range map[uint64]bool{0: false, 9: false, 10: true, 11: false} {
		var detector idleDetector
		detector.advance(snapshot.Snapshot{XMin: 10, XMax: 10})
		detector.observeAnchor(xid, current)
		require.Equal(t, expected, detector.isIdleUntil(current), "xid %d", xid)
		require.False(t, detector.isIdleUntil(snapshot.Snapshot{XMin: 12, XMax: 12}), "xid %d", xid)
	}
}
