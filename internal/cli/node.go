package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/node"
	"lagproof.dev/lagproof/internal/platform/process"
)

// The live heap is small and short-lived allocations dominate, so collecting less often saves CPU;
// the soft limit keeps the process near 1 GiB at most. GOGC and GOMEMLIMIT override both.
const (
	garbageCollectionPercent = 300
	softMemoryLimit          = 640 << 20
)

func init() { registerCommand(newNodeCommand) }

func newNodeCommand(options *globalOptions) *cobra.Command {
	var name string
	var runsAll bool
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "node (--name NODE | --all)",
		Short: "Run one node, or every node of this host",
		Long: "Run one node until SIGINT or SIGTERM, with JSON logs on stderr. With --all, run every node whose\n" +
			"address belongs to this host as a child process that logs to node.log in its data directory.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := options.loadConfig()
			if err != nil {
				return err
			}
			if runsAll {
				return superviseLocalNodes(command, configuration)
			}
			return runNode(command, configuration, name, logLevel)
		},
	}
	command.Flags().StringVar(&name, "name", "", "the `node` to run")
	command.Flags().BoolVar(&runsAll, "all", false, "run every node of this host")
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	command.MarkFlagsOneRequired("name", "all")
	command.MarkFlagsMutuallyExclusive("name", "all")
	command.MarkFlagsMutuallyExclusive("log-level", "all")
	return command
}

func runNode(command *cobra.Command, configuration *config.Config, name string, logLevel slog.Level) error {
	configuredNode, isFound := configuration.FindNode(name)
	if !isFound {
		return exitErrorf(exitUsage, "node %q is not listed in %s", name, configuration.Path)
	}
	ignoreBrokenPipes()
	// Libraries create files with their own modes.
	syscall.Umask(0o077)
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
		process.SetSoftMemoryLimit(softMemoryLimit)
	}
	slog.SetDefault(slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: logLevel})))
	return node.Run(command.Context(), configuration, configuredNode, slog.Default())
}

func superviseLocalNodes(command *cobra.Command, configuration *config.Config) error {
	nodes := node.SelectLocalNodes(command.Context(), configuration)
	if len(nodes) == 0 {
		return exitErrorf(exitUsage, "no node in %s has an address of this host", configuration.Path)
	}
	ignoreBrokenPipes()
	printProgressf(command, "Starting %s. Each logs to its data directory, as in %s",
		english.Plural(len(nodes), "node", ""), node.GetLogPath(nodes[0]))
	return node.Supervise(command.Context(), configuration.Path, nodes)
}

// ignoreBrokenPipes keeps the gateways up when the reader of stdout or stderr exits. Unlike with signal.Ignore,
// child processes do not inherit this.
func ignoreBrokenPipes() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
}
