package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/observe/estimate"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/repair/adopt"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/dump"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/preflight"
	"lagproof.dev/lagproof/internal/schema/tablelock"
	"lagproof.dev/lagproof/internal/topology"
)

const checkTimeout = 2 * time.Minute

var errCheckRefused = errors.New("the migration is refused")

type copyFinding struct {
	Shard string `json:"shard"`
	Site  string `json:"site"`
	preflight.Finding
}

type shardPlan struct {
	Shard string           `json:"shard"`
	Steps []tablelock.Step `json:"steps"`
}

type checkResult struct {
	IsReady     bool              `json:"ready"`
	PrimarySite string            `json:"primary_site"`
	Findings    []copyFinding     `json:"findings"`
	Excluded    []string          `json:"excluded"`
	Estimate    estimate.Estimate `json:"estimate"`
	// Capacity is set only before the start of the migration.
	Capacity *estimate.Capacity `json:"capacity,omitempty"`
	Plans    []shardPlan        `json:"plans,omitempty"`
	// sourceReports has the report of each shard's primary.
	sourceReports map[string]preflight.Report
	// emptyTargets are the agents whose database is yet to get the schema.
	emptyTargets []config.Node
	// hasOtherVersion is true if a target has another major version than its primary.
	hasOtherVersion bool
}

func init() { registerCommand(newCheckCommand) }

func newCheckCommand(options *globalOptions) *cobra.Command {
	var printsPlan bool
	command := &cobra.Command{
		Use:   "check",
		Short: "Inspect every database, without changing any data",
		Long: "Inspect every database through its agent, estimate disk space and duration, and measure\n" +
			"whether decoding, the links and the targets can keep up with the application's current writes.\n" +
			"Exit status 3 names each unsupported object or setting and its remedy.",
		Example: "  lagproof check\n  lagproof check --plan > plan.sql",
		Args:    cobra.NoArgs,
		RunE: options.withSession(func(command *cobra.Command, session *session) error {
			return runCheck(command, options, session, printsPlan)
		}),
	}
	addAdoptFlag(command)
	command.Flags().BoolVar(&printsPlan, "plan", false,
		"print the SQL that start will run, with its grants, locks and undo steps")
	return command
}

func runCheck(command *cobra.Command, options *globalOptions, session *session, printsPlan bool) error {
	state, err := session.readState(command.Context())
	if err != nil {
		return err
	}
	result := checkSites(command, session, state, state.Sites)
	result.tryRestores(command.Context(), session, func(preflight.Facts) bool { return true })
	result.computeEstimate(command.Context(), session, state, hasAdoptFlag(command))
	printText := result.printReport
	if printsPlan {
		result.printFindings(command.ErrOrStderr())
		if result.Plans, err = collectPlans(command.Context(), session, result.PrimarySite); err != nil {
			return err
		}
		printText = func(io.Writer) { result.printPlans(command.OutOrStdout()) }
	}
	if err := options.printResult(command, result, printText); err != nil {
		return err
	}
	return result.getRefusal()
}

// runPreflight inspects the sites of state, prints the findings at reportedSites to stderr, and returns a
// refusal if one of those is an error.
func runPreflight(command *cobra.Command, session *session, state topology.State, reportedSites ...string) error {
	result := checkSites(command, session, state, reportedSites)
	// The trial takes as long as the restore that follows. Only an extension, beside plpgsql, can make that succeed and the copy fail.
	result.tryRestores(command.Context(), session, func(source preflight.Facts) bool { return len(source.ExtensionSchemas) > 1 })
	if err := command.Context().Err(); err != nil {
		return err
	}
	result.printFindings(command.ErrOrStderr())
	return result.getRefusal()
}

// checkSites inspects the sites of state, and keeps the findings at reportedSites.
// With --adopt it also compares their schemas.
func checkSites(command *cobra.Command, session *session, state topology.State, reportedSites []string) *checkResult {
	result := inspectCopies(command.Context(), session, state, schema.CheckRequest{ShouldAdopt: hasAdoptFlag(command)})
	result.Findings = slices.DeleteFunc(result.Findings, func(finding copyFinding) bool {
		return !slices.Contains(reportedSites, finding.Site)
	})
	result.emptyTargets = slices.DeleteFunc(result.emptyTargets, func(node config.Node) bool {
		return !slices.Contains(reportedSites, node.Site)
	})
	if hasAdoptFlag(command) && result.getRefusal() == nil {
		result.callAdoption(command.Context(), session, reportedSites, adopt.Request{IsDryRun: true})
	}
	return result
}

func inspectCopies(
	ctx context.Context, session *session, state topology.State, request schema.CheckRequest,
) *checkResult {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	agents := slices.DeleteFunc(session.config.SelectNodes(config.RoleAgent, "", ""), func(node config.Node) bool {
		return !slices.Contains(state.Sites, node.Site)
	})
	responses := schema.CheckEndpoint.CallAll(ctx, session.client, agents, request)

	result := &checkResult{
		IsReady: true, PrimarySite: state.PrimarySite, Findings: []copyFinding{},
		Excluded: append([]string{}, session.config.Schema.Exclude...),
	}
	sourceReports := map[string]preflight.Report{}
	result.sourceReports = sourceReports
	for _, response := range responses {
		if response.Err == nil && response.Node.Site == state.PrimarySite {
			sourceReports[response.Node.Shard] = response.Response
		}
	}
	for _, response := range responses {
		result.addFindings(response.Node, response.Response.Findings...)
		source, isFound := sourceReports[response.Node.Shard]
		result.addFindings(response.Node, preflight.CheckWALRetention(source.Facts, response.Response.Facts)...)
		result.addFindings(response.Node, preflight.AnnounceConditions(source, response.Response,
			response.Node.Site == state.PrimarySite)...)
		if response.Err != nil {
			result.addFindings(response.Node, preflight.Finding{
				Severity: preflight.SeverityError, Object: "node " + response.Node.Name,
				Problem: fmt.Sprintf("could not inspect its database: %v", response.Err),
				Remedy:  "Make sure that the node is running (lagproof node).",
			})
		} else if isFound && response.Node.Site != state.PrimarySite {
			result.addFindings(response.Node, preflight.Compare(source.Facts, response.Response.Facts)...)
			if !response.Response.Facts.IsInstalled && !request.ShouldAdopt {
				result.emptyTargets = append(result.emptyTargets, response.Node)
			}
			result.hasOtherVersion = result.hasOtherVersion || response.Response.Facts.MajorVersion > source.Facts.MajorVersion
		}
	}
	copies := make([]preflight.Copy, len(responses))
	for index, response := range responses {
		copies[index] = preflight.Copy{
			Shard: response.Node.Shard, IsPrimary: response.Node.Site == state.PrimarySite,
			Facts: response.Response.Facts,
		}
	}
	for index, response := range responses {
		result.addFindings(response.Node, preflight.CheckLibraries(copies[index].Facts, session.config.Gateway)...)
		if otherIndex := preflight.FindSharedDatabase(copies, index); otherIndex >= 0 {
			other := responses[otherIndex].Node
			result.addFindings(response.Node, preflight.DescribeSharedDatabase(other.Site, other.Shard))
		}
	}
	for index, findings := range preflight.CheckCapacity(copies, session.config) {
		result.addFindings(responses[index].Node, findings...)
	}
	return result
}

// tryRestores restores the schema on the empty targets of the selected sources and rolls it back, unless there is an error already.
func (r *checkResult) tryRestores(ctx context.Context, session *session, isSelected func(source preflight.Facts) bool) {
	if r.getRefusal() != nil {
		return
	}
	agents := slices.DeleteFunc(r.emptyTargets, func(node config.Node) bool { return !isSelected(r.sourceReports[node.Shard].Facts) })
	for _, response := range dump.TrialRestoreEndpoint.CallAll(ctx, session.client, agents, rpc.Empty{}) {
		r.addFindings(response.Node, response.Response...)
		if response.Err != nil {
			r.addFindings(response.Node, preflight.Finding{
				Severity: preflight.SeverityWarning, Object: "the schema",
				Problem: fmt.Sprintf("could not be restored on trial: %v", response.Err),
				Remedy:  "Run check again. After start, status names a restore that fails.",
			})
		}
	}
}

// computeEstimate measures no speed during a migration, whose change stream the measurement would delay.
func (r *checkResult) computeEstimate(ctx context.Context, session *session, state topology.State, shouldAdopt bool) {
	var measurements estimate.Measurements
	isSourceRefused := slices.ContainsFunc(r.Findings, func(finding copyFinding) bool {
		return finding.IsError() && finding.Site == state.PrimarySite
	})
	isMeasured := !isSourceRefused && state.Phase == topology.PhaseIdle
	if isMeasured {
		// Only a target that is known to be empty is written to.
		measurements = estimate.Measure(ctx, session.client, session.config, state, r.IsReady && !shouldAdopt)
	}
	var shards []estimate.Shard
	for name, report := range r.sourceReports {
		shards = append(shards, estimate.Shard{Volume: report.Facts.Volume, Sample: measurements.Reads[name]})
	}
	copyRate := cmp.Or(state.Controls.CopyRate, int64(session.config.Copy.Rate))
	r.Estimate = estimate.Compute(shards, len(state.Sites)-1, measurements.GetSlowestLinkRate(), copyRate)
	if isMeasured {
		r.Capacity = new(estimate.ComputeCapacity(measurements, state.PrimarySite, r.Estimate))
		r.addCapacityFindings(session.config.Log.GetMinSizeLimit())
	}
}

func collectPlans(ctx context.Context, session *session, primarySite string) ([]shardPlan, error) {
	var plans []shardPlan
	agents := session.config.SelectNodes(config.RoleAgent, "", primarySite)
	for _, response := range install.PlanEndpoint.CallAll(ctx, session.client, agents, rpc.Empty{}) {
		if response.Err != nil {
			return nil, withExitStatus(exitRefused, response.Err)
		}
		plans = append(plans, shardPlan{Shard: response.Node.Shard, Steps: response.Response})
	}
	return plans, nil
}

func (r *checkResult) addFindings(node config.Node, findings ...preflight.Finding) {
	for _, finding := range findings {
		r.Findings = append(r.Findings, copyFinding{Shard: node.Shard, Site: node.Site, Finding: finding})
		r.IsReady = r.IsReady && finding.Severity != preflight.SeverityError
	}
}

func (r *checkResult) getRefusal() error {
	var objects []string
	for _, finding := range r.Findings {
		if finding.Severity == preflight.SeverityError && !slices.Contains(objects, finding.Object) {
			objects = append(objects, finding.Object)
		}
	}
	if len(objects) == 0 {
		return nil
	}
	return exitErrorf(exitRefused, "%w because of %s; nothing was changed",
		errCheckRefused, strings.Join(objects, ", "))
}
