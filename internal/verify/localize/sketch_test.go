package localize

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildDifference returns a sketch for expectedCount fingerprints in which actualCount remain, and those.
func buildDifference(random *rand.Rand, expectedCount, actualCount int) (sketch, map[uint64]bool) {
	built, difference := make(sketch, getSketchSize(expectedCount)), map[uint64]bool{}
	fingerprints := make([]uint64, 1000+actualCount)
	for index := range fingerprints {
		fingerprints[index] = random.Uint64()
		built.toggleFingerprint(fingerprints[index])
		difference[fingerprints[index]] = true
	}
	for _, shared := range fingerprints[actualCount:] {
		built.toggleFingerprint(shared)
		delete(difference, shared)
	}
	return built, difference
}

func TestSketchYieldsTheExactDifferenceOrNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := 0; count < 2000; count = count*3/2 + 1 {
		sufficient, expected := buildDifference(random, count, count)
		require.True(t, sufficient.isValid())
		require.Equal(t, expected, sufficient.extractFingerprints())
		overloaded, _ := buildDifference(random, count, 2*count+spareCellCount)
		require.Nil(t, overloaded.extractFingerprints())
	}
}
