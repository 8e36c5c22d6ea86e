package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/topology"
)

func init() {
	registerCommand(newPauseCommand)
	registerCommand(newResumeCommand)
	registerCommand(newThrottleCommand)
}

func newPauseCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "pause",
		Short: "Suspend copy, apply, scrub and repair",
		Long: "Suspend copy, apply, scrub and repair on every copy. Clients keep writing and the log stores keep\n" +
			"capturing, so the primary retains no WAL. status shows how long the log can hold the backlog.",
		Args: cobra.NoArgs,
		RunE: options.withSession(func(command *cobra.Command, session *session) error {
			return options.updateControls(command, session, nil, func(controls *topology.Controls) {
				controls.IsPaused = true
			})
		}),
	}
}

func newResumeCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "resume",
		Short: "Continue after pause",
		Args:  cobra.NoArgs,
		RunE: options.withSession(func(command *cobra.Command, session *session) error {
			return options.updateControls(command, session, nil, func(controls *topology.Controls) {
				controls.IsPaused = false
			})
		}),
	}
}

func getRateFields(controls *topology.Controls) map[string]*int64 {
	return map[string]*int64{"copy": &controls.CopyRate, "scrub": &controls.ScrubRate, "repair": &controls.RepairRate}
}

func newThrottleCommand(options *globalOptions) *cobra.Command {
	rates, rateTexts := map[string]config.ByteSize{}, map[string]string{}
	command := &cobra.Command{
		Use:   "throttle [--copy RATE] [--scrub RATE] [--repair RATE]",
		Short: "Show or change the rate limits of the running migration",
		Long: "Limit the bytes per second of each copy. The limits take effect at once and survive restarts.\n" +
			"A rate of 0 restores the value in the configuration file.",
		Example: "  lagproof throttle --copy 50MB --scrub 10MiB/s\n  lagproof throttle --copy 0",
		Args:    cobra.NoArgs,
		RunE: options.withSession(func(command *cobra.Command, session *session) error {
			if len(rates) == 0 {
				return options.updateControls(command, session, nil, nil)
			}
			return options.updateControls(command, session, rateTexts, func(controls *topology.Controls) {
				for name, rate := range rates {
					*getRateFields(controls)[name] = int64(rate)
				}
			})
		}),
	}
	for name := range getRateFields(&topology.Controls{}) {
		command.Flags().Func(name, "bytes per second of the "+name+
			", as a `rate` such as 50MB", func(text string) error {
			var rate config.ByteSize
			err := rate.UnmarshalText([]byte(strings.TrimSuffix(text, "/s")))
			rates[name], rateTexts[name] = rate, text
			return err
		})
	}
	return command
}

// updateControls applies modify, unless it is nil, and prints the resulting controls.
func (o *globalOptions) updateControls(
	command *cobra.Command, session *session, auditDetails map[string]string, modify func(*topology.Controls),
) (err error) {
	var state topology.State
	if modify == nil {
		state, err = session.readState(command.Context())
	} else {
		state, err = session.updateState(command.Context(), audit.Entry{
			Action: command.Name(), Details: auditDetails,
		}, func(state *topology.State) error {
			modify(&state.Controls)
			return nil
		})
	}
	if err != nil {
		return err
	}
	return o.printResult(command, state.Controls, func(output io.Writer) {
		fmt.Fprintln(output, "Controls:", status.DescribeControls(state.Controls))
	})
}
