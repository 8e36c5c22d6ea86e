package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/test/harness"
)

// loweredThresholds make the small tables and transactions of a schedule take the paths of large ones. A history of
// that many full-sized ones would not fit in memory.
var loweredThresholds = []harness.SourceEdit{
	{File: "internal/changelog/capture/assembler.go", Old: "maxFragmentSize = 1 << 20", New: "maxFragmentSize = 32 << 10"},
	{File: "internal/changelog/capture/spool_set.go", Old: "largeTransactionSize = 16 << 20", New: "largeTransactionSize = 64 << 10"},
	{File: "internal/schema/ddl/pending_indexes.go", Old: "minPendingBytes = 32 << 20", New: "minPendingBytes = 1"},
	{File: "internal/verify/digestindex/blind_write.go", Old: "defaultMinBlindKeyCount = 500_000", New: "defaultMinBlindKeyCount = 100"},
	{File: "internal/verify/digestindex/leaves.go", Old: "defaultSplitRowCount = 4096", New: "defaultSplitRowCount = 3"},
	{File: "internal/verify/localize/ranges.go", Old: "MaxListedKeys = 20_000", New: "MaxListedKeys = 1000"},
	{File: "internal/verify/localize/ranges.go", Old: "maxRemainingKeys = 500", New: "maxRemainingKeys = 50"},
	{File: "internal/repair/ranges.go", Old: "maxSliceKeys = 1 << 17", New: "maxSliceKeys = 1 << 11"},
	{File: "internal/replica/backfill/lane.go", Old: "minToastLaneSize = 16 << 20", New: "minToastLaneSize = 64 << 10"},
	{File: "internal/replica/backfill/state.go", Old: "minResumedBytes = 16 << 20", New: "minResumedBytes = 8 << 10"},
	{File: "internal/verify/scrub/copy_share.go", Old: "SizeBytes > foregroundChunkSize", New: "SizeBytes > 64<<10"},
}

func newBuildLoweredCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "build-lowered DIRECTORY",
		Short: "Build a lagproof binary that treats small tables and transactions as large ones; run it in the repository's root",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path, err := harness.BuildBinary(command.Context(), arguments[0], loweredThresholds...)
			if err == nil {
				fmt.Println(path)
			}
			return err
		},
	}
}
