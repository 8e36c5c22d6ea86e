package cli

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/dev/devcluster"
)

func init() { registerCommand(newDevCommand) }

// devOptions holds the flags that every dev subcommand accepts.
type devOptions struct {
	*globalOptions
	directory string
}

func newDevCommand(global *globalOptions) *cobra.Command {
	options := &devOptions{globalOptions: global}
	command := &cobra.Command{Use: "dev", Short: "Run a four-site cluster on this machine, with load and faults"}
	command.PersistentFlags().StringVar(&options.directory, "dir", "", "the cluster's `directory` (required)")
	_ = command.MarkPersistentFlagRequired("dir")
	command.AddCommand(
		newDevUpCommand(options), newDevSuperviseCommand(), newDevDownCommand(options), newDevFaultCommand(options),
		newDevLoadCommand(options), newDevStatusCommand(options), newDevDSNCommand(options),
	)
	return command
}

func newDevDownCommand(options *devOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop every process of the cluster, and keep its files",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return devcluster.Down(command.Context(), options.directory)
		},
	}
}

func newDevFaultCommand(options *devOptions) *cobra.Command {
	var fault devcluster.Fault
	command := &cobra.Command{
		Use:   "fault KIND [OPERAND]...",
		Short: "Inject or remove a fault",
		Long: `Inject or remove a fault.

Links between SITE and the other sites:
  partition SITE        close all connections, and each new one
  stall SITE            hold all data without an error
  delay SITE DURATION   delay the data into SITE
  bandwidth SITE SIZE   cap each link at SIZE bytes per second, such as 100MB
  heal                  remove every link fault

A node's process and its PostgreSQL server:
  kill NODE             SIGKILL
  pause NODE            SIGSTOP
  resume NODE           SIGCONT
  wipe NODE             kill, and empty the disk
  snapshot NODE         save the disk
  rewind NODE           kill, and restore the saved disk
  fill NODE             keep the disk full; needs dev up --tmpfs
  recreate NODE         replace the server with an unrelated, empty one at the same address
  reload NODE           the same, and run the init script in it
  start NODE            free the disk and start again; an empty database is restored from its standby, if it has one
  failover NODE         kill the server, promote its standby and build a new standby

A node's database, as a seed for --adopt:
  restore-dump NODE SITE      replace it with a dump of the copy at SITE
  restore-backup NODE SITE    replace its server with a base backup of the server at SITE
  restore-standby NODE SITE   the same, started as a standby and promoted
  follow NODE SITE            the same, but it stays a standby and streams from that server

A node's process:
  restart NODE          SIGTERM, and start again; with --binary as another executable`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if fault.Binary, err = resolveExecutable(fault.Binary); err != nil {
				return err
			}
			fault.Kind, fault.Operands = arguments[0], arguments[1:]
			return devcluster.InjectFault(command.Context(), options.directory, fault)
		},
	}
	command.Flags().StringVar(&fault.Direction, "direction",
		"", "traffic that a link fault affects: in, out or both (default both; in for delay)")
	command.Flags().StringVar(&fault.Peer, "peer", "", "limit a link fault to the link with this `site`")
	command.Flags().StringVar(&fault.Binary, "binary", "", "executable `file` that the node runs from its restart on")
	command.Flags().StringVar(&fault.Only, "only", "", "limit a node fault to the node's process or its database")
	return command
}

func newDevStatusCommand(options *devOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "List the cluster's processes, and the faults and traffic of its links",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := devcluster.GetStatus(command.Context(), options.directory)
			if err != nil {
				return err
			}
			return options.printResult(command, status, func(output io.Writer) {
				fmt.Fprintln(output, "NODE\tRUNNING\tPID\tMETRICS")
				for _, node := range status.Nodes {
					fmt.Fprintf(output, "%s\t%t\t%d\thttp://%s/metrics\n",
						node.Name, node.PID != 0, node.PID, node.MonitoringAddress)
				}
				fmt.Fprintln(output, "\nFROM\tTO\tDELIVERED\tCUT\tSTALLED\tDELAY\tCAP (BYTES/S)")
				for _, link := range status.Links {
					fmt.Fprintf(output, "%s\t%s\t%s\t%t\t%t\t%s\t%d\n", link.From, link.To,
						humanize.Bytes(uint64(link.ByteCount)), link.IsCut, link.IsStalled, link.Delay,
						link.BytesPerSecond)
				}
			})
		},
	}
}

func newDevDSNCommand(options *devOptions) *cobra.Command {
	var shardIndex uint
	command := &cobra.Command{
		Use:     "dsn SITE|gateway",
		Short:   "Print the connection string of a copy or of the gateway",
		Example: `  psql "$(lagproof dev dsn --dir cluster cloud-a)"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			targets, err := options.readTargets(arguments[0])
			if err != nil {
				return err
			}
			if shardIndex >= uint(len(targets)) {
				return exitErrorf(exitUsage, "--shard is %d; expected 0 to %d", shardIndex, len(targets)-1)
			}
			dsn := targets[shardIndex].DSN
			return options.printResult(command, map[string]string{"dsn": dsn}, func(output io.Writer) {
				fmt.Fprintln(output, dsn)
			})
		},
	}
	command.Flags().UintVar(&shardIndex, "shard", 0, "`index` of the shard")
	return command
}
