package status

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// maxSummaryRows is the number of shards, blockers or warnings that the short text lists.
const maxSummaryRows = 8

// WriteText writes the status for a person, in tab-separated columns. Unless isComplete, its length
// does not depend on the number of shards.
func (c *Cluster) WriteText(output io.Writer, isComplete bool) {
	rowLimit := maxSummaryRows
	if isComplete {
		rowLimit = len(c.Shards)*len(c.Sites) + len(c.Blockers) + len(c.Warnings)
	}
	c.writeHeader(output)
	c.writeVersions(output)
	writeList(output, "Blockers", c.Blockers, rowLimit)
	writeList(output, "Bottlenecks", c.listBottlenecks(), rowLimit)
	writeList(output, "Warnings", c.Warnings, rowLimit)
	fmt.Fprintln(output, "\nSITE\tSTATE\tVERDICT\tLAG\tSCRUBBED\tSURVIVES DISK LOSS\tPROGRESS")
	for _, site := range c.SummarizeSites() {
		site.writeRow(output)
	}
	c.writeShards(output, rowLimit)
	if omissions := observable.DescribeOmissions(c.NotCovered); omissions != nil {
		fmt.Fprintf(output, "\nNot covered: %s\n", strings.Join(omissions, "\nNot covered: "))
	}
	c.writeUndecodedDelays(output)
}

func (c *Cluster) formatClientCount() string {
	switch {
	case c.SilentGatewayCount == 0:
		return humanize.Comma(int64(c.ClientCount))
	case c.ClientCount == 0:
		return "an unknown number of"
	default:
		return "at least " + humanize.Comma(int64(c.ClientCount))
	}
}

func (c *Cluster) writeHeader(output io.Writer) {
	if c.Phase == topology.PhaseIdle && !c.HasQuorum {
		fmt.Fprintln(output, "Migration:\tunknown, because no node knows its state")
	} else if c.PrimarySite == "" {
		fmt.Fprintln(output, "Migration:\tthe primary site is unknown, because neither a quorum nor a copy's node answers")
	} else {
		fmt.Fprintf(output, "Migration:\t%s; primary site %s at epoch %d; %s gateway clients\n",
			c.Phase, c.PrimarySite, c.Epoch, c.formatClientCount())
	}
	fmt.Fprintf(output, "Cutover:\t%s\n", c.describeCutover())
	if c.RollbackReady {
		fmt.Fprintf(output, "Rollback:\tREADY: lagproof cutover --to %s\n", c.RollbackSite)
	} else if c.RollbackSite != "" {
		fmt.Fprintf(output, "Rollback:\tNOT READY: see lagproof cutover --to %s --dry-run\n", c.RollbackSite)
	}
	if c.Controls != (topology.Controls{}) {
		fmt.Fprintf(output, "Controls:\t%s\n", DescribeControls(c.Controls))
	}
	var gateways []gateway.Status
	for _, node := range c.Nodes {
		if node.Gateway != nil {
			gateways = append(gateways, *node.Gateway)
		}
	}
	for _, line := range gateway.DescribeSessions(gateways) {
		fmt.Fprintf(output, "Sessions:\t%s\n", line)
	}
	if node, isPaced := c.findSlowestPacedNode(); isPaced {
		fmt.Fprintf(output,
			"Pacing:\tthe application's load limits reads of %s at %s to %s/s; pacing.min_rate is the floor\n",
			node.Shard, node.Site, humanize.IBytes(uint64(node.Agent.PacingRate)))
	}
	if index := slices.IndexFunc(c.Shards, func(shard Shard) bool { return shard.DirectWriter != "" }); index >= 0 {
		fmt.Fprintf(output, "Bypass:\t%s is written without a gateway by %s\n",
			c.Shards[index].Name, c.Shards[index].DirectWriter)
	}
}

// findSlowestPacedNode finds nothing unless a verdict waits for an initial copy or an index build.
func (c *Cluster) findSlowestPacedNode() (Node, bool) {
	nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool {
		return node.Agent == nil || node.Agent.PacingRate == 0
	})
	if len(nodes) == 0 ||
		!slices.ContainsFunc(c.SummarizeSites(), func(site SiteSummary) bool { return site.LoadProgress != nil }) {
		return Node{}, false
	}
	return slices.MinFunc(nodes, func(a, b Node) int {
		return cmp.Compare(a.Agent.PacingRate, b.Agent.PacingRate)
	}), true
}

// ListCutoverTargets returns the sites that could become the primary if there were no Blockers.
func (c *Cluster) ListCutoverTargets() (names []string) {
	for _, site := range c.Sites {
		if site.Name != c.PrimarySite && len(site.TargetBlockers) == 0 {
			names = append(names, site.Name)
		}
	}
	return names
}

func (c *Cluster) describeCutover() string {
	switch {
	case c.Cutover.Phase == topology.CutoverPreparing:
		return fmt.Sprintf("attempt %d to %s is in progress", c.Cutover.Attempt, c.Cutover.TargetSite)
	case c.CutoverReady:
		return "READY: lagproof cutover --to " + english.WordSeries(c.ListCutoverTargets(), "or")
	default:
		return "NOT READY"
	}
}

// DescribeControls returns the operator's live settings in one line.
func DescribeControls(controls topology.Controls) string {
	formatRate := func(bytesPerSecond int64) string {
		if bytesPerSecond == 0 {
			return "as configured"
		}
		return humanize.IBytes(uint64(bytesPerSecond)) + "/s"
	}
	activity := "not paused"
	if controls.IsPaused {
		activity = "PAUSED"
	}
	return fmt.Sprintf("%s; copy %s, scrub %s, repair %s",
		activity, formatRate(controls.CopyRate), formatRate(controls.ScrubRate), formatRate(controls.RepairRate))
}

func writeList(output io.Writer, title string, lines []string, rowLimit int) {
	if len(lines) == 0 {
		return
	}
	fmt.Fprintf(output, "\n%s:\n", title)
	for _, line := range lines[:min(len(lines), rowLimit)] {
		fmt.Fprintf(output, "  - %s\n", strings.Join(strings.Fields(line), " "))
	}
	writeOmittedCount(output, len(lines)-rowLimit)
}

func writeOmittedCount(output io.Writer, omittedCount int) {
	if omittedCount > 0 {
		fmt.Fprintf(output, "  ... and %d more; --all lists them\n", omittedCount)
	}
}

// writeShards lists the worst shards first if they do not all fit.
func (c *Cluster) writeShards(output io.Writer, rowLimit int) {
	shards := c.Shards
	if len(shards) > rowLimit {
		shards = slices.SortedStableFunc(slices.Values(shards), func(a, b Shard) int {
			return cmp.Or(compareVerdicts(b.Verdict, a.Verdict), cmp.Compare(b.Position-b.VerifiedPosition,
				a.Position-a.VerifiedPosition))
		})[:rowLimit]
	}
	fmt.Fprintln(output, "\nSHARD\tVERDICT\tPOSITION\tVERIFIED\tLOG RETENTION LEFT")
	for _, shard := range shards {
		verified, retention := "not yet", "-"
		if shard.VerifiedPosition > 0 {
			verified = fmt.Sprintf("%d (%s ago)", shard.VerifiedPosition, formatSeconds(shard.VerifiedAgeSeconds))
		}
		if shard.RetentionSecondsLeft > 0 {
			retention = formatSeconds(shard.RetentionSecondsLeft)
		}
		fmt.Fprintf(output, "%s\t%s\t%d\t%s\t%s\n",
			shard.Name, formatVerdict(shard.Verdict), shard.Position, verified, retention)
	}
	writeOmittedCount(output, len(c.Shards)-rowLimit)
	if index := slices.IndexFunc(shards, func(shard Shard) bool { return shard.Generation > 1 }); index >= 0 {
		fmt.Fprintf(output, "The positions of %s jumped when log generation %d began, after a lost slot or a promotion.\n",
			shards[index].Name, shards[index].Generation)
	}
}

func (s SiteSummary) writeRow(output io.Writer) {
	lag, scrubAge, survivesDiskLoss := s.DescribeLag(), "-", "no"
	if s.IsBehind && s.StateCounts[StateUnreachable] == 0 {
		lag = "BEHIND " + lag
	}
	if !s.ScrubbedAt.IsZero() {
		scrubAge = formatSeconds(time.Since(s.ScrubbedAt).Seconds()) + " ago"
	}
	if s.SurvivesDiskLoss {
		survivesDiskLoss = "yes"
	} else if s.HasSlowLink || s.StateCounts[StateUnreachable] > 0 {
		survivesDiskLoss = "unknown"
	}
	fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
		s.Name, s.DescribeStates(), s.DescribeVerdict(), lag, scrubAge, survivesDiskLoss,
		cmp.Or(s.LoadProgress, s.ScrubProgress))
}

// DescribeLag returns the lag of the site, or what is known of it.
func (s SiteSummary) DescribeLag() string {
	switch {
	case s.IsPrimary:
		return "primary"
	case !s.HasPosition:
		return "-"
	case s.ExposureSeconds > 0:
		return "unknown; may lack the last " + formatSeconds(s.ExposureSeconds)
	case s.IsLagUnknown && s.LagChanges == 0:
		return "unknown"
	}
	lag := fmt.Sprintf("%s changes, %s", humanize.Comma(int64(s.LagChanges)), formatSeconds(s.LagSeconds))
	if s.IsLagUnknown {
		return "at least " + lag
	}
	return lag
}

// DescribeVerdict returns the worst verdict of the site's copies, with the number of rows left to repair.
func (s SiteSummary) DescribeVerdict() string {
	if s.DifferingRowCount == 0 {
		return formatVerdict(s.Verdict)
	}
	return fmt.Sprintf("%s, %s to repair",
		formatVerdict(s.Verdict), english.Plural(int(s.DifferingRowCount), "row", ""))
}

// DescribeStates returns the state of the site's copies, with counts if they differ.
func (s SiteSummary) DescribeStates() string {
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(s.StateCounts)) {
		if len(s.StateCounts) == 1 {
			return string(state)
		}
		parts = append(parts, fmt.Sprintf("%d %s", s.StateCounts[state], state))
	}
	return strings.Join(parts, ", ")
}

func (p *Progress) String() string {
	if p == nil {
		return "-"
	}
	text := p.Description
	if p.TotalBytes > 0 {
		text += fmt.Sprintf(", %d%% of %s", p.GetPercent(), humanize.IBytes(uint64(p.TotalBytes)))
	}
	if p.RemainingSeconds >= 1 && p.GetPercent() > 0 {
		text += ", ETA " + formatSeconds(p.RemainingSeconds)
	}
	return text
}

func formatVerdict(value verdict.Verdict) string {
	if value == verdict.Mismatch {
		return "MISMATCH"
	}
	return string(value)
}

func formatSeconds(seconds float64) string {
	const minute, hour, day, year = 60, 3600, 86400, 365 * 86400
	switch {
	case seconds < 2*minute:
		return fmt.Sprintf("%.1fs", seconds)
	case seconds < 2*hour:
		return fmt.Sprintf("%.0fm", seconds/minute)
	case seconds < 2*day:
		return fmt.Sprintf("%.1fh", seconds/hour)
	case seconds < year:
		return fmt.Sprintf("%.1fd", seconds/day)
	default:
		return "over a year"
	}
}
