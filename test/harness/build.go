package harness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// SourceEdit is a deliberate bug. It exists only in a build overlay, never in the source tree.
type SourceEdit struct {
	// File is relative to the module's root. It must contain Old exactly once.
	File     string
	Old, New string
}

// BuildBinary builds lagproof, with edits applied, into directory, and returns the binary's path.
func BuildBinary(ctx context.Context, directory string, edits ...SourceEdit) (string, error) {
	overlayPath, err := WriteOverlay(ctx, directory, edits...)
	if err != nil {
		return "", err
	}
	outputPath := filepath.Join(directory, "lagproof")
	result := RunProgram(ctx, "go", "build", "-overlay", overlayPath, "-o", outputPath,
		"lagproof.dev/lagproof/cmd/lagproof")
	if result.ExitStatus != 0 {
		return "", errors.New(result.String())
	}
	return outputPath, nil
}

// WriteOverlay writes the edited files into directory, and returns the path to pass to `go build -overlay`.
func WriteOverlay(ctx context.Context, directory string, edits ...SourceEdit) (string, error) {
	moduleDirectory, err := findModuleDirectory(ctx)
	if err != nil {
		return "", err
	}
	editedPaths := map[string]string{}
	for index, edit := range edits {
		sourcePath := filepath.Join(moduleDirectory, edit.File)
		source, err := os.ReadFile(cmp.Or(editedPaths[sourcePath], sourcePath))
		if err != nil {
			return "", err
		}
		if count := bytes.Count(source, []byte(edit.Old)); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times instead of once; update the SourceEdit",
				edit.File, edit.Old, count)
		}
		editedPaths[sourcePath] = filepath.Join(directory, fmt.Sprint("edit", index))
		if err := os.WriteFile(
			editedPaths[sourcePath], bytes.Replace(source, []byte(edit.Old), []byte(edit.New), 1), 0o600,
		); err != nil {
			return "", err
		}
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": editedPaths})
	return overlayPath, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600))
}

func findModuleDirectory(ctx context.Context) (string, error) {
	module := RunProgram(ctx, "go", "list", "-m", "-f", "{{.Dir}}")
	if module.ExitStatus != 0 {
		return "", errors.New(module.String())
	}
	return strings.TrimSpace(module.Stdout), nil
}
