package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"lagproof.dev/lagproof/internal/observe/estimate"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

// printFindings prints a finding that several copies share once.
func (r *checkResult) printFindings(output io.Writer) {
	copyNames := map[preflight.Finding][]string{}
	for _, finding := range r.Findings {
		copyNames[finding.Finding] = append(copyNames[finding.Finding], finding.Site+"/"+finding.Shard)
	}
	for _, finding := range r.Findings {
		if names, isFound := copyNames[finding.Finding]; isFound {
			fmt.Fprintf(output, "%s: %s %s\n  at: %s\n  remedy: %s\n",
				finding.Severity, finding.Object, finding.Problem, strings.Join(names, ", "), finding.Remedy)
			delete(copyNames, finding.Finding)
		}
	}
	for _, name := range r.Excluded {
		fmt.Fprintf(output, "excluded: %s is neither copied nor verified\n", name)
	}
}

func (r *checkResult) printReport(output io.Writer) {
	r.printFindings(output)
	const stalePercentage = 100 * estimate.StaleFraction
	estimate := r.Estimate
	formatSize := func(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }
	fmt.Fprintf(output, "Data:\t%s, about %s rows, %s\n",
		english.Plural(estimate.TableCount, "table", ""), humanize.Comma(estimate.RowCount),
		formatSize(estimate.TableBytes))
	fmt.Fprintf(output, "Disk per site:\t%s for PostgreSQL, %s for lagproof's digest index\n",
		formatSize(estimate.TableBytes+estimate.IndexBytes), formatSize(estimate.DigestIndexBytes))
	fmt.Fprintf(output,
		"Bandwidth:\t%s for the copy, then about %s/s per target (the current WAL rate), before compression\n",
		formatSize(estimate.TransferBytes), formatSize(estimate.WALBytesPerSecond))
	formatRate := func(rate int64) string {
		if rate == 0 {
			return "not measured"
		}
		return formatSize(rate) + "/s"
	}
	fmt.Fprintf(output, "Speed:\treading a shard %s, slowest link %s; lower while the application is busy\n",
		formatRate(estimate.ReadBytesPerSecond), formatRate(estimate.LinkBytesPerSecond))
	if r.Capacity == nil || r.Capacity.KeepsUp {
		fmt.Fprintf(output, "Duration:\tabout %s to the first match by copying, %s with --adopt if %g%% of rows differ\n",
			time.Duration(estimate.DurationSeconds)*time.Second, time.Duration(estimate.AdoptionSeconds)*time.Second,
			stalePercentage)
		r.printFasterMethod(output)
	} else {
		fmt.Fprintln(output, "Duration:\tno match for as long as the application writes at this rate")
	}
	if r.Capacity != nil {
		printCapacity(output, r.Capacity)
	}
	if r.IsReady {
		fmt.Fprintln(output, "Result:\tready")
	}
}

// printFasterMethod compares a copy with a standby, the only seed whose preparation can be estimated.
func (r *checkResult) printFasterMethod(output io.Writer) {
	standbyDuration := time.Duration(r.Estimate.StandbySeconds) * time.Second
	switch {
	case r.hasOtherVersion:
		fmt.Fprintln(output, "Faster method:\tcopying; a physical standby needs the primary's major version")
	case r.Estimate.StandbySeconds < r.Estimate.DurationSeconds:
		fmt.Fprintf(output, "Faster method:\tphysical standbys of the primary and start --adopt, about %s with their base backup\n",
			standbyDuration)
	default:
		fmt.Fprintf(output, "Faster method:\tcopying; physical standbys would take about %s with their base backup\n", standbyDuration)
	}
}

func (r *checkResult) printPlans(output io.Writer) {
	fmt.Fprint(output, install.PlanHeader)
	for _, plan := range r.Plans {
		fmt.Fprintf(
			output, "\n-- Shard %s at site %s\nSET lagproof.agent = on;\nSET search_path = pg_catalog, pg_temp;\n",
			plan.Shard, r.PrimarySite,
		)
		for _, step := range plan.Steps {
			fmt.Fprint(output, "\n", step.FormatScript())
		}
	}
}
