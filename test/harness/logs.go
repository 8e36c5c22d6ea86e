package harness

import (
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"lagproof.dev/lagproof/internal/dev/devcluster"
)

const summaryLinesPerLog = 3

var (
	crashPattern   = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)|goroutine \d+ \[running\]`)
	warningPattern = regexp.MustCompile(`.*level"?[=:]"?(WARN|ERROR).*`)
)

// FindCrashes describes the first panic, fatal error or data race in each node log of the cluster in directory.
func FindCrashes(directory string) []string {
	var crashes []string
	for name, content := range ReadNodeLogs(directory) {
		if location := crashPattern.FindIndex(content); location != nil {
			crashes = append(crashes, fmt.Sprintf("%s crashed: %.3000s", name, content[location[0]:]))
		}
	}
	return crashes
}

// SummarizeLogs returns the last warnings and errors of each node of the cluster in directory.
func SummarizeLogs(directory string) string {
	var summary strings.Builder
	for name, content := range ReadNodeLogs(directory) {
		lines := warningPattern.FindAll(content, -1)
		for _, line := range lines[max(0, len(lines)-summaryLinesPerLog):] {
			fmt.Fprintf(&summary, "%s: %.500s\n", name, line)
		}
	}
	return summary.String()
}

// ReadNodeLogs yields the name and the log of each lagproof process of the cluster in directory.
func ReadNodeLogs(directory string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		paths, _ := filepath.Glob(devcluster.GetLogPath(directory, "*"))
		for _, path := range paths {
			name := strings.TrimSuffix(filepath.Base(path), ".log")
			if strings.Contains(name, ".postgres") {
				continue
			}
			if content, err := os.ReadFile(path); err == nil && !yield(name, content) {
				return
			}
		}
	}
}
