package status

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTargetNeedsSpaceForTheLog(t *testing.T) {
	f := newFixture(t, 1)
	f.nodes["cloud-a-0"].FreeBytes = new(uint64(200 << 20))
	require.True(t, f.summarize().CutoverReady)

	log := f.nodes["onprem-0"].LogStore
	log.MaxSizeBytes, log.RetentionSecondsLeft = 10_000<<20, 1000
	require.Regexp(t, "disk of node cloud-a-0 has 200 MiB of free space .* needs 600 MiB", f.summarize().Blockers[0])

	log.RetentionSecondsLeft, f.nodes["cloud-a-0"].FreeBytes = 0, new(uint64(0))
	require.Regexp(t, "has 0 B of free space .* needs 128 MiB", f.summarize().Blockers[0])
}

func TestFullDiskOfThePrimarySiteOnlyWarns(t *testing.T) {
	f := newFixture(t, 1)
	f.nodes["onprem-0"].FreeBytes = new(uint64(0))
	cluster := f.summarize()
	require.True(t, cluster.CutoverReady)
	require.Contains(t, cluster.Warnings[0], "disk of node onprem-0")
}
