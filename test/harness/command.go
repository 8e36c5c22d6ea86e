package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgserver"
)

// Exit statuses of the command line.
const (
	ExitSuccess  = 0
	ExitMismatch = 1
	ExitUsage    = 2
	ExitRefused  = 3
	ExitFailure  = 4
)

// Result is the outcome of a command.
type Result struct {
	Arguments []string
	// ExitStatus is -1 if the program did not start or was ended by a signal.
	ExitStatus     int
	Stdout, Stderr string
}

// RunProgram runs a program to its end. It sends SIGTERM when ctx ends.
func RunProgram(ctx context.Context, programPath string, arguments ...string) Result {
	command := exec.CommandContext(ctx, programPath, arguments...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 10 * time.Second
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil && command.ProcessState.ExitCode() < 0 {
		stderr.WriteString(err.Error())
	}
	return Result{
		Arguments: arguments, ExitStatus: command.ProcessState.ExitCode(), Stdout: stdout.String(),
		Stderr: stderr.String(),
	}
}

// String describes the command and its output.
func (r Result) String() string {
	return fmt.Sprintf("%q exited with status %d\nstdout: %s\nstderr: %s",
		r.Arguments, r.ExitStatus, r.Stdout, r.Stderr)
}

// RequireExit fails the test unless the command exited with expectedStatus.
func (r Result) RequireExit(t testing.TB, expectedStatus int) Result {
	t.Helper()
	require.Equal(t, expectedStatus, r.ExitStatus, r.String())
	return r
}

// DecodeJSON stores the command's standard output in value.
func (r Result) DecodeJSON(t testing.TB, value any) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(r.Stdout), value), r.String())
}

// FindPostgresProgram returns the path of one of PostgreSQL's programs, such as psql.
func FindPostgresProgram(t testing.TB, name string) string {
	t.Helper()
	binDirectory, err := pgserver.FindBinDirectory(t.Context())
	require.NoError(t, err)
	return filepath.Join(binDirectory, name)
}
