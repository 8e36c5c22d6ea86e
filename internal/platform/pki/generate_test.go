package pki

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
)

func generateAndRemove(t *testing.T, fileName string) (directory string) {
	directory = t.TempDir()
	require.NoError(t, Generate(directory, nil))
	require.NoError(t, os.Remove(filepath.Join(directory, fileName)))
	return directory
}

func TestGenerateNeedsTheAuthorityKeyOnlyForANewCertificate(t *testing.T) {
	directory := generateAndRemove(t, "_ca.key")
	require.NoError(t, Generate(directory, nil))
	require.ErrorContains(t, Generate(directory, []config.Node{{Name: "new"}}), "_ca.key")
}

func TestGenerateDoesNotRecreateALostSharedSecret(t *testing.T) {
	for _, fileName := range []string{"_migration.key", "_ca.crt"} {
		directory := generateAndRemove(t, fileName)
		require.ErrorContains(t, Generate(directory, nil), fileName+" is missing")
		require.NoFileExists(t, filepath.Join(directory, fileName))
	}
}
