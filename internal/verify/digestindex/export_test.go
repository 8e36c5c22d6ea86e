package digestindex

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

// SyntheticIndex gives external tests an index with one table.
type SyntheticIndex struct {
	*Index
	fixture  *fixture
	rowCount int
	random   *rand.Rand
}

// NewSyntheticIndex indexes rowCount rows with serial keys, and splits the leaves with more than splitRowCount.
func NewSyntheticIndex(t testing.TB, rowCount int, splitRowCount int64) SyntheticIndex {
	f := newFixture(t, newTestTable("item", false))
	f.index.store.splitRowCount = splitRowCount
	f.buildTable(rowCount, keyFormats[0].appendKey)
	return SyntheticIndex{Index: f.index, fixture: f, rowCount: rowCount, random: rand.New(rand.NewPCG(1, 0))}
}

// UpdateRows updates changeCount uniformly chosen rows, and returns the position of a checkpoint after them.
func (s SyntheticIndex) UpdateRows(changeCount int) change.Position {
	for ; changeCount > 0; changeCount -= benchmarkRowsPerPage {
		s.fixture.applyChanges(s.fixture.newUpdates(s.random, min(changeCount, benchmarkRowsPerPage), s.rowCount, keyFormats[0].appendKey)...)
	}
	position := s.fixture.sealCheckpoint().Position
	require.NoError(s.fixture, s.Flush())
	return position
}
