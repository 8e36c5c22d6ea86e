package preview_test

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/spill"
)

const (
	testID, testXID = 1, 7
	chunkCount      = 3
	rowSize         = 10_000
)

// testLink connects a store, which has a preview of one change for each chunk, to a receiver.
type testLink struct {
	t         *testing.T
	store     preview.Set
	fragments []*change.Transaction
	receiver  *preview.Receiver
	sender    *preview.Sender
	received  []change.Change
	byteCount int
}

func newTestLink(t *testing.T, maxSize int64) *testLink {
	link := &testLink{t: t, receiver: preview.NewReceiver(&spill.Quota{Directory: t.TempDir(), MaxSize: maxSize, FreeSpaceDivisor: 1})}
	relation := &change.Relation{Columns: []change.Column{{Name: "id"}}}
	var files spill.Writer
	for index := range change.Position(chunkCount) {
		value := change.Value{Kind: change.ValueText, Data: make([]byte, rowSize)}
		_, _ = rand.Read(value.Data)
		changes := []change.Change{{Operation: change.OperationInsert, Relation: relation, New: change.AppendTuple(nil, value)}}
		data := segment.Compress(segment.AppendChanges(nil, changes))
		extent, err := files.Write(t.TempDir(), data)
		require.NoError(t, err)
		link.store.AddChunk(testID, testXID, preview.Chunk{ChangeCount: 1, Digest: sha256.Sum256(data), Extent: extent})
		link.fragments = append(link.fragments, &change.Transaction{
			StartPosition: index, XID: testXID, Changes: changes, HasMore: true, Compressed: &change.CompressedChanges{ChangeCount: 1, Data: data},
		})
	}
	link.connect()
	return link
}

func (l *testLink) connect() {
	parse := l.receiver.NewParser(func(block segment.Block) error {
		fragments, err := new(segment.Decoder).DecodeBlock(block)
		require.NoError(l.t, err)
		l.received = append(l.received, fragments[0].Changes...)
		return nil
	})
	l.sender = preview.NewSender(&l.store, l.receiver.GetHoldings(), change.Position(len(l.received)), func(message []byte) error {
		l.byteCount += len(message)
		return parse(message)
	})
}

func (l *testLink) sendChunks(callCount int) {
	closed := make(chan struct{})
	close(closed)
	for range callCount {
		require.NoError(l.t, l.sender.SendChunkOrWait(l.t.Context(), closed))
	}
}

func (l *testLink) sendLog() error {
	for _, fragment := range l.fragments[len(l.received):] {
		var builder segment.Builder
		builder.AddFragment(fragment)
		if err := l.sender.SendBlock(builder.BuildBlock()); err != nil {
			return err
		}
	}
	for index, fragment := range l.fragments {
		require.Equal(l.t, fragment.Changes[0], l.received[index])
	}
	return nil
}

func (l *testLink) getReceivedPreview() (received *preview.Preview) {
	ctx, cancel := context.WithCancel(l.t.Context())
	l.receiver.Watch(ctx, func(reported *preview.Preview) {
		received = reported
		cancel()
	})
	return received
}

func TestChangesCrossTheLinkOnceDespiteReconnections(t *testing.T) {
	t.Parallel()
	link := newTestLink(t, math.MaxInt64)
	link.sendChunks(1)
	link.connect()
	link.sendChunks(chunkCount)
	received := link.getReceivedPreview()
	_, changes, err := received.ReadChunk(t.Context(), chunkCount-1)
	require.NoError(t, err)
	require.Equal(t, link.fragments[chunkCount-1].Changes, changes)

	link.store.End(testID, chunkCount)
	link.connect()
	require.NoError(t, link.sendLog())
	require.Less(t, link.byteCount, (chunkCount+1)*rowSize)
	require.Len(t, link.receiver.GetHoldings(), 1)
	link.receiver.SetAppliedPosition(chunkCount)
	require.Empty(t, link.receiver.GetHoldings())
	<-received.Removed()
}

func TestWrongPredictionEndsBeforeTheNextBlock(t *testing.T) {
	t.Parallel()
	link := newTestLink(t, math.MaxInt64)
	link.sendChunks(chunkCount)
	link.store.End(testID, 0)
	require.NoError(t, link.sendLog())
	require.Empty(t, link.receiver.GetHoldings())
}

func TestReceiverWithoutSpaceGetsWholeBlocksAfterAReconnection(t *testing.T) {
	t.Parallel()
	link := newTestLink(t, rowSize*3/2)
	link.sendChunks(chunkCount)
	require.Equal(t, preview.Holdings{testID: 1}, link.receiver.GetHoldings())
	link.store.End(testID, chunkCount)
	require.ErrorIs(t, link.sendLog(), preview.ErrChunkMissing)
	link.connect()
	require.NoError(t, link.sendLog())
}
