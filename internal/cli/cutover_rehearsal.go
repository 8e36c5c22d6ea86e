package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/cutover"
)

// pauseParts are the keys of cutover.Outcome.Timings that make up a rehearsal's pause, in their order.
var pauseParts = []string{"hold", "close", "match", "ready", "vote", "abort", "open"}

type rehearsalResult struct {
	cutover.Outcome
	// Sessions names those that a cutover would have ended, as for a dry run.
	Sessions []string `json:"sessions,omitempty"`
}

func (o *cutoverOptions) rehearseCutover(command *cobra.Command, session *session, operator *cutover.Operator) error {
	operator.Rehearses = true
	outcome, err := operator.CutOver(command.Context(), o.targetSite, time.Now().Add(o.timeout))
	if err != nil {
		return err
	}
	if outcome.PrimarySite == o.targetSite {
		return exitErrorf(exitRefused, "site %s is already the primary, so there is nothing to rehearse", o.targetSite)
	}
	warnOfSkippedGateways(command, outcome)
	result := rehearsalResult{outcome, session.describeGatewaySessions(command.Context(), o.targetSite)}
	return o.printResult(command, result, result.print)
}

func (r rehearsalResult) print(output io.Writer) {
	fmt.Fprintf(output, "Every step before the decision succeeded. Site %s is still the primary.\n", r.PrimarySite)
	if pause := r.GetPause(); pause > 0 {
		var parts []string
		for _, part := range pauseParts {
			parts = append(parts, fmt.Sprintf("%s %.0f ms", part, r.Timings[part].MaxMilliseconds))
		}
		fmt.Fprintf(output, "Writes were paused for %s: %s.\n", pause, strings.Join(parts, ", "))
	}
	if timing, isMeasured := r.Timings["gateway_pause"]; isMeasured {
		fmt.Fprintf(output, "Clients waited for up to %.0f ms, at %s.\n", timing.MaxMilliseconds, timing.Slowest)
	}
	for _, line := range r.Sessions {
		fmt.Fprintf(output, "Sessions: %s\n", line)
	}
}
