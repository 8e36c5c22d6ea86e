package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/verify/ledger"
)

func newShowMismatchCommand(options *mismatchOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "show ID",
		Short:   "Show the details of one mismatch, or the mismatches of one incident",
		Example: "  lagproof mismatches show shard0/1.2",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var id ledger.ID
			if options.shard, id, err = parseFindingID(arguments[0]); err != nil {
				return err
			}
			return options.runWithLister(command, func(command *cobra.Command, lister findingLister) error {
				return options.printFinding(command, lister, id)
			})
		},
	}
}

func (o *mismatchOptions) printFinding(command *cobra.Command, lister findingLister, id ledger.ID) error {
	// The incident of a mismatch has a lower ID.
	incidents, agents, err := lister.listIncidents(command.Context(), ledger.Filter{LastID: id})
	if err != nil {
		return err
	}
	if len(incidents) > 0 && incidents[len(incidents)-1].Incident.ID == id {
		o.filter.IncidentID = id
		return o.printList(command, lister)
	}
	var mismatch listedMismatch
	if err := lister.visitMismatches(
		command.Context(), agents, ledger.Filter{FirstID: id, LastID: id}, 1, func(found listedMismatch) {
			mismatch = found
		},
	); err != nil {
		return err
	}
	if mismatch.ID == "" {
		return exitErrorf(exitUsage, "no mismatch or incident has the ID %s", formatFindingID(o.shard, id))
	}
	return o.printResult(command, mismatch, mismatch.printDetails)
}

func (m listedMismatch) printDetails(output io.Writer) {
	lastGoodPosition := "unknown"
	if m.LastGoodPosition > 0 {
		lastGoodPosition = fmt.Sprint(m.LastGoodPosition)
	}
	fmt.Fprintf(output, "Mismatch\t%s, of incident %s\n", m.ID, m.IncidentID)
	fmt.Fprintf(output, "Outlier\t%s\nTable\t%s\nKey\t%s\nKind\t%s\n", m.Site, m.Table, formatPairs(m.Key), m.formatKind())
	fmt.Fprintf(output, "Differing columns\t%s\n", cmp.Or(strings.Join(m.Columns, ", "), "-"))
	fmt.Fprintf(output, "Position\t%d\nLast good position\t%s\n", m.Position, lastGoodPosition)
	fmt.Fprintf(output, "Detected\t%s\nFound by\t%s\nState\t%s\n",
		m.DetectedAt.Format(time.RFC3339), m.Detector, m.formatState())
}
