// Package harness runs end-to-end tests against a local cluster, through the lagproof binary and SQL only.
package harness

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"
)

const (
	// BinaryVariable is the environment variable that names a prebuilt lagproof binary, such as a -race build.
	BinaryVariable = "LAGPROOF_BINARY"
	// Timeout bounds each wait for a condition.
	Timeout = 2 * time.Minute

	pollInterval    = 100 * time.Millisecond
	coresPerCluster = 2
)

var (
	binaryPath string
	// clusterSlots bounds the number of clusters that run at once.
	clusterSlots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/coresPerCluster))
)

// RunTests builds the binary with edits applied, runs the tests and returns their exit status. Call it from TestMain.
func RunTests(m *testing.M, edits ...SourceEdit) int {
	if binaryPath = os.Getenv(BinaryVariable); binaryPath != "" && len(edits) == 0 {
		return m.Run()
	}
	directory, err := os.MkdirTemp("", "lagproof-binary-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer func() { _ = os.RemoveAll(directory) }()
	if binaryPath, err = BuildBinary(context.Background(), directory, edits...); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return m.Run()
}

// GetBinaryPath returns the lagproof binary under test.
func GetBinaryPath() string { return binaryPath }

// WaitUntil calls isMet, on the test's goroutine, until it returns true. It fails the test after Timeout.
func WaitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !isMet(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s while waiting until %s", Timeout, description)
		}
	}
}

// AddEpochOption returns dsn with the startup option that stamps writes with epoch.
func AddEpochOption(dsn string, epoch int64) string {
	return fmt.Sprintf("%s&options=-c%%20lagproof.epoch%%3D%d", dsn, epoch)
}
