package harness

import (
	"cmp"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Release is a released version, from which a running migration must be upgradable.
type Release struct {
	Commit        string
	SchemaVersion int
}

// Releases lists them, oldest first.
var Releases = []Release{{"084bbd8", 1}, {"fe3df62", 2}, {"63c854af", 3}}

var releaseMutex sync.Mutex

// BuildReleasedBinary returns the path of the binary of release, which it builds from the git history once and
// keeps in the tools directory. It skips the test if the history lacks that commit.
func BuildReleasedBinary(t testing.TB, release Release) string {
	t.Helper()
	releaseMutex.Lock()
	defer releaseMutex.Unlock()
	toolsDirectory := cmp.Or(os.Getenv("LAGPROOF_TOOLS_DIRECTORY"), filepath.Join(os.TempDir(), "lagproof-tools"))
	cachedPath := filepath.Join(toolsDirectory, "releases", release.Commit, "lagproof")
	if _, err := os.Stat(cachedPath); err == nil {
		return cachedPath
	}
	ctx, sourceDirectory := t.Context(), t.TempDir()
	moduleDirectory, err := findModuleDirectory(ctx)
	require.NoError(t, err)
	archivePath := filepath.Join(t.TempDir(), "source.tar")
	result := RunProgram(ctx, "git", "-C", moduleDirectory, "archive", "--output", archivePath, release.Commit)
	if result.ExitStatus != 0 {
		t.Skipf("this test needs commit %s; run it in a git clone, after git fetch --unshallow: %s",
			release.Commit, result.Stderr)
	}
	RunProgram(ctx, "tar", "--extract", "--file", archivePath, "--directory", sourceDirectory).RequireExit(t, 0)

	// Another test process may be building it too, so the file appears by a rename.
	require.NoError(t, os.MkdirAll(filepath.Dir(cachedPath), 0o755))
	buildDirectory, err := os.MkdirTemp(filepath.Dir(cachedPath), "build-")
	require.NoError(t, err)
	defer func() { _ = os.RemoveAll(buildDirectory) }()
	builtPath := filepath.Join(buildDirectory, "lagproof")
	RunProgram(ctx, "go", "build", "-C", sourceDirectory, "-buildvcs=false",
		"-o", builtPath, "./cmd/lagproof").RequireExit(
		t, 0,
	)
	require.NoError(t, os.Rename(builtPath, cachedPath))
	return cachedPath
}
