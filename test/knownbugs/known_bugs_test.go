// Package knownbugs_test holds the tests that are expected to fail: one script in testdata for each entry of
// docs/known-issues.md. A script takes the path of the binary, and its exit status tells the fault from a failed set-up. With
// CONTROL=1 it leaves out the trigger. When a bug is fixed, a test beside the fix replaces its script.
package knownbugs_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// The exit statuses of a script. Any other is a failed set-up.
const (
	statusFaultGone   = 0
	statusFaultExists = 1
)

const (
	scriptTimeout = 6 * time.Minute
	// maxAttemptCount allows for a trigger that a busy machine delivers too late.
	maxAttemptCount = 3
)

// intermittentBugs depend on a race inside the product, so a run without the fault proves nothing.
var intermittentBugs = []string{
	// The target usually applies the DDL in time. A test in internal/gateway shows the fault without that race.
	"clients/statement_prepared_before_target_collation_fails",
	"repair/table_rewrite_loses_replica_slot",
}

// listBugs returns the names AREA/NAME of the scripts.
func listBugs(t *testing.T) (names []string) {
	paths, err := filepath.Glob("testdata/*/*.sh")
	require.NoError(t, err)
	for _, path := range paths {
		if name := strings.TrimSuffix(strings.TrimPrefix(path, "testdata/"), ".sh"); !strings.HasPrefix(name, "lib/") {
			names = append(names, name)
		}
	}
	return names
}

func getScriptPath(name string) string { return "testdata/" + name + ".sh" }

// listVariables returns the assignments that give a script its PostgreSQL versions, and skips the test if the machine
// lacks something that the script needs.
func listVariables(t *testing.T, name string) (assignments []string) {
	script, err := os.ReadFile(getScriptPath(name))
	require.NoError(t, err)
	if bytes.Contains(script, []byte("Requires root")) && os.Geteuid() != 0 {
		t.Skip("this script needs root")
	}
	for _, majorVersion := range []int{13, 14, 15, 16, 17, 18} {
		if variable := fmt.Sprintf("POSTGRES%d_BIN", majorVersion); bytes.Contains(script, []byte(variable)) {
			assignments = append(assignments, "LAGPROOF_"+variable+"="+pgtest.GetBinDirectory(t, majorVersion))
		}
	}
	return assignments
}

// listEntries returns the names of the scripts in a page's rows whose tier matches tierPattern.
func listEntries(t *testing.T, path, tierPattern string) (names []string) {
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	rowPattern := regexp.MustCompile(`(?m)^\| ` + tierPattern + ` \|.*test/knownbugs/testdata/(\w+/\w+)\.sh\)`)
	for _, row := range rowPattern.FindAllSubmatch(page, -1) {
		names = append(names, string(row[1]))
	}
	return names
}

func TestManualListsEveryKnownBug(t *testing.T) {
	const listPath, readmePath = "../../docs/known-issues.md", "../../README.md"
	require.ElementsMatch(t, listBugs(t), listEntries(t, listPath, "[123]"))
	require.Subset(t, listBugs(t), intermittentBugs)
	require.ElementsMatch(t, listEntries(t, listPath, "1"), listEntries(t, readmePath, "1"))
	readme, err := os.ReadFile(readmePath)
	require.NoError(t, err)
	require.Contains(t, string(readme), fmt.Sprintf("%d of tier 2 and %d of tier 3",
		len(listEntries(t, listPath, "2")), len(listEntries(t, listPath, "3"))))
}

func TestKnownBugStillFails(t *testing.T) {
	binaryPath, err := harness.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	previousBinaryPath := harness.BuildReleasedBinary(t, harness.Releases[1])
	firstBinaryPath := harness.BuildReleasedBinary(t, harness.Releases[0])
	for _, name := range listBugs(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			arguments := append(listVariables(t, name),
				"PREVIOUS_BINARY="+previousBinaryPath, "RELEASED_BINARY="+firstBinaryPath, getScriptPath(name), binaryPath)
			var result harness.Result
			for range maxAttemptCount {
				ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
				result = harness.RunProgram(ctx, "env", arguments...)
				cancel()
				t.Log(result)
				if result.ExitStatus == statusFaultExists ||
					result.ExitStatus == statusFaultGone && slices.Contains(intermittentBugs, name) {
					return
				}
			}
			require.NotEqual(t, statusFaultGone, result.ExitStatus,
				"the bug is gone: replace its script with a test of the fix, and remove it from docs/known-issues.md")
			t.Fatal("the set-up failed, so the script shows neither the fault nor its absence")
		})
	}
}
