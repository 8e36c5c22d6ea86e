package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// abandonedMatchTimeout bounds the wait for a match that uninstall only records.
const abandonedMatchTimeout = 15 * time.Second

type uninstallOutcome string

const (
	outcomeRemoved    uninstallOutcome = "removed"
	outcomeUnfenced   uninstallOutcome = "unfenced"
	outcomeLeftFenced uninstallOutcome = "left_fenced"
	outcomeSkipped    uninstallOutcome = "skipped"
	outcomeFailed     uninstallOutcome = "failed"
)

var uninstallDescriptions = map[uninstallOutcome]string{
	outcomeRemoved:    "lagproof was removed",
	outcomeUnfenced:   "lagproof was removed; this copy no longer follows the primary, and ACCEPTS WRITES",
	outcomeLeftFenced: "the slots were removed; this copy stays fenced until uninstall %s",
	outcomeSkipped:    "this site is unreachable and was not changed; if it returns, run uninstall again",
	outcomeFailed:     "failed; run uninstall again",
}

type uninstalledCopy struct {
	Shard   string           `json:"shard"`
	Site    string           `json:"site"`
	Outcome uninstallOutcome `json:"outcome"`
	// Warnings name the standbys that can still have a slot, and an unfenced copy that no verdict covers.
	Warnings []string `json:"warnings,omitempty"`
	// unfenceFlag is the flag that removes the fence of this copy.
	unfenceFlag string
	// wasUnfenced is true if the fence was already absent, in which case schema lagproof can remain.
	wasUnfenced bool
}

func (c uninstalledCopy) describeOutcome() string {
	if c.wasUnfenced {
		return "the slots were removed; this copy has no fence, does not follow the primary, and ACCEPTS WRITES"
	}
	if c.Outcome == outcomeLeftFenced {
		return fmt.Sprintf(uninstallDescriptions[c.Outcome], c.unfenceFlag)
	}
	return uninstallDescriptions[c.Outcome]
}

type uninstallOptions struct {
	*globalOptions
	unfencesOldPrimary, unfencesReplicas, allowsUnverified bool
	timeout                                                time.Duration
}

func init() { registerCommand(newUninstallCommand) }

func newUninstallCommand(global *globalOptions) *cobra.Command {
	options := uninstallOptions{globalOptions: global}
	var printsSQL bool
	command := &cobra.Command{
		Use:   "uninstall",
		Short: "Stop the migration and remove lagproof's objects from the databases",
		Long: "Stop replication and verification, and remove lagproof's slots and publications from every database, and its\n" +
			"triggers and schema from the primary. The application's data stays. The other copies stop following the\n" +
			"primary, and keep their fences unless a flag removes them. After a cutover, or with --unfence-replicas,\n" +
			"every copy must first match.",
		Example: "  lagproof uninstall\n  lagproof uninstall --sql | psql \"$DSN\"",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if printsSQL {
				_, err := io.WriteString(command.OutOrStdout(), uninstall.EmergencySQL)
				return err
			}
			return options.runWithSession(command, options.runUninstall)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&options.unfencesOldPrimary, "unfence-old-primary", false,
		"also remove the fence of each former primary, which then accepts writes")
	flags.BoolVar(&options.unfencesReplicas, "unfence-replicas", false,
		"also remove the fence of each other replica, which then accepts writes")
	flags.BoolVar(&options.allowsUnverified, "allow-unverified", false,
		"proceed although a copy lags, differs or is unreachable")
	flags.DurationVar(&options.timeout, "timeout", time.Minute, "how long to wait for every copy to match")
	flags.BoolVar(&printsSQL, "sql", false,
		"only print the psql script that removes lagproof from one database without any node")
	return command
}

func (o *uninstallOptions) runUninstall(command *cobra.Command, session *session) error {
	if err := o.checkCopies(command.Context(), session); err != nil {
		return err
	}
	isUnverified, err := o.requireMatch(command, session)
	if err != nil {
		return err
	}
	state, err := o.stopMigration(command.Context(), session, isUnverified)
	if err != nil {
		return err
	}
	// The primary goes first, because the others take its sequences.
	sequencesByShard := map[string][]catalog.Sequence{}
	copies, err := o.uninstallSite(command.Context(), session, state, state.PrimarySite, sequencesByShard)
	failures := []error{err}
	for _, site := range session.config.GetSiteNames() {
		if site != state.PrimarySite {
			siteCopies, err := o.uninstallSite(command.Context(), session, state, site, sequencesByShard)
			copies, failures = append(copies, siteCopies...), append(failures, err)
		}
	}
	err = o.printResult(command, map[string]any{"copies": copies}, func(output io.Writer) {
		for _, uninstalled := range copies {
			fmt.Fprintf(output, "%s/%s\t%s\n", uninstalled.Site, uninstalled.Shard, uninstalled.describeOutcome())
			for _, warning := range uninstalled.Warnings {
				fmt.Fprintf(output, "\twarning: %s\n", warning)
			}
		}
	})
	if err = errors.Join(append(failures, err)...); err != nil {
		// The migration has stopped, so an agent's refusal is not one of the whole command.
		return withExitStatus(exitFailure, err)
	}
	return nil
}

// checkCopies refuses, before anything has changed, what an agent would refuse afterwards.
func (o *uninstallOptions) checkCopies(ctx context.Context, session *session) error {
	state, err := session.readState(ctx)
	if err != nil || state.IsPreparing(state.Cutover.Attempt) {
		// stopMigration refuses during an attempt.
		return err
	}
	if err := o.checkLostSites(state); err != nil {
		return err
	}
	agents := session.config.SelectNodes(config.RoleAgent, "", "")
	var refusals []error
	for _, result := range uninstall.RemovalFactsEndpoint.CallAll(ctx, session.client, agents, rpc.Empty{}) {
		site, err := result.Node.Site, result.Err
		if outcome, _ := o.chooseOutcome(session, state, site); err == nil {
			err = result.Response.CheckUninstall(o.newRequest(outcome), state, site)
		} else if isAgentUnreachable(err) || site != state.PrimarySite && outcome != outcomeUnfenced {
			// The agent makes the same test before it changes its database. A target that loses no fence, such as a
			// seed that has not been adopted, must not keep lagproof on the primary.
			continue
		}
		if err != nil {
			refusals = append(refusals, fmt.Errorf("%s/%s: %w", site, result.Node.Shard, err))
		}
	}
	if len(refusals) > 0 {
		return withExitStatus(exitRefused, errors.Join(refusals...))
	}
	return nil
}

// checkLostSites needs --allow-unverified to stop the migration without a lost site, and again to remove its fence.
func (o *uninstallOptions) checkLostSites(state topology.State) error {
	switch {
	case len(state.LostSites) == 0 || o.allowsUnverified:
		return nil
	case state.Phase == topology.PhaseRunning:
		return exitErrorf(exitRefused, "site %s is lost and has not been fenced, so it may accept writes when it returns; "+
			"wait until it has rejoined, run region remove %[1]s, or pass --allow-unverified", state.LostSites[0])
	case o.unfencesOldPrimary:
		return exitErrorf(exitRefused, "site %s was lost when uninstall stopped the migration, so it can lack rows; "+
			"pass --allow-unverified to remove its fence anyway", state.LostSites[0])
	default:
		return nil
	}
}

func (o *uninstallOptions) newRequest(outcome uninstallOutcome) uninstall.Request {
	return uninstall.Request{KeepsFence: outcome == outcomeLeftFenced, AllowsIncompleteCopy: o.allowsUnverified}
}

func isAgentUnreachable(err error) bool {
	code := rpc.GetCode(err)
	return err != nil && !errors.Is(err, rpc.ErrOtherProtocol) && (code == "" || code == rpc.CodeUnavailable)
}

// requireMatch refuses to leave a copy behind for good, unless the migration is abandoned before any cutover
// and its targets stay fenced, or --allow-unverified is set. It then reports whether the copies failed to match, which
// a later run cannot find out.
func (o *uninstallOptions) requireMatch(command *cobra.Command, session *session) (isUnverified bool, err error) {
	state, err := session.readState(command.Context())
	unfencesCopy := o.unfencesReplicas || o.unfencesOldPrimary && state.Epoch > 1
	if state.IsStopUnverified && unfencesCopy && !o.allowsUnverified {
		return false, exitErrorf(exitRefused, "not every copy matched when uninstall stopped the migration, so a replica "+
			"can lack rows; pass --allow-unverified to remove the fences anyway")
	}
	if err != nil || state.Phase != topology.PhaseRunning || verdict.IsUndecidable(len(state.Sites)) {
		return false, err
	}
	isMatchOptional, timeout := o.allowsUnverified || state.Epoch == 1 && !o.unfencesReplicas, o.timeout
	if isMatchOptional {
		timeout = min(timeout, abandonedMatchTimeout)
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	result, err := verifyShards(ctx, command, session)
	if isMatchOptional {
		return result.Verdict != verdict.Match, command.Context().Err()
	}
	if err != nil || result.Verdict == verdict.Match {
		return false, err
	}
	shard := result.Shards[slices.IndexFunc(result.Shards, func(shard shardDecision) bool {
		return shard.Verdict != verdict.Match
	})]
	return false, exitErrorf(exitRefused, "the verdict of shard %s is %s (%s), and no copy can catch up after uninstall; "+
		"resolve what lagproof status names, run region remove, or pass --allow-unverified", shard.Name, shard.Verdict,
		shard.Reason)
}

func (o *uninstallOptions) stopMigration(
	ctx context.Context, session *session, isUnverified bool,
) (topology.State, error) {
	entry := audit.Entry{Action: "uninstall", Details: map[string]string{
		"unfence_old_primary": strconv.FormatBool(o.unfencesOldPrimary),
		"unfence_replicas":    strconv.FormatBool(o.unfencesReplicas),
		"allow_unverified":    strconv.FormatBool(o.allowsUnverified),
	}}
	return session.updateState(ctx, entry, func(state *topology.State) error {
		if state.IsPreparing(state.Cutover.Attempt) {
			return exitErrorf(exitRefused, "cutover attempt %d is in progress; wait for it or run cutover --abort",
				state.Cutover.Attempt)
		}
		// An installation that start left incomplete can be removed and started again.
		if state.Phase == topology.PhaseRunning {
			state.Phase, state.IsStopUnverified = topology.PhaseStopped, isUnverified
		}
		return nil
	})
}

// chooseOutcome returns what uninstall does at site, and the flag that governs it.
func (o *uninstallOptions) chooseOutcome(
	session *session, state topology.State, site string,
) (outcome uninstallOutcome, flag string) {
	// Before start has finished, no target has been touched.
	if site == state.PrimarySite || state.Phase == topology.PhaseIdle {
		return outcomeRemoved, ""
	}
	unfences, flag := o.unfencesReplicas, "--unfence-replicas"
	isRemoved := !slices.Contains(state.Sites, site)
	if site == session.config.SourceSite ||
		slices.ContainsFunc(state.EpochStarts, func(start topology.EpochStart) bool { return start.Site == site }) {
		unfences, flag = o.unfencesOldPrimary, "--unfence-old-primary"
		// finish has verified the site that it retired.
		isRemoved = isRemoved && slices.Contains(state.RemovedSites, site)
	}
	if isRemoved {
		// A removed copy has stopped following the primary, and no verdict covers it.
		unfences, flag = unfences && o.allowsUnverified, flag+" --allow-unverified"
	}
	if unfences {
		return outcomeUnfenced, flag
	}
	return outcomeLeftFenced, flag
}

// uninstallSite records the sequences of the primary in sequencesByShard, and gives them to each copy that loses its
// fence.
func (o *uninstallOptions) uninstallSite(
	ctx context.Context, session *session, state topology.State, site string,
	sequencesByShard map[string][]catalog.Sequence,
) ([]uninstalledCopy, error) {
	expectedOutcome, unfenceFlag := o.chooseOutcome(session, state, site)
	agents := session.config.SelectNodes(config.RoleAgent, "", site)
	responses, errs := make([]uninstall.Response, len(agents)), make([]error, len(agents))
	var group sync.WaitGroup
	for index, agent := range agents {
		request := o.newRequest(expectedOutcome)
		if expectedOutcome == outcomeUnfenced {
			var hasSequences bool
			if request.PrimarySequences, hasSequences = sequencesByShard[agent.Shard]; !hasSequences && !o.allowsUnverified {
				errs[index] = rpc.Errorf(rpc.CodeRefused, "%s/%s keeps its fence, because the primary has not sent its sequences",
					site, agent.Shard)
				continue
			}
		}
		group.Go(func() {
			responses[index], errs[index] = uninstall.Endpoint.Call(ctx, session.client, agent, request)
		})
	}
	group.Wait()

	var copies []uninstalledCopy
	var failures []error
	for index, agent := range agents {
		outcome, err := expectedOutcome, errs[index]
		if isAgentUnreachable(err) && !slices.Contains(state.Sites, site) {
			outcome = outcomeSkipped
		} else if err != nil {
			outcome, failures = outcomeFailed, append(failures, err)
		} else if responses[index].LacksFence {
			outcome = outcomeUnfenced
		}
		if site == state.PrimarySite && err == nil {
			sequencesByShard[agent.Shard] = responses[index].Sequences
		}
		warnings := responses[index].Warnings
		if outcome == outcomeUnfenced && !slices.Contains(state.Sites, site) {
			warnings = append(warnings, "this copy lacks every write since its site left the migration")
		}
		copies = append(copies, uninstalledCopy{
			Shard: agent.Shard, Site: site, Outcome: outcome, Warnings: warnings, unfenceFlag: unfenceFlag,
			wasUnfenced: responses[index].LacksFence,
		})
	}
	return copies, errors.Join(failures...)
}
