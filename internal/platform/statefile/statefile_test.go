package statefile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadReturnsOnlyIntactFileOfExpectedVersion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nested", "directory", "state.json")
	var loaded map[string]string
	isFound, err := Load(path, 1, &loaded)
	require.NoError(t, err)
	require.False(t, isFound)

	saved := map[string]string{"position": "<900>"}
	require.NoError(t, Save(path, 1, saved))
	isFound, err = Load(path, 1, &loaded)
	require.NoError(t, err)
	require.True(t, isFound)
	require.Equal(t, saved, loaded)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	_, err = Load(path, 2, &loaded)
	require.ErrorContains(t, err, "has format version 1; this release reads version 2")

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	damagedFiles := [][]byte{content[:len(content)/2], nil}
	for index := range content {
		damaged := bytes.Clone(content)
		damaged[index] ^= 2
		damagedFiles = append(damagedFiles, damaged)
	}
	for _, damaged := range damagedFiles {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err = Load(path, 1, &loaded)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}
