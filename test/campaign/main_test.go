// Package campaign corrupts the copies of a local cluster under load. Its test checks that exactly the
// corrupted keys are reported and repaired; its benchmarks time their detection and repair.
package campaign

import (
	"os"
	"testing"

	// The import makes a change of the product invalidate the cached results of these tests.
	_ "lagproof.dev/lagproof/internal/cli"
	"lagproof.dev/lagproof/test/harness"
)

const wrongValuePrefix = "applied wrongly at "

// wrongApplier is a planted bug: each replica alters the replicated values that consist of wrongValuePrefix and its
// site.
var wrongApplier = harness.SourceEdit{
	File: "internal/replica/stream.go",
	Old:  "if err := pipeline.Append(fragment);",
	New: `
		for _, applied := range fragment.Changes {
			for _, value := range applied.New.AppendValues(nil) {
				if string(value.Data) == "` + wrongValuePrefix + `"+s.env.Node.Site {
					value.Data[0] ^= 1
				}
			}
		}
		if err := pipeline.Append(fragment);`,
}

func TestMain(m *testing.M) { os.Exit(harness.RunTests(m, wrongApplier)) }
