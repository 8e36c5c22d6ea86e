package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/scrub"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

const (
	scrubRetryDelay     = 200 * time.Millisecond
	scrubVerdictTimeout = 2 * time.Minute
)

func init() { registerCommand(newScrubCommand) }

type scrubResult struct {
	HasDamage bool        `json:"has_damage"`
	Copies    []copyScrub `json:"copies"`

	hasDamagedRows bool
}

type copyScrub struct {
	Shard string `json:"shard"`
	Site  string `json:"site"`
	scrub.Progress
	// Error is that of the latest call to the copy's agent.
	Error string `json:"error,omitempty"`
}

func newScrubCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "scrub",
		Short: "Read every copy back from storage now, and wait for it",
		Long: "Read every copy back from storage now, and wait for it: its rows, its indexes and its standbys.\n" +
			"Damaged rows are reported as mismatches. A damaged index of a replica is rebuilt.\n" +
			"Exit status: 0 no damage; 1 damage was found; 3 not complete before --timeout.",
		Args: cobra.NoArgs,
	}
	timeout := command.Flags().Duration("timeout", 24*time.Hour,
		"how long to wait; the scrub then continues at its background rate")
	site := command.Flags().String("site", "", "read only the copies at this `site`")
	shard := command.Flags().String("shard", "", "read only the copies of this `shard`")
	request := scrub.Request{IsComplete: true}
	addTableFlag(command.Flags(), &request.Table, "read only this table")
	command.Flags().BoolVar(&request.IncludesLargeIndexes, "large-indexes", false,
		"also check the indexes of tables above 256 MiB at the primary site, which holds a long snapshot there")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.runWithTimeout(command, *timeout, func(ctx context.Context, session *session) error {
			agents, err := selectScrubAgents(ctx, session, *shard, *site)
			if err != nil {
				return err
			}
			copies, err := runScrubRequest(ctx, command, session, agents, request)
			if err != nil {
				return err
			}
			result := scrubResult{Copies: copies, hasDamagedRows: confirmDamage(ctx, command, session, copies)}
			result.HasDamage = result.hasDamagedRows || slices.ContainsFunc(copies, copyScrub.hasOtherDamage)
			return cmp.Or(options.printResult(command, result, result.printText), result.getError())
		})
	}
	return command
}

func selectScrubAgents(ctx context.Context, session *session, shard, site string) ([]config.Node, error) {
	state, err := session.readState(ctx)
	switch {
	case err != nil:
		return nil, err
	case state.Phase != topology.PhaseRunning:
		return nil, checkRunning(state)
	case state.Controls.IsPaused:
		return nil, exitErrorf(exitRefused, "the migration is paused; run 'lagproof resume' first")
	}
	agents := slices.DeleteFunc(session.config.SelectNodes(config.RoleAgent, shard, site),
		func(agent config.Node) bool { return !state.IsRunningAt(agent.Site) })
	if len(agents) == 0 {
		return nil, exitErrorf(exitUsage, "no copy of the migration has --shard %q and --site %q", shard, site)
	}
	return agents, nil
}

// runScrub reads the rows of table, or of every table if it is empty, on each of agents. If ctx ends first, the
// unfinished copies are not IsDone.
func runScrub(
	ctx context.Context, command *cobra.Command, session *session, agents []config.Node, table string,
) ([]copyScrub, error) {
	return runScrubRequest(ctx, command, session, agents, scrub.Request{Table: table})
}

func runScrubRequest(
	ctx context.Context, command *cobra.Command, session *session, agents []config.Node, request scrub.Request,
) ([]copyScrub, error) {
	copies := make([]copyScrub, len(agents))
	request.ID = rand.Text()
	progress := newProgressDisplay(command.ErrOrStderr())
	defer progress.close()
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for index, agent := range agents {
		group.Go(func() error {
			return followScrub(ctx, session, agent, request, func(current copyScrub) {
				mutex.Lock()
				defer mutex.Unlock()
				copies[index] = current
				showScrubProgress(progress, copies, current.Site)
			})
		})
	}
	return copies, group.Wait()
}

func showScrubProgress(display *progressDisplay, copies []copyScrub, site string) {
	var readBytes, totalBytes int64
	for _, scrubbed := range copies {
		if scrubbed.Site == site {
			readBytes, totalBytes = readBytes+scrubbed.ReadBytes, totalBytes+scrubbed.TotalBytes
		}
	}
	if totalBytes > 0 {
		display.update(site, "scrubbing", 100*readBytes/totalBytes, formatByteProgress(readBytes, totalBytes))
	}
}

func formatByteProgress(readBytes, totalBytes int64) string {
	return fmt.Sprintf("%s of %s", humanize.IBytes(uint64(readBytes)), humanize.IBytes(uint64(totalBytes)))
}

// followScrub repeats request until the agent has completed it or ctx ends, and reports each state.
// It returns an error only for an invalid request.
func followScrub(
	ctx context.Context, session *session, agent config.Node, request scrub.Request, report func(copyScrub),
) error {
	current := copyScrub{Shard: agent.Shard, Site: agent.Site}
	for report(current); !current.IsDone && ctx.Err() == nil; report(current) {
		switch progress, err := scrub.RunEndpoint.Call(ctx, session.client, agent, request); {
		case err == nil:
			current.Progress, current.Error = progress, ""
		case rpc.GetCode(err) == rpc.CodeInvalid:
			return err
		case ctx.Err() == nil:
			current.Error = err.Error()
			_ = host.Sleep(ctx, scrubRetryDelay)
		}
	}
	return nil
}

// confirmDamage waits for the verdict that records the findings as mismatches. Findings of earlier
// passes no longer count once the copies match.
func confirmDamage(ctx context.Context, command *cobra.Command, session *session, copies []copyScrub) bool {
	var hasFindings, hasNewFindings bool
	for _, scrubbed := range copies {
		for _, damage := range scrubbed.Damage {
			hasFindings, hasNewFindings = true, hasNewFindings || damage.NewRowCount > 0 ||
				damage.UnreadablePageCount > 0
		}
	}
	if !hasFindings {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, scrubVerdictTimeout)
	defer cancel()
	result, err := verifyShards(ctx, command, session)
	return hasNewFindings || err != nil || result.Verdict != verdict.Match
}

func (r scrubResult) printText(output io.Writer) {
	for _, scrubbed := range r.Copies {
		outcome := fmt.Sprintf("read %d rows, %s", scrubbed.RowCount, humanize.IBytes(uint64(scrubbed.TotalBytes)))
		if !scrubbed.IsDone {
			outcome = "not complete: " +
				cmp.Or(scrubbed.Error, formatByteProgress(scrubbed.ReadBytes, scrubbed.TotalBytes))
		}
		switch {
		case len(scrubbed.Damage) > 0 && r.hasDamagedRows:
			for _, damage := range scrubbed.Damage {
				fmt.Fprintf(output, "%s\t%s\tDAMAGED: %s has %d damaged rows and %d unreadable pages; %s\n",
					scrubbed.Shard, scrubbed.Site, damage.Table, max(damage.NewRowCount, damage.KnownRowCount),
					damage.UnreadablePageCount, outcome)
			}
		case scrubbed.IsDone && !scrubbed.hasOtherDamage():
			fmt.Fprintf(output, "%s\t%s\tno damage found; %s\n", scrubbed.Shard, scrubbed.Site, outcome)
		default:
			fmt.Fprintf(output, "%s\t%s\t%s\n", scrubbed.Shard, scrubbed.Site, outcome)
		}
		for _, finding := range scrubbed.describeFindings() {
			fmt.Fprintf(output, "%s\t%s\t%s\n", scrubbed.Shard, scrubbed.Site, finding)
		}
	}
}

// hasOtherDamage reports whether an index or a standby is damaged.
func (c copyScrub) hasOtherDamage() bool {
	return slices.ContainsFunc(c.Indexes, func(index scrub.IndexFinding) bool { return index.IsDamaged }) ||
		slices.ContainsFunc(c.Standbys, func(standby scrub.StandbyStatus) bool {
			return len(standby.DescribeDamage()) > 0
		})
}

// describeFindings returns a line for each index or standby that is not known to be intact.
func (c copyScrub) describeFindings() (lines []string) {
	var unchecked []scrub.IndexFinding
	for _, index := range c.Indexes {
		switch {
		case index.IsRebuilt:
			lines = append(lines, fmt.Sprintf("DAMAGED: index %s, which has been rebuilt", index.Name))
		case index.IsDamaged:
			lines = append(lines, fmt.Sprintf("DAMAGED: index %s, which is not rebuilt: %s; see lagproof status",
				index.Name, index.Reason))
		default:
			unchecked = append(unchecked, index)
		}
	}
	lines = append(lines, describeUncheckedIndexes("", unchecked)...)
	for _, standby := range c.Standbys {
		lines = append(lines, describeUncheckedIndexes(" on standby "+standby.Address, standby.UncheckedIndexes)...)
		for _, sentence := range standby.DescribeDamage() {
			lines = append(lines, "DAMAGED: "+sentence)
		}
		if standby.Error != "" {
			lines = append(lines, fmt.Sprintf("standby %s was not read: %s",
				standby.Address, strings.Join(strings.Fields(standby.Error), " ")))
		}
	}
	return lines
}

// describeUncheckedIndexes returns a line for each reason. location follows "not checked".
func describeUncheckedIndexes(location string, indexes []scrub.IndexFinding) (lines []string) {
	namesByReason := map[string][]string{}
	for _, index := range indexes {
		namesByReason[index.Reason] = append(namesByReason[index.Reason], index.Name)
	}
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		names := namesByReason[reason]
		lines = append(lines, fmt.Sprintf("%s not checked%s (%s): %s",
			english.Plural(len(names), "index", "indexes"), location, strings.Join(names, ", "), reason))
	}
	return lines
}

func (r scrubResult) getError() error {
	if r.hasDamagedRows {
		return exitErrorf(exitMismatch, "stored rows are damaged; 'lagproof mismatches' lists their keys")
	}
	if r.HasDamage {
		return exitErrorf(exitMismatch, "an index or a standby was found damaged")
	}
	if slices.ContainsFunc(r.Copies, func(scrubbed copyScrub) bool { return !scrubbed.IsDone }) {
		return exitErrorf(exitRefused, "the scrub is not complete; it continues in the background")
	}
	return nil
}
