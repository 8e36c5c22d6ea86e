package capture

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/segment"
)

// streamModel sends a streamed transaction with nested savepoints, and knows which of its rows commit.
type streamModel struct {
	t       *testing.T
	decoder *decoder
	// savepoints starts with the top-level transaction.
	savepoints  []modelSavepoint
	lastXID     uint32
	abortedXIDs []uint32
	lastID      int
	expectedIDs []string
}

type modelSavepoint struct {
	xid      uint32
	rowCount int
}

func encodeXID(xid uint32) string { return string(binary.BigEndian.AppendUint32(nil, xid)) }

func (m *streamModel) sendMessages(messages ...string) {
	for _, message := range messages {
		require.NoError(m.t, m.decoder.decodeMessage([]byte(message)))
	}
}

func (m *streamModel) insertRows(rowCount int) {
	top, current := encodeXID(m.savepoints[0].xid), encodeXID(m.savepoints[len(m.savepoints)-1].xid)
	m.sendMessages("S" + top + "\x00")
	for range rowCount {
		m.lastID++
		m.expectedIDs = append(m.expectedIDs, strconv.Itoa(m.lastID))
		value := change.NewText(strconv.Itoa(m.lastID) + strings.Repeat(" ", 100<<10))
		m.sendMessages("I" + current + testOID + "N" + string(change.AppendTuple(nil, value)))
	}
	m.sendMessages("E")
}

// rollBackSavepoint reports the aborts unless isSilent, like a server that had spilled the subtransactions.
func (m *streamModel) rollBackSavepoint(isSilent bool) {
	last := m.savepoints[len(m.savepoints)-1]
	m.savepoints, m.expectedIDs = m.savepoints[:len(m.savepoints)-1], m.expectedIDs[:last.rowCount]
	for xid := last.xid; xid != m.lastXID+1; xid++ {
		if m.abortedXIDs = append(m.abortedXIDs, xid); !isSilent {
			m.sendMessages("A" + encodeXID(m.savepoints[0].xid) + encodeXID(xid))
		}
	}
}

func appendIDs(ids []string, changes []change.Change) []string {
	for _, row := range changes {
		ids = append(ids, strings.TrimSpace(string(row.New.AppendValues(nil)[0].Data[:10])))
	}
	return ids
}

// The XIDs wrap around within the transaction.
func TestSpoolDeliversCommittedRowsAndConfirmsOnlyTheirPrefix(t *testing.T) {
	t.Parallel()
	const topXID = math.MaxUint32 - 2
	confirmedCount := 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		var deliveredIDs []string
		m := &streamModel{t: t, savepoints: []modelSavepoint{{xid: topXID}}, lastXID: topXID}
		m.decoder = newDecoder(Options{SpoolDirectory: t.TempDir()}, func(batch []*change.Transaction) error {
			for _, fragment := range batch {
				var builder segment.Builder
				builder.AddFragment(fragment)
				decoded, err := new(segment.Decoder).DecodeBlock(builder.BuildBlock())
				require.NoError(t, err)
				deliveredIDs = appendIDs(deliveredIDs, decoded[0].Changes)
			}
			return nil
		})
		spools := &m.decoder.spools
		spools.largeSize, m.decoder.recentXID = 3*maxFragmentSize, topXID
		spools.selectAborted = func(xids []uint32) ([]uint32, error) {
			xids = slices.DeleteFunc(xids, func(xid uint32) bool { return !slices.Contains(m.abortedXIDs, xid) })
			return slices.Sorted(slices.Values(xids)), nil
		}
		predictedIDs := map[preview.ID][]string{}
		if seed%3 != 0 {
			spools.emitEvent = func(event PreviewEvent) error {
				if event.Chunk != nil {
					changes, _, err := spools.spools[topXID].readChunk(spoolChunk{Chunk: *event.Chunk})
					predictedIDs[event.ID] = appendIDs(predictedIDs[event.ID], changes.changes)
					return err
				}
				if predicted := predictedIDs[event.ID]; event.HasCommitted {
					require.Equal(t, m.expectedIDs[:len(predicted)], predicted, "seed %d", seed)
					confirmedCount++
				}
				delete(predictedIDs, event.ID)
				return nil
			}
		}
		m.decoder.handleStart()
		m.sendMessages("S"+encodeXID(topXID)+"\x01", "R"+encodeXID(topXID)+testRelation, "E")
		for range 30 {
			switch choice := random.IntN(8); {
			case choice < 2:
				m.lastXID++
				m.savepoints = append(m.savepoints, modelSavepoint{xid: m.lastXID, rowCount: len(m.expectedIDs)})
			case choice == 2 && len(m.savepoints) > 1:
				m.savepoints = m.savepoints[:len(m.savepoints)-1]
			case choice == 3 && len(m.savepoints) > 1:
				m.rollBackSavepoint(random.IntN(4) == 0)
			default:
				m.insertRows(1 + random.IntN(15))
			}
		}
		m.sendMessages("c" + encodeXID(topXID) + testCommit)
		require.NoError(t, m.decoder.output.flushBatch())
		require.True(t, slices.Equal(m.expectedIDs, deliveredIDs), "seed %d: expected %v, delivered %v", seed, m.expectedIDs, deliveredIDs)
		require.Empty(t, predictedIDs, "seed %d", seed)
		require.Zero(t, spools.memorySize)
	}
	require.Positive(t, confirmedCount)
}
