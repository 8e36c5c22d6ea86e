package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/report"
)

func init() { registerCommand(newReportCommand) }

type reportOptions struct {
	scope              report.Scope
	position, epoch    uint64
	isCutover          bool
	format, outputPath string
}

func newReportCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "report",
		Short: "Write the signed evidence for a checkpoint or cutover",
		Long: "Write a signed record of a new checkpoint, of an earlier one, or of a cutover: positions, roots, row\n" +
			"counts, scrub ages and exclusions. Exit status: 0 match; 1 mismatch; 3 no verdict.",
		Example: "  lagproof report --output checkpoint.html\n  lagproof report --cutover --output cutover.json\n" +
			"  lagproof report --shard shard0 --position 901 --table public.invoice\n" +
			"  lagproof report check cutover.json --public-key KEY",
		Args: cobra.NoArgs,
	}
	options := &reportOptions{}
	flags := command.Flags()
	timeout := flags.Duration("timeout", time.Minute, "how long to wait for the evidence")
	flags.StringVar(&options.scope.Shard, "shard", "", "cover only this `shard`")
	addTableFlag(flags, &options.scope.Table, "answer for this table")
	flags.StringVar(&options.scope.Range, "range",
		"", "answer for the keys of --table whose hash has this `PREFIX/BITS`, such as a3f00000/12")
	flags.Uint64Var(&options.position, "position", 0, "report the checkpoint at this position instead of a new one")
	flags.BoolVar(&options.isCutover, "cutover", false, "report the final checkpoints of the latest cutover")
	flags.Uint64Var(&options.epoch, "epoch", 0, "report the cutover that began this epoch")
	flags.StringVar(&options.format, "format", "", "json or html (default json, or html if --output ends in .html)")
	flags.StringVarP(&options.outputPath, "output", "o", "", "write to this `file` instead of stdout")
	command.MarkFlagsMutuallyExclusive("cutover", "epoch", "position")
	command.MarkFlagsMutuallyExclusive("cutover", "epoch", "table")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return global.runWithTimeout(command, *timeout, func(ctx context.Context, session *session) error {
			return options.writeReport(ctx, command, session)
		})
	}
	command.AddCommand(newReportCheckCommand(global), newReportKeyCommand(global))
	return command
}

func (o *reportOptions) writeReport(ctx context.Context, command *cobra.Command, session *session) error {
	encode := report.EncodeJSON
	if o.format == "html" || o.format == "" && filepath.Ext(o.outputPath) == ".html" {
		encode = report.EncodeHTML
	} else if o.format != "" && o.format != "json" {
		return exitErrorf(exitUsage, "--format is %q; it must be json or html", o.format)
	}
	shards, err := session.selectShards(o.scope.Shard)
	if err != nil {
		return err
	}
	request, err := o.buildRequest(len(shards))
	if err != nil {
		return err
	}
	var result report.Report
	if o.isCutover || o.epoch != 0 {
		result, err = o.collectCutover(ctx, session, shards)
	} else {
		result, err = o.collectCheckpoints(ctx, session, shards, request)
	}
	if err != nil {
		return err
	}
	result.LagproofVersion = getVersion()
	encoded, err := encode(result, report.DeriveSigningKey(session.identity))
	if err != nil {
		return err
	}
	if o.outputPath == "" {
		_, err = command.OutOrStdout().Write(encoded)
	} else if err = os.WriteFile(o.outputPath, encoded, 0o600); err == nil {
		printProgressf(command, "Wrote %s: %s", o.outputPath, result.Verdict)
	}
	return cmp.Or(err, convertVerdictToError(result.Verdict))
}

func (o *reportOptions) buildRequest(shardCount int) (verify.EvidenceRequest, error) {
	request := verify.EvidenceRequest{Position: change.Position(o.position), Table: o.scope.Table}
	switch {
	case o.position != 0 && shardCount > 1:
		return request, exitErrorf(exitUsage, "--position needs --shard, because each shard has its own positions")
	case o.scope.Range == "":
		return request, nil
	case o.scope.Table == "":
		return request, exitErrorf(exitUsage, "--range needs --table")
	}
	_, err := fmt.Sscanf(o.scope.Range, "%x/%d", &request.Range.Prefix, &request.Range.Bits)
	if err != nil || request.Range.Validate(0) != nil || request.Range.String() != o.scope.Range {
		return request, exitErrorf(exitUsage,
			"--range is %q; it must be 8 hexadecimal digits and a prefix length that covers their set bits, "+
				"such as a3f00000/12",
			o.scope.Range)
	}
	return request, nil
}

func (o *reportOptions) collectCheckpoints(
	ctx context.Context, session *session, shards []config.Shard, request verify.EvidenceRequest,
) (report.Report, error) {
	results, err := callPrimaries(ctx, session, shards, verify.EvidenceEndpoint, request)
	var evidence []report.Shard
	for index, result := range results {
		if name := shards[index].Name; result.Err != nil && ctx.Err() != nil {
			return report.Report{}, exitErrorf(exitRefused, "%s has no verdict: %s",
				name, getPendingReason(ctx, session, name))
		}
		evidence, err = append(evidence, result.Response), cmp.Or(err, result.Err)
	}
	if err != nil {
		return report.Report{}, err
	}
	cluster, result := session.collectStatus(ctx), report.New(o.scope, evidence)
	state, _ := session.topology.Get()
	result.Context = report.NewContext(cluster.ListServers(),
		slices.Concat(cluster.AcceptedConditions, cluster.Conditions), state)
	result.NotCovered = verify.FetchOmissions(ctx, session.config, session.client, state, shards)
	return result, nil
}

func (o *reportOptions) collectCutover(
	ctx context.Context, session *session, shards []config.Shard,
) (report.Report, error) {
	state, err := session.readState(ctx)
	if err != nil {
		return report.Report{}, err
	}
	start, err := findEpochStart(ctx, session.topology, state, cmp.Or(o.epoch, state.Epoch))
	if err != nil {
		return report.Report{}, err
	}
	var evidence []report.Shard
	for len(evidence) < len(shards) {
		name := shards[len(evidence)].Name
		shard, isFound, err := report.LoadCutoverShard(ctx, session.topology, start.Epoch, name)
		if isFound {
			evidence = append(evidence, shard)
		} else if err = cmp.Or(err, host.Sleep(ctx, primaryRetryDelay)); err != nil {
			return report.Report{}, fmt.Errorf("wait for the cutover evidence of %s: %w", name, err)
		}
	}
	result := report.New(o.scope, evidence)
	result.Cutover = &report.Cutover{Epoch: start.Epoch, SourceSite: start.PreviousSite, TargetSite: start.Site}
	result.Context, err = report.LoadAttemptContext(ctx, session.topology, start.Attempt)
	if start.Promotion != nil {
		result.LostSites = append(result.LostSites, start.PreviousSite)
	}
	return result, err
}

// findEpochStart returns the cutover that began epoch. state keeps every promotion but only the latest cutovers, so an
// older one comes from the audit log, without its final positions.
func findEpochStart(
	ctx context.Context, store topology.Store, state topology.State, epoch uint64,
) (topology.EpochStart, error) {
	start, isFound := state.FindEpochStart(epoch)
	if isFound {
		return start, nil
	}
	entries, err := audit.ListEntries(ctx, store)
	if err != nil {
		return start, err
	}
	for _, entry := range entries {
		if entry.Action == "cutover_"+string(topology.CutoverCommitted) && entry.Details["epoch"] == fmt.Sprint(epoch) {
			start = topology.EpochStart{Epoch: epoch, Site: entry.Site, PreviousSite: entry.Details["source_site"]}
			start.Attempt, err = strconv.ParseUint(entry.Details["attempt"], 10, 64)
			return start, err
		}
	}
	return start, exitErrorf(exitRefused, "no cutover began epoch %d", epoch)
}
