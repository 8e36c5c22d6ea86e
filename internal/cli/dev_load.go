package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/workload"
)

const gatewayTarget = "gateway"

func newDevLoadCommand(options *devOptions) *cobra.Command {
	var load workload.Options
	var target, recordPath string
	command := &cobra.Command{
		Use:   "load",
		Short: "Send seeded, open-loop freight transactions, and report their latency",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if load.Targets, err = options.readTargets(target); err != nil {
				return err
			}
			if !command.Flags().Changed("connections") {
				load.ConnectionCount = max(load.ConnectionCount, 2*len(load.Targets))
			}
			if err := load.Validate(); err != nil {
				return withExitStatus(exitUsage, err)
			}
			summary, err := runRecordedLoad(command, load, recordPath)
			if err != nil {
				return err
			}
			return options.printResult(command, summary, func(output io.Writer) { printLoadSummary(output, summary) })
		},
	}
	flags := command.Flags()
	flags.StringVar(&target, "target", gatewayTarget, "gateway, or the `site` whose copies to connect to directly")
	flags.Float64Var(&load.Rate, "rate", 500, "transactions per second over all shards; 0 is as fast as possible")
	flags.IntVar(&load.ConnectionCount, "connections", 16, "connections over all shards")
	flags.DurationVar(&load.Duration, "duration", 10*time.Second, "length of the run; 0 runs until interrupted")
	flags.Uint64Var(&load.Seed, "seed", 1, "seed of the keys and values")
	flags.Float64Var(&load.Skew, "skew", workload.DefaultSkew, "Zipf exponent of the keys, above 1; 0 is uniform")
	flags.IntVar(&load.ScansPerTransaction, "scans", 1, "scans in each transaction; a scan changes two or three rows")
	flags.StringVar(&recordPath, "record", "", "append each transaction's outcome to this `file`, as JSON lines")
	return command
}

// readTargets returns each shard's connection string at target, which is a site or gatewayTarget.
func (o *devOptions) readTargets(target string) ([]workload.Target, error) {
	endpoints, err := devcluster.ReadEndpoints(o.directory)
	if err != nil {
		return nil, withExitStatus(exitUsage, err)
	}
	var targets []workload.Target
	for _, shard := range endpoints.Shards {
		dsn := shard.Copies[target].DSN
		if target == gatewayTarget {
			dsn = shard.Gateway
		}
		if dsn == "" {
			return nil, exitErrorf(exitUsage, "unknown target %q; expected %s or one of the sites %v",
				target, gatewayTarget, devcluster.Sites)
		}
		targets = append(targets, workload.Target{Shard: shard.Name, DSN: dsn})
	}
	return targets, nil
}

func runRecordedLoad(command *cobra.Command, load workload.Options, recordPath string) (workload.Summary, error) {
	if recordPath == "" {
		return workload.Run(command.Context(), load)
	}
	file, err := os.OpenFile(recordPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return workload.Summary{}, withExitStatus(exitUsage, err)
	}
	output := bufio.NewWriter(file)
	encoder := json.NewEncoder(output)
	load.Observe = func(record workload.Record) { _ = encoder.Encode(record) } // Flush returns the first error.
	summary, err := workload.Run(command.Context(), load)
	return summary, errors.Join(err, output.Flush(), file.Close())
}

func printLoadSummary(output io.Writer, summary workload.Summary) {
	fmt.Fprintf(output, "transactions\t%d acknowledged, %d refused, %d of unknown outcome, %d unsent\n",
		summary.AcknowledgedCount, summary.RefusedCount, summary.UnknownCount, summary.UnsentCount)
	fmt.Fprintf(output, "throughput\t%.0f transactions/s and %.0f row changes/s for %.1f s\n",
		float64(summary.AcknowledgedCount)/summary.Seconds, float64(summary.ChangeCount)/summary.Seconds,
		summary.Seconds)
	latency := summary.Latency
	fmt.Fprintf(output, "latency\tp50 %.1f ms, p90 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms\n",
		latency.P50, latency.P90, latency.P99, latency.P999, latency.Max)
	if summary.FirstError != "" {
		fmt.Fprintf(output, "first error\t%s\n", summary.FirstError)
	}
}
