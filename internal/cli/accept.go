package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
)

func init() { registerCommand(newAcceptCommand) }

type acceptOptions struct {
	*globalOptions
	shouldRevoke bool
}

// acceptanceList is the result of the accept command.
type acceptanceList struct {
	Accepted []topology.Acceptance `json:"accepted"`
	// Unaccepted are the current conditions that have a name and block a cutover.
	Unaccepted []readiness.Condition `json:"unaccepted"`
}

func newAcceptCommand(global *globalOptions) *cobra.Command {
	options := &acceptOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "accept [NAME]...",
		Short: "Accept a difference that blocks a cutover, or list them",
		Long: "What lagproof cannot prove equal blocks a cutover and a rollback until you accept it by name.\n" +
			"An acceptance covers the present values, in every shard and site. The audit log and the report list it.\n" +
			"Without a name, list the accepted names and the conditions that can be accepted.\n\n" +
			"Each blocker shows its name. These are the common ones:\n" +
			"  setting:NAME                   A setting that can affect results has another value on the target.\n" +
			"  setting:data_checksums         Only the primary has data checksums. A rollback to the source is exempt.\n" +
			"  collation:locale, :PROVIDER    The database's locale, or the version of icu, libc or builtin, differs.\n" +
			"  encoding:NAME                  Release fe3df62 or 084bbd8 copied EUC_JP, EUC_JIS_2004 or EUC_TW text, which can\n" +
			"                                 have changed a character. A scrub of the primary names such rows.\n" +
			"  xid8:SCHEMA.TABLE.COLUMN       The column stores transaction IDs, which each server counts separately.\n" +
			"  xml:SCHEMA.TABLE.COLUMN        A value can lose its default declaration and a leading newline, as with pg_dump.\n" +
			"  materialized_view:SCHEMA.VIEW  The view has other rows on the target, or is too large to compare (64 MiB).\n" +
			"  gateway:remote_logins          The gateways cannot apply the target's pg_hba.conf, and gateway.allowed_networks\n" +
			"                                 is empty. Accept it only if every client is on a gateway's host.\n" +
			"  freeze:pages                   The target has more unfrozen pages than autovacuum could freeze in time.\n" +
			"  slot:NAME                      Another consumer's logical slot cannot move, or is to stay behind.\n" +
			"  quarantine:unproven            A replica has saved rows that the primary may have lost.\n" +
			"  large_object:on_replica        A replica has saved a large object that may exist nowhere else.\n" +
			"  large_object:unscanned_target  A full scan of the target's large objects is too slow for the pause.\n" +
			"  unlogged_table:SCHEMA.TABLE    The table is too large for the pause. Accepting empties it on the replicas.",
		Example: "  lagproof accept\n  lagproof accept setting:TimeZone\n  lagproof accept --revoke setting:TimeZone",
		RunE: func(command *cobra.Command, names []string) error {
			return global.runWithSession(command, func(command *cobra.Command, session *session) error {
				return options.run(command, session, names)
			})
		},
	}
	command.Flags().BoolVar(&options.shouldRevoke, "revoke", false, "withdraw the acceptance of each NAME")
	return command
}

func (o *acceptOptions) run(command *cobra.Command, session *session, names []string) error {
	if o.shouldRevoke && len(names) == 0 {
		return exitErrorf(exitUsage, "--revoke needs at least one NAME")
	}
	state, err := session.readState(command.Context())
	if err != nil {
		return err
	}
	cluster := session.collectStatus(command.Context())
	for _, name := range names {
		isCurrent := name != "" && slices.ContainsFunc(cluster.Conditions, func(condition readiness.Condition) bool {
			return condition.Name == name
		})
		// Any slot can be left behind, also one that could move.
		isSlot := strings.HasPrefix(name, readiness.FormatName(readiness.KindSlot, ""))
		if !state.IsAccepted(name) && !isCurrent && !isSlot {
			return exitErrorf(exitUsage, "no condition is called %q; lagproof accept lists the names", name)
		}
	}
	conditions := slices.Concat(cluster.Conditions, cluster.AcceptedConditions)
	if len(names) > 0 {
		if state, err = o.updateAcceptances(command, session, names, conditions); err != nil {
			return err
		}
	}
	list := acceptanceList{
		Accepted: append([]topology.Acceptance{}, state.Acceptances...), Unaccepted: []readiness.Condition{},
	}
	for _, condition := range conditions {
		if condition.Name != "" && !state.IsConditionAccepted(condition) {
			list.Unaccepted = append(list.Unaccepted, condition)
		}
	}
	return o.printResult(command, list, list.writeText)
}

func (o *acceptOptions) updateAcceptances(
	command *cobra.Command, session *session, names []string, conditions []readiness.Condition,
) (topology.State, error) {
	entry := audit.FillDefaults(audit.Entry{
		Action: "accept", Details: map[string]string{"names": strings.Join(names, ", ")},
	})
	if o.shouldRevoke {
		entry.Action = "revoke_acceptance"
	}
	return session.updateState(command.Context(), entry, func(state *topology.State) error {
		if err := state.CheckChangeAllowed(); err != nil {
			return withExitStatus(exitRefused, err)
		}
		for _, name := range names {
			if o.shouldRevoke {
				state.RevokeAcceptance(name)
			} else {
				state.AddAcceptance(topology.Acceptance{Name: name, Actor: entry.Actor, Time: entry.Time}, conditions...)
			}
		}
		return nil
	})
}

func (l acceptanceList) writeText(output io.Writer) {
	for _, acceptance := range l.Accepted {
		fmt.Fprintf(output, "Accepted %s (%s, %s)\n",
			acceptance.Name, acceptance.Actor, acceptance.Time.Format(time.RFC3339))
	}
	if len(l.Unaccepted) == 0 {
		fmt.Fprintln(output, "Nothing is waiting to be accepted.")
		return
	}
	fmt.Fprintf(output, "Not accepted:\n  - %s\n", strings.Join(readiness.FormatLines(l.Unaccepted), "\n  - "))
}
