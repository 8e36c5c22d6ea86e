package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogSizeLimitFollowsTheDiskUnlessItIsSet(t *testing.T) {
	const gibibyte = 1 << 30
	for _, testCase := range []struct{ maxSize, logSize, freeSize, expected int64 }{
		{0, 0, 2000, 1000}, {0, 600, 1400, 1000}, {0, 600, 200, 400}, {0, 10, 0, 64}, {2, 1, 2000, 2}, {500, 1, 0, 500},
	} {
		section := Log{MaxSize: ByteSize(testCase.maxSize * gibibyte)}
		require.Equal(t, testCase.expected*gibibyte, section.GetSizeLimit(testCase.logSize*gibibyte, testCase.freeSize*gibibyte),
			"%+v", testCase)
	}
}
