package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	watchInterval       = time.Second
	clearScreenSequence = "\x1b[H\x1b[2J"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand(options *globalOptions) *cobra.Command {
	var shouldWatch, isComplete bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether it is safe to cut over and, if not, what to do",
		Long: "Show the phase, positions, lag, verdicts, progress and what blocks a cutover.\n" +
			"The exit status is 4 if no node answers, and otherwise 0.",
		Args: cobra.NoArgs,
		RunE: options.withSession(func(command *cobra.Command, session *session) error {
			printStatus := func(cluster *status.Cluster) error {
				return options.printResult(command, cluster, func(output io.Writer) {
					cluster.WriteText(output, isComplete)
				})
			}
			if shouldWatch {
				return watchStatus(command, session, options.isJSON, printStatus)
			}
			cluster := session.collectStatus(command.Context())
			if !cluster.HasAnsweringNode() {
				return cmp.Or(printStatus(cluster), exitErrorf(exitFailure,
					"no node answers; start the nodes with lagproof node"))
			}
			return printStatus(cluster)
		}),
	}
	command.Flags().BoolVar(&shouldWatch, "watch", false, "print the status every second until interrupted")
	command.Flags().BoolVar(&isComplete, "all", false, "list every shard, blocker and warning")
	return command
}

func watchStatus(command *cobra.Command, session *session, isJSON bool, printStatus func(*status.Cluster) error) error {
	ctx, separator := command.Context(), "\n"
	if isJSON {
		separator = ""
	} else if isTerminal(command.OutOrStdout()) {
		separator = clearScreenSequence
	}
	for cluster := range session.pollStatus(ctx, watchInterval) {
		fmt.Fprint(command.OutOrStdout(), separator)
		if err := printStatus(cluster); err != nil {
			return err
		}
	}
	return nil
}

// pollStatus yields the status at once and then after each interval, until ctx ends.
func (s *session) pollStatus(ctx context.Context, interval time.Duration) iter.Seq[*status.Cluster] {
	return func(yield func(*status.Cluster) bool) {
		for {
			cluster := s.collectStatus(ctx)
			if ctx.Err() != nil || !yield(cluster) || host.Sleep(ctx, interval) != nil {
				return
			}
		}
	}
}

func (s *session) collectStatus(ctx context.Context) *status.Cluster {
	return status.Collect(ctx, s.config, s.client, s.topology)
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
