package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
)

const devReadyTimeout = 2 * time.Minute

func newDevUpCommand(options *devOptions) *cobra.Command {
	var cluster devcluster.Options
	command := &cobra.Command{
		Use:   "up",
		Short: "Start PostgreSQL servers and nodes for four sites, with a filled source and empty targets",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runDevUp(command, options, cluster) },
	}
	flags := command.Flags()
	flags.IntVar(&cluster.ShardCount, "shards", 1, "number of shards")
	flags.StringVar(&cluster.InitSQLPath, "init-sql",
		"", "psql script `file` that fills each source shard (default: the freight sample schema)")
	flags.StringArrayVar(&cluster.Variables, "var", nil,
		"psql variable of the script, as `NAME=VALUE`; the sample has shipments and documents")
	flags.StringArrayVar(&cluster.ConfigOverrides, "set", nil, "override a configuration key, as `KEY=VALUE`")
	flags.StringArrayVar(&cluster.PostgresSettings, "postgres-setting", nil,
		"PostgreSQL setting, as `[SITE:]NAME=VALUE`")
	flags.StringArrayVar(&cluster.PostgresBinDirectories, "postgres-bin", nil,
		"PostgreSQL's programs, as `[SITE:]DIRECTORY`")
	flags.StringArrayVar(&cluster.InitdbArguments, "initdb-argument", nil,
		"`argument` for initdb, such as --data-checksums")
	flags.BoolVar(&cluster.ShouldRecordHistory, "record-history", false,
		"keep every change of every copy in the test_decoding slot "+devcluster.HistorySlot)
	flags.BoolVar(&cluster.ShouldUseTmpfs, "tmpfs", false,
		"keep each disk in memory, as a file system that the fault fill can fill")
	flags.TextVar(&cluster.LogLevel, "log-level", slog.LevelInfo,
		"lowest `level` that nodes log: debug, info, warn or error")
	flags.StringVar(&cluster.NodeBinary, "node-binary",
		"", "executable `file` that the nodes run, such as an earlier release (default: this one)")
	flags.IntVar(&cluster.OwnerPID, "owner-pid", 0, "stop the cluster when the process with this `PID` exits")
	return command
}

func runDevUp(command *cobra.Command, options *devOptions, cluster devcluster.Options) (err error) {
	if cluster.Directory, err = filepath.Abs(options.directory); err != nil {
		return err
	}
	if cluster.NodeBinary, err = resolveExecutable(cluster.NodeBinary); err != nil {
		return err
	}
	if err := cluster.Validate(); err != nil {
		return withExitStatus(exitUsage, err)
	}
	reportProgress := func(message string) { printProgressf(command, "%s", message) }
	if err := devcluster.Up(
		command.Context(), cluster, []string{"dev", "supervise", "--dir", cluster.Directory}, reportProgress,
	); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), devReadyTimeout)
	defer cancel()
	options.configPath = filepath.Join(options.directory, devcluster.ConfigFileName)
	if err := waitForDevCoordinator(ctx, options.globalOptions); err != nil {
		return errors.Join(err, devcluster.Down(context.WithoutCancel(ctx), cluster.Directory))
	}
	endpoints, err := devcluster.ReadEndpoints(cluster.Directory)
	if err != nil {
		return err
	}
	return options.printResult(command, endpoints, func(output io.Writer) {
		fmt.Fprintf(output, "The cluster is ready. Begin the migration with:\n  lagproof start --config %s\n",
			options.configPath)
	})
}

// resolveExecutable returns the absolute path of an executable, or "" if path is empty.
func resolveExecutable(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	found, err := exec.LookPath(path)
	if err != nil {
		return "", withExitStatus(exitUsage, err)
	}
	return filepath.Abs(found)
}

// waitForDevCoordinator returns once a coordinator has read the topology from a quorum. It uses the readiness check,
// because with --node-binary the nodes can have another protocol version.
func waitForDevCoordinator(ctx context.Context, options *globalOptions) error {
	configuration, err := options.loadConfig()
	if err != nil {
		return err
	}
	node := configuration.SelectNodes(config.RoleCoordinator, "", "")[0]
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.MonitoringAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	for {
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			_ = response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
			err = errors.New(response.Status)
		}
		if host.Sleep(ctx, 50*time.Millisecond) != nil {
			return fmt.Errorf("coordinator %s is not ready: %w", node.Name, err)
		}
	}
}

func newDevSuperviseCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "supervise",
		Short:  "Run the background process that dev up starts",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return devcluster.Supervise(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
