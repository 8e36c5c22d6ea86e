package cli

import (
	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/cutover"
)

func init() { registerCommand(newFinishCommand) }

func newFinishCommand(options *globalOptions) *cobra.Command {
	retirement := siteChange{
		options, (*cutover.Operator).RetireSite,
		"Site %s is retired and stays fenced. Move clients off its gateways, then shut its machines down.\n",
	}
	return retirement.attachTo(&cobra.Command{
		Use:   "finish [SITE]",
		Short: "Retire the old site after a cutover",
		Long: "Confirm that SITE (by default the source site) is fenced and that every copy matches, then take it out\n" +
			"of verdicts, log retention and the coordinator. The other sites keep replicating and verifying.\n" +
			"A rollback to a retired site first needs region add.",
		Args: cobra.MaximumNArgs(1),
	})
}
