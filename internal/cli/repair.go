package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/repair"
)

func init() { registerCommand(newRepairCommand) }

type repairResult struct {
	IsDryRun bool          `json:"dry_run"`
	Shards   []shardRepair `json:"shards"`
}

type shardRepair struct {
	Name string `json:"name"`
	repair.Result
	// UnreachableSites may hold differences that are not known yet.
	UnreachableSites []string `json:"unreachable_sites,omitempty"`
	Error            string   `json:"error,omitempty"`
}

func newRepairCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "repair",
		Short: "Repair open mismatches and wait",
		Long: "Replace the rows that differ, and wait until they match. Overwritten rows go to the quarantine.\n" +
			"The primary is the donor, unless it is the outlier; --from then names the copy that is right.\n" +
			"Exit status: 0 nothing is left to repair; 3 some rows need a decision, or --timeout passed; 4 some rows\n" +
			"cannot be written.",
		Example: "  lagproof repair --dry-run\n  lagproof repair --from cloud-a",
		Args:    cobra.NoArgs,
	}
	var request repair.Request
	flags := command.Flags()
	timeout := flags.Duration("timeout", 10*time.Minute, "how long to wait for the repair")
	shardName := flags.String("shard", "", "repair only this `shard`")
	flags.StringVar(&request.DonorSite, "from", "", "the `site` whose rows are right")
	flags.StringVar(&request.Site, "site", "", "write only the copy at this `site`")
	addTableFlag(flags, &request.Table, "repair only this table")
	flags.BoolVar(&request.IsDryRun, "dry-run", false, "list what would be repaired, and change nothing")
	flags.BoolVar(&request.AcceptsOverwritten, "accept-overwritten", false,
		"close the mismatches of the primary whose rows the application has since overwritten")
	flags.BoolVar(&request.RestoresDeleted, "restore-deleted", false,
		"with --from REPLICA, also restore rows that the application may have deleted")
	flags.BoolVar(&request.RevertsWritten, "revert-written", false,
		"with --from REPLICA, also revert rows that the application may have inserted or updated in a gap before the upgrade")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithTimeout(command, *timeout, func(ctx context.Context, session *session) error {
			shards, err := session.selectShards(*shardName, request.DonorSite, request.Site)
			if err != nil {
				return err
			}
			return options.runRepair(ctx, command, session, shards, request)
		})
	}
	return command
}

func (o *globalOptions) runRepair(
	ctx context.Context, command *cobra.Command, session *session, shards []config.Shard, request repair.Request,
) error {
	request.Actor = audit.GetOperator()
	stopProgress := showRepairProgress(command, session, shards)
	responses, err := callPrimaries(ctx, session, shards, repair.RunEndpoint, request)
	stopProgress()
	if err != nil {
		return err
	}
	result := repairResult{IsDryRun: request.IsDryRun, Shards: make([]shardRepair, len(shards))}
	failures := make([]error, len(shards))
	var group sync.WaitGroup
	for index, response := range responses {
		group.Go(func() {
			shard := &result.Shards[index]
			*shard = shardRepair{Name: shards[index].Name, Result: response.Response}
			failures[index] = shard.checkOutcome(command.Context(), session, response.Err, request.IsDryRun)
			if failures[index] != nil {
				shard.Error = failures[index].Error()
			}
		})
	}
	group.Wait()
	return cmp.Or(o.printResult(command, result, result.printText), cmp.Or(failures...))
}

// checkOutcome returns why the repair is incomplete, and otherwise records the copies that it could not cover.
func (r *shardRepair) checkOutcome(ctx context.Context, session *session, callErr error, isDryRun bool) error {
	switch {
	case errors.Is(callErr, context.DeadlineExceeded):
		return exitErrorf(exitRefused, "the repair of %s did not finish before --timeout: %s",
			r.Name, getPendingReason(ctx, session, r.Name))
	case callErr != nil:
		return callErr
	case len(r.Remaining) > 0 && !isDryRun:
		return exitErrorf(exitRefused, "some rows of %s were not repaired", r.Name)
	}
	_, status, _ := findVerifier(ctx, session, r.Name)
	for _, compared := range status.Copies {
		if compared.IsUnreachable {
			r.UnreachableSites = append(r.UnreachableSites, compared.Site)
		}
	}
	return nil
}

// showRepairProgress displays the differing rows of each shard until stop is called.
func showRepairProgress(command *cobra.Command, session *session, shards []config.Shard) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	var group sync.WaitGroup
	group.Go(func() {
		display := newProgressDisplay(command.ErrOrStderr())
		defer display.close()
		for maxCounts := map[string]int64{}; host.Sleep(ctx, time.Second) == nil; {
			for _, shard := range shards {
				_, status, _ := findVerifier(ctx, session, shard.Name)
				for _, compared := range status.Copies {
					name, rowCount := shard.Name+" "+compared.Site, compared.DifferingRowCount
					maxCounts[name] = max(maxCounts[name], rowCount)
					if maxCounts[name] > 0 {
						display.update(name, "repairing", 100-100*rowCount/maxCounts[name],
							fmt.Sprintf("differing rows: %d", rowCount))
					}
				}
			}
		}
	})
	return func() { cancel(); group.Wait() }
}

func (r repairResult) printText(output io.Writer) {
	for _, shard := range r.Shards {
		if shard.AcceptedCount > 0 {
			fmt.Fprintf(output, "%s: accepted rows: %d\n", shard.Name, shard.AcceptedCount)
		}
		if shard.RepairedCount > 0 {
			fmt.Fprintf(output, "%s: repaired rows: %d\n", shard.Name, shard.RepairedCount)
		} else if len(shard.Remaining) == 0 && shard.Error == "" {
			fmt.Fprintf(output, "%s: no row is known to differ\n", shard.Name)
		}
		for _, site := range shard.UnreachableSites {
			fmt.Fprintf(output, "%s: %s is unreachable and was not compared\n", shard.Name, site)
		}
		for _, group := range shard.Remaining {
			fmt.Fprintf(output, "%s\t%s\t%s\trows: %d\t%s\n",
				shard.Name, group.Site, group.Table, group.RowCount, cmp.Or(group.Blocker, "would be repaired"))
		}
	}
}
