package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/platform/version"
)

func init() { registerCommand(newVersionCommand) }

func getVersion() string { return version.GetBinary() }

func newVersionCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": getVersion(), "go_version": runtime.Version(), "platform": platform}
			return options.printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "lagproof %s (%s, %s)\n", getVersion(), runtime.Version(), platform)
			})
		},
	}
}
