package segment

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
)

var testRelations = []*change.Relation{
	{
		OID: math.MaxUint32, Name: change.TableName{Schema: "public", Table: "item"},
		Columns: []change.Column{{Name: "id", TypeOID: 20, TypeModifier: -1, IsKey: true}},
	},
	{
		Name: change.TableName{Schema: "a.b", Table: "é"}, HasFullIdentity: true,
		Columns: []change.Column{{Name: "", TypeOID: math.MaxUint32}},
	},
}

func generateChange(random *rand.Rand) change.Change {
	relation := testRelations[random.IntN(len(testRelations))]
	tuple := change.AppendTuple(nil, change.NewText(fmt.Sprint(random.Uint64())))
	return []change.Change{
		{Operation: change.OperationInsert, Relation: relation, New: tuple},
		{Operation: change.OperationUpdate, Relation: relation, New: tuple},
		{
			Operation: change.OperationUpdate, Relation: relation, Old: tuple,
			New: change.AppendTuple(nil, change.Value{Kind: change.ValueUnchanged}),
		},
		{Operation: change.OperationDelete, Relation: relation, Old: tuple},
		{Operation: change.OperationTruncate, Relation: relation},
		{
			Operation: change.OperationMarker,
			Marker:    &change.Marker{Kind: change.MarkerFinal, Token: "token", Payload: []byte("{}")},
		},
	}[random.IntN(6)]
}

// generateBlocks returns consecutive blocks of generation 1 that end at a transaction boundary, and
// their content with one change in each fragment.
func generateBlocks(seed uint64, blockCount int) (blocks []Block, expected []change.Transaction) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range blockCount {
		var builder Builder
		isPartial := index < blockCount-1 && random.IntN(3) == 0
		for fragmentCount := 0; fragmentCount == 0 || (!isPartial && random.IntN(2) == 0); fragmentCount++ {
			fragment := &change.Transaction{
				Generation: 1, Epoch: 2, StartPosition: change.Position(len(expected)), XID: change.NewXID(random.Uint64N(1 << 40)),
				HasMore:   isPartial,
				CommitLSN: change.LSN(random.Uint64()), EndLSN: change.LSN(random.Uint64()),
				CommitTime: time.UnixMicro(random.Int64N(1 << 52)),
			}
			for range 1 + random.IntN(4) {
				fragment.Changes = append(fragment.Changes, generateChange(random))
			}
			builder.AddFragment(fragment)
			expected = appendSingleChanges(expected, fragment)
		}
		blocks = append(blocks, builder.BuildBlock())
	}
	return blocks, expected
}

func appendSingleChanges(result []change.Transaction, fragments ...*change.Transaction) []change.Transaction {
	for _, fragment := range fragments {
		for index, row := range fragment.Changes {
			single := *fragment
			single.StartPosition += change.Position(index)
			single.Changes, single.HasMore = []change.Change{row}, fragment.HasMore || index < len(fragment.Changes)-1
			result = append(result, single)
		}
	}
	return result
}

func openLog(t testing.TB, directory string, segmentBytes int64) *Log {
	log, err := Open(directory, segmentBytes)
	require.NoError(t, err)
	return log
}

func appendBlocks(t testing.TB, log *Log, blocks []Block) *Appender {
	appender, err := log.NewAppender(Point{Generation: 1, Position: blocks[0].After})
	require.NoError(t, err)
	for _, block := range blocks {
		require.NoError(t, appender.AppendBlock(block))
	}
	return appender
}

// readChanges reads until the first error, which it returns unless it is ErrNotStored.
func readChanges(log *Log, after change.Position) ([]change.Transaction, error) {
	reader := log.NewReader(1, after)
	defer reader.Close()
	result := []change.Transaction{}
	var decoder Decoder
	for {
		block, err := reader.ReadBlock()
		if errors.Is(err, ErrNotStored) {
			return result, nil
		} else if err != nil {
			return result, err
		}
		fragments, err := decoder.DecodeBlock(block)
		if err != nil {
			return result, err
		}
		result = appendSingleChanges(result, fragments...)
	}
}

func TestReaderResumesAtEveryPositionBeforeAndAfterReopening(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	blocks, expected := generateBlocks(1, 25)
	log := openLog(t, directory, 1500)
	require.NoError(t, appendBlocks(t, log, blocks).Close())
	for _, log := range []*Log{log, openLog(t, directory, 1500)} {
		require.Equal(t, blocks[len(blocks)-1].End, log.GetTail())
		require.Equal(t, []Range{{Generation: 1, Through: change.Position(len(expected))}}, log.GetRanges())
		for after := range len(expected) + 1 {
			actual, err := readChanges(log, change.Position(after))
			require.NoError(t, err)
			require.Equal(t, expected[after:], actual)
		}
	}
}

func TestReaderSeeksWithinLargeSegment(t *testing.T) {
	t.Parallel()
	blocks, expected := generateBlocks(2, 1500)
	log := openLog(t, t.TempDir(), math.MaxInt64)
	appendBlocks(t, log, blocks)
	require.Greater(t, len(log.segments[0].index), 3)
	for after := 0; after < len(expected); after += 701 {
		actual, err := readChanges(log, change.Position(after))
		require.NoError(t, err)
		require.Equal(t, expected[after:], actual)
	}
}

func encodeSegment(t testing.TB, blocks []Block) []byte {
	appender := appendBlocks(t, openLog(t, t.TempDir(), math.MaxInt64), blocks)
	content, err := os.ReadFile(appender.segment.path)
	require.NoError(t, errors.Join(err, appender.Close()))
	return content
}

// requireRecoveredPrefix checks that an active segment with content recovers to whole transactions
// from the start of expected, and returns their number of changes.
func requireRecoveredPrefix(t *testing.T, content []byte, expected []change.Transaction) int {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf(activeNameFormat, 1, 0)), content, 0o600))
	log := openLog(t, directory, math.MaxInt64)
	actual, err := readChanges(log, 0)
	require.NoError(t, err)
	require.Equal(t, expected[:len(actual)], actual)
	require.EqualValues(t, len(actual), log.GetTail().Position)
	require.True(t, len(actual) == 0 || !actual[len(actual)-1].HasMore)
	return len(actual)
}

func TestRecoveryKeepsOnlyWholeValidTransactions(t *testing.T) {
	t.Parallel()
	blocks, expected := generateBlocks(3, 8)
	content := encodeSegment(t, blocks)
	require.Equal(t, len(expected), requireRecoveredPrefix(t, append(content, make([]byte, 4096)...), expected))
	for offset := 0; offset < len(content); offset += 23 {
		tornCount := requireRecoveredPrefix(t, content[:offset], expected)
		require.Less(t, tornCount, len(expected))
		content[offset] ^= 0x10
		require.Equal(t, tornCount, requireRecoveredPrefix(t, content, expected))
		content[offset] ^= 0x10
	}
}

func FuzzRecovery(f *testing.F) {
	blocks, expected := generateBlocks(4, 4)
	f.Add(encodeSegment(f, blocks))
	f.Fuzz(func(t *testing.T, content []byte) { requireRecoveredPrefix(t, content, expected) })
}

func TestDamagedSealedSegmentBecomesGapThatCanBeRefilled(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path, otherPath string) error{
		"truncated": func(path, _ string) error { return os.Truncate(path, 200) },
		"empty":     func(path, _ string) error { return os.Truncate(path, 0) },
		"removed":   func(path, _ string) error { return os.Remove(path) },
		"replaced": func(path, otherPath string) error {
			content, err := os.ReadFile(otherPath)
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			blocks, expected := generateBlocks(5, 30)
			log := openLog(t, t.TempDir(), 1500)
			require.NoError(t, appendBlocks(t, log, blocks).Close())
			require.NoError(t, damage(log.segments[1].path, log.segments[0].path))

			actual, err := readChanges(log, 0)
			require.ErrorIs(t, err, ErrCorrupt)
			require.Equal(t, expected[:len(actual)], actual)
			require.Len(t, log.GetRanges(), 2)

			require.NoError(t, appendBlocks(t, log, blocks).Close())
			actual, err = readChanges(log, 0)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}

func TestAppenderHidesAndDiscardsIncompleteTransaction(t *testing.T) {
	t.Parallel()
	blocks, _ := generateBlocks(6, 1)
	blocks[0].Partial = true
	log := openLog(t, t.TempDir(), 1)
	appender := appendBlocks(t, log, blocks)
	require.Zero(t, log.GetTail().Position)
	require.ErrorContains(t, appender.AppendBlock(blocks[0]), "does not follow position")
	require.NoError(t, appender.Close())
	info, err := os.Stat(log.segments[0].path)
	require.NoError(t, err)
	require.EqualValues(t, segmentHeaderSize, info.Size())
}

func TestDeleteSegmentsHonoursReleasedPositionAndCap(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	blocks, _ := generateBlocks(7, 40)
	log := openLog(t, directory, 1000)
	require.NoError(t, appendBlocks(t, log, blocks).Close())
	firstEnd, secondEnd := log.segments[0].end.Position, log.segments[1].end.Position

	deletedThrough, err := log.DeleteSegments(secondEnd-1, math.MaxInt64)
	require.NoError(t, err)
	require.Equal(t, firstEnd, deletedThrough)
	deletedThrough, err = log.DeleteSegments(0, log.GetSize()-1)
	require.NoError(t, err)
	require.Equal(t, secondEnd, deletedThrough)
	require.Equal(t, secondEnd, openLog(t, directory, 1000).GetRanges()[0].After)

	_, err = log.DeleteSegments(math.MaxUint64, 0)
	require.NoError(t, err)
	require.Equal(t, blocks[len(blocks)-1].End, openLog(t, directory, 1000).GetTail())
}

func TestDeletedSegmentsAreNeverGaps(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	blocks, _ := generateBlocks(7, 40)
	log := openLog(t, directory, 1000)
	require.NoError(t, appendBlocks(t, log, blocks).Close())
	offered, lost := log.GetRanges(), log.segments[len(log.segments)-2]
	require.NoError(t, os.Remove(lost.path))
	log = openLog(t, directory, 1000)
	expectedGaps := []Range{lost.getRange()}

	var deleter errgroup.Group
	deleter.Go(func() (err error) {
		for released := change.Position(0); released <= lost.after && err == nil; released++ {
			_, err = log.DeleteSegments(released, math.MaxInt64)
		}
		return err
	})
	for log.GetRanges()[0].After < lost.after {
		require.Equal(t, expectedGaps, log.FindGaps(offered))
	}
	require.NoError(t, deleter.Wait())
	require.Equal(t, expectedGaps, openLog(t, directory, 1000).FindGaps(offered), "after a restart")
	tombstones, _ := filepath.Glob(filepath.Join(directory, "*"+deletedExtension))
	require.Len(t, tombstones, 1)
}
