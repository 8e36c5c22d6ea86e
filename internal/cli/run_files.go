package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/pki"
)

// prepareFiles writes the configuration and the certificates, or checks that the existing file agrees with the flags.
// For a new configuration it returns the paths that it and the nodes create.
func (o *layoutOptions) prepareFiles(command *cobra.Command, global *globalOptions) (createdPaths []string, err error) {
	isNew := !hasPath(global.configPath)
	if isNew {
		if err := o.writeConfig(command.Context(), global.configPath); err != nil {
			return nil, err
		}
	}
	configuration, err := global.loadConfig()
	if err != nil {
		return nil, err
	}
	if isNew {
		createdPaths = append(listMissingDirectories(configuration), configuration.Path)
	} else if flag, err := o.findConflictingFlag(command, configuration); err != nil {
		return nil, err
	} else if flag != "" {
		return nil, exitErrorf(exitUsage,
			"%s differs from the existing %s; edit that file and omit the flag, or run in another directory", flag,
			configuration.Path)
	}
	return createdPaths, pki.Generate(configuration.SecretsDirectory, configuration.Nodes)
}

func listMissingDirectories(configuration *config.Config) []string {
	paths := []string{configuration.SecretsDirectory}
	for _, node := range configuration.Nodes {
		paths = append(paths, node.DataDirectory)
	}
	return slices.DeleteFunc(paths, hasPath)
}

func hasPath(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, os.ErrNotExist)
}

func removePaths(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

func (o *layoutOptions) findConflictingFlag(command *cobra.Command, existing *config.Config) (string, error) {
	if len(o.Sources)+len(o.Targets) > 0 {
		expected, err := o.newConfig(command.Context())
		if err != nil ||
			!slices.EqualFunc(expected.Shards, existing.Shards, func(a, b config.Shard) bool {
				return maps.Equal(a.Copies, b.Copies)
			}) {
			return "--source, --target or --sites", err
		}
	}
	if command.Flags().Changed("durability") &&
		slices.ContainsFunc(existing.Sites, func(site config.Site) bool { return site.Durability != o.Durability }) {
		return "--durability", nil
	}
	if len(o.Sites) > 0 && !slices.Equal(o.Sites, existing.GetSiteNames()) {
		return "--sites", nil
	}
	if o.firstPort != 0 && !strings.HasSuffix(existing.Nodes[0].Address, fmt.Sprint(":", o.firstPort)) {
		return "--first-port", nil
	}
	overridden := *existing
	if err := o.applyOverrides(&overridden); err != nil || !reflect.DeepEqual(overridden, *existing) {
		return "--set", err
	}
	return "", nil
}
