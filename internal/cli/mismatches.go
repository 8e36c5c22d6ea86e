package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

const (
	mismatchPageSize = 10000
	// defaultTextMismatchLimit keeps a large incident readable.
	defaultTextMismatchLimit = 100
)

func init() { registerCommand(newMismatchesCommand) }

type mismatchOptions struct {
	*globalOptions
	shard, incident string
	filter          ledger.Filter
	limit           int
	timeout         time.Duration
}

// listedMismatch and listedIncident qualify the identifiers of a ledger with their shard.
type listedMismatch struct {
	ID         string `json:"id"`
	IncidentID string `json:"incident"`
	Shard      string `json:"shard"`
	ledger.Mismatch
}

type listedIncident struct {
	ID    string `json:"id"`
	Shard string `json:"shard"`
	ledger.Incident
}

func newMismatchesCommand(global *globalOptions) *cobra.Command {
	options := &mismatchOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "mismatches",
		Short: "List every mismatch found, repaired or not",
		Long:  "List every mismatch found, and the incidents that group them by copy and table.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runWithLister(command, options.printList)
		},
	}
	command.PersistentFlags().DurationVar(&options.timeout, "timeout", 30*time.Second,
		"how long to wait for each response")
	flags := command.Flags()
	flags.StringVar(&options.shard, "shard", "", "select only this `shard`")
	flags.StringVar(&options.filter.Site, "site", "", "select only this outlier `site`")
	addTableFlag(flags, &options.filter.Table, "select only this table")
	flags.StringVar(&options.incident, "incident", "", "select only the incident with this `ID`")
	flags.BoolVar(&options.filter.IsOpenOnly, "open", false, "select only what is open")
	flags.IntVar(&options.limit, "limit", 0, "list at most this many mismatches (default 100, or all with --json)")
	command.AddCommand(newShowMismatchCommand(options))
	return command
}

func formatFindingID(shard string, id ledger.ID) string { return shard + "/" + id.String() }

func parseFindingID(text string) (shard string, id ledger.ID, err error) {
	shard, localID, _ := strings.Cut(text, "/")
	if id, err = ledger.ParseID(localID); err != nil || shard == "" || id == 0 {
		return "", 0, exitErrorf(exitUsage, "ID %q does not have the form SHARD/EPOCH.NUMBER, as in shard0/1.2", text)
	}
	return shard, id, nil
}

// findingLister reads the ledgers of the selected shards.
type findingLister struct {
	session *session
	shards  []config.Shard
	timeout time.Duration
}

func (o *mismatchOptions) runWithLister(
	command *cobra.Command, run func(*cobra.Command, findingLister) error,
) (err error) {
	if o.incident != "" {
		if o.shard, o.filter.IncidentID, err = parseFindingID(o.incident); err != nil {
			return err
		}
	}
	return o.runWithTimeout(command, o.timeout, func(_ context.Context, session *session) error {
		shards, err := session.selectShards(o.shard, o.filter.Site)
		if err != nil {
			return err
		}
		return run(command, findingLister{session: session, shards: shards, timeout: o.timeout})
	})
}

// listIncidents also returns the agents that hold the incidents.
func (l findingLister) listIncidents(
	ctx context.Context, filter ledger.Filter,
) ([]listedIncident, []config.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, l.timeout)
	defer cancel()
	results, err := callPrimaries(ctx, l.session, l.shards, verify.IncidentsEndpoint, filter)
	incidents := []listedIncident{}
	var agents []config.Node
	for _, result := range results {
		err = cmp.Or(err, result.Err)
		if len(result.Response) > 0 {
			agents = append(agents, result.Node)
		}
		for _, incident := range result.Response {
			incidents = append(incidents, listedIncident{
				ID: formatFindingID(result.Node.Shard, incident.ID), Shard: result.Node.Shard, Incident: incident,
			})
		}
	}
	if errors.Is(err, errNotStarted) {
		err = nil
	}
	return incidents, agents, err
}

// visitMismatches visits up to limit mismatches, a page at a time.
func (l findingLister) visitMismatches(
	ctx context.Context, agents []config.Node, filter ledger.Filter, limit int, visit func(listedMismatch),
) error {
	for page := filter; len(agents) > 0 && limit > 0; {
		page.Limit = min(limit, mismatchPageSize)
		pageCtx, cancel := context.WithTimeout(ctx, l.timeout)
		mismatches, err := verify.MismatchesEndpoint.Call(pageCtx, l.session.client, agents[0], page)
		cancel()
		if err != nil {
			return err
		}
		shard := agents[0].Shard
		for _, mismatch := range mismatches {
			visit(listedMismatch{
				ID: formatFindingID(shard, mismatch.ID), IncidentID: formatFindingID(shard, mismatch.IncidentID),
				Shard: shard, Mismatch: mismatch,
			})
			page.FirstID = mismatch.ID + 1
		}
		limit -= len(mismatches)
		if len(mismatches) < page.Limit {
			agents, page = agents[1:], filter
		}
	}
	return nil
}

func (o *mismatchOptions) printList(command *cobra.Command, lister findingLister) error {
	if o.limit < 0 {
		return exitErrorf(exitUsage, "--limit is %d; it must be positive", o.limit)
	}
	incidents, agents, err := lister.listIncidents(command.Context(), o.filter)
	if err != nil {
		return err
	}
	if o.isJSON {
		return streamMismatchJSON(command.OutOrStdout(), incidents, func(visit func(listedMismatch)) error {
			return lister.visitMismatches(command.Context(), agents, o.filter, cmp.Or(o.limit, math.MaxInt), visit)
		})
	}
	var mismatches []listedMismatch
	limit := cmp.Or(o.limit, defaultTextMismatchLimit)
	if err := lister.visitMismatches(command.Context(), agents, o.filter, limit+1, func(mismatch listedMismatch) {
		mismatches = append(mismatches, mismatch)
	}); err != nil {
		return err
	}
	return o.printResult(command, nil, func(output io.Writer) {
		if len(incidents) == 0 && (o.shard != "" || o.filter != ledger.Filter{}) {
			fmt.Fprintln(output, "No mismatch meets the selection.")
			return
		}
		printFindings(output, incidents, mismatches[:min(limit, len(mismatches))])
		if len(mismatches) > limit {
			fmt.Fprintf(output, "\nThese are the first %d mismatches; see --open, --incident, --limit and --json.\n",
				limit)
		}
	})
}

// streamMismatchJSON writes one element a line, so that memory use does not grow with the number of mismatches.
func streamMismatchJSON(
	stdout io.Writer, incidents []listedIncident, visitMismatches func(func(listedMismatch)) error,
) error {
	output, separator := bufio.NewWriter(stdout), ""
	writeElement := func(element any) {
		encoded, _ := json.Marshal(element)
		fmt.Fprintf(output, "%s\n    %s", separator, encoded)
		separator = ","
	}
	fmt.Fprint(output, "{\n  \"incidents\": [")
	for _, incident := range incidents {
		writeElement(incident)
	}
	separator = ""
	fmt.Fprint(output, "\n  ],\n  \"mismatches\": [")
	if err := visitMismatches(func(mismatch listedMismatch) { writeElement(mismatch) }); err != nil {
		return err
	}
	fmt.Fprint(output, "\n  ]\n}\n")
	return output.Flush()
}

func printFindings(output io.Writer, incidents []listedIncident, mismatches []listedMismatch) {
	if len(incidents) == 0 {
		fmt.Fprintln(output, "No mismatches.")
		return
	}
	fmt.Fprintln(output, "INCIDENT\tSITE\tTABLE\tPOSITION\tROWS\tOPEN\tDETECTED")
	for _, incident := range incidents {
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%d\t%d\t%s\n", incident.ID, incident.Site, incident.Table,
			incident.Position,
			incident.MismatchCount, incident.OpenCount, incident.DetectedAt.Format(time.RFC3339))
	}
	fmt.Fprintln(output, "\nMISMATCH\tSITE\tTABLE\tPOSITION\tKEY\tKIND\tSTATE")
	for _, mismatch := range mismatches {
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\t%s\n", mismatch.ID, mismatch.Site, mismatch.Table,
			mismatch.Position,
			formatPairs(mismatch.Key), mismatch.formatKind(), mismatch.formatState())
	}
}

func (m listedMismatch) formatKind() string {
	if m.Kind == ledger.KindRange {
		return fmt.Sprintf("range, about %d rows", m.RowCount)
	}
	return string(m.Kind)
}

func (m listedMismatch) formatState() string {
	switch {
	case m.IsRepaired:
		return fmt.Sprintf("repaired at position %d", m.RepairedPosition)
	case m.Resolution == ledger.ResolutionOverwritten:
		return "open, overwritten"
	case m.Resolution == ledger.ResolutionSiteRemoved:
		return "site removed"
	default:
		return cmp.Or(string(m.Resolution), "open")
	}
}

var plainValuePattern = regexp.MustCompile(`^[\w.,:@/+-]+$`)

// formatPairs returns NAME=VALUE for each entry. It quotes any text that a terminal could misread.
func formatPairs(values map[string]string) string {
	quoteText := func(text string) string {
		if plainValuePattern.MatchString(text) {
			return text
		}
		return strconv.Quote(text)
	}
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, quoteText(name)+"="+quoteText(values[name]))
	}
	return cmp.Or(strings.Join(pairs, " "), "-")
}
